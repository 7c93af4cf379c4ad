//! Replaces some rows of a column.

use std::sync::Arc;

use arrow::{
    array::BooleanBufferBuilder,
    buffer::{BooleanBuffer, Buffer, NullBuffer},
    datatypes::{ArrowNativeType, DataType},
};
use baton_sandbox::ensure_memory;

use super::{
    Column, Form, Int, Ints, Selection, Stored, Values, Width, overwrite_texts::overwritten_texts, with_width,
};
use crate::{simd, with_ints};

/// A column that grows in place gets room for this part more.
const GROWTH_DIVISOR: usize = 8;

/// The column of which another was made, and the places that were written then.
pub(super) type Earlier<'a> = (Column, &'a [u32]);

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
        let values = match self.data_type() {
            nested if nested.is_nested() => None,
            DataType::Utf8 => overwritten_texts(self.values(), rows, places, new, earlier),
            _ => overwritten_values(self.values(), rows, places, new.values(), earlier),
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

    /// Whether both surely have the same value in each row, to the last bit. If they are stored differently, they may though this denies it.
    pub fn is_stored_as(&self, other: &Self) -> bool {
        if self.as_constant().is_some() || other.as_constant().is_some() {
            return self.as_constant() == other.as_constant();
        }
        let are_equal = |own: &Ints, other: &Ints| {
            with_ints!(own, |own| with_ints!(other, |other| {
                own.iter().zip(other).fold(true, |all, (own, other)| all & (own.wide() == other.wide()))
            }))
        };
        self.nulls() == other.nulls()
            && match (self.values(), other.values()) {
                (Values::Int(own), Values::Int(other)) => are_equal(own, other),
                (Values::Float(own), Values::Float(other)) => own.inner().as_slice() == other.inner().as_slice(),
                (Values::Bool(own), Values::Bool(other)) => own == other,
                (Values::Dictionary(own, texts), Values::Dictionary(other, of)) if Arc::ptr_eq(texts, of) => {
                    are_equal(own, other)
                }
                _ => self.text().is_some_and(|own| Some(own) == other.text()),
            }
    }

    /// Its slots, if they are of this width, and nobody else can read them.
    fn into_slots<T: ArrowNativeType>(self) -> Option<Vec<T>> {
        let rows = self.rows();
        let Form::Stored(Stored { values, .. }) = Arc::into_inner(self.0)?.form else { return None };
        let buffer: Buffer = match &values {
            Values::Float(floats) => floats.inner().clone(),
            Values::Int(ints) | Values::Dictionary(ints, _) => ints.buffer().clone(),
            Values::Text(texts) => texts.views().inner().clone(),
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
    earlier: Option<Earlier>,
) -> Option<Values> {
    Some(match (old, new) {
        (Values::Float(old), Values::Float(new)) => {
            Values::Float(overwritten(old, |float| float, rows, places, new, earlier).into())
        }
        (Values::Int(old), Values::Int(new)) => Values::Int(overwritten_ints(old, rows, places, new, earlier)),
        (Values::Bool(old), Values::Bool(new)) => Values::Bool(overwritten_bits(old, rows, places, new)),
        _ => return None,
    })
}

pub(super) fn overwritten_ints(old: &Ints, rows: usize, places: &[u32], new: &Ints, earlier: Option<Earlier>) -> Ints {
    let (min, max) = (old.min().min(new.min()), old.max().max(new.max()));
    with_width!(Width::holding(min, max), |T| {
        let new = new.to_buffer::<T>();
        let slots = with_ints!(old, |old| overwritten(old, |int| T::wrap(int.wide()), rows, places, &new, earlier));
        Ints::bounded(slots, min, max)
    })
}

pub(super) fn overwritten<A: Copy, T: ArrowNativeType>(
    old: &[A],
    convert: impl Fn(A) -> T,
    rows: usize,
    places: &[u32],
    new: &[T],
    earlier: Option<Earlier>,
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
