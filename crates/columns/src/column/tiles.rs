//! Reads columns of floats a **tile** at a time: so few rows that all values on the way stay in the nearest cache.
//!
//! No formula is written out for that, nor is a look-up in a small table.

use std::{ops::Range, sync::Arc};

use datafusion_common::ScalarValue;
use hashbrown::HashMap;

use super::{Column, Inner, Ints, Selection, Stored, Values, formula::Formula, gather};
use crate::simd::{self, Side};

/// The most rows of a tile. A dozen tiles of floats fit in a first-level cache of 48 KiB.
pub const TILE_ROWS: usize = 512;
pub(crate) static KNOBS: std::sync::LazyLock<[usize; 2]> = std::sync::LazyLock::new(|| {
    [("T", 512), ("P", 1)].map(|(n, d)| std::env::var(format!("LP_{n}")).map_or(d, |v| v.parse().unwrap()))
});
/// A value that others will read later is kept if it took so many additions. Otherwise they compute it again.
const LEAST_KEPT_EFFORT: usize = 5;
/// A look-up in a larger table costs too much to be made again for each reader.
const MOST_TABLE_ROWS: usize = 64;

/// The values of one column, for the rows of one tile.
pub(crate) enum Tile<'a> {
    Constant(f64),
    Stored(&'a [f64]),
    Computed(Vec<f64>),
}

impl Tile<'_> {
    #[inline]
    fn side(&self) -> Side<'_, f64> {
        match self {
            Self::Constant(value) => Side::Constant(*value),
            Self::Stored(values) => Side::Slots(values),
            Self::Computed(values) => Side::Slots(values),
        }
    }
}

/// Calls `read` for each tile in turn and each of the `readers`: with the reader's position, the tile's rows, and the
/// slots of the reader's columns. All columns are `Float64`, and equally long.
pub fn each_tile<const N: usize>(readers: &[[&Column; N]], read: impl FnMut(usize, Range<usize>, [Side<f64>; N])) {
    Program::new(readers, true).run(read);
}

/// All slots of each column.
pub(super) fn collect(columns: &[[&Column; 1]]) -> Vec<Vec<f64>> {
    let mut all = Vec::from_iter(columns.iter().map(|[column]| Vec::with_capacity(column.rows())));
    Program::new(columns, false).run(|column, rows, [side]| append(&mut all[column], side, rows.len()));
    all
}

fn append(all: &mut Vec<f64>, side: Side<f64>, rows: usize) {
    match side {
        Side::Constant(value) => all.resize(all.len() + rows, value),
        Side::Slots(values) => all.extend_from_slice(values),
    }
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
    /// Its values so far, if they are worth keeping for later readers.
    kept: Option<Vec<f64>>,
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
    fn new(readers: &[[&'a Column; N]], may_keep_results: bool) -> Self {
        let mut program = Self { steps: Vec::new(), known: HashMap::new(), readers: Vec::new() };
        for columns in readers {
            let read = columns.map(|column| program.add(column));
            let after = program.steps.len() - 1;
            read.iter().for_each(|&step| program.steps[step].last_use = after);
            program.readers.push((after, read));
        }
        let mut efforts = vec![0; program.steps.len()];
        for (at, step) in program.steps.iter_mut().enumerate() {
            let Source::Formula(formula, arguments) = step.source else { continue };
            let earlier = arguments[..formula.arguments.len()].iter().map(|&argument| efforts[argument]);
            let effort = formula.effort + earlier.sum::<usize>();
            let is_result = || program.readers.iter().any(|(_, read)| read.contains(&at));
            let has_other_holders = Arc::strong_count(&step.column.0) > step.uses;
            if effort >= LEAST_KEPT_EFFORT && has_other_holders && (may_keep_results || !is_result()) {
                step.kept = Some(Vec::with_capacity(step.column.rows()));
            } else {
                efforts[at] = effort;
            }
        }
        program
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
        self.steps.push(Step { column, source, uses: 1, last_use: 0, kept: None });
        self.steps.len() - 1
    }

    fn run(mut self, mut read: impl FnMut(usize, Range<usize>, [Side<f64>; N])) {
        let all_rows = self.steps.first().map_or(0, |step| step.column.rows());
        // The allocator gives out the block that was freed last, so the sooner a tile is freed, the fewer are in use.
        let mut frees = Vec::from_iter(self.steps.iter().enumerate().map(|(at, step)| (step.last_use, at)));
        frees.sort_unstable();
        let mut tiles = Vec::from_iter(self.steps.iter().map(|_| Tile::Constant(0.0)));
        for first in (0..all_rows).step_by(KNOBS[0]) {
            let rows = first..all_rows.min(first + KNOBS[0]);
            let (mut readers, mut frees) = (self.readers.iter().enumerate().peekable(), frees.iter().peekable());
            for (at, step) in self.steps.iter_mut().enumerate() {
                tiles[at] = step.source.tile(&tiles, rows.clone());
                if let Some(kept) = &mut step.kept {
                    append(kept, tiles[at].side(), rows.len());
                }
                while let Some((reader, (_, steps))) = readers.next_if(|(_, (after, _))| *after == at) {
                    read(reader, rows.clone(), steps.map(|step| tiles[step].side()));
                }
                while let Some(&(_, spent)) = frees.next_if(|(after, _)| *after == at) {
                    tiles[spent] = Tile::Constant(0.0);
                }
            }
        }
        for Step { column, kept, .. } in self.steps {
            if let Some(((formula, place), values)) = column.as_unread_formula().zip(kept) {
                _ = place.set(Box::new(Stored::new(Values::Float(values.into()), formula.nulls.clone())));
            }
        }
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

    #[inline]
    fn tile(&self, earlier: &[Tile], rows: Range<usize>) -> Tile<'a> {
        match *self {
            Self::Constant(value) => Tile::Constant(value),
            Self::Formula(formula, arguments) => (formula.kernel)(arguments.map(|step| earlier[step].side()), rows),
            Self::Stored(values) if rows.end <= values.len() => Tile::Stored(stream(values, rows)),
            Self::Stored(values) => match values[rows.start % values.len()..].get(..rows.len()) {
                Some(values) => Tile::Stored(values),
                None => {
                    let rest = values[rows.start % values.len()..].iter();
                    Tile::Computed(rest.chain(values.iter().cycle()).take(rows.len()).copied().collect())
                }
            },
            Self::LookUp(table, positions, None) => {
                Tile::Computed(gather::slots(table, &positions.slice(rows.start, rows.len())))
            }
            Self::LookUp(table, positions, Some(starts)) => {
                let value = |row: usize| table[positions.get(row) as usize];
                let ends = &starts[starts.partition_point(|&start| start as usize <= rows.start)..];
                if ends[0] as usize >= rows.end {
                    return Tile::Constant(value(rows.start));
                }
                let mut values = Vec::with_capacity(rows.len());
                for &end in ends {
                    values.resize(rows.end.min(end as usize) - rows.start, value(end as usize - 1));
                    if values.len() == rows.len() {
                        break;
                    }
                }
                Tile::Computed(values)
            }
        }
    }
}

fn floats(column: &Column) -> &[f64] {
    column.floats().expect("tiles are of floats")
}

/// These rows of a stored column. It asks the memory for the next tile's, which then arrive while this one is computed.
#[inline]
pub(crate) fn stream<T>(values: &[T], rows: Range<usize>) -> &[T] {
    if KNOBS[1] > 0 {
        simd::prefetch(&values[rows.end..values.len().min(rows.end + rows.len())]);
    }
    &values[rows]
}
