//! Reads columns of floats a **tile** at a time: so few rows that all values on the way stay in the nearest cache.
//!
//! No formula is written out for that, nor is a look-up in a small table.

use std::{ops::Range, sync::Arc};

use arrow::buffer::ScalarBuffer;
use datafusion_common::ScalarValue;
use hashbrown::HashMap;

use super::{Column, Inner, Ints, Selection, Stored, Values, formula::Formula, gather};
use crate::simd::{self, Side};

/// The most rows of a tile. With half as many, starting each step costs more than the smaller values save.
pub const TILE_ROWS: usize = 1024;
/// A value that others will read later is kept if it took so many additions. Otherwise they compute it again.
const LEAST_KEPT_EFFORT: usize = 5;
/// A look-up in a larger table costs too much to be made again for each reader.
const MOST_TABLE_ROWS: usize = 64;

/// The values of one column, for the rows of one tile.
#[derive(Clone, Copy)]
enum Tile<'a> {
    Constant(f64),
    Stored(&'a [f64]),
    /// They are the last in the buffer with this number.
    Buffered(usize),
}

impl<'a> Tile<'a> {
    #[inline(always)]
    fn side(&self, buffers: &'a [Vec<f64>], rows: usize) -> Side<'a, f64> {
        match *self {
            Self::Constant(value) => Side::Constant(value),
            Self::Stored(values) => Side::Slots(values),
            Self::Buffered(buffer) => Side::Slots(&buffers[buffer][buffers[buffer].len() - rows..]),
        }
    }
}

/// Calls `read` for each tile in turn and each of the `readers`: with the reader's position, the tile's rows, and the
/// slots of the reader's columns. All columns are `Float64`, and equally long.
pub fn each_tile<const N: usize>(readers: &[[&Column; N]], read: impl FnMut(usize, Range<usize>, [Side<f64>; N])) {
    Program::new(readers).run(&[], read);
}

/// All slots of each column.
pub(super) fn collect(columns: &[[&Column; 1]]) -> Vec<ScalarBuffer<f64>> {
    let program = Program::new(columns);
    let results = Vec::from_iter(program.readers.iter().map(|(_, [step])| *step));
    program.run(&results, |_, _, _| {})
}

struct Program<'a, const N: usize> {
    /// Each comes after its arguments.
    steps: Vec<Step<'a>>,
    known: HashMap<*const Inner, usize>,
    /// For each reader: the step that it follows, and the steps that it reads.
    readers: Vec<(usize, [usize; N])>,
}

struct Step<'a> {
    column: &'a Column,
    source: Source<'a>,
    /// How often it is read, and the step after which it no longer is.
    uses: usize,
    last_use: usize,
    /// Where it writes, and whether the values of all tiles stay there.
    buffer: Option<usize>,
    is_kept: bool,
}

