//! A table that changes from version to version, as a fixed shape and a list of numbers; and a box around those.

use std::{ops::Range, sync::Arc};

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_columns::{Batch, Bounds, Column, Int, Ints, Iteration, Kernels, LARGEST_EXACT_INT, Selection, with_ints};

use super::{
    history::{Intervals, NULL, is_unbounded},
    spec::Lookup,
};
use crate::{Part, join::Index};

/// What two versions of a table must have in common to be in one box: their keys, and whatever is not a number.
pub(super) struct TableShape {
    /// Its rows are the keys. They give the order of the cells of each column.
    pub keys: Index,
    /// For each column that is read, its values, unless they are among the numbers.
    fixed: Vec<Option<Column>>,
}

/// The versions of a table that have one shape, and whose numbers are in some intervals.
pub(super) struct TableBounds {
    pub shape: Arc<TableShape>,
    pub index: Index,
    /// For each column that is read, where it is in the index's rows.
    pub columns: Vec<Ends>,
}

pub(super) enum Ends {
    Exact(usize),
    /// The low end, the high end and, if there are any, whether each cell is unknown.
    Between(usize, usize, Option<usize>),
}

impl TableShape {
    /// The shape of `part`, which is `known` if that fits, and its numbers, column by column. `None` if its key fails.
    pub fn read(
        lookup: &Lookup,
        part: &Part,
        known: Option<&Arc<Self>>,
        iteration: &Iteration,
    ) -> Option<(Arc<Self>, Vec<f64>)> {
        let rows = part.whole();
        let key = lookup.right_key.evaluate(&rows, iteration).ok()?;
        let split = |keys: &Index| Some(split(&rows.project(&lookup.read).take(&order(keys, &key, rows.rows())?)));
        if let Some(known) = known
            && let Some((fixed, numbers)) = split(&known.keys)
            && fixed.iter().zip(&known.fixed).all(|(now, then)| are_same(now.as_ref(), then.as_ref()))
        {
            return Some((known.clone(), numbers));
        }
        let keys = Index::build(&Batch::new(key.clone(), rows.rows()), &key, Kernels::Fast).ok()?;
        let (fixed, numbers) = split(&keys)?;
        Some((Arc::new(Self { keys, fixed }), numbers))
    }

    /// Two runs each make their own.
    pub fn is(&self, other: &Self) -> bool {
        let (keys, its_keys) = (&self.keys.rows, &other.keys.rows);
        std::ptr::eq(self, other)
            || keys.rows() == its_keys.rows()
                && keys.columns().iter().zip(its_keys.columns()).all(|(own, its)| are_same(Some(own), Some(its)))
                && self.fixed.iter().zip(&other.fixed).all(|(own, its)| are_same(own.as_ref(), its.as_ref()))
    }

    /// Where each column of numbers is among them all.
    pub fn columns(&self) -> Vec<Range<usize>> {
        let rows = self.keys.rows.rows();
        (0..self.fixed.iter().filter(|fixed| fixed.is_none()).count()).map(|at| at * rows..(at + 1) * rows).collect()
    }
}

/// The row of the table for each row of `keys`, if both have the same keys equally often.
fn order(keys: &Index, key: &[Column], rows: usize) -> Option<Selection> {
    (rows == keys.rows.rows()).then_some(())?;
    if key.is_empty() || rows == 0 {
        return Some(Selection::new((0..rows as u32).collect()));
    }
    let (mut order, mut taken) = (vec![0; rows], vec![0u32; keys.keys.count()]);
    for (id, row) in keys.keys.find(key, rows, true).ok()?.into_iter().zip(0..) {
        let taken = taken.get_mut(id as usize)?;
        order[keys.keys.rows_of(id).nth(*taken as usize)? as usize] = row;
        *taken += 1;
    }
    Some(Selection::new(order))
}

fn split(rows: &Batch) -> (Vec<Option<Column>>, Vec<f64>) {
    let mut all = Vec::new();
    let fixed = |column: &Column| {
        numbers(column).map_or_else(
            || Some(column.materialise()),
            |numbers| {
                all.extend(numbers);
                None
            },
        )
    };
    (rows.columns().iter().map(fixed).collect(), all)
}

