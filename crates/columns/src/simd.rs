//! Chooses vector instructions at run time, because the machines of one cluster differ.

use std::sync::LazyLock;

/// Runs `kernel` compiled for the best instructions that this processor has.
///
/// Only code that is inlined gains, so mark the closure `#[inline(always)]`. The results are the same at every level:
/// Rust neither fuses nor reorders floating-point operations.
#[inline(always)]
pub fn vectorised<R>(kernel: impl FnOnce(Simd) -> R) -> R {
    match *LEVEL {
        // SAFETY: `detect` found every feature that the function enables.
        #[cfg(target_arch = "x86_64")]
        Level::Avx512 => unsafe { with_avx512(kernel) },
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 => unsafe { with_avx2(kernel) },
        _ => kernel(Simd(Level::Baseline)),
    }
}

/// Proof of which instructions a kernel may use.
#[derive(Clone, Copy, Debug)]
pub struct Simd(pub(crate) Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    Baseline,
    Avx2,
    Avx512,
}

/// `BATON_SIMD=baseline` or `avx2` holds a process below what its processor has, to compare the levels.
static LEVEL: LazyLock<Level> = LazyLock::new(|| match std::env::var("BATON_SIMD").as_deref() {
    Ok("baseline") => Level::Baseline,
    Ok("avx2") => detect().min(Level::Avx2),
    _ => detect(),
});

#[cfg(target_arch = "x86_64")]
fn detect() -> Level {
    macro_rules! has {
        ($($feature:tt),*) => { $(std::arch::is_x86_feature_detected!($feature))&&* };
    }
    if !has!("avx2", "bmi1", "bmi2", "popcnt", "lzcnt") {
        Level::Baseline
    } else if has!("avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vbmi", "avx512vbmi2") {
        Level::Avx512
    } else {
        Level::Avx2
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn detect() -> Level {
    Level::Baseline
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt,lzcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2")]
fn with_avx512<R>(kernel: impl FnOnce(Simd) -> R) -> R {
    kernel(Simd(Level::Avx512))
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt,lzcnt")]
fn with_avx2<R>(kernel: impl FnOnce(Simd) -> R) -> R {
    kernel(Simd(Level::Avx2))
}

/// `f` of each value.
#[inline(always)]
pub(crate) fn map<A: Copy, R>(values: &[A], f: impl Fn(A) -> R) -> Vec<R> {
    let mut out = Vec::with_capacity(values.len());
    extend(&mut out, values, f);
    out
}

/// Appends `f` of each value. `Vec::extend` would do, if it were sure to be inlined.
#[inline(always)]
pub(crate) fn extend<A: Copy, R>(out: &mut Vec<R>, values: &[A], f: impl Fn(A) -> R) {
    out.reserve(values.len());
    let slots = &mut out.spare_capacity_mut()[..values.len()];
    vectorised(
        #[inline(always)]
        move |_| {
            for (slot, &value) in slots.iter_mut().zip(values) {
                slot.write(f(value));
            }
        },
    );
    // SAFETY: the loop wrote that many slots.
    unsafe { out.set_len(out.len() + values.len()) };
}
