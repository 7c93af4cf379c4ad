//! Makes a column fit to be kept: free of the batches that it came from, and, for a prepared table, small.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, MutableArrayData, StringViewArray, make_array},
    buffer::{BooleanBuffer, NullBuffer},
};
use baton_sandbox::ensure_memory;

use super::{Column, Dictionary, Int, Ints, Values, dictionary::DictionaryBuilder, gather, ints::detached};
use crate::{hash::hash_text_at, with_ints};

impl Column {
    /// The same rows, holding on to little more memory than [`Column::bytes`] says. A constant stays one.
    pub fn materialise(&self) -> Self {
        if self.is_shareable() {
            return self.clone();
        }
        if let Some(value) = self.as_constant() {
            return Self::constant(value.clone(), self.rows());
        }
        let values = match self.values() {
            Values::Int(ints) => Values::Int(ints.detached()),
            Values::Float(floats) => Values::Float(detached(floats.inner()).into()),
            Values::Bool(bools) => Values::Bool(detached_bits(bools)),
            Values::Dictionary(codes, dictionary) if dictionary.values().len() <= self.rows().max(256) => {
                Values::Dictionary(codes.detached(), dictionary.clone())
            }
            Values::Dictionary(codes, dictionary) => {
                Values::Text(detached_text(&gather::text(dictionary.values(), codes)))
            }
            Values::Text(text) => Values::Text(detached_text(text)),
            Values::Arrow(array) => Values::Arrow(detached_array(array)),
        };
        self.stored_as(values)
    }

    /// The same rows, materialised in the fewest bytes: integers narrow with exact bounds, and repeated text as codes.
    pub fn compact(&self) -> Self {
        if self.is_shareable() || self.as_constant().is_some() || self.rows() == 0 {
            return self.materialise();
        }
        let values = match self.values() {
            Values::Int(ints) => Some(Values::Int(without_null_slots(ints, self.nulls()).narrowed().detached())),
            Values::Dictionary(codes, dictionary) => recode(codes, dictionary),
            Values::Text(text) => encode(text),
            _ => None,
        };
        values.map_or_else(|| self.materialise(), |values| self.stored_as(values))
    }

    fn stored_as(&self, values: Values) -> Self {
        let nulls = self.nulls().map(|nulls| NullBuffer::new(detached_bits(nulls.inner())));
        Self::new(self.data_type().clone(), values, nulls)
    }
}

/// Puts a value of the column under each NULL, so that what happened to be there does not widen the bounds.
pub(super) fn without_null_slots(ints: &Ints, nulls: Option<&NullBuffer>) -> Ints {
    let Some(nulls) = nulls else { return ints.clone() };
    let Some(first) = nulls.valid_indices().next() else { return Ints::repeat(0, ints.len()) };
    with_ints!(ints, |slots| {
        let mut filled = vec![slots[first]; slots.len()];
        nulls.valid_indices().for_each(|row| filled[row] = slots[row]);
        Ints::bounded(filled, ints.min(), ints.max())
    })
}

/// Codes for `text`, unless too few of its rows repeat.
fn encode(text: &StringViewArray) -> Option<Values> {
    const SAMPLE_ROWS: usize = 4096;
    let mut builder = DictionaryBuilder::default();
    let mut codes = Vec::with_capacity(text.len());
    for row in 0..text.len() {
        codes.push(builder.code(text.value(row), hash_text_at(text, row)));
        let looks_unique = row == SAMPLE_ROWS && builder.len() > SAMPLE_ROWS - SAMPLE_ROWS / 32;
        if looks_unique || builder.len() > (text.len() / 2).max(16) {
            return None;
        }
    }
    let (dictionary, positions) = builder.finish();
    Some(Values::Dictionary(gather::ints(&Ints::new(positions).narrowed(), &Ints::new(codes)), dictionary))
}

/// Drops the texts that no row uses, and those that repeat.
fn recode(codes: &Ints, dictionary: &Arc<Dictionary>) -> Option<Values> {
    let texts = dictionary.values();
    if texts.len() > 8 * codes.len().max(32) {
        return encode(&gather::text(texts, codes));
    }
    let mut is_used = vec![false; texts.len()];
    // The first rows mostly have all of a few texts.
    with_ints!(codes, |codes| for some in codes.chunks((4 * texts.len()).max(256)) {
        some.iter().for_each(|code| is_used[code.wide() as usize] = true);
        if !is_used.contains(&false) {
            break;
        }
    });
    let mut builder = DictionaryBuilder::default();
    let code = |at: usize| if is_used[at] { builder.code(texts.value(at), hash_text_at(texts, at)) } else { 0 };
    let recoding: Vec<i32> = (0..texts.len()).map(code).collect();
    let (dictionary, positions) = builder.finish();
    let recoding = gather::ints(&Ints::new(positions).narrowed(), &Ints::new(recoding));
    Some(Values::Dictionary(gather::ints(&recoding, codes), dictionary))
}

fn detached_bits(bits: &BooleanBuffer) -> BooleanBuffer {
    let bytes = bits.sliced();
    BooleanBuffer::new(detached(&bytes.slice_with_length(0, bits.len().div_ceil(8))), 0, bits.len())
}

pub(super) fn detached_text(text: &StringViewArray) -> StringViewArray {
    let held: usize = text.data_buffers().iter().map(|buffer| buffer.capacity().max(buffer.len())).sum();
    let used = if held > 0 { text.total_buffer_bytes_used() } else { 0 };
    if held > used * 5 / 4 {
        ensure_memory(used);
        return text.gc();
    }
    // SAFETY: the views and the buffers are those of `text`.
    unsafe { StringViewArray::new_unchecked(detached(text.views().inner()).into(), text.data_buffers().clone(), None) }
}

fn detached_array(array: &ArrayRef) -> ArrayRef {
    let data = array.to_data();
    if data.get_slice_memory_size().is_ok_and(|used| array.get_buffer_memory_size() <= 2 * used + 256) {
        return array.clone();
    }
    let mut copy = MutableArrayData::new(vec![&data], false, data.len());
    match copy.try_extend(0, 0, data.len()) {
        Ok(()) => make_array(copy.freeze()),
        Err(_) => array.clone(),
    }
}
