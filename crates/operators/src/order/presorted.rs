//! Rows that are often in order already, as those of a clustered table are.
//!
//! To compare each row with its neighbour costs a hundredth of a sort, and finds the ties too.

use arrow::{array::BooleanBufferBuilder, buffer::BooleanBuffer, compute::kernels::cmp};
use baton_columns::{
    Column, Kernels, Selection, Values,
    simd::{self, Side},
    with_ints,
};
use baton_plan::has_floats;

use super::{Buckets, Direction, Order, batch_ordinals};
use crate::{Result, keys::Id};

/// An [`Order`] of all rows, which is not made until some row is found out of its place.
pub(crate) enum Presorted {
    /// For each row but the last, whether the next ties with it.
    InPlace(BooleanBuffer),
    Moved(Order),
}

impl Presorted {
    /// At least one row, sorted by `ids`, which are all less than `count`.
    pub fn by_ids(ids: &[Id], count: usize, kernels: Kernels) -> Self {
        if kernels == Kernels::Fast && !neighbours(ids, |a, b| a > b).has_true() {
            return Self::InPlace(neighbours(ids, |a, b| a == b));
        }
        Self::Moved(Order::new(&Buckets::new(ids, count), usize::MAX, kernels))
    }

    /// See [`Order::refine`].
    pub fn refine(&mut self, keys: impl IntoIterator<Item = (Column, Direction)>) -> Result<()> {
        let mut keys = keys.into_iter().peekable();
        while let Self::InPlace(ties) = self
            && ties.has_true()
            && let Some((column, direction)) = keys.peek()
        {
            if let Some(fewer) = ties_if_sorted(ties, column, *direction) {
                *ties = fewer;
                keys.next();
            } else {
                let rows = ties.len() + 1;
                let buckets = Buckets { starts: simd::run_bounds(&self.changes()), ..Buckets::single(rows) };
                *self = Self::Moved(Order::new(&buckets, usize::MAX, Kernels::Fast));
            }
        }
        if let Self::Moved(order) = self { order.refine(keys) } else { Ok(()) }
    }

    /// See [`Order::split_zeros`].
    pub fn split_zeros<'a>(&mut self, columns: impl IntoIterator<Item = &'a Column>) -> Result<()> {
        let floats = columns.into_iter().filter(|column| has_floats(column.data_type()));
        self.refine(floats.map(|column| (column.clone(), Direction::BY_BITS)))
    }

    pub fn has_ties(&self) -> bool {
        match self {
            Self::InPlace(ties) => ties.has_true(),
            Self::Moved(order) => order.has_ties(),
        }
    }

    /// For each place but the last, whether its row does not tie with the next.
    pub fn changes(&self) -> BooleanBuffer {
        match self {
            Self::InPlace(ties) => !ties,
            Self::Moved(order) => simd::bits(&order.is_tied()[1..], |is_tied| !is_tied),
        }
    }

    /// The rows in order, unless they are so already.
    pub fn into_selection(self) -> Option<Selection> {
        let Self::Moved(order) = self else { return None };
        Some(order.into_rows()).filter(|rows| !rows.is_sorted()).map(Selection::new)
    }
}

/// Which rows differ from the one before, counting the first, if the rows ascend by `key`.
pub(crate) fn changes_if_sorted(key: &[Column], rows: usize) -> Option<BooleanBuffer> {
    let refine = |ties: BooleanBuffer, column| ties_if_sorted(&ties, column, Direction::ASCENDING);
    let ties = key.iter().try_fold(BooleanBuffer::new_set(rows - 1), refine)?;
    let mut changes = BooleanBufferBuilder::new(rows);
    changes.append(true);
    changes.append_buffer(&!&ties);
    Some(changes.finish())
}

/// The ties that `column` leaves, if it has every tie in the right order.
fn ties_if_sorted(ties: &BooleanBuffer, column: &Column, direction: Direction) -> Option<BooleanBuffer> {
    if let (Values::Text(texts), None, false) = (column.values(), column.nulls(), direction.descending) {
        let (earlier, later) = (texts.slice(0, ties.len()), texts.slice(1, ties.len()));
        let is_sorted = ties.set_indices().all(|row| earlier.value(row) <= later.value(row));
        return is_sorted.then(|| cmp::eq(&earlier, &later).ok().map(|equal| ties & equal.values()))?;
    }
    // Each operator on layers asks this of the same ids.
    if column.ints().is_some() && column.nulls().is_none() && !direction.descending && column.as_positions()?.ascends()
    {
        return Some(BooleanBuffer::new_unset(ties.len()));
    }
    let ordinals = batch_ordinals(column, direction.splits_zeros).filter(|_| column.nulls().is_none())?;
    with_ints!(ordinals, |slots| {
        let ahead =
            if direction.descending { neighbours(slots, |a, b| a > b) } else { neighbours(slots, |a, b| a < b) };
        let left = ties & &!&ahead;
        (!left.has_true() || (ties & &neighbours(slots, |a, b| a == b)) == left).then_some(left)
    })
}

/// `test` of each value but the last, and the next.
pub(super) fn neighbours<T: Copy>(values: &[T], test: impl Fn(T, T) -> bool) -> BooleanBuffer {
    let pairs = values.len() - 1;
    simd::zip_bits(Side::Slots(&values[..pairs]), Side::Slots(&values[1..]), pairs, test)
}
