//! A column as the parameters and inputs of a program. [`Feeds::add`] and [`Form::numbers`] list those in the same order.

use arrow::{
    buffer::{BooleanBuffer, Buffer, ScalarBuffer},
    datatypes::{DataType, ToByteSlice},
};
use baton_columns::{Column, Int, IntSlice, Ints, Selection, Values, simd, with_ints};
use baton_vector::{Builder, Format, Input, Op, TableSize, Value};

use super::number::{Number, is_whole, word_of};

/// A table of integers is turned into floats if the batch has so many rows for each of its own.
const ROWS_PER_CONVERTED: usize = 8;

/// What a program reads of a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Part {
    Rows,
    Nulls,
    /// It is a column of a small table, whose rows are parameters.
    Table,
}

/// How a column is stored, as far as its program differs by that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Form {
    storage: Storage,
    format: Format,
    has_nulls: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Storage {
    /// A program cannot read it.
    Other,
    Unread,
    Null,
    Constant,
    Rows,
    /// Floats that are looked up, at positions in the form's format.
    Runs,
    LookUp(TableSize),
    Table,
}

enum Held {
    Bytes(Buffer),
    Ints(Ints),
    Runs(Vec<f64>, Selection),
    Table(ScalarBuffer<f64>),
}

#[derive(Default)]
pub(super) struct Feeds {
    pub forms: Vec<Form>,
    pub parameters: Vec<u64>,
    held: Vec<Held>,
}

impl Feeds {
    pub fn add(&mut self, column: &Column, part: Part) -> Form {
        let (storage, format) = match (part, column.as_constant()) {
            (Part::Table, _) => (self.add_table(column).unwrap_or(Storage::Other), Format::Words),
            (_, Some(value)) if value.is_null() => (Storage::Null, Format::Words),
            (Part::Nulls, _) => (Storage::Unread, Format::Words),
            (_, Some(value)) => {
                self.parameters.extend(word_of(value));
                (word_of(value).map_or(Storage::Other, |_| Storage::Constant), Format::Words)
            }
            _ => self.add_look_up(column).or_else(|| self.add_rows(column)).unwrap_or((Storage::Other, Format::Words)),
        };
        let may_have_nulls = matches!(storage, Storage::Rows | Storage::Unread) && column.as_constant().is_none();
        let nulls = may_have_nulls.then(|| column.nulls()).flatten();
        nulls.into_iter().for_each(|valid| self.add_bits(valid.inner()));
        self.forms.push(Form { storage, format, has_nulls: nulls.is_some() });
        self.forms[self.forms.len() - 1]
    }

