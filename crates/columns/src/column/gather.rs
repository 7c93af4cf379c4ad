//! Copies selected rows. Every function here needs a source with at least one row, and clamps positions to it.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, ListArray, StringViewArray, UInt32Array},
    buffer::{BooleanBuffer, NullBuffer, OffsetBuffer},
    datatypes::{ArrowNativeType, DataType, Int64Type},
};

use super::{Column, Dictionary, Int, IntSlice, Ints, Selection, Stored, Values};
use crate::{
    simd::{self, Side},
    with_ints,
};

pub(super) fn take(from: &Column, selection: &Selection) -> Stored {
    // Rows that a second filter drops need never be copied for the first. But two masks are quicker than positions.
    if let Some((base, earlier)) = from.as_unread_take()
        && selection.rows() < from.rows()
        && !(earlier.is_filter() && selection.dense_mask(4).is_some() && base.data_type().is_primitive())
    {
        return take(base, &selection.after(earlier));
    }
    selection.assert_within(from.rows());
    if let Some(lists) = from.as_unread_hits().and_then(|hits| hits.take(selection, from.rows())) {
        return lists;
    }
    if let Some(counting) = from.as_unread_counting() {
        return counting.take(from.rows(), selection);
    }
    let positions = || selection.positions();
    let values = match from.values() {
        Values::Int(values) => Values::Int(selected_ints(values, selection)),
        Values::Float(values) => {
            Values::Float(in_bulk(values, selection).unwrap_or_else(|| slots(values, positions())).into())
        }
        Values::Bool(values) => Values::Bool(selected_bits(values, selection)),
        Values::Dictionary(codes, dictionary) => {
            Values::Dictionary(selected_ints(codes, selection), dictionary.clone())
        }
        Values::Text(values) if values.len() <= selection.rows() / 2 && are_within(positions(), values.len()) => {
            Values::Dictionary(positions().clone(), Dictionary::new(values.clone()))
        }
        Values::Text(values) => Values::Text(text(values, positions())),
        Values::Arrow(array) => Values::Arrow(arrow_array(array, selection)),
    };
    Stored::new(values, nulls(from.nulls(), selection))
}

pub(crate) fn selected_ints(values: &Ints, selection: &Selection) -> Ints {
    let narrowed = (values.len() <= selection.rows() / 8).then(|| values.narrowed());
    let values = narrowed.as_ref().unwrap_or(values);
    let (min, max) = (values.min(), values.max());
    with_ints!(values, |slots| in_bulk(slots, selection).map(|kept| Ints::bounded(kept, min, max)))
        .unwrap_or_else(|| ints(values, selection.positions()))
}

/// The selected values, if there is a quicker way to them than by their positions.
fn in_bulk<T: Copy>(values: &[T], selection: &Selection) -> Option<Vec<T>> {
    if let Some(period) = selection.period() {
        return Some(values.repeat(selection.rows() / period));
    }
    if let Some(starts) = selection.long_runs() {
        let value = |&start: &u32| values[(selection.positions().get(start as usize) as usize).min(values.len() - 1)];
        return Some(simd::fill_runs(&Vec::from_iter(starts[..starts.len() - 1].iter().map(value)), starts));
    }
    // A register costs about as much as two rows that are fetched by their positions.
    simd::compress(values, selection.dense_mask(32 / size_of::<T>())?, selection.rows())
}

pub(crate) fn selected_bits(values: &BooleanBuffer, selection: &Selection) -> BooleanBuffer {
    let compressed = selection.dense_mask(64).and_then(|mask| simd::compress_bits(values, mask, selection.rows()));
    compressed.unwrap_or_else(|| bits(values, selection.positions()))
}

pub(crate) fn ints(values: &Ints, positions: &Ints) -> Ints {
    // Narrowing a small table costs little, and makes all that is computed from the result narrow too.
    let narrowed = (values.len() <= positions.len() / 8).then(|| values.narrowed());
    let values = narrowed.as_ref().unwrap_or(values);
    let (min, max) = (values.min(), values.max());
    let looked_up = match (values.as_slice(), positions.as_slice()) {
        (IntSlice::I8(table), IntSlice::I8(at)) => {
            simd::lookup_bytes(table, at).map(|out| Ints::bounded(out, min, max))
        }
        (IntSlice::I16(table), IntSlice::I8(at)) => {
            simd::lookup_words(table, at).map(|out| Ints::bounded(out, min, max))
        }
        _ => None,
    };
    looked_up.unwrap_or_else(|| with_ints!(values, |table| Ints::bounded(slots(table, positions), min, max)))
}

