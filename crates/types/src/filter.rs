//! What a workflow's constant filters demand of an input's rows, in terms that the statistics of a file can refute.

use std::collections::{BTreeMap, BTreeSet};

use arrow::{
    array::{Array, AsArray},
    compute::cast,
    datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, UInt64Type},
};
use serde::{Deserialize, Serialize};

/// A row that fails it can be left out of the input, and no result or error of the run changes.
pub type Filter = Condition<Test>;

/// Conditions, joined by `AND` and `OR`. There is no `NOT`, so to replace any part by [`Self::ALWAYS`] only lets more pass.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition<T> {
    /// Each of these.
    All(Vec<Self>),
    /// One of these at least.
    Any(Vec<Self>),
    /// Just this.
    Leaf(T),
}

/// A condition on the column at this position in the input.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Test {
    /// It is NULL.
    IsNull(usize),
    /// It has a value that is at least the first, and less than the second.
    Within(usize, Option<Value>, Option<Value>),
}

/// A value that is not NULL. Those of one type are ordered as SQL orders them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    /// An integer, a boolean, the digits of a decimal, the ticks of a date or a timestamp, or [a float](Self::of_float).
    Number(i128),
    /// A text's UTF-8. As a bound it may be any bytes.
    Text(Vec<u8>),
}

/// What is certain about one column in some rows. By default nothing is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// No value is less.
    pub least: Option<Value>,
    /// No value is greater, but for NaN.
    pub greatest: Option<Value>,
    /// Unset if no row is NULL.
    pub may_have_nulls: bool,
    /// Unset if every row is.
    pub may_have_values: bool,
}

/// By the positions of the columns.
pub type ColumnBounds = BTreeMap<usize, Bounds>;

/// How much of an input its [`Filter`] has excluded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pruned {
    /// Tells the filter from others.
    pub filter: u64,
    /// Whole files.
    pub files: u64,
    /// Row groups of the other files.
    pub row_groups: u64,
    /// About how many rows all those have.
    pub rows: u64,
    /// And about how many bytes.
    pub bytes: u64,
    /// How many files the input has, with those.
    pub all_files: u64,
    /// Their size.
    pub all_bytes: u64,
}

impl<T> Default for Condition<T> {
    fn default() -> Self {
        Self::All(Vec::new())
    }
}

impl<T: PartialEq> Condition<T> {
    /// Every row passes.
    pub const ALWAYS: Self = Self::All(Vec::new());
    /// None does.
    pub const NEVER: Self = Self::Any(Vec::new());

    /// [`Self::All`], simplified.
    pub fn all(parts: impl IntoIterator<Item = Self>) -> Self {
        let flat = parts.into_iter().flat_map(|part| if let Self::All(parts) = part { parts } else { vec![part] });
        Self::joined(flat.collect(), Self::All, Self::NEVER)
    }

    /// [`Self::Any`], simplified.
    pub fn any(parts: impl IntoIterator<Item = Self>) -> Self {
        let flat = parts.into_iter().flat_map(|part| if let Self::Any(parts) = part { parts } else { vec![part] });
        Self::joined(flat.collect(), Self::Any, Self::ALWAYS)
    }

    fn joined(mut parts: Vec<Self>, join: fn(Vec<Self>) -> Self, decisive: Self) -> Self {
        parts.dedup();
        match parts.len() {
            _ if parts.contains(&decisive) => decisive,
            1 => parts.remove(0),
            _ => join(parts),
        }
    }

    /// With each leaf replaced.
    pub fn map<U: PartialEq>(&self, replace: &mut impl FnMut(&T) -> Condition<U>) -> Condition<U> {
        match self {
            Self::All(parts) => Condition::all(Vec::from_iter(parts.iter().map(|part| part.map(replace)))),
            Self::Any(parts) => Condition::any(Vec::from_iter(parts.iter().map(|part| part.map(replace)))),
            Self::Leaf(leaf) => replace(leaf),
        }
    }

    /// Without what lies below this `depth`, or after so many `leaves`.
    pub fn cut_to(self, depth: usize, leaves: &mut usize) -> Self {
        let mut cut = |parts: Vec<Self>| Vec::from_iter(parts.into_iter().map(|part| part.cut_to(depth - 1, leaves)));
        match self {
            Self::All(parts) if depth > 0 => Self::all(cut(parts)),
            Self::Any(parts) if depth > 0 => Self::any(cut(parts)),
            Self::Leaf(_) if *leaves > 0 => {
                *leaves -= 1;
                self
            }
            _ => Self::ALWAYS,
        }
    }
}