enum Source<'a> {
    Constant(f64),
    /// These values, as many times over as it takes.
    Stored(&'a [f64]),
    /// A table, each row's position in it, and where the runs of equal positions start, if those are long.
    LookUp(&'a [f64], &'a Ints, Option<&'a [u32]>),
    /// With the steps of its first and its last argument.
    Formula(&'a Formula, [usize; 2]),
}

impl<'a, const N: usize> Program<'a, N> {
    fn new(readers: &[[&'a Column; N]]) -> Self {
        let mut program = Self { steps: Vec::new(), known: HashMap::new(), readers: Vec::new() };
        for columns in readers {
            let read = columns.map(|column| program.add(column));
            let after = program.steps.len() - 1;
            read.iter().for_each(|&step| program.steps[step].last_use = after);
            program.readers.push((after, read));
        }
        program
    }

    /// Keeps the `results`, and what later readers would take long to compute again. The other steps share buffers, so that
    /// few are in use.
    fn make_buffers(&mut self, results: &[usize], rows: usize) -> Vec<Vec<f64>> {
        results.iter().for_each(|&step| self.steps[step].is_kept = true);
        let mut ends = Vec::from_iter(self.steps.iter().enumerate().map(|(at, step)| (step.last_use, at)));
        ends.sort_unstable_by(|a, b| b.cmp(a));
        let (mut buffers, mut free, mut efforts) = (Vec::new(), Vec::new(), vec![0; self.steps.len()]);
        for at in 0..self.steps.len() {
            let step = &mut self.steps[at];
            if let Source::Formula(formula, arguments) = step.source {
                let earlier = arguments[..formula.arguments.len()].iter().map(|&argument| efforts[argument]);
                let effort = formula.effort + earlier.sum::<usize>();
                step.is_kept |= effort >= LEAST_KEPT_EFFORT && Arc::strong_count(&step.column.0) > step.uses;
                efforts[at] = if step.is_kept { 0 } else { effort };
            }
            let writes = match step.source {
                Source::Constant(_) => false,
                Source::Stored(values) => values.len() < rows,
                Source::LookUp(..) | Source::Formula(..) => true,
            };
            step.buffer = writes.then(|| {
                free.pop_if(|_| !step.is_kept).unwrap_or_else(|| {
                    buffers.push(Vec::with_capacity(if step.is_kept { rows } else { rows.min(TILE_ROWS) }));
                    buffers.len() - 1
                })
            });
            while let Some((_, spent)) = ends.pop_if(|(after, _)| *after == at) {
                free.extend(self.steps[spent].buffer.filter(|_| !self.steps[spent].is_kept));
            }
        }
        buffers
    }

    /// The step of a column that is read once more.
    fn add(&mut self, column: &'a Column) -> usize {
        if let Some(&known) = self.known.get(&Arc::as_ptr(&column.0)) {
            self.steps[known].uses += 1;
            return known;
        }
        let source = match column.as_unread_formula() {
            Some((formula, _)) => {
                let first = self.add(&formula.arguments[0]);
                let arguments = [first, formula.arguments.get(1).map_or(first, |second| self.add(second))];
                let own = self.steps.len();
                arguments.iter().for_each(|&step| self.steps[step].last_use = own);
                Source::Formula(formula, arguments)
            }
            None => Source::of(column),
        };
        self.known.insert(Arc::as_ptr(&column.0), self.steps.len());
        self.steps.push(Step { column, source, uses: 1, last_use: 0, buffer: None, is_kept: false });
        self.steps.len() - 1
    }

    /// Gives all slots of the steps `results`, which are formulas.
    fn run(
        mut self,
        results: &[usize],
        mut read: impl FnMut(usize, Range<usize>, [Side<f64>; N]),
    ) -> Vec<ScalarBuffer<f64>> {
        let all_rows = self.steps.first().map_or(0, |step| step.column.rows());
        let mut buffers = self.make_buffers(results, all_rows);
        let mut tiles = vec![Tile::Constant(0.0); self.steps.len()];
        for first in (0..all_rows).step_by(TILE_ROWS) {
            let (rows, mut reader) = (TILE_ROWS.min(all_rows - first), 0);
            for (at, step) in self.steps.iter().enumerate() {
                match (&step.source, step.buffer) {
                    (&Source::Stored(values), Some(_))
                        if let Some(values) = values[first % values.len()..].get(..rows) =>
                    {
                        tiles[at] = Tile::Stored(values)
                    }
                    (source, Some(buffer)) => {
                        let mut out = std::mem::take(&mut buffers[buffer]);
                        out.truncate(if step.is_kept { first } else { 0 });
                        let constant =
                            source.write(first..first + rows, |step| tiles[step].side(&buffers, rows), &mut out);
                        constant.filter(|_| step.is_kept).inspect(|&value| simd::fill(&mut out, value, rows));
                        buffers[buffer] = out;
                        tiles[at] = constant.map_or(Tile::Buffered(buffer), Tile::Constant);
                    }
                    (&Source::Stored(values), None) => tiles[at] = Tile::Stored(stream(values, first..first + rows)),
                    (&Source::Constant(value), None) => tiles[at] = Tile::Constant(value),
                    _ => unreachable!("all other steps have a buffer"),
                }
                while let Some((_, steps)) = self.readers.get(reader).filter(|(after, _)| *after == at) {
                    read(reader, first..first + rows, steps.map(|step| tiles[step].side(&buffers, rows)));
                    reader += 1;
                }
            }
        }
        let mut kept = Vec::from_iter(self.steps.iter().map(|step| {
            step.buffer.filter(|_| step.is_kept).map(|buffer| ScalarBuffer::from(std::mem::take(&mut buffers[buffer])))
        }));
        // Another thread may have read a result first.
        let stored = |step: usize| self.steps[step].column.floats().cloned();
        let values = results.iter().filter_map(|&step| kept[step].clone().or_else(|| stored(step))).collect();
        // The caller may be filling the place of a result at this moment.
        results.iter().for_each(|&step| kept[step] = None);
        for (step, values) in self.steps.iter().zip(kept) {
            if let Some(((formula, place), values)) = step.column.as_unread_formula().zip(values) {
                _ = place.set(Box::new(Stored::new(Values::Float(values), formula.nulls.clone())));
            }
        }
        values
    }
}

impl<'a> Source<'a> {
    fn of(column: &'a Column) -> Self {
        match (column.as_constant(), column.as_unread_take()) {
            (Some(ScalarValue::Float64(value)), _) => Self::Constant(value.unwrap_or_default()),
            (_, Some((table, selection))) if let Some(source) = Self::of_take(table, selection) => source,
            _ => Self::Stored(floats(column)),
        }
    }

    fn of_take(table: &'a Column, selection: &'a Selection) -> Option<Self> {
        (!selection.is_filter() && selection.nulls().is_none() && table.rows() <= selection.rows()).then_some(())?;
        if let Some(rows) = selection.period() {
            return Some(Self::Stored(&floats(table)[..rows]));
        }
        selection.assert_within(table.rows());
        let runs = selection.long_runs();
        (runs.is_some() || table.rows() <= MOST_TABLE_ROWS)
            .then(|| Self::LookUp(floats(table), selection.positions(), runs))
    }

    /// Appends the values of these rows to `out`, or gives the one value that all have.
    #[inline(always)]
    fn write<'b>(&self, rows: Range<usize>, step: impl Fn(usize) -> Side<'b, f64>, out: &mut Vec<f64>) -> Option<f64> {
        match *self {
            Self::Constant(value) => return Some(value),
            Self::Formula(formula, [first, last]) => return (formula.kernel)(step(first), step(last), rows, out),
            Self::Stored(values) => {
                let mut row = rows.start;
                while row < rows.end {
                    let rest = &values[row % values.len()..];
                    out.extend_from_slice(&rest[..rest.len().min(rows.end - row)]);
                    row += rest.len();
                }
            }
            Self::LookUp(table, positions, None) => {
                out.extend(gather::slots(table, &positions.slice(rows.start, rows.len())))
            }
            Self::LookUp(table, positions, Some(starts)) => {
                let value = |row: usize| table[positions.get(row) as usize];
                let starts = &starts[starts.partition_point(|&start| start as usize <= rows.start) - 1..];
                if starts[1] as usize >= rows.end {
                    return Some(value(rows.start));
                }
                for run in starts.windows(2).take_while(|run| (run[0] as usize) < rows.end) {
                    let run = rows.start.max(run[0] as usize)..rows.end.min(run[1] as usize);
                    simd::fill(out, value(run.start), run.len());
                }
            }
        }
        None
    }
}

fn floats(column: &Column) -> &[f64] {
    column.floats().expect("tiles are of floats")
}

/// These rows of a stored column. It asks the memory for the next tile's, which then arrive while this one is computed.
#[inline]
pub(crate) fn stream<T>(values: &[T], rows: Range<usize>) -> &[T] {
    simd::prefetch(&values[rows.end..values.len().min(rows.end + rows.len())]);
    &values[rows]
}
