//! Joins columns end to end.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, StringViewArray},
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_sandbox::ensure_memory;

use super::{Column, Dictionary, Ints, Values, compact::detached_text, convert, dictionary::DictionaryBuilder, gather};

impl Column {
    /// The rows of all parts, in order, materialised. There is at least one part, and they have one type.
    /// Unread calls of `rules_hit` may stay unread, as their bits refer to no other column.
    pub fn concat(parts: &[Column]) -> Self {
        let data_type = parts[0].data_type();
        let rows = parts.iter().map(Column::rows).sum();
        let filled: Vec<&Column> = parts.iter().filter(|part| part.rows() > 0).collect();
        let first = match filled[..] {
            [] => return Self::null(data_type, 0),
            [only] => return only.materialise(),
            [first, ..] => first,
        };
        if let Some(value) = first.as_constant()
            && filled.iter().all(|part| part.as_constant() == Some(value))
        {
            return Self::constant(value.clone(), rows);
        }
        // Texts may stay where they are.
        let is_copied = |part: &&&Column| data_type != &DataType::Utf8 && part.as_unread_hits().is_none();
        ensure_memory(filled.iter().filter(is_copied).map(|part| part.bytes()).sum());
        Self::concat_hits(&filled, rows)
            .unwrap_or_else(|| Self::new(data_type.clone(), values(&filled, rows), nulls(&filled, rows)))
    }
}

fn values(parts: &[&Column], rows: usize) -> Values {
    if let Some(ints) = all(parts, Column::ints) {
        Values::Int(Ints::concat(&ints))
    } else if let Some(floats) = all(parts, |part| Some(&part.floats()?[..])) {
        Values::Float(floats.concat().into())
    } else if let Some(bools) = all(parts, Column::bools) {
        let mut builder = BooleanBufferBuilder::new(rows);
        bools.into_iter().for_each(|part| builder.append_buffer(part));
        Values::Bool(builder.finish())
    } else if let Some(coded) = all(parts, codes).and_then(|coded| dictionaries(&coded, rows)) {
        coded
    } else if let Some(texts) = all(parts, Column::text) {
        let texts: Vec<StringViewArray> = texts.iter().map(detached_text).collect();
        Values::Text(arrays(texts.iter().map(|text| text as &dyn Array)).as_string_view().clone())
    } else {
        let parts: Vec<ArrayRef> = parts.iter().map(|part| convert::to_stored_arrow(part)).collect();
        Values::Arrow(arrays(parts.iter().map(Arc::as_ref)))
    }
}

fn all<'a, T>(parts: &[&'a Column], view: impl Fn(&'a Column) -> Option<T>) -> Option<Vec<T>> {
    parts.iter().map(|part| view(part)).collect()
}

fn arrays<'a>(parts: impl Iterator<Item = &'a dyn Array>) -> ArrayRef {
    arrow::compute::concat(&parts.collect::<Vec<_>>()).expect("parts have one type, and fewer than 2^31 list items")
}

fn codes(part: &Column) -> Option<(&Ints, &Arc<Dictionary>)> {
    if let Values::Dictionary(codes, dictionary) = part.values() { Some((codes, dictionary)) } else { None }
}

/// One dictionary for all parts, unless their dictionaries are so large that they save nothing.
fn dictionaries(parts: &[(&Ints, &Arc<Dictionary>)], rows: usize) -> Option<Values> {
    let first = parts[0].1;
    let is_small = |entries: usize| entries <= rows.max(256);
    let is_first = |other: &Arc<Dictionary>| Arc::ptr_eq(first, other) || first.id() == other.id();
    // Sharing a dictionary copies nothing, so it may be somewhat larger.
    if is_small(first.values().len() / 2) && parts.iter().all(|(_, dictionary)| is_first(dictionary)) {
        let codes: Vec<&Ints> = parts.iter().map(|(codes, _)| *codes).collect();
        return Some(Values::Dictionary(Ints::concat(&codes), first.clone()));
    }
    if !is_small(parts.iter().map(|(_, dictionary)| dictionary.values().len()).sum()) {
        return None;
    }
    let mut builder = DictionaryBuilder::default();
    let mut recodings = Vec::with_capacity(parts.len());
    for (_, dictionary) in parts {
        let entries = dictionary.hashes().iter().enumerate();
        recodings
            .push(entries.map(|(at, &hash)| builder.code(dictionary.values().value(at), hash)).collect::<Vec<_>>());
    }
    let (merged, positions) = builder.finish();
    let positions = Ints::new(positions).narrowed();
    let recode = |((codes, _), recoding)| gather::ints(&gather::ints(&positions, &Ints::new::<i32>(recoding)), codes);
    let recoded: Vec<Ints> = parts.iter().copied().zip(recodings).map(recode).collect();
    Some(Values::Dictionary(Ints::concat(&recoded.iter().collect::<Vec<_>>()), merged))
}

fn nulls(parts: &[&Column], rows: usize) -> Option<NullBuffer> {
    parts.iter().find(|part| part.nulls().is_some())?;
    let mut valid = BooleanBufferBuilder::new(rows);
    for part in parts {
        match part.nulls() {
            Some(nulls) => valid.append_buffer(nulls.inner()),
            None => valid.append_n(part.rows(), true),
        }
    }
    Some(NullBuffer::new(BooleanBuffer::from(valid)))
}
