//! Chooses vector instructions at run time, because the machines of one cluster differ.

mod ahead;
mod bins;
mod bitwise;
mod compress;
mod cuts;
mod exp_ln;
mod flags;
mod floats;
mod gather;
mod kernels;
mod lookup;
mod loops;
mod masks;
mod power;
mod register;
mod run_sum;
mod runs;
#[cfg(target_arch = "x86_64")]
mod shuffles;
mod width;

use std::sync::OnceLock;

pub(crate) use ahead::gather_ahead;
pub use ahead::{ask_for_all, asking_ahead, is_far};
pub(crate) use bitwise::{and, not, or};
pub(crate) use compress::{compress, compress_bits};
pub use cuts::{Cuts, Cutter, Fit, MOST_PART_BITS, STEP_ROWS};
pub(crate) use exp_ln::{exp, ln, log2, log10, tanh};
pub use gather::gather;
pub(crate) use gather::gather_bits;
pub use kernels::{SliceKernel, slice_kernel};
pub(crate) use lookup::{lookup, lookup_bytes, lookup_words};
pub use loops::{extend, map, zip};
pub use masks::{Side, bits, blend, count_set, zip_bits};
pub(crate) use masks::{Words, add_where, set_positions};
pub(crate) use power::power;
pub use run_sum::{RunSum, extreme};
pub use runs::{fill_runs, run_bounds, run_firsts, run_numbers};
pub(crate) use width::{Width, with_width};

/// Runs `kernel` compiled for the best instructions that this processor has.
///
/// Only code that is inlined gains, so mark the closure `#[inline(always)]`. The results are the same at every level:
/// Rust neither fuses nor reorders floating-point operations.
#[inline(always)]
pub fn vectorised<R>(kernel: impl FnOnce(Simd) -> R) -> R {
    match level() {
        // SAFETY: `detect` found every feature that the function enables.
        #[cfg(target_arch = "x86_64")]
        Level::Avx512 => unsafe { with_avx512(kernel) },
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 => unsafe { with_avx2(kernel) },
        _ => kernel(Simd(Level::Baseline)),
    }
}

/// Asks the memory for so many bytes, without waiting for them.
#[inline(always)]
pub(crate) fn prefetch(_first: *const u8, _bytes: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in 0.._bytes.div_ceil(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every such processor has the instruction, and it is only a hint.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(_first.wrapping_add(64 * line).cast()) };
    }
}

/// Proof of which instructions a kernel may use.
#[derive(Clone, Copy, Debug)]
pub struct Simd(Level);

/// A set of vector instructions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// What every processor of this architecture has.
    Baseline,
    /// 256 bits wide.
    Avx2,
    /// 512 bits wide.
    Avx512,
}

impl Level {
    /// The one that this process uses.
    pub fn in_use() -> Self {
        level()
    }

    /// Holds the whole process to this level, even if its processor has more. Call it before any kernel runs.
    pub fn use_at_most(self) {
        LEVEL.set(detect().min(self)).expect("the level is chosen once, before its first use");
    }
}

#[cfg(not(test))]
#[inline]
fn level() -> Level {
    *LEVEL.get_or_init(detect)
}

#[cfg(test)]
fn level() -> Level {
    LIMIT.get().min(*LEVEL.get_or_init(detect))
}

#[cfg(test)]
thread_local!(static LIMIT: std::cell::Cell<Level> = const { std::cell::Cell::new(Level::Avx512) });

/// Runs `check` with each set of instructions that this processor has.
#[cfg(test)]
pub(crate) fn at_each_level(mut check: impl FnMut()) {
    for level in [Level::Baseline, Level::Avx2, Level::Avx512] {
        LIMIT.set(level);
        check();
    }
}

static LEVEL: OnceLock<Level> = OnceLock::new();

#[cfg(target_arch = "x86_64")]
fn detect() -> Level {
    macro_rules! has {
        ($($feature:tt),*) => { $(std::arch::is_x86_feature_detected!($feature))&&* };
    }
    if !has!("avx2", "bmi1", "bmi2", "popcnt", "lzcnt", "fma") {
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
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt,lzcnt,fma,avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2")]
fn with_avx512<R>(kernel: impl FnOnce(Simd) -> R) -> R {
    kernel(Simd(Level::Avx512))
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt,lzcnt,fma")]
fn with_avx2<R>(kernel: impl FnOnce(Simd) -> R) -> R {
    kernel(Simd(Level::Avx2))
}
