//! Makes a row of each JSON object. A field fits its declared type if its text would in a CSV file, so none is rounded or cut.

use std::{borrow::Cow, fmt};

use arrow::{
    array::{BooleanArray, RecordBatch},
    compute::filter_record_batch,
};
use baton_types::DeclaredColumn;
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::format::TextColumn;

pub(super) struct Rows<'a> {
    declared: &'a [DeclaredColumn],
    columns: Vec<TextColumn>,
    /// A row is begun before it is known whether all of its fields fit.
    is_whole: Vec<bool>,
    /// Those of the current object, as it has them.
    fields: Vec<Option<&'a RawValue>>,
}

impl<'a> Rows<'a> {
    pub fn new(declared: &'a [DeclaredColumn]) -> Self {
        let columns = declared.iter().map(|it| TextColumn::new(&it.name, &it.data_type, true)).collect();
        Self { declared, columns, is_whole: Vec::new(), fields: vec![None; declared.len()] }
    }

    /// Adds a row, or says why it cannot. A field that is missing is NULL.
    pub fn add(&mut self, json: &'a [u8]) -> Result<(), String> {
        let mut parser = serde_json::Deserializer::from_str(str::from_utf8(json).map_err(|_| "it is not UTF-8")?);
        self.fields.fill(None);
        let parsed = parser.deserialize_map(&mut *self).and_then(|()| parser.end());
        parsed.map_err(|_| "it is not a JSON object")?;
        let mut outcome = Ok(());
        for ((column, field), declared) in self.columns.iter_mut().zip(&self.fields).zip(self.declared) {
            let Some(field) = field.map(RawValue::get) else {
                column.push_null();
                continue;
            };
            let push =
                |text: Cow<str>| column.push_value(&text).or_else(|| column.push_value(&without_exponent(&text)?));
            if unquoted(field).and_then(push).is_none() {
                column.push_null();
                outcome = outcome.and(Err(format!("`{}` is {field:.60}, which does not fit its type", declared.name)));
            }
        }
        self.is_whole.push(outcome.is_ok());
        outcome
    }

    pub fn finish(mut self) -> RecordBatch {
        let columns = self.declared.iter().zip(&mut self.columns).map(|(it, column)| (&it.name, column.take(), true));
        let begun = RecordBatch::try_from_iter_with_nullable(columns).expect("a topic has columns, all of one length");
        filter_record_batch(&begun, &BooleanArray::from(self.is_whole)).expect("each row has its flag")
    }
}

/// A string's contents, or any other value as it is written.
fn unquoted(field: &str) -> Option<Cow<'_, str>> {
    match field.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(text) if text.contains('\\') => serde_json::from_str(field).ok().map(Cow::Owned),
        text => Some(text.unwrap_or(field).into()),
    }
}

/// Many writers give an amount as `1.2E7`.
fn without_exponent(number: &str) -> Option<String> {
    let (mantissa, exponent) = number.split_once(['e', 'E'])?;
    let (sign, mantissa) = mantissa.split_at(usize::from(mantissa.starts_with('-')));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, "0"));
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let exponent = exponent.parse::<i8>().ok().filter(|_| is_digits(whole) && is_digits(fraction))?;
    let zeros = "0".repeat(usize::from(exponent.unsigned_abs()));
    let mut digits = format!("{sign}{zeros}{whole}{fraction}{zeros}");
    digits.insert((sign.len() + zeros.len() + whole.len()).checked_add_signed(exponent.into())?, '.');
    Some(digits)
}

impl<'a> Visitor<'a> for &mut Rows<'a> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut object: M) -> Result<(), M::Error> {
        while let Some(position) = object.next_key_seed(Position(self.declared))? {
            match position {
                Some(position) => self.fields[position] = object.next_value()?,
                None => drop(object.next_value::<IgnoredAny>()?),
            }
        }
        Ok(())
    }
}

/// Finds a key among the columns.
struct Position<'a>(&'a [DeclaredColumn]);

impl<'de> DeserializeSeed<'de> for Position<'_> {
    type Value = Option<usize>;

    fn deserialize<D: Deserializer<'de>>(self, key: D) -> Result<Self::Value, D::Error> {
        key.deserialize_str(self)
    }
}

impl Visitor<'_> for Position<'_> {
    type Value = Option<usize>;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a key")
    }

    fn visit_str<E>(self, key: &str) -> Result<Self::Value, E> {
        Ok(self.0.iter().position(|column| column.name == key))
    }
}