/// A column's cells, if floats can stand for all of them.
fn numbers(column: &Column) -> Option<Vec<f64>> {
    let mut numbers: Vec<f64> = match column.data_type() {
        data_type if !Bounds::is_ordered(data_type) || data_type.is_decimal() => return None,
        DataType::Boolean => column.bools()?.iter().map(f64::from).collect(),
        DataType::Float64 => column.floats()?.iter().map(|&it| if it.is_nan() { f64::NAN } else { it }).collect(),
        _ => with_ints!(column.ints()?, |ints| ints.iter().map(|int| int.wide() as f64).collect()),
    };
    if let Some(valid) = column.nulls() {
        (!valid.inner()).set_indices().for_each(|row| numbers[row] = NULL);
    }
    let is_too_large = |number: &f64| number.abs() > LARGEST_EXACT_INT as f64;
    (column.data_type().is_floating() || !numbers.iter().any(is_too_large)).then_some(numbers)
}

fn are_same(now: Option<&Column>, then: Option<&Column>) -> bool {
    match (now, then) {
        (Some(now), Some(then)) => matches!((now.to_arrow(), then.to_arrow()), (Ok(now), Ok(then)) if *now == *then),
        (now, then) => now.is_none() && then.is_none(),
    }
}

impl TableBounds {
    pub fn new(lookup: &Lookup, shape: &Arc<TableShape>, intervals: &Intervals) -> Self {
        let (mut stored, mut stretches) = (Vec::new(), shape.columns().into_iter());
        let mut store = |column: Column| {
            stored.push(column);
            stored.len() - 1
        };
        let ends = |(fixed, &position): (&Option<Column>, &usize)| {
            if let Some(fixed) = fixed {
                return Ends::Exact(store(fixed.clone()));
            }
            let cells = stretches.next().expect("each column of numbers has its stretch");
            let (low, high) = (&intervals.low[cells.clone()], &intervals.high[cells]);
            let data_type = lookup.schema.field(position).data_type();
            let unknown = BooleanBuffer::from_iter(low.iter().zip(high).map(|(&low, &high)| is_unbounded(low, high)));
            let end = |ends, round| column(data_type, ends, round, &unknown);
            if low.iter().zip(high).all(|(low, high)| low.to_bits() == high.to_bits()) {
                return Ends::Exact(store(end(low, f64::ceil)));
            }
            let (low, high) = (store(end(low, f64::ceil)), store(end(high, f64::floor)));
            Ends::Between(low, high, unknown.has_true().then(|| store(Column::from_bools(unknown, None))))
        };
        let columns = shape.fixed.iter().zip(&lookup.read).map(ends).collect();
        let index = Index::with_keys(&Batch::new(stored, shape.keys.rows.rows()), shape.keys.keys.clone());
        Self { shape: shape.clone(), index, columns }
    }

    /// About how much memory it takes. Its keys are there twice, as rows and in their index.
    pub fn bytes(&self) -> usize {
        self.index.rows.bytes() + 2 * self.shape.keys.rows.bytes()
    }
}

/// One end of each interval, in a column's own type. `round` takes it inwards to a value that the type has.
fn column(data_type: &DataType, ends: &[f64], round: fn(f64) -> f64, unknown: &BooleanBuffer) -> Column {
    let valid = ends.iter().zip(unknown).map(|(end, is_unknown)| end.to_bits() != NULL.to_bits() && !is_unknown);
    let nulls = Some(NullBuffer::from_iter(valid));
    let (least, most) = match data_type {
        DataType::Float64 => return Column::from_floats(ends.to_vec(), nulls),
        DataType::Boolean => return Column::from_bools(ends.iter().map(|&end| round(end) >= 1.0).collect(), nulls),
        _ => {
            let bits = 8 * data_type.primitive_width().expect("it is stored as integers") as u32;
            let most = i64::MAX >> (64 - bits);
            if data_type.is_unsigned_integer() { (0, 2 * most + 1) } else { (-most - 1, most) }
        }
    };
    let ints = ends.iter().map(|&end| if end.is_finite() { (round(end) as i64).clamp(least, most) } else { 0 });
    Column::from_ints(data_type.clone(), Ints::new(Vec::from_iter(ints)).narrowed(), nulls)
}
