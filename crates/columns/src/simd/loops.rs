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

/// Appends `second` of `first` of each value. The processor overlaps only a few rows, so one long chain of steps would leave
/// it waiting, and two passes over a strip are quicker.
#[inline(always)]
pub(crate) fn extend_in_two_passes(
    out: &mut Vec<f64>,
    values: &[f64],
    first: impl Fn(f64) -> [f64; 3],
    second: impl Fn([f64; 3]) -> f64,
) {
    const STRIP_ROWS: usize = 256;
    out.reserve(values.len());
    let slots = &mut out.spare_capacity_mut()[..values.len()];
    vectorised(
        #[inline(always)]
        move |_| {
            let [mut a, mut b, mut c] = [[0.0; STRIP_ROWS]; 3];
            for (slots, values) in slots.chunks_mut(STRIP_ROWS).zip(values.chunks(STRIP_ROWS)) {
                for (((a, b), c), &value) in a.iter_mut().zip(&mut b).zip(&mut c).zip(values) {
                    [*a, *b, *c] = first(value);
                }
                for (((slot, &a), &b), &c) in slots.iter_mut().zip(&a).zip(&b).zip(&c) {
                    slot.write(second([a, b, c]));
                }
            }
        },
    );
    // SAFETY: the loop wrote that many slots.
    unsafe { out.set_len(out.len() + values.len()) };
}

/// `f` of each row's pair.
#[inline(always)]
pub fn zip<A: Copy, B: Copy, R: Copy>(left: Side<A>, right: Side<B>, rows: usize, f: impl Fn(A, B) -> R) -> Vec<R> {
    let mut out = Vec::with_capacity(rows);
    extend_zipped(&mut out, left, right, rows, f);
    out
}

/// Appends `f` of each row's pair.
#[inline(always)]
pub(crate) fn extend_zipped<A: Copy, B: Copy, R: Copy>(
    out: &mut Vec<R>,
    left: Side<A>,
    right: Side<B>,
    rows: usize,
    f: impl Fn(A, B) -> R,
) {
    let (left, right) = match (left, right) {
        (Side::Constant(a), Side::Constant(b)) => return out.resize(out.len() + rows, f(a, b)),
        (Side::Constant(a), Side::Slots(right)) => return extend(out, right, move |b| f(a, b)),
        (Side::Slots(left), Side::Constant(b)) => return extend(out, left, move |a| f(a, b)),
        (Side::Slots(left), Side::Slots(right)) => (&left[..rows], &right[..rows]),
    };
    out.reserve(rows);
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
    unsafe { out.set_len(out.len() + rows) };
}

/// Appends `value` so many times.
pub(crate) fn fill(out: &mut Vec<f64>, value: f64, times: usize) {
    extend(out, &vec![(); times], move |()| value);
}

/// Asks the memory for `values`, without waiting for them.
#[inline]
pub(crate) fn prefetch<T>(values: &[T]) {
    for _line in values.chunks_exact(64 / size_of::<T>()) {
        // SAFETY: every such processor has the instruction, and it is only a hint.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_line.as_ptr().cast())
        };
    }
}
