//! The ways to read columns of floats without writing out the formulas behind them. All columns are equally long.

use std::ops::Range;

use arrow::buffer::{BooleanBuffer, Buffer, ScalarBuffer};

use super::{Column, program::Program};
use crate::simd::{Condenser, Op, STRIP_ROWS};

/// The most rows of a **tile**, which are so few that they stay in the nearest cache.
pub const TILE_ROWS: usize = 1024;

/// Calls `read` for each tile in turn, with its rows and the slots of each column.
pub fn each_tile(columns: &[&Column], mut read: impl FnMut(Range<usize>, &[Vec<f64>])) {
    let tile_rows = (2 * TILE_ROWS / columns.len().next_power_of_two()).clamp(4 * STRIP_ROWS, TILE_ROWS);
    let (program, mut tiles) = storing(columns, tile_rows.min(columns[0].rows()), false);
    let after_tile = |rows: Range<usize>| {
        // SAFETY: those rows have just been stored.
        tiles.iter_mut().for_each(|tile| unsafe { tile.set_len(rows.len()) });
        read(rows, &tiles);
    };
    // SAFETY: the tiles are there, and there is no sum.
    unsafe { program.run((&mut [], &mut |_, _, _| {}), (tile_rows, after_tile)) };
}

/// Condenses each run of each column into a few floats that have exactly the same sum. It calls `take` with the position
/// of the column, that of the run, and each such float. `starts` has where each run starts, and then the number of rows.
pub fn condense_runs(columns: &[&Column], starts: &[u32], mut take: impl FnMut(usize, usize, f64)) {
    let (mut program, values) = Program::new(columns, false);
    // A `sum` and an `avg` often have the same terms.
    let mut order = Vec::from_iter(0..columns.len());
    order.sort_by_key(|&at| values[at]);
    let alike = Vec::from_iter(order.chunk_by(|&one, &other| values[one] == values[other]));
    for (positions, sum) in alike.iter().zip(0..) {
        positions.iter().for_each(|&at| program.load(values[at]));
        program.emit(Op::Sum, 0, sum);
    }
    let mut condensers = Vec::from_iter((0..alike.len()).map(|sum| Condenser::new(sum, starts)));
    let mut take = |sum: usize, run, term| alike[sum].iter().for_each(|&at| take(at, run, term));
    // SAFETY: each sum has a condenser.
    unsafe { program.run((&mut condensers, &mut take), (usize::MAX, drop)) };
    condensers.iter_mut().for_each(|condenser| condenser.finish(&mut take));
}

/// The bits of [`Op::Greater`] or [`Op::Equal`] for all slots.
pub(crate) fn compare(op: Op, left: &Column, right: &Column) -> BooleanBuffer {
    assert!(matches!(op, Op::Greater | Op::Equal));
    let ((mut program, values), mut words) = (Program::new(&[left, right], false), Vec::<u64>::new());
    let bits = program.written(&mut words, left.rows(), 1);
    program.apply(op, values[0], values[1], bits);
    // SAFETY: the words are there, and the program writes one for each strip.
    unsafe {
        program.run((&mut [], &mut |_, _, _| {}), (usize::MAX, drop));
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
        program.run((&mut [], &mut |_, _, _| {}), (usize::MAX, drop));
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
