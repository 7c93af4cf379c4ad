//! `string_split`, at a constant delimiter.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, ListArray, StringArray},
    buffer::{Buffer, OffsetBuffer},
    datatypes::DataType,
};
use baton_sandbox::ensure_memory;
use memchr::memmem::Finder;

use crate::{Column, column::width::most_bytes, simd};

/// A part of up to so many bytes is copied with those after it, as a copy of a fixed size needs no call.
const SHORT_BYTES: usize = 16;
/// Texts are joined so many bytes at a time, which stay in the cache.
const STEP_BYTES: usize = 16 << 10;

/// It declines texts that are too many to copy at once.
pub(super) fn string_split(column: &Column, delimiter: &[u8], data_type: &DataType) -> Option<Column> {
    let (DataType::List(item), texts) = (data_type, column.text()?) else { return None };
    let is_valid = |row: usize| column.nulls().is_none_or(|nulls| nulls.is_valid(row));
    let own = || texts.bytes_iter().enumerate().map(|(row, text)| is_valid(row).then_some(text));
    let bytes: usize = own().flatten().map(|text| text.len() + delimiter.len()).sum();
    (!delimiter.is_empty() && *item.data_type() == DataType::Utf8 && bytes <= most_bytes(column.rows()))
        .then_some(())?;
    ensure_memory(2 * bytes);

    let mut parts = Parts { values: Vec::with_capacity(bytes + SHORT_BYTES), offsets: vec![0], firsts: vec![0] };
    let (mut joined, mut ends, finder) = (Vec::new(), Vec::new(), Finder::new(delimiter));
    let mut rest = own().peekable();
    while let Some(text) = rest.next() {
        if let Some(text) = text {
            joined.extend_from_slice(text);
            joined.extend_from_slice(delimiter);
        }
        ends.push(joined.len());
        if joined.len() >= STEP_BYTES || rest.peek().is_none() {
            let cuts = cuts(&joined, &ends, &finder);
            joined.extend([0; SHORT_BYTES]);
            parts.add(&joined, &ends, &cuts, delimiter.len());
            joined.clear();
            ends.clear();
        }
    }
    let Parts { values, offsets, firsts } = parts;
    // SAFETY: the offsets ascend from zero, and whole characters are found only between the characters of a text.
    let parts = unsafe {
        StringArray::new_unchecked(OffsetBuffer::new_unchecked(offsets.into()), Buffer::from_vec(values), None)
    };
    let lists =
        ListArray::try_new(item.clone(), OffsetBuffer::new(firsts.into()), Arc::new(parts), column.nulls().cloned());
    Some(Column::from_arrow(&(Arc::new(lists.ok()?) as ArrayRef)))
}

/// Where each part ends. `joined` has texts end to end, each followed by a delimiter. A NULL takes no room.
fn cuts(joined: &[u8], ends: &[usize], finder: &Finder) -> Vec<u32> {
    let mut cuts = Vec::new();
    if let &[byte] = finder.needle() {
        let is_cut = simd::bits(joined, move |other| other == byte);
        cuts.reserve_exact(simd::count_set(&is_cut));
        cuts.extend(is_cut.set_indices_u32());
        return cuts;
    }
    for (start, &end) in [0].iter().chain(ends).zip(ends).filter(|(start, end)| start < end) {
        let text = &joined[*start..end - finder.needle().len()];
        cuts.extend(finder.find_iter(text).chain([text.len()]).map(|at| (start + at) as u32));
    }
    cuts
}

/// The buffers of the lists so far.
struct Parts {
    values: Vec<u8>,
    offsets: Vec<i32>,
    /// Where each list begins among the parts.
    firsts: Vec<i32>,
}

impl Parts {
    /// `joined` ends in [`SHORT_BYTES`] more.
    fn add(&mut self, joined: &[u8], ends: &[usize], cuts: &[u32], delimiter_bytes: usize) {
        let known = self.offsets.len() - 1;
        self.firsts.extend(ends.iter().map(|&end| (known + cuts.partition_point(|&cut| (cut as usize) < end)) as i32));
        let (mut start, mut filled) = (0, self.values.len());
        self.values.resize(filled + joined.len(), 0);
        let values = &mut self.values[..];
        self.offsets.extend(cuts.iter().map(|&cut| {
            let length = cut as usize - start;
            match length {
                ..=SHORT_BYTES => values[filled..][..SHORT_BYTES].copy_from_slice(&joined[start..][..SHORT_BYTES]),
                _ => values[filled..][..length].copy_from_slice(&joined[start..][..length]),
            }
            (start, filled) = (cut as usize + delimiter_bytes, filled + length);
            filled as i32
        }));
        self.values.truncate(filled);
    }
}

#[test]
fn the_parts_are_those_between_the_delimiters() {
    use arrow::array::AsArray;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    let random = &mut StdRng::seed_from_u64(1);
    let mut any_text = |row| {
        let letters =
            (0..random.random_range(0..40)).map(|_| ["a", "b", "k", "é", "kkkkkkkkk"][random.random_range(0..5)]);
        Some(String::from_iter(letters)).filter(|_| row % 7 != 0)
    };
    let texts = StringArray::from_iter((0..2000).map(&mut any_text));
    let column = Column::from_arrow(&(Arc::new(texts.clone()) as ArrayRef));
    for delimiter in ["a", "aa", "ab", "é", "z"] {
        let lists = string_split(&column, delimiter.as_bytes(), &DataType::new_list(DataType::Utf8, true));
        let lists = lists.unwrap().to_arrow().unwrap();
        for (text, parts) in texts.iter().zip(lists.as_list::<i32>().iter()) {
            let wanted = text.map(|text| StringArray::from_iter_values(Vec::from_iter(text.split(delimiter))));
            assert_eq!(parts.as_ref().map(|parts| parts.as_string::<i32>()), wanted.as_ref());
        }
    }
}
