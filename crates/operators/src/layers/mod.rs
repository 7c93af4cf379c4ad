//! Groups that all have the same few rows, laid out so that a vector instruction works on many groups at once.
//!
//! A join with a small table gives each claim a row for each centre, class or component, and the next operator takes the
//! best of each claim's rows, or adds them up. So the join (`join/layered.rs`) gives its pairs in **layers**: the first
//! match of every row, then the second of every row, and so on. The left's columns are then a [`Selection::cycle`], and
//! are never copied. To any operator that does not look for that, it is a batch like another.

mod order;
mod totals;

use arrow::buffer::BooleanBuffer;
use baton_columns::{
    BATCH_ROWS, Batch, Column, Ints, Selection,
    simd::{self, Side},
};

use baton_plan::EvalError;

use crate::{Result, order::changes_if_sorted};

/// The shape of one batch: group `g` has the rows `g`, `g + groups`, `g + 2 * groups` and so on.
pub(crate) struct Layers {
    pub groups: usize,
    pub count: usize,
    /// `None` if there is one layer.
    cycle: Option<Selection>,
}

impl Layers {
    /// A batch in layers may be larger than others, as most of its columns are never written out.
    pub const MOST_ROWS: usize = 4 * BATCH_ROWS;

    /// Those of some columns, if there are several.
    pub fn of(columns: &[Column]) -> Option<Self> {
        let (first, cycle) = columns.iter().find_map(Column::as_cycle)?;
        Some(Self { groups: first.rows(), count: cycle.rows() / first.rows(), cycle: Some(cycle.clone()) })
    }

    /// The layers whose groups are those of `key`, if that is known. Rows that all differ are one layer.
    pub fn by_key(key: &[Column], rows: usize) -> Option<Self> {
        let layers = Self::of(key).unwrap_or(Self { groups: rows, count: 1, cycle: None });
        let key = layers.of_groups(key)?;
        let tells_apart =
            |key: &[Column]| changes_if_sorted(key, layers.groups).is_some_and(|changes| !changes.has_false());
        (key.chunks(1).any(tells_apart) || (key.len() > 1 && tells_apart(&key))).then_some(layers)
    }

    /// The value of each group, if the column is known to have the same in all layers.
    fn of_group(&self, column: &Column) -> Option<Column> {
        match column.as_cycle() {
            _ if self.count == 1 || column.as_constant().is_some() => Some(column.slice(0, self.groups)),
            Some((values, _)) if values.rows() == self.groups => Some(values.clone()),
            _ => None,
        }
    }

    /// [`Self::of_group`] of each column.
    pub fn of_groups(&self, columns: &[Column]) -> Option<Vec<Column>> {
        columns.iter().map(|column| self.of_group(column)).collect()
    }

    /// Gives each row the value of its group.
    pub fn spread(&self, values: Column) -> Column {
        self.cycle.as_ref().map_or_else(|| values.clone(), |cycle| values.take(cycle))
    }

    /// As [`Batch::filter`]. If that leaves each group one row, they come in the order of the groups, and what all layers
    /// have in common is not copied.
    pub fn filter(&self, batch: &Batch, mask: &BooleanBuffer) -> Batch {
        let Some(rows) = self.only_rows(mask) else { return batch.filter(mask) };
        let pick = |column: &Column| self.of_group(column).unwrap_or_else(|| column.take(&rows));
        Batch::new(batch.columns().iter().map(pick).collect(), self.groups)
    }

    /// The row of each group, if `mask` has just one.
    fn only_rows(&self, mask: &BooleanBuffer) -> Option<Selection> {
        (self.count > 1 && simd::count_set(mask) == self.groups).then_some(())?;
        let mut layers = vec![-1; self.groups];
        for layer in 0..self.count {
            let (own, layer) = (mask.slice(layer * self.groups, self.groups), i16::try_from(layer).ok()?);
            layers = simd::blend(&own, Side::Constant(layer), Side::Slots(&layers));
        }
        (!simd::bits(&layers, |layer| layer < 0).has_true()).then_some(())?;
        let (count, groups) = (self.groups as i32, Vec::from_iter(0..self.groups as i32));
        let row = move |layer: i16, group: i32| i32::from(layer) * count + group;
        let rows = simd::zip(Side::Slots(&layers), Side::Slots(&groups), self.groups, row);
        Some(Selection::from_ints(Ints::bounded(rows, 0, mask.len() as i64 - 1), None))
    }
}

/// Layers must be evaluated all at once. If their values are too large for that, they are left to the plain way.
pub(crate) fn unless_wide<T>(outcome: Result<Option<T>>) -> Result<Option<T>> {
    if let Err(EvalError::NoRoom(_)) = outcome { Ok(None) } else { outcome }
}
