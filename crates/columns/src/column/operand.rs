//! What the instructions of a [`super::program`] read and write, and where that is for some rows.

use super::Ints;
use crate::simd::{Cursor, SMALL_TABLE_ROWS, STRIP_ROWS};

/// Room for one strip of floats.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Strip(pub [f64; STRIP_ROWS]);

pub(super) enum Operand<'a> {
    Constant(&'a f64),
    /// Values of so many bits, as many times over as it takes. A bitmap has whole words for all rows.
    Stored(&'a [u8], usize),
    /// A table, each row's position in it, and where the runs of equal positions start.
    Runs(&'a [f64], &'a Ints, &'a [u32]),
    Table(&'a [f64]),
    /// One strip, which is written before it is read.
    Temporary,
    /// Room for so many rows of so many bits. They are written as many times over as it takes.
    Written {
        at: *mut u8,
        rows: usize,
        bits: usize,
    },
}

impl Operand<'_> {
    /// A cursor for the strip that begins with `first`, and the row up to which it serves. That is a whole number of
    /// strips, also beyond `all_rows`. If the rows are not in one piece, they are put together in `spare`.
    pub fn aim(&mut self, first: usize, all_rows: usize, spare: &mut std::mem::MaybeUninit<Strip>) -> (Cursor, usize) {
        let (whole, last) = (|row: usize| row - row % STRIP_ROWS, all_rows.min(first + STRIP_ROWS));
        match *self {
            Self::Constant(value) => (Cursor::constant(value), usize::MAX),
            Self::Temporary => (Cursor::fixed(spare.as_mut_ptr().cast()), usize::MAX),
            Self::Written { at, rows, bits } => (Cursor::rows(at, first, bits), first + rows),
            Self::Table(values) if values.len() < SMALL_TABLE_ROWS => {
                let padded = &mut spare.write(Strip([0.0; STRIP_ROWS])).0;
                padded[..values.len()].copy_from_slice(values);
                (Cursor::fixed(padded.as_ptr()), usize::MAX)
            }
            Self::Table(values) => (Cursor::fixed(values.as_ptr()), usize::MAX),
            Self::Stored(bytes, bits) => {
                let period = 8 * bytes.len() / bits;
                let rest = |row: usize| (&bytes[row % period * bits / 8..], row + period - row % period);
                let (values, end) = rest(first);
                if whole(end) > first {
                    return (Cursor::rows(values.as_ptr(), first, bits), whole(end));
                }
                let strip = spare.write(Strip([0.0; STRIP_ROWS]));
                // SAFETY: any bytes are valid floats.
                let strip = unsafe { &mut *std::ptr::from_mut(strip).cast::<[u8; size_of::<Strip>()]>() };
                let mut row = first;
                while row < last {
                    let (values, end) = rest(row);
                    let piece = &mut strip[(row - first) * bits / 8..(end.min(last) - first) * bits / 8];
                    piece.copy_from_slice(&values[..piece.len()]);
                    row = end;
                }
                (Cursor::rows(strip.as_ptr(), first, bits), first + STRIP_ROWS)
            }
            Self::Runs(table, positions, ref mut starts) => {
                while starts[1] as usize <= first {
                    *starts = &starts[1..];
                }
                let value = |row: usize| &table[positions.get(row) as usize];
                match starts[1] as usize {
                    end if end == all_rows => return (Cursor::constant(value(first)), usize::MAX),
                    end if whole(end) > first => return (Cursor::constant(value(first)), whole(end)),
                    _ => {}
                }
                let strip = &mut spare.write(Strip([*value(first); STRIP_ROWS])).0;
                for start in starts[1..].iter().map(|&start| start as usize).take_while(|&start| start < last) {
                    strip[start - first..].fill(*value(start));
                }
                (Cursor::rows(strip.as_ptr().cast(), first, 64), first + STRIP_ROWS)
            }
        }
    }
}
