//! Lists every combination of values that some columns can have, where those are far fewer than the rows.
//!
//! Then anything that is computed from those columns can be computed for each combination, and looked up for each row.
//! `ln(t.rate)` is computed for the 64 rows of the table `t`, and the weekday of `day` for 60 days.

use arrow::{
    array::Array,
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};

use super::linear;
use crate::{
    Column, Ints, Selection, Values,
    column::{LookUp, Width, with_width},
    simd::{self, Side},
};

/// See the module. Some combinations may be in no row, so a failure for one proves nothing.
pub(crate) struct Combinations<'a> {
    columns: &'a [Column],
    axes: Vec<Axis<'a>>,
    /// For each column but a constant, its axis, and the table that it is looked up in.
    places: Vec<Option<(usize, Option<&'a Column>)>>,
}

/// Something that varies by itself. It has `count` codes from `first` on, and perhaps one more for NULL.
struct Axis<'a> {
    source: Source<'a>,
    first: i64,
    count: usize,
    has_null: bool,
}

enum Source<'a> {
    /// The row of a small table, which decides all the columns that come from it.
    Row(LookUp<'a>),
    /// An integer, a boolean, or a code in a dictionary.
    Value(&'a Column),
}

impl<'a> Combinations<'a> {
    /// `None` if there may be more than `most`, or all columns are constants.
    pub fn of(columns: &'a [Column], most: usize) -> Option<Self> {
        let (mut found, mut room) = (Self { columns, axes: Vec::new(), places: Vec::new() }, most);
        for column in columns {
            if column.as_constant().is_some() {
                found.places.push(None);
                continue;
            }
            let look_up = column.as_look_up(most);
            let is_known = |axis: &Axis| match (&axis.source, &look_up) {
                (Source::Row(known), Some(look_up)) => known.goes_with(look_up),
                _ => false,
            };
            let (known, table) = (found.axes.iter().position(is_known), look_up.as_ref().map(|found| found.table));
            if known.is_none() {
                let fits = |axis: &Axis| axis.size() <= room;
                let axis = look_up.map(Axis::of_rows).filter(fits).or_else(|| Axis::of_values(column).filter(fits))?;
                room /= axis.size();
                found.axes.push(axis);
            }
            found.places.push(Some((known.unwrap_or(found.axes.len() - 1), table)));
        }
        (!found.axes.is_empty()).then_some(found)
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.axes.iter().map(Axis::size).product()
    }

    /// How many columns of codes [`Self::look_up`] has to read.
    pub fn axes(&self) -> usize {
        self.axes.len()
    }

    /// The columns, with a row for each combination. The first axis changes fastest.
    pub fn list(&self) -> Vec<Column> {
        let count = self.count();
        let selections: Vec<Selection> = self.strides().map(|(axis, stride)| axis.codes(stride, count)).collect();
        let listed = |(column, place): (&Column, &Option<(usize, Option<&Column>)>)| {
            let Some((axis, table)) = *place else { return column.repeat(0, count) };
            let (codes, nulls) = (selections[axis].positions(), selections[axis].nulls().cloned());
            let values = match (&self.axes[axis].source, table) {
                (Source::Row(_), Some(table)) => return table.take(&selections[axis]),
                _ => match column.values() {
                    Values::Dictionary(_, dictionary) => Values::Dictionary(codes.clone(), dictionary.clone()),
                    Values::Bool(_) => Values::Bool((0..count).map(|row| codes.get(row) == 1).collect()),
                    _ => Values::Int(codes.clone()),
                },
            };
            Column::new(column.data_type().clone(), values, nulls)
        };
        self.columns.iter().zip(&self.places).map(listed).collect()
    }

    /// For each row, the one of `results` that belongs to its combination.
    pub fn look_up(&self, results: &Column) -> Column {
        let rows = self.columns[0].rows();
        if let Some(value) = results.as_constant() {
            return Column::constant(value.clone(), rows);
        }
        if let [Axis { source: Source::Row(rows), .. }] = &self.axes[..]
            && rows.selection().period().is_some()
        {
            return results.take(&rows.selection());
        }
        let codes: Vec<(usize, Ints)> = self.strides().map(|(axis, stride)| (stride, axis.codes_of_rows())).collect();
        let offset = self.strides().fold(0i64, |sum, (axis, by)| sum.wrapping_sub(axis.first.wrapping_mul(by as i64)));
        let last = self.count() as i64 - 1;
        let positions = match &codes[..] {
            [(_, only)] if offset == 0 => only.clone(),
            _ => {
                let terms: Vec<(i64, &Ints)> = codes.iter().map(|(stride, codes)| (*stride as i64, codes)).collect();
                with_width!(Width::holding(0, last).max(Width::I16), |T| {
                    Ints::bounded(linear::add_ints::<T>(offset, &terms, rows), 0, last)
                })
            }
        };
        // Bytes are looked up in registers.
        let is_wide = last <= i8::MAX.into() && positions.width() > Width::I8;
        let positions = if is_wide { Ints::bounded(positions.to_buffer::<i8>(), 0, last) } else { positions };
        results.compact().take(&Selection::from_ints(positions, None))
    }

    fn strides(&self) -> impl Iterator<Item = (&Axis<'a>, usize)> {
        self.axes.iter().scan(1, |stride, axis| Some((axis, std::mem::replace(stride, *stride * axis.size()))))
    }
}

impl<'a> Axis<'a> {
    fn of_rows(look_up: LookUp<'a>) -> Self {
        let (rows, has_null) = (look_up.rows(), look_up.may_miss());
        Self { source: Source::Row(look_up), first: rows.start as i64, count: rows.len(), has_null }
    }

    fn of_values(column: &'a Column) -> Option<Self> {
        if column.data_type() == &DataType::Float64 || column.data_type().is_decimal() {
            return None;
        }
        let (first, last) = match column.values() {
            Values::Int(ints) => (ints.min(), ints.max()),
            Values::Dictionary(codes, texts) => (codes.min().max(0), codes.max().min(texts.values().len() as i64 - 1)),
            Values::Bool(_) => (0, 1),
            _ => return None,
        };
        // The code for NULL comes after the last.
        let count = u32::try_from(last.checked_add(1)?.checked_sub(first)?).ok()? as usize;
        let is_in_type = super::operand::within(column.data_type(), first.into(), last.into()).is_some();
        let axis = Self { source: Source::Value(column), first, count, has_null: column.nulls().is_some() };
        (is_in_type || !column.data_type().is_integer()).then_some(axis)
    }

    fn size(&self) -> usize {
        self.count + usize::from(self.has_null)
    }

    /// The code in each of `combinations`, where it changes after every `stride`.
    fn codes(&self, stride: usize, combinations: usize) -> Selection {
        let mut places = Vec::with_capacity(combinations);
        (0..self.size() as u32).for_each(|place| places.extend(std::iter::repeat_n(place, stride)));
        let places = places.repeat(combinations / places.len());
        let (first, count) = (self.first, self.count as u32);
        let last = first + i64::from(count) - 1;
        let codes = Ints::bounded(simd::map(&places, |place| first + i64::from(place.min(count - 1))), first, last);
        let nulls = self.has_null.then(|| NullBuffer::new(simd::bits(&places, |place| place < count)));
        Selection::from_ints(codes.narrowed(), nulls)
    }

    fn codes_of_rows(&self) -> Ints {
        let (codes, nulls) = match &self.source {
            Source::Row(look_up) => {
                let selection = look_up.selection();
                (selection.positions().clone(), selection.nulls().cloned())
            }
            Source::Value(column) => match column.values() {
                Values::Int(codes) | Values::Dictionary(codes, _) => (codes.clone(), column.nulls().cloned()),
                _ => (zeros_and_ones(column.bools().expect("only these are listed")), column.nulls().cloned()),
            },
        };
        let Some(valid) = nulls else { return codes };
        let null = self.first + self.count as i64;
        with_width!(Width::holding(self.first, null), |T| {
            let (codes, filler) = (codes.to_buffer::<T>(), Side::Constant(<T as crate::Int>::wrap(null)));
            Ints::bounded(simd::blend(valid.inner(), Side::Slots(&codes), filler), self.first, null)
        })
    }
}

fn zeros_and_ones(bools: &BooleanBuffer) -> Ints {
    Ints::bounded(simd::blend(bools, Side::Constant(1i8), Side::Constant(0)), 0, 1)
}
