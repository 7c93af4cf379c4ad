//! Between columns and Arrow's arrays and DataFusion's scalars.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayData, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, Int64Array, StringArray,
        StringViewArray, make_array, make_view,
    },
    buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer, ScalarBuffer},
    compute::cast,
    datatypes::{DataType, Decimal128Type, Float32Type, Float64Type, UInt8Type, UInt16Type, UInt32Type},
};
use baton_expr::{EvalError, has_floats};
use datafusion_common::ScalarValue;

use super::{Column, Dictionary, Int, Ints, Selection, Stored, Values, Width, gather, with_width};
use crate::{
    simd::{self, Side},
    with_ints,
};

/// Whether a column of this type always has [`Values::Int`].
pub fn is_stored_as_ints(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | Date32 | Date64 | Timestamp(..))
}

impl Column {
    /// The rows of `array`, mostly without copying. Text of any layout becomes `Utf8`, and a dictionary its values.
    pub fn from_arrow(array: &ArrayRef) -> Self {
        use DataType::*;
        let values = match array.data_type() {
            Boolean => Values::Bool(array.as_boolean().values().clone()),
            Float64 => Values::Float(array.as_primitive::<Float64Type>().values().clone()),
            Utf8 | LargeUtf8 | Utf8View => return Self::new(Utf8, Values::Text(views(array)), array.logical_nulls()),
            Dictionary(..) => return from_dictionary(array),
            _ => ints(array).map_or_else(|| Values::Arrow(array.clone()), Values::Int),
        };
        Self::new(array.data_type().clone(), values, array.logical_nulls())
    }

    /// An array of exactly [`Column::data_type`]. All its NaNs are alike, and an integer or a float under a NULL is
    /// zero, so that nothing downstream can tell how it was computed. Fails only for over 2 GiB of text.
    pub fn to_arrow(&self) -> Result<ArrayRef, EvalError> {
        let nulls = self.nulls().cloned();
        Ok(match self.values() {
            Values::Int(ints) if let Some(valid) = self.nulls() => {
                let zeroed = with_ints!(ints, |slots| Ints::new(zero_nulls(slots, valid)));
                to_stored_arrow(&Self::from_ints(self.data_type().clone(), zeroed, nulls))
            }
            Values::Float(floats) => {
                let floats = simd::map(floats, |float| if float.is_nan() { f64::NAN } else { float });
                let floats = match self.nulls() {
                    Some(valid) => zero_nulls(&floats, valid),
                    None => floats,
                };
                Arc::new(Float64Array::new(floats.into(), nulls))
            }
            Values::Arrow(array) => with_one_nan(array),
            Values::Text(text) => Arc::new(utf8(text, nulls)?),
            Values::Dictionary(codes, dictionary) => Arc::new(utf8(&gather::text(dictionary.values(), codes), nulls)?),
            _ => to_stored_arrow(self),
        })
    }

    /// The value of one row. Too slow for a loop over a large batch.
    pub fn scalar(&self, row: usize) -> Result<ScalarValue, EvalError> {
        if let Some(value) = self.as_constant() {
            return Ok(value.clone());
        }
        let is_valid = self.nulls().is_none_or(|nulls| nulls.is_valid(row));
        if is_valid
            && let Some(ints) = self.ints()
            && let Some(value) = int_scalar(self.data_type(), ints.get(row))
        {
            return Ok(value);
        }
        Ok(ScalarValue::try_from_array(&self.slice(row, 1).to_arrow()?, 0)?)
    }
}

/// The same values, in which every NaN has the same bits, also inside lists and structs.
fn with_one_nan(array: &ArrayRef) -> ArrayRef {
    if let Some(floats) = array.as_primitive_opt::<Float64Type>() {
        Arc::new(floats.unary::<_, Float64Type>(|float| if float.is_nan() { f64::NAN } else { float }))
    } else if let Some(floats) = array.as_primitive_opt::<Float32Type>() {
        Arc::new(floats.unary::<_, Float32Type>(|float| if float.is_nan() { f32::NAN } else { float }))
    } else if array.data_type().is_nested() && has_floats(array.data_type()) {
        let data = array.to_data();
        let children = data.child_data().iter().map(|child| with_one_nan(&make_array(child.clone())).to_data());
        let children = children.collect();
        make_array(data.into_builder().child_data(children).build().expect("the children keep their shapes"))
    } else {
        array.clone()
    }
}

pub(super) fn zero_nulls<T: Copy + Default>(slots: &[T], valid: &NullBuffer) -> Vec<T> {
    simd::blend(valid.inner(), Side::Slots(slots), Side::Constant(T::default()))
}

