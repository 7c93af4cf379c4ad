//! How large text and lists are once every row has its own copy. One value may stand for a whole batch of them.

use std::ops::Range;

use arrow::{
    array::{Array, AsArray, OffsetSizeTrait},
    datatypes::DataType,
};
use datafusion_common::ScalarValue;

use super::{Column, Int, Values};
use crate::with_ints;

/// The most that one value may take. A whole batch may take no more either, so it cannot hide one that is larger.
pub(crate) const MOST_VALUE_BYTES: usize = 32 << 20;

/// The most that so many rows may take in one step. Some operators work on more than a batch.
pub(crate) fn most_bytes(rows: usize) -> usize {
    MOST_VALUE_BYTES.max(128 * rows)
}

/// Whether values of this type can be of any size.
pub(crate) fn is_unbounded(data_type: &DataType) -> bool {
    data_type.is_nested() || data_type.is_string() || data_type.is_binary()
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

    /// What it will take to write out a constant, or lists that have been taken. All else has its memory already.
    pub(crate) fn pending_bytes(&self) -> usize {
        let is_pending =
            self.as_constant().is_some() || (self.data_type().is_nested() && self.as_unread_take().is_some());
        if is_pending { self.written_bytes() } else { 0 }
    }

    fn nested_bytes(&self) -> usize {
        let Some((from, selection)) = self.as_unread_take() else { return self.stretch_bytes(0..self.rows()) };
        with_ints!(selection.positions(), |positions| {
            // A filter repeats no row, and is too common for a look at each.
            if positions.is_sorted_by(|earlier, later| earlier < later) && from.bytes() <= MOST_VALUE_BYTES / 8 {
                return self.bytes();
            }
            positions.iter().map(|position| from.row_bytes(position.wide())).sum()
        })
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
