//! Asks the memory for the slots of a large table before they are needed.
//!
//! By itself a processor looks a few dozen rows ahead. If most of those find their slot in the cache, as with skewed keys,
//! only a few misses are under way at once. See journal/large-look-ups.md.

use super::prefetch;

/// A core's own caches hold about so much.
const NEAR_BYTES: usize = 2 << 20;
const ROWS_AHEAD: usize = 128;

/// Whether it pays to ask ahead for positions that are spread over these slots.
#[inline(always)]
pub fn is_far<T>(slots: &[T]) -> bool {
    size_of_val(slots) > NEAR_BYTES
}

/// Asks for the slot at a position, which may be any.
#[inline(always)]
fn ask_for<T>(slots: *const T, position: usize) {
    prefetch(slots.wrapping_add(position).cast(), 1);
}

/// Asks for the slots at a few hundred positions at once, if the `slots` are far.
#[inline(always)]
pub fn ask_for_all<T>(slots: &[T], positions: impl Iterator<Item = usize>) {
    if is_far(slots) {
        positions.for_each(|position| ask_for(slots.as_ptr(), position));
    }
}

/// The value of a far `table` at each position. One outside it gives its last.
#[inline(never)]
pub(crate) fn gather_ahead<T: Copy>(table: &[T], positions: &[impl Copy + Into<i64>]) -> Vec<T> {
    let last = table.len().checked_sub(1).expect("rows are taken from at least one row");
    asking_ahead(table, positions).map(move |position| table[position.min(last)]).collect()
}

/// The `positions`, in their order. If the `slots` are far, each is asked for some rows before its position is given.
#[inline(always)]
pub fn asking_ahead<'a, T, I: Copy + Into<i64>>(
    slots: &[T],
    positions: &'a [I],
) -> impl Iterator<Item = usize> + use<'a, T, I> {
    let (later, slots) = (positions.get(ROWS_AHEAD..).filter(|_| is_far(slots)).unwrap_or_default(), slots.as_ptr());
    positions.iter().enumerate().map(
        #[inline(always)]
        move |(row, &position)| {
            if let Some(&later) = later.get(row) {
                ask_for(slots, later.into() as usize);
            }
            position.into() as usize
        },
    )
}