/// The column as an array, with text as `Utf8View` and NaNs as they are.
pub(crate) fn to_stored_arrow(column: &Column) -> ArrayRef {
    let nulls = column.nulls().cloned();
    match column.values() {
        Values::Int(ints) if column.data_type() == &DataType::Int64 => {
            Arc::new(Int64Array::new(ints.to_buffer(), nulls))
        }
        Values::Int(ints) if column.data_type().is_decimal() => {
            let units = with_ints!(ints, |slots| simd::map(slots, |slot| i128::from(slot.wide())));
            Arc::new(Decimal128Array::new(units.into(), nulls).with_data_type(column.data_type().clone()))
        }
        Values::Int(ints) => {
            let width = match column.data_type().primitive_width() {
                Some(1) => Width::I8,
                Some(2) => Width::I16,
                Some(4) => Width::I32,
                _ => Width::I64,
            };
            let buffer = with_width!(width, |T| ints.to_buffer::<T>().into_inner());
            let data = ArrayData::builder(column.data_type().clone()).len(ints.len()).add_buffer(buffer).nulls(nulls);
            make_array(data.build().expect("integers are stored for a primitive type"))
        }
        Values::Float(floats) => Arc::new(Float64Array::new(floats.clone(), nulls)),
        Values::Bool(bools) => Arc::new(BooleanArray::new(bools.clone(), nulls)),
        Values::Text(text) => Arc::new(with_nulls(text, nulls)),
        Values::Dictionary(codes, dictionary) => Arc::new(with_nulls(&gather::text(dictionary.values(), codes), nulls)),
        Values::Arrow(array) => array.clone(),
    }
}

/// The integer that a constant of an integer type is.
pub fn constant_int(value: &ScalarValue) -> Option<i64> {
    use ScalarValue::*;
    match *value {
        Int8(value) => value.map(i64::from),
        Int16(value) => value.map(i64::from),
        Int32(value) | Date32(value) => value.map(i64::from),
        Int64(value) => value,
        UInt8(value) => value.map(i64::from),
        UInt16(value) => value.map(i64::from),
        UInt32(value) => value.map(i64::from),
        UInt64(value) => value?.try_into().ok(),
        _ => None,
    }
}

/// The opposite of [`constant_int`]; `None` if the type cannot hold the value.
pub(crate) fn int_scalar(data_type: &DataType, value: i64) -> Option<ScalarValue> {
    Some(match data_type {
        DataType::Int8 => i8::try_from(value).ok()?.into(),
        DataType::Int16 => i16::try_from(value).ok()?.into(),
        DataType::Int32 => i32::try_from(value).ok()?.into(),
        DataType::Int64 => value.into(),
        DataType::UInt8 => u8::try_from(value).ok()?.into(),
        DataType::UInt16 => u16::try_from(value).ok()?.into(),
        DataType::UInt32 => u32::try_from(value).ok()?.into(),
        DataType::UInt64 => u64::try_from(value).ok()?.into(),
        DataType::Date32 => ScalarValue::Date32(Some(value.try_into().ok()?)),
        _ => return None,
    })
}

/// The same value, in the type that a plan has for it.
pub(super) fn plan_scalar(value: ScalarValue) -> ScalarValue {
    match value {
        ScalarValue::Utf8View(text) | ScalarValue::LargeUtf8(text) => ScalarValue::Utf8(text),
        ScalarValue::Dictionary(_, value) => plan_scalar(*value),
        ScalarValue::Float64(Some(float)) if float.is_nan() => f64::NAN.into(),
        ScalarValue::Float32(Some(float)) if float.is_nan() => f32::NAN.into(),
        value => value,
    }
}

/// Writes a constant out.
pub(super) fn expand(value: &ScalarValue, rows: usize) -> Stored {
    let values = match (value, constant_int(value)) {
        (_, Some(int)) => Values::Int(Ints::repeat(int, rows)),
        (ScalarValue::Boolean(Some(true)), _) => Values::Bool(BooleanBuffer::new_set(rows)),
        (ScalarValue::Boolean(_), _) => Values::Bool(BooleanBuffer::new_unset(rows)),
        (ScalarValue::Utf8(text), _) => {
            let texts = StringViewArray::from_iter_values([text.as_deref().unwrap_or_default()]);
            Values::Dictionary(Ints::repeat(0, rows), Dictionary::new(super::compact::detached_text(&texts)))
        }
        _ => {
            let array = value.to_array_of_size(rows).expect("one batch has fewer than 2^31 list items or bytes");
            return Column::from_arrow(&array).stored().clone();
        }
    };
    Stored::new(values, value.is_null().then(|| NullBuffer::new_null(rows)))
}

