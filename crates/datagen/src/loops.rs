//! Loops that are compiled for the vector instructions of the processor at hand. The values are the same with any,
//! because Rust neither fuses nor reorders floating-point operations.

/// `f` of each value. It gains only if all of `f` is inlined, and has no branch.
#[inline(always)]
pub(crate) fn map<A: Copy, R>(values: &[A], f: impl Fn(A) -> R) -> Vec<R> {
    zip(values, values, move |value, _| f(value))
}

/// `f` of each pair.
#[inline(always)]
pub(crate) fn zip<A: Copy, B: Copy, R>(left: &[A], right: &[B], f: impl Fn(A, B) -> R) -> Vec<R> {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl")]
        fn with_avx512<A: Copy, B: Copy, R>(left: &[A], right: &[B], f: impl Fn(A, B) -> R) -> Vec<R> {
            each_pair(left, right, f)
        }
        #[target_feature(enable = "avx2")]
        fn with_avx2<A: Copy, B: Copy, R>(left: &[A], right: &[B], f: impl Fn(A, B) -> R) -> Vec<R> {
            each_pair(left, right, f)
        }
        use std::arch::is_x86_feature_detected as has;
        if has!("avx512f") && has!("avx512bw") && has!("avx512dq") && has!("avx512vl") {
            // SAFETY: the processor has every feature that the function enables.
            return unsafe { with_avx512(left, right, f) };
        } else if has!("avx2") {
            // SAFETY: as above.
            return unsafe { with_avx2(left, right, f) };
        }
    }
    each_pair(left, right, f)
}

/// `collect` would not always be inlined.
#[inline(always)]
fn each_pair<A: Copy, B: Copy, R>(left: &[A], right: &[B], f: impl Fn(A, B) -> R) -> Vec<R> {
    let (mut results, right) = (Vec::with_capacity(left.len()), &right[..left.len()]);
    for ((slot, &a), &b) in results.spare_capacity_mut().iter_mut().zip(left).zip(right) {
        slot.write(f(a, b));
    }
    // SAFETY: the loop wrote that many.
    unsafe { results.set_len(left.len()) };
    results
}
