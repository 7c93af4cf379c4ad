//! Copies selected rows. Every function here needs a source with at least one row, and clamps positions to it.

use arrow::{
    array::{ArrayRef, StringViewArray, UInt32Array},
    buffer::{BooleanBuffer, NullBuffer},
};

use super::{Column, Int, Ints, Origin, Selection, Stored, Values};
use crate::{simd, with_ints};

pub(super) fn take(from: &Column, selection: &Selection) -> Stored {
    // Rows that a second filter drops need never be copied for the first.
    if let (Origin::Taken(base, earlier), None) = (&from.0.origin, from.0.stored.get())
        && selection.rows() < from.rows()
    {
        return take(base, &selection.after(earlier));
    }
    selection.assert_within(from.rows());
    let positions = selection.positions();
    let values = match from.values() {
        Values::Int(values) => Values::Int(ints(values, positions)),
        Values::Float(values) => Values::Float(slots(values, positions).into()),
        Values::Bool(values) => Values::Bool(bits(values, positions)),
        Values::Dictionary(codes, dictionary) => Values::Dictionary(ints(codes, positions), dictionary.clone()),
        Values::Text(values) => Values::Text(text(values, positions)),
        Values::Arrow(array) => Values::Arrow(arrow_array(array, selection)),
    };
    Stored::new(values, nulls(from.nulls(), selection))
}

pub(crate) fn ints(values: &Ints, positions: &Ints) -> Ints {
    with_ints!(values, |table| Ints::bounded(slots(table, positions), values.min(), values.max()))
}

pub(crate) fn slots<T: Copy>(values: &[T], positions: &Ints) -> Vec<T> {
    let last = values.len().checked_sub(1).expect("rows are taken from at least one row");
    // SAFETY: the position is at most `last`.
    let at = move |position: i64| unsafe { *values.get_unchecked((position as usize).min(last)) };
    with_ints!(positions, |positions| simd::map(positions, move |position| at(position.wide())))
}

pub(crate) fn bits(values: &BooleanBuffer, positions: &Ints) -> BooleanBuffer {
    let last = values.len() - 1;
    with_ints!(positions, |positions| {
        BooleanBuffer::collect_bool(positions.len(), |row| values.value((positions[row].wide() as usize).min(last)))
    })
}

pub(super) fn nulls(nulls: Option<&NullBuffer>, selection: &Selection) -> Option<NullBuffer> {
    let taken = nulls.map(|nulls| NullBuffer::new(bits(nulls.inner(), selection.positions())));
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
    let positions = UInt32Array::new(positions.into(), selection.nulls().cloned());
    arrow::compute::take(array, &positions, None).expect("one batch has fewer than 2^31 list items or bytes")
}