fn ints(array: &ArrayRef) -> Option<Ints> {
    fn signed<T: Int>(array: &ArrayRef) -> Ints {
        let data = array.to_data();
        Ints::new(ScalarBuffer::<T>::new(data.buffers()[0].clone(), data.offset(), data.len()))
    }
    use DataType::*;
    match array.data_type() {
        Int8 => Some(signed::<i8>(array)),
        Int16 => Some(signed::<i16>(array)),
        Int32 | Date32 => Some(signed::<i32>(array)),
        Int64 | Date64 | Timestamp(..) => Some(signed::<i64>(array)),
        UInt8 => Some(Ints::new(simd::map(array.as_primitive::<UInt8Type>().values(), i16::from))),
        UInt16 => Some(Ints::new(simd::map(array.as_primitive::<UInt16Type>().values(), i32::from))),
        UInt32 => Some(Ints::new(simd::map(array.as_primitive::<UInt32Type>().values(), i64::from))),
        UInt64 => Some(signed::<i64>(array)).filter(|ints| ints.min() >= 0),
        Decimal128(..) => {
            let units = array.as_primitive::<Decimal128Type>().values();
            let lost_bits = units.iter().fold(0, |lost, &units| lost | ((units >> 64) as i64 ^ (units as i64 >> 63)));
            (lost_bits == 0).then(|| Ints::new(simd::map(units, |units| units as i64)))
        }
        _ => None,
    }
}

fn from_dictionary(array: &ArrayRef) -> Column {
    let array = array.as_any_dictionary();
    let entries = Column::from_arrow(array.values());
    let keys = array.keys().slice(0, array.len());
    let codes = ints(&keys)
        .unwrap_or_else(|| Ints::new(array.normalized_keys().iter().map(|&key| key as i64).collect::<Vec<_>>()));
    let (Values::Text(texts), None, 1..) = (entries.values(), entries.nulls(), entries.rows()) else {
        return entries.take(&Selection::from_ints(codes, keys.logical_nulls())).materialise();
    };
    // A key under a NULL may be anything, and a code may not.
    let last = texts.len() as i64 - 1;
    let codes = with_width!(Width::holding(0, last), |T| with_ints!(codes, |keys| {
        let is_sound = codes.min() >= 0 && codes.max() <= last;
        let codes =
            if is_sound { codes.to_buffer() } else { simd::map(keys, |key| T::wrap(key.wide().clamp(0, last))).into() };
        Ints::bounded::<T>(codes, 0, last)
    }));
    Column::new(DataType::Utf8, Values::Dictionary(codes, Dictionary::new(texts.clone())), keys.logical_nulls())
}

fn views(array: &ArrayRef) -> StringViewArray {
    if let Some(texts) = array.as_string_opt::<i32>() {
        return views_of_utf8(texts);
    }
    let views = cast(array, &DataType::Utf8View).expect("any text can be viewed");
    with_nulls(views.as_string_view(), None)
}

/// Arrow's cast branches on each length. This reads the sixteen bytes at each text's start, and masks them.
fn views_of_utf8(texts: &StringArray) -> StringViewArray {
    let (bytes, mut has_long) = (texts.values().as_slice(), false);
    let view = |ends: &[i32]| {
        let (start, length) = (ends[0] as usize, (ends[1] - ends[0]) as usize);
        has_long |= length > 12;
        match bytes[start..].first_chunk().filter(|_| length <= 12) {
            Some(&first) => (u128::from_le_bytes(first) & ((1 << (8 * length)) - 1)) << 32 | length as u128,
            None => make_view(&bytes[start..][..length], 0, start as u32),
        }
    };
    let views = Vec::from_iter(texts.value_offsets().windows(2).map(view));
    let buffers = Vec::from_iter(has_long.then(|| texts.values().clone()));
    // SAFETY: each view is of one of the array's texts, which are valid also under a NULL.
    unsafe { StringViewArray::new_unchecked(views.into(), buffers.into(), None) }
}

fn with_nulls(text: &StringViewArray, nulls: Option<NullBuffer>) -> StringViewArray {
    // SAFETY: Arrow requires every view of an array to be valid, also one under a NULL.
    unsafe { StringViewArray::new_unchecked(text.views().clone(), text.data_buffers().clone(), nulls) }
}

fn utf8(text: &StringViewArray, nulls: Option<NullBuffer>) -> Result<StringArray, EvalError> {
    let total: usize = text.lengths().map(|length| length as usize).sum();
    // The limit is on what repetition makes of a text. Bytes that are there already, as a file's are, may be copied once.
    let held_bytes = text.data_buffers().iter().map(|buffer| buffer.len()).sum::<usize>() + text.views().inner().len();
    let most_bytes = (8 * super::width::most_bytes(text.len())).max(held_bytes).min(i32::MAX as usize);
    if total > most_bytes {
        return Err(EvalError::NoRoom(format!("one batch of a column holds over {} MiB of text", most_bytes >> 20)));
    }
    baton_sandbox::ensure_memory(total);
    let (mut bytes, mut offsets) = (Vec::with_capacity(total), Vec::with_capacity(text.len() + 1));
    offsets.push(0);
    for (row, value) in text.bytes_iter().enumerate() {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            bytes.extend_from_slice(value);
        }
        offsets.push(bytes.len() as i32);
    }
    // SAFETY: the offsets ascend from zero, and each stretch between two of them is a whole text.
    Ok(unsafe {
        StringArray::new_unchecked(OffsetBuffer::new_unchecked(offsets.into()), Buffer::from_vec(bytes), nulls)
    })
}
