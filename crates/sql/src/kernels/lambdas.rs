//! Applies a lambda function to the items of all of a batch's lists at once, with the evaluator of any expression.

use std::{fmt::Write, ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, ListArray, UInt32Array},
    buffer::OffsetBuffer,
    compute::{cast, interleave, take},
    datatypes::{DataType, Field},
};
use baton_columns::{Batch, Column, Evaluator, Iteration, RuleCache, Selection};
use baton_plan::{EvalError, Expr, ExprKind};
use datafusion_common::DataFusionError;

use super::Kernel;
use crate::{Predicates, query::Lambda};

/// A body's first columns are the item, its place, and the total so far. The kernel's further arguments follow.
pub const PARAMETERS: usize = 3;

type Result<T> = std::result::Result<T, EvalError>;

/// It takes the list, and what else the `body` reads.
pub fn of_lambda(kind: Lambda, body: Expr, result: &DataType) -> Kernel {
    let mut name = format!("{kind:?}[").to_lowercase();
    describe(&body, &mut name);
    let rules = RuleCache::new(Arc::new(Predicates::default()), vec![]);
    let (data_type, no_state) = (body.data_type.clone(), Iteration::new(0, false, vec![], rules.into()));
    let body = Body { evaluator: Evaluator::new(&[body]), data_type, no_state };
    Kernel::new(name + "]", Some(result.clone()), move |arguments| {
        let (lists, others) = (arguments[0].as_list(), Vec::from_iter(arguments[1..].iter().map(Column::from_arrow)));
        let result = if kind == Lambda::Reduce { body.reduce(lists, &others) } else { body.map(kind, lists, &others) };
        result.map_err(|error| DataFusionError::External(error.into()))
    })
}

/// All that its value depends on.
fn describe(expr: &Expr, text: &mut String) {
    _ = match &expr.kind {
        ExprKind::Column(position) => write!(text, "#{position}"),
        ExprKind::Literal(value) => write!(text, "{:?}", format!("{value:?}")),
        ExprKind::Binary(operator, ..) => write!(text, "{operator:?}"),
        ExprKind::InList(_, values) => {
            write!(text, "in {:?}", Vec::from_iter(values.iter().map(|it| format!("{it:?}"))))
        }
        ExprKind::Function(function, _) => write!(text, "{}", function.name()),
        other => write!(text, "{:?}", std::mem::discriminant(other)),
    };
    _ = write!(text, " {}(", expr.data_type);
    expr.children().into_iter().for_each(|part| describe(part, text));
    text.push(')');
}

struct Body {
    evaluator: Evaluator,
    data_type: DataType,
    no_state: Iteration,
}

/// Where a row's items are. A NULL has none.
fn items_of(lists: &ListArray, row: u32) -> Range<u32> {
    let (offsets, row) = (lists.value_offsets(), row as usize);
    offsets[row] as u32..offsets[row + usize::from(lists.is_valid(row))] as u32
}

impl Body {
    /// Its value for some `items` of the lists, which are in these `rows`.
    fn of(
        &self,
        lists: &ListArray,
        others: &[Column],
        rows: Vec<u32>,
        items: &UInt32Array,
        totals: Option<ArrayRef>,
    ) -> Result<ArrayRef> {
        if rows.is_empty() {
            return Ok(arrow::array::new_empty_array(&self.data_type));
        }
        let offsets = lists.value_offsets();
        let places =
            rows.iter().zip(items.values()).map(|(&row, &item)| i64::from(item) + 1 - i64::from(offsets[row as usize]));
        let places = Column::from_arrow(&(Arc::new(Int64Array::from_iter_values(places)) as ArrayRef));
        let (values, rows) = (Column::from_arrow(&take(lists.values(), items, None)?), Selection::new(rows));
        let totals = totals.as_ref().map_or_else(|| values.clone(), Column::from_arrow);
        let columns = [values, places, totals].into_iter().chain(others.iter().map(|it| it.take(&rows)));
        let results = self.evaluator.evaluate(&Batch::new(columns.collect(), items.len()), &self.no_state)?;
        Ok(cast(&results[0].to_arrow()?, &self.data_type)?)
    }

    fn map(&self, kind: Lambda, lists: &ListArray, others: &[Column]) -> Result<ArrayRef> {
        let (mut rows, mut items) = (Vec::new(), Vec::new());
        for row in 0..lists.len() as u32 {
            items.extend(items_of(lists, row));
            rows.resize(items.len(), row);
        }
        let mut offsets = OffsetBuffer::from_lengths((0..lists.len() as u32).map(|row| items_of(lists, row).len()));
        let items = UInt32Array::from(items);
        let mut values = self.of(lists, others, rows, &items, None)?;
        if kind == Lambda::Filter {
            let (holds, mut kept) = (Column::from_arrow(&values).true_rows(), Vec::new());
            let keep = |ends: &[i32]| {
                let before = kept.len();
                kept.extend(
                    (ends[0] as usize..ends[1] as usize).filter(|&at| holds.value(at)).map(|at| items.value(at)),
                );
                kept.len() - before
            };
            offsets = OffsetBuffer::from_lengths(offsets.windows(2).map(keep));
            values = take(lists.values(), &UInt32Array::from(kept), None)?;
        }
        let field = Field::new_list_field(values.data_type().clone(), true).into();
        Ok(Arc::new(ListArray::try_new(field, offsets, values, lists.nulls().cloned())?))
    }

    /// Each round takes the next item of the lists that have one.
    fn reduce(&self, lists: &ListArray, others: &[Column]) -> Result<ArrayRef> {
        let mut rows = Vec::from_iter((0..lists.len() as u32).filter(|&row| lists.is_valid(row as usize)));
        if rows.iter().any(|&row| items_of(lists, row).is_empty()) {
            return Err(EvalError::Invalid(
                "`list_reduce` of an empty list needs a third argument to start from".into(),
            ));
        }
        let nth = |rows: &[u32], place| {
            UInt32Array::from_iter_values(rows.iter().map(|&row| items_of(lists, row).start + place))
        };
        let mut totals = cast(&take(lists.values(), &nth(&rows, 0), None)?, &self.data_type)?;
        let (mut finished, mut results) =
            (vec![arrow::array::new_null_array(&self.data_type, 1)], vec![(0, 0); lists.len()]);
        for place in 1.. {
            let (open, done): (Vec<u32>, Vec<u32>) =
                (0..rows.len() as u32).partition(|&at| items_of(lists, rows[at as usize]).len() > place as usize);
            if !done.is_empty() {
                done.iter()
                    .enumerate()
                    .for_each(|(nth, &at)| results[rows[at as usize] as usize] = (finished.len(), nth));
                finished.push(take(&totals, &UInt32Array::from(done), None)?);
                rows = open.iter().map(|&at| rows[at as usize]).collect();
                totals = take(&totals, &UInt32Array::from(open), None)?;
            }
            if rows.is_empty() {
                break;
            }
            totals = self.of(lists, others, rows.clone(), &nth(&rows, place), Some(totals))?;
        }
        Ok(interleave(&Vec::from_iter(finished.iter().map(AsRef::as_ref)), &results)?)
    }
}
