//! How large text and lists are once every row has its own copy. One value may stand for a whole batch of them.

use std::ops::Range;

use arrow::{
    array::{Array, AsArray, MAX_INLINE_VIEW_LEN, OffsetSizeTrait, StringViewArray},
    datatypes::DataType,
};
use baton_expr::EvalError;
use baton_sandbox::{Supervisor, ensure_memory};
use datafusion_common::ScalarValue;

use super::{Column, Int, Values};
use crate::with_ints;

/// The most that one value may take. A whole batch may take no more either, so it cannot hide one that is larger.
pub(crate) const MOST_VALUE_BYTES: usize = 32 << 20;

/// The most that so many rows may take in one step. Some operators work on more than a batch.
pub(crate) fn most_bytes(rows: usize) -> usize {
    MOST_VALUE_BYTES.max(128 * rows)
}

/// Texts are shared and not copied, so a batch may have this many times as much of them. They still take time to read.
pub(crate) const TEXT_FACTOR: usize = 8;

/// Whether values of this type can be of any size.
pub(crate) fn is_unbounded(data_type: &DataType) -> bool {
    data_type.is_nested() || data_type.is_string() || data_type.is_binary()
}

/// What the texts of these columns take together when written out, if that is over `most_bytes`. Mostly this reads no row.
pub(crate) fn text_bytes_over(columns: &[Column], most_bytes: usize) -> Option<usize> {
    let texts = || columns.iter().filter(|column| column.data_type() == &DataType::Utf8);
    let at_most: usize = texts().map(|column| column.longest_text() * column.rows()).sum();
    (at_most > most_bytes).then(|| texts().map(Column::written_bytes).sum()).filter(|&bytes| bytes > most_bytes)
}

impl Column {
    /// What its text or its lists take when written out, and zero for other types. This copies no list, and no text.
    pub(crate) fn written_bytes(&self) -> usize {
        match self.as_constant() {
            _ if !is_unbounded(self.data_type()) => 0,
            Some(value) => scalar_bytes(value) * self.rows(),
            None if self.data_type() == &DataType::Utf8
                && let Some(text) = self.text() =>
            {
                text.lengths().map(|length| length as usize).sum()
            }
            None => self.nested_bytes(),
        }
    }

    /// What it will take to write out a constant, or lists or bytes that have been taken. All else has its memory already.
    pub(crate) fn pending_bytes(&self) -> usize {
        let is_pending =
            self.as_constant().is_some() || (self.data_type() != &DataType::Utf8 && self.as_unread_take().is_some());
        if is_pending { self.written_bytes() } else { 0 }
    }

    /// The most that it will take to write out a constant, or what has been taken, apart from texts and items.
    pub(crate) fn pending_slot_bytes(&self) -> usize {
        let is_pending = self.as_constant().is_some() || self.as_unread_take().is_some();
        if is_pending { self.rows() * self.data_type().primitive_width().unwrap_or(size_of::<u32>()) } else { 0 }
    }

    /// Whether its texts take more than `most_bytes` when written out.
    pub(crate) fn has_more_text_than(&self, most_bytes: usize) -> bool {
        text_bytes_over(std::slice::from_ref(self), most_bytes).is_some()
    }

    /// None of its texts is longer.
    fn longest_text(&self) -> usize {
        let longest = |texts: &StringViewArray| match texts.data_buffers() {
            buffers if buffers.is_empty() => MAX_INLINE_VIEW_LEN as usize,
            _ => *self.0.longest.get_or_init(|| texts.lengths().max().unwrap_or(0) as usize),
        };
        match (self.as_constant(), self.as_unread_take()) {
            (Some(value), _) => scalar_bytes(value),
            (_, Some((from, _))) => from.longest_text(),
            _ => match self.values() {
                Values::Text(texts) => longest(texts),
                Values::Dictionary(_, dictionary) => dictionary.longest(),
                _ => 0,
            },
        }
    }

    /// Called before a constant or a selection is written out. Operators cut batches that are too wide, but wherever one
    /// has not, a single large list could become gigabytes here. The callers cannot fail, so this unwinds to the start of
    /// the job, which pauses the run.
    pub(super) fn check_writable(&self) {
        if self.data_type() == &DataType::Utf8 || !is_unbounded(self.data_type()) {
            // How many bytes a number is stored in depends on its size, and texts are shared.
            return ensure_memory(self.rows());
        }
        let source_bytes = self.as_unread_take().map_or(0, |(from, _)| from.bytes());
        let (bytes, most) = (self.pending_bytes(), TEXT_FACTOR * most_bytes(self.rows()) + 2 * source_bytes);
        if bytes > most.max(Supervisor::memory_bytes() / 2) {
            let cause = format!("a large value is in so many rows that their copies would take {} MiB", bytes >> 20);
            std::panic::resume_unwind(Box::new(EvalError::NoRoom(cause)));
        }
        ensure_memory(bytes);
    }