    pub fn inputs(&self) -> Vec<Input<'_>> {
        let inputs = self.held.iter().map(|held| match held {
            Held::Bytes(bytes) => Input::Rows(bytes),
            Held::Ints(ints) => Input::Rows(with_ints!(ints, |slots| slots.to_byte_slice())),
            Held::Runs(values, positions) => Input::Runs(values, positions.long_runs().expect("it has runs")),
            Held::Table(values) => Input::Table(values),
        });
        inputs.collect()
    }

    fn add_rows(&mut self, column: &Column) -> Option<(Storage, Format)> {
        let format = match column.values() {
            Values::Float(floats) => (self.held.push(Held::Bytes(floats.inner().clone())), Format::Words).1,
            Values::Bool(bools) => (self.add_bits(bools), Format::Bits).1,
            Values::Int(ints) => (self.add_range(ints), self.add_ints(ints)).1,
            _ => return None,
        };
        Some((Storage::Rows, format))
    }

    fn add_look_up(&mut self, column: &Column) -> Option<(Storage, Format)> {
        let (table, selection) = column.as_unread_take()?;
        let is_small = table.rows() * ROWS_PER_CONVERTED <= column.rows();
        let is_at_hand = table.data_type() == &DataType::Float64 && table.as_unread_take().is_none();
        let is_simple = !selection.is_filter() && selection.nulls().is_none() && selection.period().is_none();
        let has_values = is_simple && (is_small || is_at_hand) && table.nulls().is_none();
        let (values, positions) = (has_values.then(|| self.floats(table))??, selection.positions());
        if let Some(starts) = selection.long_runs() {
            let value = |&start: &u32| values[positions.get(start as usize) as usize];
            self.held.push(Held::Runs(starts[..starts.len() - 1].iter().map(value).collect(), selection.clone()));
            return Some((Storage::Runs, Format::Words));
        }
        let format = self.add_ints(positions);
        self.held.push(Held::Table(values));
        Some((Storage::LookUp(TableSize::of(table.rows())), format))
    }

    fn add_table(&mut self, table: &Column) -> Option<Storage> {
        let values = table.nulls().is_none().then(|| self.floats(table))??;
        self.parameters.extend(values.iter().map(|value| value.to_bits()));
        self.held.push(Held::Table(values));
        Some(Storage::Table)
    }

    /// The words of a table. It adds the range of integers.
    fn floats(&mut self, table: &Column) -> Option<ScalarBuffer<f64>> {
        Some(match table.values() {
            Values::Float(floats) => floats.clone(),
            Values::Bool(bools) => bools.iter().map(|bool| f64::from_bits(u64::from(bool).wrapping_neg())).collect(),
            Values::Int(ints) => {
                self.add_range(&ints.narrowed());
                with_ints!(ints, |slots| simd::map(slots, |slot| slot.wide() as f64)).into()
            }
            _ => return None,
        })
    }

    fn add_range(&mut self, ints: &Ints) {
        self.parameters.extend([ints.min(), ints.max()].map(|bound| (bound as f64).to_bits()));
    }

    fn add_ints(&mut self, ints: &Ints) -> Format {
        self.held.push(Held::Ints(ints.clone()));
        match ints.as_slice() {
            IntSlice::I8(_) => Format::I8,
            IntSlice::I16(_) => Format::I16,
            IntSlice::I32(_) => Format::I32,
            IntSlice::I64(_) => Format::Words,
        }
    }

    fn add_bits(&mut self, bits: &BooleanBuffer) {
        self.held.push(Held::Bytes(bits.sliced()));
    }
}

/// What a program has of a column.
#[derive(Clone)]
pub(super) struct Fed<'a> {
    pub number: Number<'a>,
    /// Of a [`Part::Table`]: each row, and the input that has them all. The number has only their range.
    pub rows: Vec<Value<'a>>,
    pub table: u32,
}

impl Form {
    /// `None` if a program cannot read it.
    pub fn numbers<'a>(self, builder: &'a Builder, column: &Column) -> Option<Fed<'a>> {
        use Storage::*;
        let data_type = column.data_type();
        let has_range = is_whole(data_type) && !matches!(self.storage, Other | Unread | Null | Constant);
        let mut range = has_range.then(|| [builder.parameter(), builder.parameter()]);
        let (mut rows, mut table) = (Vec::new(), 0);
        let value = match self.storage {
            Other => return None,
            Unread | Null => builder.word(0),
            Constant => builder.parameter(),
            Rows if has_range => builder.input(self.format).map(Op::FromInt),
            Rows => builder.input(self.format),
            Runs => builder.runs(),
            LookUp(size) => builder.input(self.format).look_up(builder.table(size)),
            Table => {
                rows.extend((0..column.rows()).map(|_| builder.parameter()));
                table = builder.table(TableSize::of(column.rows()));
                builder.word(0)
            }
        };
        range = range.or(is_whole(data_type).then_some([value; 2]));
        let valid = if self.has_nulls { builder.input(Format::Bits) } else { builder.mask(self.storage != Null) };
        let number = Number { valid, range, ..Number::new(value) };
        Some(Fed { number: range.map_or(number, |range| number.within(range, &DataType::Int64)), rows, table })
    }
}
