//! The rows that leave a region, for the operators that a program cannot do. Only what those read is written out.

use std::collections::BTreeMap;

use arrow::{
    buffer::{BooleanBuffer, Buffer, NullBuffer},
    datatypes::DataType,
};
use baton_columns::{Batch, Column, Int, Ints, Selection, simd};
use baton_plan::Columns;
use baton_vector::{Output, Program, Tiles, Uniform, Workspace};

use super::{
    Path,
    recipe::{Bound, Slot},
    trace::{Cell, Field, Position, Tracer},
};
use crate::{Result, lane::Downstream, layers::Layers};

/// Integers whose range is wider are measured, as it is then far wider than they are.
const LOOSE_SPAN: u64 = 1 << 32;

/// Where a column comes from.
#[derive(PartialEq)]
enum Source {
    Slot(Slot),
    /// Nobody reads it.
    Unread(DataType),
    /// Of a table, the rows at the positions that are among [`Results::ints`].
    Picked(Slot, usize),
    Computed {
        data_type: DataType,
        values: Values,
        valid: Option<Output>,
        is_uniform: bool,
    },
}

#[derive(PartialEq)]
enum Values {
    Floats(Output),
    Bools(Output),
    /// A position in [`Results::ints`].
    Ints(usize),
}

/// What is done with some rows.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Exit {
    /// They are the operator's input.
    Push,
    /// They are the [arguments](super::FusionSpec::arguments) of an aggregate.
    Arguments,
    /// They are the input of a filter, and then its condition.
    Filter,
}

#[derive(Default)]
pub(super) struct Results {
    sources: Vec<Source>,
    /// Each with its range.
    ints: Vec<(Output, [Uniform; 2])>,
    /// Each with its operator, and the positions of its columns' sources.
    exits: Vec<(Exit, Path, Vec<usize>)>,
}

impl<'a> Tracer<'a, '_, '_, '_> {
    /// Has some rows leave the region. Only the columns that are `read` need their values.
    pub(super) fn leave(&mut self, exit: Exit, path: &Path, row: &[Field<'a>], read: &Option<Columns>) -> Option<()> {
        let source = |(at, field): (usize, &Field<'a>)| {
            let is_read =
                read.as_ref().is_none_or(|read| read.contains(&at)) || (exit == Exit::Filter && at + 1 == row.len());
            let source = match field.cell {
                Cell::Slot(slot) => Source::Slot(slot),
                _ if !is_read => Source::Unread(field.data_type.clone()),
                _ => self.source(field)?,
            };
            let sources = &mut self.results.sources;
            let is_made = matches!(source, Source::Picked(..) | Source::Computed { .. });
            let known = is_made.then(|| sources.iter().position(|other| *other == source)).flatten();
            Some(known.unwrap_or_else(|| (sources.push(source), sources.len() - 1).1))
        };
        let columns = row.iter().enumerate().map(source).collect::<Option<_>>()?;
        self.results.exits.push((exit, path.clone(), columns));
        Some(())
    }

    fn source(&mut self, field: &Field<'a>) -> Option<Source> {
        let mut ints = |output: Output, range: [baton_vector::Value; 2]| {
            let ints = &mut self.results.ints;
            let known = ints.iter().position(|other| other.0 == output);
            known.unwrap_or_else(|| (ints.push((output, range.map(|bound| bound.export()))), ints.len() - 1).1)
        };
        Some(match field.cell {
            Cell::Entry(table, Position::Picked(rows)) => {
                let range = [0, self.bound.columns[table].rows() - 1].map(|row| self.builder.float(row as f64));
                Source::Picked(table, ints(rows.to_tiles(), range))
            }
            Cell::Computed(number) => Source::Computed {
                data_type: field.data_type.clone(),
                values: match number.range {
                    Some(range) => Values::Ints(ints(number.to_ints().to_tiles(), range)),
                    None if field.data_type == DataType::Boolean => Values::Bools(number.value.to_bits()),
                    None => Values::Floats(number.value.to_words()),
                },
                valid: (!number.is_never_null()).then(|| number.valid.to_bits()),
                is_uniform: number.value.is_uniform() && number.valid.is_uniform(),
            },
            _ => Source::Slot(self.slot(field)?),
        })
    }
}

impl Results {
    /// How many columns of a word for each row it writes.
    pub fn wide_columns(&self) -> usize {
        let is_wide = |source: &&Source| matches!(source, Source::Computed { values: Values::Floats(_), .. });
        self.ints.len() + self.sources.iter().filter(is_wide).count()
    }