    fn nested_bytes(&self) -> usize {
        let Some((from, selection)) = self.as_unread_take() else { return self.stretch_bytes(0..self.rows()) };
        // A filter repeats no row, and is too common for a look at each.
        let ascends = || with_ints!(selection.positions(), |all| all.is_sorted_by(|earlier, later| earlier < later));
        if (selection.is_filter() || ascends()) && from.bytes() <= MOST_VALUE_BYTES / 8 {
            return self.bytes();
        }
        with_ints!(selection.positions(), |positions| {
            // So is a sort of lists of numbers, whose sizes follow from their offsets.
            if let Some((offsets, item_bytes)) = from.lists_of_numbers() {
                let length = |row: usize| offsets.get(row..).and_then(<[_]>::first_chunk).map_or(0, |[a, b]| b - a);
                return item_bytes * positions.iter().map(|at| length(at.wide() as usize) as usize).sum::<usize>();
            }
            positions.iter().map(|position| from.row_bytes(position.wide())).sum()
        })
    }

    /// If it is stored as lists of values of one width: their offsets, and what an item counts for.
    fn lists_of_numbers(&self) -> Option<(&[i32], usize)> {
        let is_stored =
            self.as_constant().is_none() && self.as_unread_take().is_none() && self.as_unread_hits().is_none();
        let Some(Values::Arrow(array)) = is_stored.then(|| self.values()) else { return None };
        let lists = array.as_list_opt::<i32>()?;
        Some((lists.value_offsets(), 4 + lists.values().data_type().primitive_width()?))
    }

    /// The position under a NULL may be anything.
    fn row_bytes(&self, position: i64) -> usize {
        let row = (position as usize).min(self.rows() - 1);
        match self.as_unread_take() {
            Some((from, selection)) => from.row_bytes(selection.positions().get(row)),
            None => self.stretch_bytes(row..row + 1),
        }
    }

    fn stretch_bytes(&self, rows: Range<usize>) -> usize {
        match (self.as_constant(), self.as_unread_hits()) {
            (Some(value), _) => scalar_bytes(value) * rows.len(),
            (_, Some(_)) => 8 * rows.len(),
            _ if let Values::Arrow(array) = self.values() => array_bytes(array, rows),
            _ => 0,
        }
    }
}

/// The same for one value, however it was made.
pub(crate) fn scalar_bytes(value: &ScalarValue) -> usize {
    match value {
        ScalarValue::FixedSizeBinary(size, _) => *size as usize,
        _ if value.is_null() => 0,
        _ if let Some(text) = value.try_as_str() => text.map_or(0, str::len),
        _ => value.to_array().map_or(0, |array| array_bytes(&array, 0..1)),
    }
}

/// What these rows take, whatever the array's other rows hold.
pub(crate) fn array_bytes(array: &dyn Array, rows: Range<usize>) -> usize {
    fn items<T: OffsetSizeTrait>(offsets: &[T], rows: &Range<usize>) -> Range<usize> {
        offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
    }
    let with_items = |values: &dyn Array, items: Range<usize>| 4 * items.len() + array_bytes(values, items);
    match array.data_type() {
        DataType::Utf8 => items(array.as_string::<i32>().offsets(), &rows).len(),
        DataType::LargeUtf8 => items(array.as_string::<i64>().offsets(), &rows).len(),
        DataType::Binary => items(array.as_binary::<i32>().offsets(), &rows).len(),
        DataType::LargeBinary => items(array.as_binary::<i64>().offsets(), &rows).len(),
        &DataType::FixedSizeBinary(size) => size as usize * rows.len(),
        DataType::Utf8View => array.as_string_view().views()[rows].iter().map(|&view| view as u32 as usize).sum(),
        DataType::List(_) => {
            with_items(array.as_list::<i32>().values(), items(array.as_list::<i32>().offsets(), &rows))
        }
        DataType::LargeList(_) => {
            with_items(array.as_list::<i64>().values(), items(array.as_list::<i64>().offsets(), &rows))
        }
        DataType::Map(..) => with_items(array.as_map().entries(), items(array.as_map().offsets(), &rows)),
        &DataType::FixedSizeList(_, size) => {
            with_items(array.as_fixed_size_list().values(), rows.start * size as usize..rows.end * size as usize)
        }
        DataType::Struct(_) => array.as_struct().columns().iter().map(|field| array_bytes(field, rows.clone())).sum(),
        other => other.primitive_width().unwrap_or(1) * rows.len(),
    }
}
