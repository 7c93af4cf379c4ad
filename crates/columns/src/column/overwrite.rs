//! Replaces some rows of a column.

use std::sync::Arc;

use arrow::{
    array::BooleanBufferBuilder,
    buffer::{BooleanBuffer, Buffer, NullBuffer},
    datatypes::ArrowNativeType,
};
use baton_sandbox::ensure_memory;

use super::{Column, Form, Int, Ints, Selection, Stored, Values, Width, with_width};
use crate::{simd, with_ints};

/// A column that grows in place gets room for this part more.
const GROWTH_DIVISOR: usize = 8;

impl Column {
    /// A column of so many `rows`, with each row of `new` at its place. Each row that this column lacks is among the `places`, and these ascend.
    ///
    /// `earlier` may give the column of which this one was made in the same way, and the places of that time. If nobody else has that
    /// any more, the result is written into it, and only the rows that differ are touched.
    pub fn overwritten(&self, rows: usize, places: &[u32], new: &Self, earlier: Option<(Self, &[u32])>) -> Self {
        let are_constants = self.as_constant().is_some() && new.as_constant().is_some();
        if places.is_empty() || (are_constants && self.as_constant() == new.as_constant()) {
            return self.as_constant().map_or_else(|| self.clone(), |value| Self::constant(value.clone(), rows));
        }
        let values = match self.data_type().is_nested() {
            true => None,
            false => overwritten_values(self.values(), rows, places, new.values(), earlier),
        };
        let Some(values) = values else {
            let both = Self::concat(&[self.clone(), new.clone()]);
            if both.rows() == rows {
                return both;
            }
            let mut sources = Vec::from_iter(0..rows as u32);
            places.iter().zip(self.rows() as u32..).for_each(|(&place, source)| sources[place as usize] = source);
            return both.take(&Selection::new(sources)).materialise();
        };
        let valid = |of: &Self| of.nulls().map_or_else(|| BooleanBuffer::new_set(of.rows()), |it| it.inner().clone());
        let nulls = self.nulls().or(new.nulls()).map(|_| overwritten_bits(&valid(self), rows, places, &valid(new)));
        Self::new(self.data_type().clone(), values, nulls.map(NullBuffer::new))
    }

    /// Its slots, if they are of this width, and nobody else can read them.
    fn into_slots<T: ArrowNativeType>(self) -> Option<Vec<T>> {
        let rows = self.rows();
        let Form::Stored(Stored { values, .. }) = Arc::into_inner(self.0)?.form else { return None };
        let buffer: Buffer = match &values {
            Values::Float(floats) => floats.inner().clone(),
            Values::Int(ints) => ints.buffer().clone(),
            _ => return None,
        };
        drop(values);
        (buffer.len() == rows * size_of::<T>()).then(|| buffer.into_vec().ok())?
    }
}

fn overwritten_values(
    old: &Values,
    rows: usize,
    places: &[u32],
    new: &Values,
    earlier: Option<(Column, &[u32])>,
) -> Option<Values> {
    Some(match (old, new) {
        (Values::Float(old), Values::Float(new)) => {
            Values::Float(overwritten(old, |float| float, rows, places, new, earlier).into())
        }
        (Values::Int(old), Values::Int(new)) => {
            let (min, max) = (old.min().min(new.min()), old.max().max(new.max()));
            with_width!(Width::holding(min, max), |T| {
                let new = new.to_buffer::<T>();
                let slots =
                    with_ints!(old, |old| overwritten(old, |int| T::wrap(int.wide()), rows, places, &new, earlier));
                Values::Int(Ints::bounded(slots, min, max))
            })
        }
        (Values::Bool(old), Values::Bool(new)) => Values::Bool(overwritten_bits(old, rows, places, new)),
        _ => return None,
    })
}

fn overwritten<A: Copy, T: ArrowNativeType>(
    old: &[A],
    convert: impl Fn(A) -> T,
    rows: usize,
    places: &[u32],
    new: &[T],
    earlier: Option<(Column, &[u32])>,
) -> Vec<T> {
    let reused = earlier.and_then(|(column, stale)| Some((column.into_slots()?, stale)));
    let (mut slots, stale) = reused.unwrap_or_default();
    if slots.capacity() < rows {
        let spare_rows = if slots.is_empty() { 0 } else { rows / GROWTH_DIVISOR };
        ensure_memory((rows + spare_rows) * size_of::<T>());
        slots.reserve_exact(rows + spare_rows - slots.len());
    }
    for &place in stale {
        slots.get_mut(place as usize).into_iter().for_each(|slot| *slot = convert(old[place as usize]));
    }
    let known = slots.len();
    simd::extend(&mut slots, &old[known..], convert);
    slots.resize(rows, T::default());
    places.iter().zip(new).for_each(|(&place, &value)| slots[place as usize] = value);
    slots
}

fn overwritten_bits(old: &BooleanBuffer, rows: usize, places: &[u32], new: &BooleanBuffer) -> BooleanBuffer {
    let mut bits = BooleanBufferBuilder::new(rows);
    bits.append_buffer(old);
    bits.resize(rows);
    places.iter().zip(new).for_each(|(&place, bit)| bits.set_bit(place as usize, bit));
    bits.finish()
}
