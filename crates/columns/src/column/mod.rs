//! One column of a batch.

mod answers;
mod arrays;
mod compact;
mod concat;
mod convert;
mod counting;
mod dictionary;
mod fixed;
mod floats;
pub(crate) mod gather;
mod hits;
mod ints;
mod look_up;
mod overwrite;
mod overwrite_texts;
mod scrub;
mod selection;
mod serial;
mod share;
mod values;
mod weak;
pub(crate) mod width;

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

pub(crate) use crate::simd::{Width, with_width};
use answers::Answers;
pub(crate) use answers::{Question, Recall};
pub(crate) use arrays::{comparable, conform, with_one_nan};
use arrow::{
    array::StringViewArray,
    buffer::{BooleanBuffer, NullBuffer, ScalarBuffer},
    datatypes::DataType,
};
pub use convert::{constant_int, is_stored_as_ints};
pub(crate) use convert::{int_scalar, to_stored_arrow};
use datafusion_common::ScalarValue;
pub use dictionary::Dictionary;
pub use fixed::Lineage;
pub(crate) use hits::{Hits, MOST_KEPT_RULES};
pub use ints::{Int, IntSlice, Ints};
pub use look_up::LookUp;
use parking_lot::Mutex;
pub use selection::Selection;
pub(crate) use serial::Serial;
pub use values::Values;
pub(crate) use weak::WeakColumn;

/// Values of one of the plan's types. Cheap to clone.
///
/// A constant, kept ids that count up, or the result of [`Column::take`] or of `rules_hit`, is written out only when
/// [`Column::values`] or [`Column::nulls`] first needs that, and then once for all its clones.
#[derive(Clone)]
pub struct Column(Arc<Inner>);

struct Inner {
    data_type: DataType,
    rows: usize,
    form: Form,
    tally: OnceLock<Arc<[u32]>>,
    as_positions: OnceLock<Selection>,
    /// Of its values. For texts, finding that out reads every row.
    bytes: OnceLock<usize>,
    /// The length of its longest text, which takes as long to find.
    longest: OnceLock<usize>,
    answers: Mutex<Option<Box<Answers>>>,
    age: serial::Age,
    fixedness: fixed::Fixedness,
    /// See [`Column::shareable`].
    charge: OnceLock<Box<dyn Send + Sync>>,
}

enum Form {
    Stored(Stored),
    Deferred(Recipe, OnceLock<Box<Stored>>),
}

enum Recipe {
    Constant(ScalarValue),
    Taken(Column, Selection),
    Hits(Hits),
    Counting(counting::Counting),
}

#[derive(Clone, Debug)]
struct Stored {
    values: Values,
    /// `None` if no row is NULL.
    nulls: Option<NullBuffer>,
}

