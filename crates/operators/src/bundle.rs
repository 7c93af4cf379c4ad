//! Rows for several destinations in one batch, whose first column has each row's destination.
//!
//! A batch has a fixed cost of about 20 µs from sender to receiver, however few rows it has. So a lane that has only a
//! few rows for each of hundreds of workers does not cut a piece for each, but leaves that to the grid's relays.

use arrow::datatypes::DataType;
use baton_columns::{Batch, Column, Int, Ints, Selection, with_ints};

use crate::order::Buckets;

/// The rows, with their destinations in front.
pub(crate) fn make(destinations: Vec<u32>, batch: &Batch) -> Batch {
    let destinations = Ints::new(Vec::from_iter(destinations.into_iter().map(|to| to as i32))).narrowed();
    let destinations = Column::from_ints(DataType::Int32, destinations, None);
    Batch::new([destinations].into_iter().chain(batch.columns().iter().cloned()).collect(), batch.rows())
}

/// Each row's destination, unless the batch is no bundle for fewer than `count` of them.
pub fn destinations(bundle: &Batch, count: usize) -> Option<Vec<u32>> {
    let ints = bundle.columns().first()?.ints()?;
    let checked = |to: i64| u32::try_from(to).ok().filter(|&to| (to as usize) < count);
    with_ints!(ints, |slots| slots.iter().map(|to| checked(to.wide())).collect())
}

/// The rows without their destinations.
pub fn contents(bundle: &Batch) -> Batch {
    Batch::new(bundle.columns()[1..].to_vec(), bundle.rows())
}

/// The rows of each group that has any, materialised. `groups` has each row's.
pub fn split(batch: &Batch, groups: &[u32]) -> Vec<(usize, Batch)> {
    let Buckets { rows, starts } = Buckets::new(groups, groups.iter().max().map_or(0, |&last| last as usize + 1));
    let filled = starts.windows(2).enumerate().filter(|(_, ends)| ends[0] < ends[1]);
    let piece = |ends: &[u32]| batch.take(&Selection::new(rows[ends[0] as usize..ends[1] as usize].to_vec()));
    filled.map(|(group, ends)| (group, piece(ends).materialise())).collect()
}