    /// Room for the integers of a batch. `workspace` is bound.
    pub fn begin(&self, program: &Program, workspace: &Workspace, rows: usize) -> Vec<Narrow> {
        let narrow = |&(output, range): &(Output, [Uniform; 2])| {
            let [min, max] = range.map(|bound| f64::from_bits(workspace.uniform(program, bound)) as i64);
            let slots = match (!min).max(max) {
                ..0x80 => Slots::I8(Vec::with_capacity(rows)),
                0x80..0x8000 => Slots::I16(Vec::with_capacity(rows)),
                0x8000..0x8000_0000 => Slots::I32(Vec::with_capacity(rows)),
                _ => Slots::I64(Vec::with_capacity(rows)),
            };
            Narrow { output, min, max, slots }
        };
        self.ints.iter().map(narrow).collect()
    }

    /// A column for each source, once the program has run.
    pub fn columns(&self, workspace: &mut Workspace, ints: Vec<Narrow>, bound: &Bound) -> Vec<Column> {
        let (ints, rows) = (Vec::from_iter(ints.into_iter().map(Narrow::finish)), bound.rows);
        let (mut buffers, mut selections) = (BTreeMap::new(), BTreeMap::new());
        let mut buffer =
            |output| buffers.entry(output).or_insert_with(|| Buffer::from_vec(workspace.take(output))).clone();
        let column = |source: &Source| match source {
            Source::Slot(slot) => bound.columns[*slot].clone(),
            Source::Unread(data_type) => Column::null(data_type, rows),
            Source::Picked(table, at) => bound.columns[*table]
                .take(selections.entry(*at).or_insert_with(|| Selection::from_ints(ints[*at].clone(), None))),
            Source::Computed { data_type, values, valid, is_uniform } => {
                let nulls = valid.map(|valid| NullBuffer::new(BooleanBuffer::new(buffer(valid), 0, rows)));
                let column = match *values {
                    Values::Floats(output) => Column::from_floats(buffer(output), nulls),
                    Values::Bools(output) => Column::from_bools(BooleanBuffer::new(buffer(output), 0, rows), nulls),
                    Values::Ints(at) => Column::from_ints(data_type.clone(), ints[at].clone(), nulls),
                };
                if *is_uniform { column.repeat(0, rows) } else { column }
            }
        };
        self.sources.iter().map(column).collect()
    }

    /// Gives each exit its [`Self::columns`].
    pub fn deliver(&self, columns: &[Column], rows: usize, next: &mut Downstream) -> Result<()> {
        self.exits.iter().try_for_each(|(exit, path, sources)| {
            let mut own = Vec::from_iter(sources.iter().map(|&source| columns[source].clone()));
            let kept = own.pop_if(|_| *exit == Exit::Filter).map(|condition| condition.true_rows());
            let (batch, (reader, parent)) = (Batch::new(own, rows), path.split_last().expect("a path has a step"));
            let layers = Layers::of(batch.columns());
            if let Some(kept) = kept {
                let rows =
                    || layers.as_ref().map_or_else(|| batch.filter(&kept), |layers| layers.filter(&batch, &kept));
                return if kept.has_true() { next.visit(path, &mut |_, next| next.emit(rows())) } else { Ok(()) };
            }
            // Only a batch in layers may be larger than others.
            let step = if layers.is_some() { rows } else { next.batch_rows() };
            let mut slices = (0..rows).step_by(step).map(|first| batch.slice(first, step.min(rows - first)));
            slices.try_for_each(|slice| match exit {
                Exit::Push => next.visit(parent, &mut |_, next| next.give(*reader, &slice)),
                _ => next.visit(path, &mut |aggregate, next| aggregate.push(slice.clone(), next)),
            })
        })
    }
}

/// Integers on their way from tiles to a column, in the narrowest width that holds their range.
pub(super) struct Narrow {
    output: Output,
    min: i64,
    max: i64,
    slots: Slots,
}

enum Slots {
    I8(Vec<i8>),
    I16(Vec<i16>),
    I32(Vec<i32>),
    I64(Vec<i64>),
}

macro_rules! with_slots {
    ($slots:expr, |$name:ident| $body:expr) => {
        match $slots {
            Slots::I8($name) => $body,
            Slots::I16($name) => $body,
            Slots::I32($name) => $body,
            Slots::I64($name) => $body,
        }
    };
}

impl Narrow {
    pub fn append(&mut self, tiles: &Tiles) {
        with_slots!(&mut self.slots, |slots| simd::extend(slots, tiles.get(self.output), |word| Int::wrap(
            word.to_bits() as i64
        )))
    }

    fn finish(self) -> Ints {
        let ints = with_slots!(self.slots, |slots| Ints::bounded(slots, self.min, self.max));
        if self.max.abs_diff(self.min) >= LOOSE_SPAN - 1 { ints.narrowed() } else { ints }
    }
}