impl Column {
    /// A column from its parts. `values` must be a way to store `data_type`.
    pub fn new(data_type: DataType, values: Values, nulls: Option<NullBuffer>) -> Self {
        let rows = values.len();
        assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == rows), "values and NULLs differ in length");
        Self::of_form(data_type, rows, Form::Stored(Stored::new(values, nulls)))
    }

    /// An integer, date or timestamp column.
    pub fn from_ints(data_type: DataType, ints: Ints, nulls: Option<NullBuffer>) -> Self {
        Self::new(data_type, Values::Int(ints), nulls)
    }

    /// A `Float64` column.
    pub fn from_floats(floats: impl Into<ScalarBuffer<f64>>, nulls: Option<NullBuffer>) -> Self {
        Self::new(DataType::Float64, Values::Float(floats.into()), nulls)
    }

    /// A `Boolean` column.
    pub fn from_bools(bools: BooleanBuffer, nulls: Option<NullBuffer>) -> Self {
        Self::new(DataType::Boolean, Values::Bool(bools), nulls)
    }

    /// One value in every row.
    pub fn constant(value: ScalarValue, rows: usize) -> Self {
        let value = convert::plan_scalar(value);
        Self::deferred(value.data_type(), rows, Recipe::Constant(value))
    }

    /// NULL in every row.
    pub fn null(data_type: &DataType, rows: usize) -> Self {
        match ScalarValue::try_new_null(data_type) {
            Ok(null) if null.data_type() == *data_type => Self::constant(null, rows),
            _ => Self::from_arrow(&arrow::array::new_null_array(data_type, rows)),
        }
    }

    pub(crate) fn from_hits(hits: Hits, rows: usize) -> Self {
        Self::deferred(DataType::new_list(DataType::Int64, true), rows, Recipe::Hits(hits))
    }

    fn deferred(data_type: DataType, rows: usize, recipe: Recipe) -> Self {
        Self::of_form(data_type, rows, Form::Deferred(recipe, OnceLock::new()))
    }

    #[inline(always)]
    fn of_form(data_type: DataType, rows: usize, form: Form) -> Self {
        let (tally, as_positions, bytes, longest, answers, age, fixedness, charge) = Default::default();
        Self(Arc::new(Inner {
            data_type,
            rows,
            form,
            tally,
            as_positions,
            bytes,
            longest,
            answers,
            age,
            fixedness,
            charge,
        }))
    }

    /// Its type in the plan.
    pub fn data_type(&self) -> &DataType {
        &self.0.data_type
    }

    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.0.rows
    }

    /// Its values.
    pub fn values(&self) -> &Values {
        &self.stored().values
    }

    /// Which rows are valid, or `None` if all are.
    pub fn nulls(&self) -> Option<&NullBuffer> {
        if self.is_surely_valid() { None } else { self.stored().nulls.as_ref() }
    }

    /// Whether it is known to have no NULL, without being read.
    fn is_surely_valid(&self) -> bool {
        let mut column = self;
        loop {
            return match &column.0.form {
                Form::Stored(stored) => stored.nulls.is_none(),
                Form::Deferred(_, stored) if let Some(stored) = stored.get() => stored.nulls.is_none(),
                Form::Deferred(Recipe::Constant(value), _) => !value.is_null(),
                Form::Deferred(Recipe::Counting(_), _) => true,
                Form::Deferred(Recipe::Taken(from, selection), _) if selection.nulls().is_none() => {
                    column = from;
                    continue;
                }
                Form::Deferred(..) => false,
            };
        }
    }

    /// The value of every row, if the column is known to be constant. Costs nothing.
    pub fn as_constant(&self) -> Option<&ScalarValue> {
        if let Form::Deferred(Recipe::Constant(value), _) = &self.0.form { Some(value) } else { None }
    }

    /// What it was taken from, and how, if nobody has read it yet.
    pub fn as_unread_take(&self) -> Option<(&Column, &Selection)> {
        match &self.0.form {
            Form::Deferred(Recipe::Taken(from, selection), stored) if stored.get().is_none() => Some((from, selection)),
            _ => None,
        }
    }

    /// The same rows as one unread take of one of `sources`, if they come from there by takes alone.
    pub fn as_take_of(&self, sources: &[Column]) -> Option<Column> {
        if sources.iter().any(|source| source.ptr_eq(self)) {
            return Some(self.clone());
        }
        let Form::Deferred(Recipe::Taken(from, selection), _) = &self.0.form else { return None };
        let from = from.as_take_of(sources)?;
        Some(match from.as_unread_take().filter(|_| !sources.iter().any(|source| source.ptr_eq(&from))) {
            Some((source, earlier)) => source.take(&selection.after(earlier)),
            None => from.take(selection),
        })
    }

    pub(crate) fn as_unread_hits(&self) -> Option<&Hits> {
        match &self.0.form {
            Form::Deferred(Recipe::Hits(hits), stored) if stored.get().is_none() => Some(hits),
            _ => None,
        }
    }

    /// How many rows have each slot, from zero up. `count` is called once for the column and all its clones.
    pub fn tally(&self, count: impl FnOnce() -> Arc<[u32]>) -> &Arc<[u32]> {
        self.0.tally.get_or_init(count)
    }

    /// Its integers or codes as positions, whether or not they are under NULLs. All its clones give the same selection,
    /// so the runs of a prepared column are found only once.
    pub fn as_positions(&self) -> Option<&Selection> {
        let (Values::Int(slots) | Values::Dictionary(slots, _)) = self.values() else { return None };
        Some(self.0.as_positions.get_or_init(|| Selection::from_ints(slots.clone(), None)))
    }

    /// Its values, if they are [`Values::Int`].
    pub fn ints(&self) -> Option<&Ints> {
        if let Values::Int(ints) = self.values() { Some(ints) } else { None }
    }

    /// Its values, if it is a `Float64` column.
    pub fn floats(&self) -> Option<&ScalarBuffer<f64>> {
        if let Values::Float(floats) = self.values() { Some(floats) } else { None }
    }

    /// Its values, if it is a `Boolean` column.
    pub fn bools(&self) -> Option<&BooleanBuffer> {
        if let Values::Bool(bools) = self.values() { Some(bools) } else { None }
    }

    /// Its values row by row, if it is a `Utf8` column. The array has no NULLs of its own.
    pub fn text(&self) -> Option<StringViewArray> {
        match self.values() {
            Values::Text(text) => Some(text.clone()),
            Values::Dictionary(codes, dictionary) => Some(gather::text(dictionary.values(), codes)),
            _ => None,
        }
    }

    /// The rows of a condition that are true, and neither false nor NULL.
    pub fn true_rows(&self) -> BooleanBuffer {
        match (self.bools(), self.nulls()) {
            (Some(bools), None) => bools.clone(),
            (Some(bools), Some(nulls)) => crate::simd::and(bools, nulls.inner()),
            (None, _) => {
                assert_eq!(self.data_type(), &DataType::Null, "a condition is boolean");
                BooleanBuffer::new_unset(self.rows())
            }
        }
    }

    /// The selected rows, NULL where the selection is. Nothing is copied until the result is read.
    pub fn take(&self, selection: &Selection) -> Self {
        let rows = selection.rows();
        match (self.as_constant(), selection.nulls()) {
            (Some(value), None) => Self::constant(value.clone(), rows),
            _ if self.rows() == 0 => {
                assert_eq!(selection.nulls().map_or(0, NullBuffer::null_count), rows, "rows taken from no rows");
                Self::null(self.data_type(), rows)
            }
            (_, None) if self.rows() == 1 && !self.data_type().is_nested() => self.repeat(0, rows),
            _ => Self::deferred(self.data_type().clone(), rows, Recipe::Taken(self.clone(), selection.clone())),
        }
    }

    /// The value of one row, `rows` times.
    pub fn repeat(&self, row: usize, rows: usize) -> Self {
        match self.scalar(row) {
            Ok(value) if value.data_type() == *self.data_type() => Self::constant(value, rows),
            _ => {
                let selection = Selection::from_ints(Ints::repeat(row as i64, rows), None);
                Self::deferred(self.data_type().clone(), rows, Recipe::Taken(self.clone(), selection))
            }
        }
    }

    /// A stretch of its rows, without copying.
    pub fn slice(&self, offset: usize, rows: usize) -> Self {
        assert!(offset + rows <= self.rows(), "a slice ends beyond its column");
        match (self.as_constant(), self.as_unread_take()) {
            _ if rows == self.rows() => self.clone(),
            (Some(value), _) => Self::constant(value.clone(), rows),
            (_, Some((from, selection))) => from.take(&selection.slice(offset, rows)),
            _ => {
                let slice = match self.as_unread_counting() {
                    Some(_) if rows == 0 => Self::from_ints(self.data_type().clone(), Ints::repeat(0, 0), None),
                    Some(counting) => self.counting_from(counting.skip(offset), rows),
                    None => {
                        let nulls = self.nulls().map(|nulls| nulls.slice(offset, rows));
                        Self::new(self.data_type().clone(), self.values().slice(offset, rows), nulls)
                    }
                };
                if self.is_fixed() {
                    slice.fix_as_part(self, offset);
                }
                slice
            }
        }
    }

    /// About how much memory its own rows take. For a column that has not been read yet, how much they will.
    pub fn bytes(&self) -> usize {
        match (self.as_constant(), self.as_unread_take()) {
            // Lists are written out as soon as they meet others. Text never is.
            (Some(value), _) if self.data_type().is_nested() => value.size() + self.written_bytes(),
            (Some(value), _) => value.size(),
            (_, Some((from, _))) => from.bytes() * self.rows() / from.rows().max(1),
            _ if let Some(hits) = self.as_unread_hits() => hits.list_bytes(self.rows()),
            _ if let Some(counting) = self.as_unread_counting() => counting.bytes(self.rows()),
            _ => {
                self.0.bytes.get_or_init(|| self.values().bytes())
                    + self.nulls().map_or(0, |nulls| nulls.len().div_ceil(8))
            }
        }
    }

    /// Whether both are clones of one column.
    pub fn ptr_eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    #[inline]
    fn stored(&self) -> &Stored {
        match &self.0.form {
            Form::Stored(stored) => stored,
            Form::Deferred(recipe, stored) => stored.get_or_init(|| {
                self.check_writable();
                Box::new(match recipe {
                    Recipe::Constant(value) => convert::expand(value, self.rows()),
                    Recipe::Taken(from, selection) => gather::take(from, selection),
                    Recipe::Hits(hits) => hits.lists(self.rows()),
                    Recipe::Counting(counting) => counting.write_out(self.rows()),
                })
            }),
        }
    }
}

impl fmt::Debug for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.to_arrow() {
            Ok(array) => array.fmt(f),
            Err(error) => write!(f, "{} rows of {} ({error})", self.rows(), self.data_type()),
        }
    }
}

impl Stored {
    fn new(values: Values, nulls: Option<NullBuffer>) -> Self {
        Self { values, nulls: nulls.filter(|nulls| nulls.null_count() > 0) }
    }
}
