//! Texts that are put together row by row, as a key of several parts is.

use arrow::{
    array::{Array, StringViewArray, make_view},
    buffer::Buffer,
    datatypes::DataType,
};
use baton_sandbox::ensure_memory;

use super::both_valid;
use crate::{Column, Int, Values, column::width::most_bytes, with_ints};

/// A text of at most so many bytes is all in its view, after its length, and is followed by zeros.
const INLINE_BYTES: usize = 12;

/// `left || right`.
pub(super) fn concat(left: &Column, right: &Column) -> Option<Column> {
    let (firsts, seconds) = (left.text()?, right.text()?);
    let lengths = firsts.lengths().zip(seconds.lengths()).map(|(first, second)| first as usize + second as usize);
    let long_bytes: usize = lengths.filter(|&length| length > INLINE_BYTES).sum();
    (long_bytes <= most_bytes(firsts.len())).then_some(())?;
    // A short part is copied with all of its view.
    let mut texts = Texts::with_room(firsts.len(), long_bytes + size_of::<u128>());
    for (row, (&first, &second)) in firsts.views().iter().zip(seconds.views()).enumerate() {
        let lengths = [first, second].map(|view| view as u32 as usize);
        if lengths[0] + lengths[1] <= INLINE_BYTES {
            texts.views.push(first + lengths[1] as u128 + (second >> 32 << 32).unbounded_shl(8 * lengths[0] as u32));
            continue;
        }
        let start = texts.long.len();
        for (view, length, array) in [(first, lengths[0], &firsts), (second, lengths[1], &seconds)] {
            if length <= INLINE_BYTES {
                // A copy of a fixed size needs no call.
                texts.long.extend_from_slice(&(view >> 32).to_le_bytes());
                texts.long.truncate(texts.long.len() - 16 + length);
            } else {
                texts.long.extend_from_slice(array.value(row).as_bytes());
            }
        }
        texts.end_long(start)?;
    }
    Some(Column::new(DataType::Utf8, texts.finish(), both_valid(left, right)))
}

/// `CAST(integers AS VARCHAR)`.
pub(super) fn from_ints(column: &Column) -> Option<Column> {
    let ints = column.ints().filter(|_| column.data_type().is_integer())?;
    let mut texts = Texts::with_room(ints.len(), 0);
    with_ints!(ints, |slots| slots.iter().try_for_each(|slot| texts.push_number(slot.wide())))?;
    Some(Column::new(DataType::Utf8, texts.finish(), column.nulls().cloned()))
}

pub(super) struct Texts {
    views: Vec<u128>,
    long: Vec<u8>,
}

impl Texts {
    pub fn with_room(rows: usize, long_bytes: usize) -> Self {
        ensure_memory(long_bytes);
        Self { views: Vec::with_capacity(rows), long: Vec::with_capacity(long_bytes) }
    }

    /// Adds `text` if it is ASCII, after a `change` that leaves it so.
    #[inline(always)]
    pub fn push_ascii(&mut self, text: &[u8], change: impl Fn(&mut [u8])) -> Option<()> {
        text.is_ascii().then_some(())?;
        if text.len() <= INLINE_BYTES {
            let mut view = (text.len() as u128).to_le_bytes();
            view[4..4 + text.len()].copy_from_slice(text);
            change(&mut view[4..]);
            self.views.push(u128::from_le_bytes(view));
            return Some(());
        }
        let start = self.long.len();
        self.long.extend_from_slice(text);
        change(&mut self.long[start..]);
        self.end_long(start)
    }

    /// Adds the text that `long` has from `start` on, which is too long for its view.
    #[inline(always)]
    fn end_long(&mut self, start: usize) -> Option<()> {
        let length = i32::try_from(self.long.len()).ok()? as usize - start;
        let prefix = u32::from_le_bytes(*self.long[start..].first_chunk()?);
        self.views.push(length as u128 | u128::from(prefix) << 32 | (start as u128) << 96);
        Some(())
    }

    fn push_number(&mut self, number: i64) -> Option<()> {
        let (mut digits, mut rest) = ([b'-'; 21], number.unsigned_abs());
        let mut start = digits.len();
        while start == digits.len() || rest > 0 {
            start -= 1;
            (digits[start], rest) = (b'0' + (rest % 10) as u8, rest / 10);
        }
        let text = &digits[start - usize::from(number < 0)..];
        if text.len() <= INLINE_BYTES {
            self.views.push(make_view(text, 0, 0));
            return Some(());
        }
        self.long.extend_from_slice(text);
        self.end_long(self.long.len() - text.len())
    }

    pub fn finish(self) -> Values {
        let buffers = Vec::from_iter((!self.long.is_empty()).then(|| Buffer::from_vec(self.long)));
        // SAFETY: each view holds or points at whole texts that were put end to end, or at ASCII.
        Values::Text(unsafe { StringViewArray::new_unchecked(self.views.into(), buffers.into(), None) })
    }
}