pub(crate) fn slots<T: ArrowNativeType>(values: &[T], positions: &Ints) -> Vec<T> {
    let used = &values[..values.len().min(positions.max().max(0) as usize + 1)];
    if simd::is_far(used.get(positions.min().max(0) as usize..).unwrap_or_default()) {
        return with_ints!(positions, |positions| simd::gather_ahead(used, positions));
    }
    simd::lookup(used, positions.len(), || positions.to_buffer())
        .unwrap_or_else(|| with_ints!(positions, |positions| simd::gather(values, positions, |at| at.wide() as u32)))
}

pub(crate) fn bits(values: &BooleanBuffer, positions: &Ints) -> BooleanBuffer {
    if values.len() > positions.len() {
        return with_ints!(positions, |positions| simd::gather_bits(values, positions, |at| at.wide() as u32));
    }
    // A condition on a dictionary is mostly true of a few codes, or of all but a few, and comparing beats looking up.
    if let (IntSlice::I8(codes), ..=128) = (positions.as_slice(), values.len()) {
        let rare = 2 * values.count_set_bits() <= values.len();
        let few: Vec<i8> = (0..values.len()).filter(|&at| values.value(at) == rare).map(|at| at as i8).collect();
        match few[..] {
            [] if rare => return BooleanBuffer::new_unset(codes.len()),
            [] => return BooleanBuffer::new_set(codes.len()),
            [a] => return simd::bits(codes, move |code| (code == a) == rare),
            [a, b] => return simd::bits(codes, move |code| ((code == a) | (code == b)) == rare),
            _ => {}
        }
    }
    let table = Ints::bounded(simd::blend(values, Side::Constant(1i8), Side::Constant(0)), 0, 1);
    simd::bits(&ints(&table, positions).to_buffer::<i8>(), |byte| byte != 0)
}

fn are_within(positions: &Ints, rows: usize) -> bool {
    positions.min() >= 0 && positions.max() < rows as i64
}

pub(super) fn nulls(nulls: Option<&NullBuffer>, selection: &Selection) -> Option<NullBuffer> {
    let taken = nulls.map(|nulls| NullBuffer::new(selected_bits(nulls.inner(), selection)));
    NullBuffer::union(taken.as_ref(), selection.nulls())
}

pub(crate) fn text(values: &StringViewArray, positions: &Ints) -> StringViewArray {
    let views = slots(values.views(), positions);
    // SAFETY: each view is one of `values`, and keeps its buffers.
    unsafe { StringViewArray::new_unchecked(views.into(), values.data_buffers().clone(), None) }
}

fn arrow_array(array: &ArrayRef, selection: &Selection) -> ArrayRef {
    let last = array.len() - 1;
    let positions =
        with_ints!(selection.positions(), |slots| simd::map(slots, |at| (at.wide() as usize).min(last) as u32));
    if let Some(lists) = array.as_list_opt::<i32>()
        && selection.nulls().is_none()
        && let Some(taken) = integer_lists(lists, &positions)
    {
        return Arc::new(taken);
    }
    let positions = UInt32Array::new(positions.into(), selection.nulls().cloned());
    arrow::compute::take(array, &positions, None).expect("one batch has fewer than 2^31 list items or bytes")
}

/// Lists such as `rules_hit` gives, which are so short that a call of `memcpy` for each would be most of the cost.
fn integer_lists(lists: &ListArray, positions: &[u32]) -> Option<ListArray> {
    let items = lists.values().as_primitive_opt::<Int64Type>().filter(|items| items.null_count() == 0)?.values();
    let (DataType::List(item), 0, offsets) = (lists.data_type(), lists.null_count(), lists.offsets()) else {
        return None;
    };
    let stretch = |&at: &u32| offsets[at as usize] as usize..offsets[at as usize + 1] as usize;
    let ends = OffsetBuffer::<i32>::try_from_lengths(positions.iter().map(|at| stretch(at).len())).ok()?;
    let mut taken = Vec::with_capacity(ends[positions.len()] as usize + 8);
    for stretch in positions.iter().map(stretch) {
        let end = taken.len() + stretch.len();
        match items[stretch.start..].first_chunk::<8>() {
            Some(eight) if stretch.len() <= 8 => taken.extend_from_slice(eight),
            _ => taken.extend_from_slice(&items[stretch]),
        }
        taken.truncate(end);
    }
    Some(ListArray::new(item.clone(), ends, Arc::new(Int64Array::from(taken)), None))
}
