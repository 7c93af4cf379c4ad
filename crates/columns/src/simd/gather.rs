//! Fetches the values or the bits at many positions. A position outside the table gives its last.
//!
//! Many processors with AVX2 take longer for a gather than for its loads one by one. So a chunk of positions is clamped
//! in vector instructions, which leaves two loads and a store for each row.

use std::hint::black_box;

use arrow::buffer::{BooleanBuffer, Buffer};

use super::{Level, extend, flags::Flag, level, prefetch, vectorised};

/// Positions are asked for so many bytes before they are needed.
const BYTES_AHEAD: usize = 1024;

/// The value of `table` at the `position` of each row.
#[inline(always)]
pub fn gather<T: Copy, A: Copy>(table: &[T], rows: &[A], position: impl Fn(A) -> u32 + Copy) -> Vec<T> {
    let last = last_position(table.len());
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
