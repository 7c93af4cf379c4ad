//! Replaces lists by their items.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{Array, AsArray, ListArray, NullBufferBuilder},
    datatypes::DataType,
};
use baton_columns::{BATCH_ROWS, Batch, Column, Selection};
use baton_plan::EvalError;
use baton_sandbox::check_memory;

use crate::{
    Result,
    lane::{Downstream, Operation},
};

/// Holds the positions of the list columns. A row whose lists are all empty or NULL gives no row.
pub(crate) struct Unnest(pub Arc<Vec<usize>>);

impl Operation for Unnest {
    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        if let [position] = self.0[..]
            && let Some((parents, ids)) = batch.column(position).unnest_hits()
        {
            let mut columns = batch.take(&parents).columns().to_vec();
            columns[position] = ids;
            return next.emit(Batch::new(columns, parents.rows()));
        }
        let lists = self.0.iter().map(|&position| lists(batch.column(position))).collect::<Result<Vec<_>>>()?;
        let mut longest = vec![0; batch.rows()];
        for lists in &lists {
            longest.iter_mut().enumerate().for_each(|(row, longest)| *longest = length(lists, row).max(*longest));
        }
        // A batch of items at a time, so that they are still in the cache for the next operator.
        let (mut first, mut items) = (0, 0);
        for row in 0..batch.rows() {
            if items + longest[row] > BATCH_ROWS && items > 0 {
                self.give(&batch, &lists, first..row, &longest, next)?;
                (first, items) = (row, 0);
            }
            items += longest[row];
        }
        self.give(&batch, &lists, first..batch.rows(), &longest, next)
    }
}

impl Unnest {
    /// Gives the items of these `parents`.
    fn give(
        &self,
        batch: &Batch,
        lists: &[ListArray],
        parents: Range<usize>,
        longest: &[usize],
        next: &mut Downstream,
    ) -> Result<()> {
        let (first, longest) = (parents.start, &longest[parents]);
        let rows: usize = longest.iter().sum();
        // Each list may need positions of its own, and all stay until every later operator is done.
        let check_positions = || check_memory(rows * size_of::<u32>());
        check_positions()?;
        let mut parents = Vec::with_capacity(rows);
        for (row, &count) in longest.iter().enumerate() {
            parents.extend(std::iter::repeat_n((first + row) as u32, count));
        }
        let mut columns = batch.take(&Selection::new(parents)).columns().to_vec();
        for (&position, lists) in self.0.iter().zip(lists) {
            check_positions()?;
            columns[position] = items(&lists.slice(first, longest.len()), longest, rows);
        }
        next.emit(Batch::new(columns, rows))
    }
}

fn lists(column: &Column) -> Result<ListArray> {
    let array = column.to_arrow()?;
    match array.data_type() {
        DataType::List(_) => Ok(array.as_list().clone()),
        DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            Ok(arrow::compute::cast(&array, &DataType::List(item.clone()))?.as_list().clone())
        }
        other => Err(EvalError::Invalid(format!("unnest needs a list, and not {other}"))),
    }
}

fn length(lists: &ListArray, row: usize) -> usize {
    if lists.is_null(row) { 0 } else { lists.value_length(row) as usize }
}

/// Each list's items, filled up with NULLs to the `longest` of its row.
fn items(lists: &ListArray, longest: &[usize], rows: usize) -> Column {
    let offsets = lists.offsets();
    let (first, last) = (offsets[0] as usize, offsets[lists.len()] as usize);
    let all = Column::from_arrow(&lists.values().slice(first, last - first));
    if all.rows() == rows && longest.iter().enumerate().all(|(row, &count)| length(lists, row) == count) {
        return all;
    }
    let (mut positions, mut valid) = (Vec::with_capacity(rows), NullBufferBuilder::new(rows));
    for (row, &count) in longest.iter().enumerate() {
        let start = offsets[row] as usize - first;
        positions.extend(start as u32..(start + count) as u32);
        valid.append_n_non_nulls(length(lists, row));
        valid.append_n_nulls(count - length(lists, row));
    }
    all.take(&Selection::with_nulls(positions, valid.finish()))
}
