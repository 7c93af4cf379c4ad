//! Loops over slices that are sure to be compiled for the processor at hand. `collect` would not always be inlined.

use super::{Side, vectorised};

/// `f` of each value.
#[inline(always)]
pub fn map<A: Copy, R>(values: &[A], f: impl Fn(A) -> R) -> Vec<R> {
    let mut out = Vec::with_capacity(values.len());
    extend(&mut out, values, f);
    out
}

/// Appends `f` of each value.
#[inline(always)]
pub fn extend<A: Copy, R>(out: &mut Vec<R>, values: &[A], f: impl Fn(A) -> R) {
    out.reserve(values.len());
    let slots = &mut out.spare_capacity_mut()[..values.len()];
    vectorised(
        #[inline(always)]
        move |_| {
            // A copy of its own tells the compiler that writing a slot cannot change what `f` has captured.
            let f = f;
            for (slot, &value) in slots.iter_mut().zip(values) {
                slot.write(f(value));
            }
        },
    );
    // SAFETY: the loop wrote that many slots.
    unsafe { out.set_len(out.len() + values.len()) };
}

/// `f` of each row's pair.
#[inline(always)]
pub fn zip<A: Copy, B: Copy, R: Copy>(left: Side<A>, right: Side<B>, rows: usize, f: impl Fn(A, B) -> R) -> Vec<R> {
    let (left, right) = match (left, right) {
        (Side::Constant(a), Side::Constant(b)) => return vec![f(a, b); rows],
        (Side::Constant(a), Side::Slots(right)) => return map(right, move |b| f(a, b)),
        (Side::Slots(left), Side::Constant(b)) => return map(left, move |a| f(a, b)),
        (Side::Slots(left), Side::Slots(right)) => (&left[..rows], &right[..rows]),
    };
    let mut out = Vec::with_capacity(rows);
    let slots = &mut out.spare_capacity_mut()[..rows];
    vectorised(
        #[inline(always)]
        move |_| {
            let f = f;
            for ((slot, &a), &b) in slots.iter_mut().zip(left).zip(right) {
                slot.write(f(a, b));
            }
        },
    );
    // SAFETY: the loop wrote that many slots.
    unsafe { out.set_len(rows) };
    out
}