impl Filter {
    /// The positions of the columns that it tests.
    pub fn columns(&self) -> BTreeSet<usize> {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().flat_map(Self::columns).collect(),
            Self::Leaf(Test::IsNull(column) | Test::Within(column, ..)) => [*column].into(),
        }
    }

    /// Whether any of some rows may pass, if this is known of their columns.
    pub fn may_pass(&self, known: &ColumnBounds) -> bool {
        match self {
            Self::All(parts) => parts.iter().all(|part| part.may_pass(known)),
            Self::Any(parts) => parts.iter().any(|part| part.may_pass(known)),
            Self::Leaf(Test::IsNull(column)) => known.get(column).is_none_or(|bounds| bounds.may_have_nulls),
            Self::Leaf(Test::Within(column, from, until)) => known.get(column).is_none_or(|bounds| {
                let reaches = from.as_ref().zip(bounds.greatest.as_ref()).is_none_or(|(from, most)| from <= most);
                let begins = until.as_ref().zip(bounds.least.as_ref()).is_none_or(|(until, least)| least < until);
                bounds.may_have_values && reaches && begins
            }),
        }
    }

    /// Whether it is plain that each row which passes this passes the `other` too.
    pub fn implies(&self, other: &Self) -> bool {
        match (self, other) {
            _ if self == other => true,
            (_, Self::All(parts)) => parts.iter().all(|part| self.implies(part)),
            (Self::Any(parts), _) => parts.iter().all(|part| part.implies(other)),
            (Self::All(parts), _) if parts.iter().any(|part| part.implies(other)) => true,
            (_, Self::Any(parts)) => parts.iter().any(|part| self.implies(part)),
            (Self::Leaf(Test::Within(column, from, until)), Self::Leaf(Test::Within(same, start, end))) => {
                column == same && from >= start && (end.is_none() || (until.is_some() && until <= end))
            }
            _ => false,
        }
    }
}

impl Value {
    /// It is greater than any other float.
    pub const NAN: Self = Self::Number(i64::MAX as i128);

    /// The one in this row, unless that is NULL or of a type by which nothing is pruned.
    pub fn of(array: &dyn Array, row: usize) -> Option<Self> {
        use DataType::*;
        let one = Some(array.slice(row, 1)).filter(|one| one.is_valid(0))?;
        Some(match one.data_type() {
            Utf8 | Utf8View => Self::Text(cast(&one, &Utf8).ok()?.as_string::<i32>().value(0).into()),
            Float32 | Float64 => Self::of_float(cast(&one, &Float64).ok()?.as_primitive::<Float64Type>().value(0)),
            Decimal128(..) => Self::Number(one.as_primitive::<Decimal128Type>().value(0)),
            UInt64 => Self::Number(one.as_primitive::<UInt64Type>().value(0).into()),
            Boolean | Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | Date32 | Timestamp(..) => {
                Self::Number(cast(&one, &Int64).ok()?.as_primitive::<Int64Type>().value(0).into())
            }
            _ => return None,
        })
    }

    /// The two zeros are one value, as are all NaNs.
    pub fn of_float(float: f64) -> Self {
        let size = i128::from(float.abs().to_bits());
        if float.is_nan() { Self::NAN } else { Self::Number(if float < 0.0 { -size } else { size }) }
    }

    /// A bound above all texts that begin so, as no character has this byte.
    pub fn above_prefix(prefix: &[u8]) -> Self {
        Self::Text([prefix, &[u8::MAX]].concat())
    }

    /// The least that is greater.
    pub fn successor(&self) -> Self {
        match self {
            Self::Number(number) => Self::Number(number.saturating_add(1)),
            Self::Text(text) => Self::Text([text, &[0][..]].concat()),
        }
    }
}

impl Default for Bounds {
    fn default() -> Self {
        Self { least: None, greatest: None, may_have_nulls: true, may_have_values: true }
    }
}

impl Bounds {
    /// Of rows that all have the first value of this array.
    pub fn of_constant(array: &dyn Array) -> Self {
        let (value, is_null) = (Value::of(array, 0), array.logical_null_count() > 0);
        Self { least: value.clone(), greatest: value, may_have_nulls: is_null, may_have_values: !is_null }
    }

    /// Of these rows and the `other`'s together.
    pub fn with(&self, other: &Self) -> Self {
        Self {
            least: self.least.clone().min(other.least.clone()),
            greatest: self.greatest.clone().zip(other.greatest.clone()).map(|(one, other)| one.max(other)),
            may_have_nulls: self.may_have_nulls || other.may_have_nulls,
            may_have_values: self.may_have_values || other.may_have_values,
        }
    }
}

#[test]
fn a_narrower_filter_implies_a_wider_one() {
    let within = |from: Option<i128>, until: Option<i128>| {
        Filter::Leaf(Test::Within(0, from.map(Value::Number), until.map(Value::Number)))
    };
    let between = |from, until| Filter::all([within(Some(from), None), within(None, Some(until))]);
    let or_null = Filter::any([between(1, 9), Filter::Leaf(Test::IsNull(0))]);
    let widening = [Filter::NEVER, between(3, 5), between(3, 9), between(1, 9), or_null, Filter::ALWAYS];
    for (position, one) in widening.iter().enumerate() {
        assert!(widening.iter().enumerate().all(|(at, other)| one.implies(other) == (position <= at)), "{one:?}");
    }
}
