//! Several registers of floats as one number, so that a formula is written once for one value and for many.

use std::ops::{Add, BitAnd, BitOr, Div, Mul, Neg, Sub};

use super::register::{Register, inlined};

/// The steps of its registers do not wait for each other, so even a long chain of steps keeps the processor busy.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Floats<R, const N: usize>(pub [R; N]);

/// `with_floats!(simd, function(arguments))` calls a function that is generic in the parameters of [`Floats`], with as
/// many rows as leave half of the processor's registers free.
macro_rules! with_floats {
    ($simd:expr, $function:ident($($argument:expr),*)) => {
        match $simd.0 {
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Level::Avx512 => $function::<$crate::simd::register::Avx512, 8>($($argument),*),
            #[cfg(target_arch = "x86_64")]
            $crate::simd::Level::Avx2 => $function::<$crate::simd::register::Avx2, 8>($($argument),*),
            _ => $function::<f64, 16>($($argument),*),
        }
    };
}
pub(super) use with_floats;

/// The floats whose register `at` is `value`. `array::from_fn` would not always be inlined.
macro_rules! each {
    (|$at:ident| $value:expr) => {{
        let (mut all, mut $at) = ([R::splat(0.0); N], 0);
        while $at < N {
            all[$at] = $value;
            $at += 1;
        }
        Floats(all)
    }};
}

impl<R: Register, const N: usize> Floats<R, N> {
    pub const ROWS: usize = N * R::LANES;

    // Each is that of `Register`.
    inlined! {
        pub fn from_bits(bits: u64) -> Self { f64::from_bits(bits).into() }
        pub fn abs(self) -> Self { self & Self::from_bits(u64::MAX >> 1) }
        pub fn scale(self, power: Self) -> Self { each!(|at| self.0[at].scale(power.0[at])) }
        pub fn min(self, other: Self) -> Self { each!(|at| self.0[at].min(other.0[at])) }
        pub fn max(self, other: Self) -> Self { each!(|at| self.0[at].max(other.0[at])) }
        pub fn mul_add(self, by: Self, term: Self) -> Self { each!(|at| self.0[at].mul_add(by.0[at], term.0[at])) }
        pub fn add_bits(self, bits: u64) -> Self { each!(|at| self.0[at].add_bits(R::splat(f64::from_bits(bits)))) }
        pub fn add_to_exponents(self, low_bits: Self) -> Self { each!(|at| self.0[at].add_bits(low_bits.0[at].shift_up())) }
        pub fn shift_down(self) -> Self { each!(|at| self.0[at].shift_down()) }
    }

    /// For each lane, one more than that of its rows.
    #[inline(always)]
    pub fn sum_of_squares(self) -> R {
        let mut sum = R::splat(1.0);
        for at in 0..N {
            sum = sum.add_square(self.0[at]);
        }
        sum
    }

    /// Whether some row has one of these bits.
    #[inline(always)]
    pub fn has_any(self, bits: u64) -> bool {
        let mut all = self.0[0];
        for at in 1..N {
            all = all.or(self.0[at]);
        }
        all.overlaps(R::splat(f64::from_bits(bits)))
    }

    /// A bit for each row.
    #[inline(always)]
    pub fn test<const COMPARISON: i32>(self, other: Self) -> u64 {
        R::test_all::<COMPARISON, N>(self.0, other.0)
    }

    #[inline(always)]
    pub fn choose<const COMPARISON: i32>(
        self,
        other: impl Into<Self>,
        then: impl Into<Self>,
        otherwise: impl Into<Self>,
    ) -> Self {
        let (other, then, otherwise) = (other.into(), then.into(), otherwise.into());
        each!(|at| self.0[at].choose::<COMPARISON>(other.0[at], then.0[at], otherwise.0[at]))
    }

    #[inline(always)]
    pub fn blend(bits: u64, then: Self, otherwise: Self) -> Self {
        each!(|at| R::blend(bits, at * R::LANES, then.0[at], otherwise.0[at]))
    }

    /// # Safety
    ///
    /// There is a float for each row.
    #[inline(always)]
    pub unsafe fn load(first: *const u8) -> Self {
        // SAFETY: the caller's promise.
        unsafe { each!(|at| first.cast::<R>().add(at).read_unaligned()) }
    }

    /// # Safety
    ///
    /// There is room for a float for each row.
    #[inline(always)]
    pub unsafe fn store(self, first: *mut u8) {
        for at in 0..N {
            // SAFETY: the caller's promise.
            unsafe { first.cast::<R>().add(at).write_unaligned(self.0[at]) };
        }
    }
}

impl<R: Register, const N: usize> From<f64> for Floats<R, N> {
    #[inline(always)]
    fn from(value: f64) -> Self {
        Self([R::splat(value); N])
    }
}

impl<R: Register, const N: usize> Neg for Floats<R, N> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self::from(-0.0) - self
    }
}

macro_rules! operators {
    ($($operator:ident $method:ident $step:ident,)*) => {$(
        impl<R: Register, const N: usize> $operator for Floats<R, N> {
            type Output = Self;
            inlined! { fn $method(self, other: Self) -> Self { each!(|at| self.0[at].$step(other.0[at])) } }
        }
        impl<R: Register, const N: usize> $operator<f64> for Floats<R, N> {
            type Output = Self;
            inlined! { fn $method(self, other: f64) -> Self { self.$method(Self::from(other)) } }
        }
    )*};
}
operators!(Add add add, Sub sub sub, Mul mul mul, Div div div, BitAnd bitand and, BitOr bitor or,);
