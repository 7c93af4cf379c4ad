//! Makes a column fit to leave the cluster. A NULL still has a slot, and a dictionary has the texts of rows that were
//! dropped, so the bytes of a column can hold values that its rows do not.

use arrow::{
    array::{Array, ArrayData, MutableArrayData, StringViewArray, make_array},
    buffer::NullBuffer,
};

use super::{Column, Dictionary, Values, compact::without_null_slots, convert::zero_nulls};

impl Column {
    /// The same rows, stored with no value that they do not show.
    pub fn scrubbed(&self) -> Self {
        if self.as_constant().is_some() {
            return self.clone();
        }
        if self.nulls().map_or(0, NullBuffer::null_count) == self.rows() {
            return Self::null(self.data_type(), self.rows());
        }
        let values = match (self.values(), self.nulls()) {
            (Values::Dictionary(codes, dictionary), nulls) => {
                let (codes, texts) = dictionary.used_by(&without_null_slots(codes, nulls));
                Values::Dictionary(codes, Dictionary::new(texts))
            }
            (Values::Arrow(array), _) => Values::Arrow(make_array(scrubbed(&array.to_data()))),
            (_, None) => return self.clone(),
            (Values::Int(ints), nulls) => Values::Int(without_null_slots(ints, nulls)),
            (Values::Float(floats), Some(nulls)) => Values::Float(zero_nulls(floats, nulls).into()),
            (Values::Bool(bools), Some(nulls)) => Values::Bool(bools & nulls.inner()),
            (Values::Text(text), Some(nulls)) => Values::Text(without_null_texts(text, nulls)),
        };
        Self::new(self.data_type().clone(), values, self.nulls().cloned())
    }
}

fn without_null_texts(text: &StringViewArray, nulls: &NullBuffer) -> StringViewArray {
    // SAFETY: each view is one of `text`, whose buffers these are, or that of an empty text.
    unsafe { StringViewArray::new_unchecked(zero_nulls(text.views(), nulls).into(), text.data_buffers().clone(), None) }
}

/// Copies the rows that are not NULL, at every depth.
fn scrubbed(data: &ArrayData) -> ArrayData {
    if !has_nulls(data) {
        return data.clone();
    }
    let valid = data.nulls().map_or(vec![(0, data.len())], |nulls| nulls.valid_slices().collect());
    let mut copy = MutableArrayData::new(vec![data], true, data.len());
    for (start, end) in valid.into_iter().chain([(data.len(), data.len())]) {
        copy.try_extend_nulls(start - copy.len()).expect("a copy is no larger than its original");
        copy.try_extend(0, start, end).expect("a copy is no larger than its original");
    }
    let copy = copy.freeze();
    let children = copy.child_data().iter().map(scrubbed).collect();
    copy.into_builder().child_data(children).build().expect("the children keep their shapes")
}

fn has_nulls(data: &ArrayData) -> bool {
    data.null_count() > 0 || data.child_data().iter().any(has_nulls)
}
