//! Replaces some rows of a column.

use baton_sandbox::ensure_memory;

use super::{Column, Int, Ints, Selection, Values, Width, with_width};
use crate::{simd, with_ints};

impl Column {
    /// A copy of so many `rows`, with each row of `new` at its place. Each row that this column lacks is among the `places`.
    pub fn overwritten(&self, rows: usize, places: &[u32], new: &Self) -> Self {
        let are_constants = self.as_constant().is_some() && new.as_constant().is_some();
        let are_plain = !are_constants && self.data_type().is_primitive() && self.nulls().or(new.nulls()).is_none();
        let values = match are_plain.then(|| (self.values(), new.values())) {
            Some((Values::Float(old), Values::Float(new))) => {
                Values::Float(overwritten(old, |float| float, rows, places, new).into())
            }
            Some((Values::Int(old), Values::Int(new))) => {
                let (min, max) = (old.min().min(new.min()), old.max().max(new.max()));
                with_width!(Width::holding(min, max), |T| {
                    let new = new.to_buffer::<T>();
                    let slots = with_ints!(old, |old| overwritten(old, |int| T::wrap(int.wide()), rows, places, &new));
                    Values::Int(Ints::bounded(slots, min, max))
                })
            }
            _ => {
                let mut sources = Vec::from_iter(0..rows as u32);
                places.iter().zip(self.rows() as u32..).for_each(|(&place, source)| sources[place as usize] = source);
                return Self::concat(&[self.clone(), new.clone()]).take(&Selection::new(sources)).materialise();
            }
        };
        Self::new(self.data_type().clone(), values, None)
    }
}

fn overwritten<A: Copy, T: Copy>(
    old: &[A],
    convert: impl Fn(A) -> T,
    rows: usize,
    places: &[u32],
    new: &[T],
) -> Vec<T> {
    ensure_memory(rows * size_of::<T>());
    let mut slots = Vec::with_capacity(rows);
    simd::extend(&mut slots, old, convert);
    slots.extend_from_slice(&new[..rows - old.len()]);
    places.iter().zip(new).for_each(|(&place, &value)| slots[place as usize] = value);
    slots
}
