//! Texts as Arrow's views of the pages in which they lie.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, StringViewArray, make_view},
    buffer::{Buffer, NullBuffer},
};
use bytes::{Buf, Bytes};

use super::{Runs, Values};

/// Every view is of valid UTF-8, and one that is not inlined lies in the buffer that it names.
#[derive(Default)]
pub(super) struct Views {
    views: Vec<u128>,
    /// A dictionary has one. Where its entries are used, that is the first.
    buffers: Vec<Buffer>,
}

impl Values for Views {
    fn empty_like(&self, capacity: usize) -> Self {
        Self { views: Vec::with_capacity(capacity), buffers: Vec::new() }
    }

    fn len(&self) -> usize {
        self.views.len()
    }

    fn add_plain(&mut self, bytes: &mut Bytes, count: usize) -> Option<()> {
        // Between two NULLs there may be few texts, so what remains of a page is added only once.
        if self.buffers.last().is_none_or(|last| last.as_ptr_range().end != bytes.as_ptr_range().end) {
            self.buffers.push(bytes.clone().into());
        }
        let (buffer, mut rest) = (self.buffers.len() - 1, &bytes[..]);
        let page_bytes = u32::try_from(self.buffers[buffer].len()).ok()?;
        for _ in 0..count {
            let (length, after) = rest.split_first_chunk()?;
            let offset = page_bytes.checked_sub(after.len() as u32)?;
            let text;
            (text, rest) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            (is_ascii(text) || str::from_utf8(text).is_ok()).then_some(())?;
            self.views.push(make_view(text, buffer as u32, offset));
        }
        bytes.advance(bytes.len() - rest.len());
        Some(())
    }

    fn add_entries(&mut self, dictionary: &mut Self, positions: &mut Runs, count: usize) -> Option<()> {
        if self.buffers.is_empty() {
            self.buffers.clone_from(&dictionary.buffers);
        }
        self.buffers.first()?.ptr_eq(dictionary.buffers.first()?).then_some(())?;
        positions.look_up(&dictionary.views, count, &mut self.views)
    }

    fn spread(&mut self, start: usize, levels: super::Levels) {
        super::spread(&mut self.views, start, levels);
    }

    fn into_array(self, nulls: Option<NullBuffer>) -> ArrayRef {
        // SAFETY: see the type. A view of zeros is the empty text.
        Arc::new(unsafe { StringViewArray::new_unchecked(self.views.into(), self.buffers.into(), nulls) })
    }
}

/// The standard library's ends with a loop over single bytes, which takes as long as all the rest of a sentence.
fn is_ascii(text: &[u8]) -> bool {
    let Some(&last) = text.last_chunk::<16>() else { return text.is_ascii() };
    let either = |a: [u8; 16], b: &[u8; 16]| std::array::from_fn(|at| a[at] | b[at]);
    u128::from_ne_bytes(text.as_chunks().0.iter().fold(last, either)) & u128::from_ne_bytes([0x80; 16]) == 0
}
