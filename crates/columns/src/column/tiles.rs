//! The ways to read columns of floats without writing out the formulas behind them. All columns are equally long.

use std::ops::Range;

use arrow::buffer::{BooleanBuffer, Buffer, ScalarBuffer};

use super::{Column, program::Program};
use crate::simd::{Op, RunSum, STRIP_ROWS, vectorised};

/// The most rows of a **tile**, which are so few that they stay in the nearest cache.
pub const TILE_ROWS: usize = 1024;

/// Calls `read` for each tile in turn, with its rows and the slots of each column.
pub fn each_tile(columns: &[&Column], mut read: impl FnMut(Range<usize>, &[&[f64]])) {
    let tile_rows = (2 * TILE_ROWS / columns.len().next_power_of_two()).clamp(4 * STRIP_ROWS, TILE_ROWS);
    let (rows, is_stored) = (columns[0].rows(), |column: &&Column| column.place().is_none_or(|it| it.get().is_some()));
    if columns.iter().all(is_stored) {
        let (all, mut tiles) = (Vec::from_iter(columns.iter().filter_map(|column| column.floats())), Vec::new());
        for own in (0..rows).step_by(tile_rows).map(|first| first..rows.min(first + tile_rows)) {
            tiles.splice(.., all.iter().map(|floats| &floats[own.clone()]));
            read(own, &tiles);
        }
        return;
    }
    let (program, mut tiles) = storing(columns, tile_rows.min(rows), false);
    let after_tile = |rows: Range<usize>| {
        // SAFETY: those rows have just been stored.
        tiles.iter_mut().for_each(|tile| unsafe { tile.set_len(rows.len()) });
        read(rows, &Vec::from_iter(tiles.iter().map(Vec::as_slice)));
    };
    // SAFETY: the tiles are there.
    unsafe { program.run(tile_rows, after_tile) };
}

/// Condenses each run of each column into a few floats that have exactly the same sum. It calls `take` with the position
/// of the column, that of the run, and each such float. `starts` has where each run starts, and then the number of rows.
pub fn condense_runs(columns: &[&Column], starts: &[u32], mut take: impl FnMut(usize, usize, f64)) {
    // A `sum` and an `avg` often have the same terms.
    let firsts = Vec::from_iter(columns.iter().map(|own| columns.iter().position(|other| other.ptr_eq(own))));
    let distinct = Vec::from_iter((0..columns.len()).filter(|&at| firsts[at] == Some(at)));
    let (mut sums, mut out) = (vec![RunSum::default(); distinct.len()], Vec::new());
    each_tile(&Vec::from_iter(distinct.iter().map(|&at| columns[at])), |rows, tiles| {
        for (run, own, ends) in runs_within(starts, &rows) {
            for ((sum, tile), &first) in sums.iter_mut().zip(tiles).zip(&distinct) {
                vectorised(
                    #[inline(always)]
                    |simd| sum.add(simd, &tile[own.clone()], &mut out),
                );
                if ends {
                    sum.finish(&mut out);
                }
                for term in out.drain(..) {
                    (first..columns.len()).filter(|&at| firsts[at] == Some(first)).for_each(|at| take(at, run, term));
                }
            }
        }
    });
}

/// The runs that have some of a tile's `rows`: the position of each, its part of the tile, and whether it ends there.
pub fn runs_within(starts: &[u32], rows: &Range<usize>) -> impl Iterator<Item = (usize, Range<usize>, bool)> {
    let first = starts.partition_point(|&start| start as usize <= rows.start) - 1;
    let runs = starts.windows(2).map(|ends| ends[0] as usize..ends[1] as usize).enumerate().skip(first);
    runs.take_while(|(_, run)| run.start < rows.end).map(|(position, run)| {
        (position, run.start.max(rows.start) - rows.start..run.end.min(rows.end) - rows.start, run.end <= rows.end)
    })
}

/// The bits of [`Op::Greater`] or [`Op::Equal`] for all slots.
pub(crate) fn compare(op: Op, left: &Column, right: &Column) -> BooleanBuffer {
    assert!(matches!(op, Op::Greater | Op::Equal));
    let ((mut program, values), mut words) = (Program::new(&[left, right], false), Vec::<u64>::new());
    let bits = program.written(&mut words, left.rows(), 1);
    program.apply(op, values[0], values[1], bits);
    // SAFETY: the words are there, and the program writes one for each strip.
    unsafe {
        program.run(usize::MAX, drop);
        words.set_len(left.rows().div_ceil(STRIP_ROWS));
    }
    BooleanBuffer::new(Buffer::from_vec(words), 0, left.rows())
}

/// All slots of each column.
pub(super) fn collect(columns: &[&Column]) -> Vec<ScalarBuffer<f64>> {
    let rows = columns[0].rows();
    let (program, mut buffers) = storing(columns, rows, true);
    // SAFETY: the buffers are there, and the program stores each row.
    unsafe {
        program.run(usize::MAX, drop);
        buffers.iter_mut().for_each(|buffer| buffer.set_len(rows));
    }
    buffers.into_iter().map(ScalarBuffer::from).collect()
}

/// A program that stores each column in a buffer of so many rows, and those buffers.
fn storing<'a>(columns: &[&'a Column], rows: usize, are_collected: bool) -> (Program<'a>, Vec<Vec<f64>>) {
    let ((mut program, values), mut buffers) = (Program::new(columns, are_collected), vec![Vec::new(); columns.len()]);
    for (value, buffer) in values.into_iter().zip(&mut buffers) {
        program.load(value);
        let operand = program.written(buffer, rows, 64);
        program.emit(Op::Store, operand, 0);
    }
    (program, buffers)
}
