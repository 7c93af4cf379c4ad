//! Fetches the values or the bits at many positions. A position outside the table gives its last.
//!
//! Many processors with AVX2 take longer for a gather than for its loads one by one. So a chunk of positions is clamped
//! in vector instructions, which leaves two loads and a store for each row.

use std::hint::black_box;

use arrow::buffer::{BooleanBuffer, Buffer};

use super::{Level, extend, flags::Flag, level, map, prefetch, vectorised};

/// Positions are asked for so many bytes before they are needed.
const BYTES_AHEAD: usize = 1024;
/// A larger table does not fit the caches of one core, nor do the addresses of its pages.
const CACHED_BYTES: usize = 2 << 20;
/// Values in such a table are asked for so many rows before they are needed. Half as many hid half as much of the wait.
const ROWS_AHEAD: usize = 64;

/// The value of `table` at the `position` of each row.
#[inline(always)]
pub fn gather<T: Copy, A: Copy>(table: &[T], rows: &[A], position: impl Fn(A) -> u32 + Copy) -> Vec<T> {
    let last = last_position(table.len());
    if size_of_val(table) > CACHED_BYTES && are_scattered::<T, A>(rows, position) {
        return gather_ahead(table, &map(rows, move |row| position(row).min(last)));
    }
    let chunks = if level() == Level::Avx2 { rows.as_chunks::<64>().0 } else { &[] };
    let mut out = Vec::with_capacity(rows.len());
    let slots = out.spare_capacity_mut().as_chunks_mut::<64>().0;
    vectorised(
        #[inline(always)]
        move |simd| {
            if simd.0 != Level::Avx2 {
                return;
            }
            let mut positions = [0; 64];
            for (slots, chunk) in slots.iter_mut().zip(chunks) {
                prefetch(chunk.as_ptr().cast::<u8>().wrapping_add(BYTES_AHEAD), size_of_val(chunk));
                for at in 0..64 {
                    positions[at] = position(chunk[at]).min(last);
                }
                // Or the compiler would take each out of its register, which is slower than a load.
                let positions = black_box(&positions);
                for at in 0..64 {
                    // SAFETY: the position is at most `last`.
                    slots[at].write(unsafe { *table.get_unchecked(positions[at] as usize) });
                }
            }
        },
    );
    // SAFETY: there are chunks only at the level at which the loop wrote them.
    unsafe { out.set_len(64 * chunks.len()) };
    // SAFETY: the position is at most `last`.
    let value = move |row| unsafe { *table.get_unchecked(position(row).min(last) as usize) };
    extend(&mut out, &rows[64 * chunks.len()..], value);
    out
}

/// Whether, of a few neighbouring rows, most want different cache lines. The processor then cannot guess the next.
#[inline(always)]
fn are_scattered<T, A: Copy>(rows: &[A], position: impl Fn(A) -> u32) -> bool {
    const SAMPLES: usize = 8;
    let is_far = |pair: &&[A]| position(pair[0]).abs_diff(position(pair[1])) as usize * size_of::<T>() > 256;
    rows.len() >= 2 * ROWS_AHEAD && 2 * rows.windows(2).step_by(rows.len() / SAMPLES).filter(is_far).count() > SAMPLES
}

/// A load holds up all later instructions until its value has come, where a prefetch holds up none.
fn gather_ahead<T: Copy>(table: &[T], positions: &[u32]) -> Vec<T> {
    let ask = |at: u32| prefetch(table.as_ptr().wrapping_add(at as usize).cast(), 1);
    let (first, ahead) = positions.split_at(ROWS_AHEAD);
    first.iter().copied().for_each(ask);
    let mut out = Vec::with_capacity(positions.len());
    out.extend(positions.iter().zip(ahead).map(|(&at, &later)| {
        ask(later);
        table[at as usize]
    }));
    out.extend(positions[ahead.len()..].iter().map(|&at| table[at as usize]));
    out
}

/// As [`gather`], for bits.
#[inline(always)]
pub(crate) fn gather_bits<A: Copy>(
    table: &BooleanBuffer,
    rows: &[A],
    position: impl Fn(A) -> u32 + Copy,
) -> BooleanBuffer {
    let (bytes, offset) = (&table.values()[table.offset() / 8..], (table.offset() % 8) as u32);
    let last = last_position(table.len());
    assert!(((offset + last) / 8) < bytes.len().try_into().unwrap_or(u32::MAX), "a bitmap has its bytes");
    let place = move |row: A| offset + position(row).min(last);
    let (chunks, rest) = rows.as_chunks::<64>();
    let mut words = vec![0; chunks.len() + 1];
    let slots = words.as_mut_slice();
    vectorised(
        #[inline(always)]
        move |simd| {
            let mut found = [0; 64];
            for (slot, chunk) in slots.iter_mut().zip(chunks) {
                for at in 0..64 {
                    found[at] = place(chunk[at]) / 8;
                }
                for byte in black_box(&mut found) {
                    // SAFETY: no place is beyond the one that was checked above.
                    *byte = unsafe { *bytes.get_unchecked(*byte as usize) }.into();
                }
                let (found, mut flags) = (black_box(&found), [0; 64]);
                for at in 0..64 {
                    flags[at] = -i8::from(found[at] >> (place(chunk[at]) % 8) & 1 == 1);
                }
                *slot = i8::pack(simd, flags);
            }
        },
    );
    let bit = |row: A| u64::from(bytes[place(row) as usize / 8] >> (place(row) % 8) & 1);
    words[chunks.len()] = rest.iter().rev().fold(0, |word, &row| word << 1 | bit(row));
    BooleanBuffer::new(Buffer::from_vec(words), 0, rows.len())
}

#[inline(always)]
fn last_position(rows: usize) -> u32 {
    rows.checked_sub(1).expect("rows are taken from at least one row").min(i32::MAX as usize) as u32
}

#[test]
fn a_large_table_gives_the_same_however_its_positions_lie() {
    let table = Vec::from_iter((0..CACHED_BYTES as u64).map(|at| at * at));
    for (step, rows) in [1, 7, 99_991].into_iter().flat_map(|step| [0, 127, 128, 129, 3000].map(|rows| (step, rows))) {
        let positions = Vec::from_iter((0..rows).map(|row: u32| row * step % (3 << 20)));
        let wanted = Vec::from_iter(positions.iter().map(|&at| table[(at as usize).min(table.len() - 1)]));
        super::at_each_level(|| assert_eq!(gather(&table, &positions, |at| at), wanted));
    }
}
