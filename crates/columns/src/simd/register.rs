//! One register of floats, in each set of instructions. All give the same bits, but for those of a NaN.

use std::hint::select_unpredictable;

/// The comparisons, by the processor's numbers for them. Only the last is true of a NaN.
pub(super) const EQUAL: i32 = 0;
pub(super) const LESS: i32 = 17;
pub(super) const NOT_AT_MOST: i32 = 22;

/// Adding this rounds a small float to an integer, and leaves that in the low bits.
pub(super) const ROUNDER: f64 = (3u64 << 51) as f64;

/// A wide one may be named only by [`with_floats`](super::floats::with_floats), which has proof that the processor has it.
pub(super) trait Register: Copy {
    const LANES: usize;

    fn splat(value: f64) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn mul(self, other: Self) -> Self;
    fn div(self, other: Self) -> Self;
    fn mul_add(self, factor: Self, term: Self) -> Self;
    /// `other`, unless this is less.
    fn min(self, other: Self) -> Self;
    /// `other`, unless this is greater.
    fn max(self, other: Self) -> Self;

    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    /// The sum of the bits, as integers.
    fn add_bits(self, other: Self) -> Self;
    /// Shifts the lowest bits to the place of the exponent.
    fn shift_up(self) -> Self;
    /// The opposite.
    fn shift_down(self) -> Self;
    /// Whether both have some bit set.
    fn overlaps(self, other: Self) -> bool;

    /// Adds the square of `term`, with any rounding. Such a sum bounds all its terms, in one instruction for each.
    #[inline(always)]
    fn add_square(self, term: Self) -> Self {
        if Self::LANES > 1 { term.mul_add(term, self) } else { self.add(term.mul(term)) }
    }

    /// Whether every lane is less than `limit`, which a NaN is not.
    #[inline(always)]
    fn is_below(self, limit: f64) -> bool {
        u32::from(self.test::<LESS>(Self::splat(limit))) == (1 << Self::LANES) - 1
    }

    /// The first of the `values`. It panics if there are too few.
    #[inline(always)]
    fn read(values: &[f64]) -> Self {
        // SAFETY: there is a float for each lane.
        unsafe { values[..Self::LANES].as_ptr().cast::<Self>().read_unaligned() }
    }

    /// The opposite.
    #[inline(always)]
    fn write(self, values: &mut [f64]) {
        // SAFETY: there is room for each lane.
        unsafe { values[..Self::LANES].as_mut_ptr().cast::<Self>().write_unaligned(self) }
    }

    /// A number near to one, times 2 to a whole power below 2,000. That takes two steps, as the power may be out of range.
    #[inline(always)]
    fn scale(self, power: Self) -> Self {
        let biased = Self::splat(ROUNDER + 1023.0);
        let half = power.mul(Self::splat(0.5)).add(biased);
        self.mul(half.shift_up()).mul(power.sub(half.sub(biased)).add(biased).shift_up())
    }

    /// Adds what is `left` of two `terms` to a `sum` that is far larger. `witness` starts as [`Self::witness`] of the sum.
    #[inline(always)]
    fn add_watched(sum: &mut Self, witness: &mut Self, left: [Self; 2], _terms: [Self; 2]) {
        for left in left {
            let next = sum.add(left);
            *witness = witness.or(left.xor(next.sub(std::mem::replace(sum, next))));
        }
    }

    /// The witness of a sum that has yet to be rounded.
    #[inline(always)]
    fn witness(self) -> Self {
        Self::splat(0.0)
    }

    /// Whether this sum, which began as `anchor`, may have been rounded. It has not if no term but zero was smaller.
    #[inline(always)]
    fn may_be_rounded(self, witness: Self, _anchor: f64) -> bool {
        witness.overlaps(Self::splat(f64::from_bits(u64::MAX >> 1)))
    }

    /// As many of the `values` as it has lanes, and then zeros.
    fn padded(values: &[f64]) -> Self;
    /// The lanes of both in pairs: those of the even lanes, and those of the odd ones.
    fn interleave(self, other: Self) -> [Self; 2];
    /// For each of the two, the sum of its lanes as integers.
    fn totals(self, other: Self) -> [i64; 2];

    /// A bit for each lane.
    fn test<const COMPARISON: i32>(self, other: Self) -> u8;
    fn choose<const COMPARISON: i32>(self, other: Self, then: Self, otherwise: Self) -> Self;
    /// By the bits from `first` on, one for each lane. They are those of one strip.
    fn blend(bits: u64, first: usize, then: Self, otherwise: Self) -> Self;

    /// As [`Self::test`], for the registers of a strip.
    #[inline(always)]
    fn test_all<const COMPARISON: i32, const N: usize>(all: [Self; N], others: [Self; N]) -> u64 {
        let mut bits = 0;
        for at in 0..N {
            bits |= u64::from(all[at].test::<COMPARISON>(others[at])) << (at * Self::LANES);
        }
        bits
    }
}

/// Methods that must be inlined, or they would not be compiled for their caller's instructions.
macro_rules! inlined {
    ($($method:item)*) => { $(#[inline(always)] $method)* };
}
pub(super) use inlined;

impl Register for f64 {
    const LANES: usize = 1;

    inlined! {
        fn splat(value: f64) -> Self { value }
        fn padded(values: &[f64]) -> Self { values.first().copied().unwrap_or(0.0) }
        fn interleave(self, other: Self) -> [Self; 2] { [self, other] }
        fn totals(self, other: Self) -> [i64; 2] { [self.to_bits() as i64, other.to_bits() as i64] }
        fn add(self, other: Self) -> Self { self + other }
        fn sub(self, other: Self) -> Self { self - other }
        fn mul(self, other: Self) -> Self { self * other }
        fn div(self, other: Self) -> Self { self / other }
        fn mul_add(self, factor: Self, term: Self) -> Self { f64::mul_add(self, factor, term) }
        fn min(self, other: Self) -> Self { if self < other { self } else { other } }
        fn max(self, other: Self) -> Self { if self > other { self } else { other } }
        fn and(self, other: Self) -> Self { f64::from_bits(self.to_bits() & other.to_bits()) }
        fn or(self, other: Self) -> Self { f64::from_bits(self.to_bits() | other.to_bits()) }
        fn xor(self, other: Self) -> Self { f64::from_bits(self.to_bits() ^ other.to_bits()) }
        fn add_bits(self, other: Self) -> Self { f64::from_bits(self.to_bits().wrapping_add(other.to_bits())) }
        fn shift_up(self) -> Self { f64::from_bits(self.to_bits() << 52) }
        fn shift_down(self) -> Self { f64::from_bits(self.to_bits() >> 52) }
        fn overlaps(self, other: Self) -> bool { self.to_bits() & other.to_bits() != 0 }
        fn test<const COMPARISON: i32>(self, other: Self) -> u8 {
            match COMPARISON {
                EQUAL => u8::from(self == other),
                LESS => u8::from(self < other),
                _ => 1 - u8::from(self <= other),
            }
        }
        fn choose<const COMPARISON: i32>(self, other: Self, then: Self, otherwise: Self) -> Self {
            Self::blend(self.test::<COMPARISON>(other).into(), 0, then, otherwise)
        }
        fn blend(bits: u64, first: usize, then: Self, otherwise: Self) -> Self {
            select_unpredictable(bits >> first & 1 == 1, then, otherwise)
        }
    }
}

#[cfg(target_arch = "x86_64")]
pub(super) use wide::{Avx2, Avx512};

#[cfg(target_arch = "x86_64")]
#[expect(clippy::undocumented_unsafe_blocks, reason = "the processor has these instructions: see `Register`")]
mod wide {
    use std::arch::x86_64::*;

    use super::{EQUAL, Register};

    /// The sum of two pairs of integers.
    #[inline(always)]
    unsafe fn both_halves(pairs: __m256i) -> [i64; 2] {
        unsafe {
            std::mem::transmute(_mm_add_epi64(_mm256_castsi256_si128(pairs), _mm256_extracti128_si256::<1>(pairs)))
        }
    }

    #[derive(Clone, Copy)]
    #[repr(transparent)]
    pub(in crate::simd) struct Avx2(__m256d);

    #[derive(Clone, Copy)]
    #[repr(transparent)]
    pub(in crate::simd) struct Avx512(__m512d);

    impl Register for Avx2 {
        const LANES: usize = 4;

        inlined! {
            fn splat(value: f64) -> Self { Self(unsafe { _mm256_set1_pd(value) }) }
            fn padded(values: &[f64]) -> Self {
                unsafe {
                    let mask = _mm256_cmpgt_epi64(_mm256_set1_epi64x(values.len() as i64), _mm256_setr_epi64x(0, 1, 2, 3));
                    Self(_mm256_maskload_pd(values.as_ptr(), mask))
                }
            }
            fn interleave(self, other: Self) -> [Self; 2] {
                unsafe { [Self(_mm256_unpacklo_pd(self.0, other.0)), Self(_mm256_unpackhi_pd(self.0, other.0))] }
            }
            fn totals(self, other: Self) -> [i64; 2] {
                let [even, odd] = self.interleave(other);
                unsafe { both_halves(_mm256_castpd_si256(even.add_bits(odd).0)) }
            }
            // The witness has the least exponent of any term, in 32 bits. Less one, a zero has the greatest.
            fn add_watched(sum: &mut Self, witness: &mut Self, left: [Self; 2], [one, other]: [Self; 2]) {
                *sum = sum.add(left[0].add(left[1]));
                let (one, other) = (one.add_bits(sum.witness()).0, other.add_bits(sum.witness()).0);
                unsafe {
                    let both = _mm256_castps_si256(_mm256_shuffle_ps::<0xdd>(_mm256_castpd_ps(one), _mm256_castpd_ps(other)));
                    witness.0 = _mm256_castsi256_pd(_mm256_min_epu32(_mm256_castpd_si256(witness.0), _mm256_add_epi32(both, both)));
                }
            }
            fn witness(self) -> Self { Self::splat(f64::from_bits(u64::MAX)) }
            fn may_be_rounded(self, witness: Self, anchor: f64) -> bool {
                unsafe {
                    let (least, exponent) = (_mm256_castpd_si256(witness.0), _mm256_set1_epi32((anchor.to_bits() >> 52 << 21) as i32));
                    _mm256_movemask_epi8(_mm256_cmpeq_epi32(_mm256_max_epu32(least, exponent), least)) != -1
                }
            }
            fn add(self, other: Self) -> Self { Self(unsafe { _mm256_add_pd(self.0, other.0) }) }
            fn sub(self, other: Self) -> Self { Self(unsafe { _mm256_sub_pd(self.0, other.0) }) }
            fn mul(self, other: Self) -> Self { Self(unsafe { _mm256_mul_pd(self.0, other.0) }) }
            fn div(self, other: Self) -> Self { Self(unsafe { _mm256_div_pd(self.0, other.0) }) }
            fn mul_add(self, by: Self, term: Self) -> Self { Self(unsafe { _mm256_fmadd_pd(self.0, by.0, term.0) }) }
            fn min(self, other: Self) -> Self { Self(unsafe { _mm256_min_pd(self.0, other.0) }) }
            fn max(self, other: Self) -> Self { Self(unsafe { _mm256_max_pd(self.0, other.0) }) }
            fn and(self, other: Self) -> Self { Self(unsafe { _mm256_and_pd(self.0, other.0) }) }
            fn or(self, other: Self) -> Self { Self(unsafe { _mm256_or_pd(self.0, other.0) }) }
            fn xor(self, other: Self) -> Self { Self(unsafe { _mm256_xor_pd(self.0, other.0) }) }
            fn add_bits(self, other: Self) -> Self {
                let sum = unsafe { _mm256_add_epi64(_mm256_castpd_si256(self.0), _mm256_castpd_si256(other.0)) };
                Self(unsafe { _mm256_castsi256_pd(sum) })
            }
            fn shift_up(self) -> Self {
                Self(unsafe { _mm256_castsi256_pd(_mm256_slli_epi64::<52>(_mm256_castpd_si256(self.0))) })
            }
            fn shift_down(self) -> Self {
                Self(unsafe { _mm256_castsi256_pd(_mm256_srli_epi64::<52>(_mm256_castpd_si256(self.0))) })
            }
            fn overlaps(self, other: Self) -> bool {
                unsafe { _mm256_testz_si256(_mm256_castpd_si256(self.0), _mm256_castpd_si256(other.0)) == 0 }
            }
            fn test<const COMPARISON: i32>(self, other: Self) -> u8 {
                unsafe { _mm256_movemask_pd(_mm256_cmp_pd::<COMPARISON>(self.0, other.0)) as u8 }
            }
            fn choose<const COMPARISON: i32>(self, other: Self, then: Self, otherwise: Self) -> Self {
                Self(unsafe { _mm256_blendv_pd(otherwise.0, then.0, _mm256_cmp_pd::<COMPARISON>(self.0, other.0)) })
            }
            fn test_all<const COMPARISON: i32, const N: usize>(all: [Self; N], others: [Self; N]) -> u64 {
                // Two registers give a whole byte. The compiler would put half bytes together in a vector, slowly.
                assert!(N.is_multiple_of(2));
                let mut bits = 0;
                for at in 0..N / 2 {
                    unsafe {
                        let low = _mm256_cmp_pd::<COMPARISON>(all[2 * at].0, others[2 * at].0);
                        let high = _mm256_cmp_pd::<COMPARISON>(all[2 * at + 1].0, others[2 * at + 1].0);
                        let mixed = _mm256_shuffle_ps::<0x88>(_mm256_castpd_ps(low), _mm256_castpd_ps(high));
                        let both = _mm256_permute4x64_pd::<0xd8>(_mm256_castps_pd(mixed));
                        bits |= (_mm256_movemask_ps(_mm256_castpd_ps(both)) as u64) << (8 * at);
                    }
                }
                bits
            }
            fn blend(bits: u64, first: usize, then: Self, otherwise: Self) -> Self {
                let most = 63 - first as i64;
                let shifts = unsafe { _mm256_setr_epi64x(most, most - 1, most - 2, most - 3) };
                let signs = unsafe { _mm256_sllv_epi64(_mm256_set1_epi64x(bits as i64), shifts) };
                Self(unsafe { _mm256_blendv_pd(otherwise.0, then.0, _mm256_castsi256_pd(signs)) })
            }
        }
    }

    impl Register for Avx512 {
        const LANES: usize = 8;

        inlined! {
            fn splat(value: f64) -> Self { Self(unsafe { _mm512_set1_pd(value) }) }
            fn add(self, other: Self) -> Self { Self(unsafe { _mm512_add_pd(self.0, other.0) }) }
            fn sub(self, other: Self) -> Self { Self(unsafe { _mm512_sub_pd(self.0, other.0) }) }
            fn mul(self, other: Self) -> Self { Self(unsafe { _mm512_mul_pd(self.0, other.0) }) }
            fn div(self, other: Self) -> Self { Self(unsafe { _mm512_div_pd(self.0, other.0) }) }
            fn mul_add(self, by: Self, term: Self) -> Self { Self(unsafe { _mm512_fmadd_pd(self.0, by.0, term.0) }) }
            fn padded(values: &[f64]) -> Self {
                Self(unsafe { _mm512_maskz_loadu_pd(!(0xff << values.len().min(8)) as u8, values.as_ptr()) })
            }
            fn interleave(self, other: Self) -> [Self; 2] {
                unsafe { [Self(_mm512_unpacklo_pd(self.0, other.0)), Self(_mm512_unpackhi_pd(self.0, other.0))] }
            }
            fn totals(self, other: Self) -> [i64; 2] {
                let [even, odd] = self.interleave(other);
                unsafe {
                    let all = _mm512_castpd_si512(even.add_bits(odd).0);
                    both_halves(_mm256_add_epi64(_mm512_castsi512_si256(all), _mm512_extracti64x4_epi64::<1>(all)))
                }
            }
            // One is rounded down and the other up, so once they have parted they never meet again.
            fn add_watched(sum: &mut Self, witness: &mut Self, [one, other]: [Self; 2], _: [Self; 2]) {
                const DOWN: i32 = _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC;
                const UP: i32 = _MM_FROUND_TO_POS_INF | _MM_FROUND_NO_EXC;
                sum.0 = unsafe { _mm512_add_round_pd::<DOWN>(sum.0, _mm512_add_round_pd::<DOWN>(one.0, other.0)) };
                witness.0 = unsafe { _mm512_add_round_pd::<UP>(witness.0, _mm512_add_round_pd::<UP>(one.0, other.0)) };
            }
            fn witness(self) -> Self { self }
            fn may_be_rounded(self, witness: Self, _: f64) -> bool { self.test::<EQUAL>(witness) != 0xff }
            fn scale(self, power: Self) -> Self { Self(unsafe { _mm512_scalef_pd(self.0, power.0) }) }
            fn min(self, other: Self) -> Self { Self(unsafe { _mm512_min_pd(self.0, other.0) }) }
            fn max(self, other: Self) -> Self { Self(unsafe { _mm512_max_pd(self.0, other.0) }) }
            fn and(self, other: Self) -> Self { Self(unsafe { _mm512_and_pd(self.0, other.0) }) }
            fn or(self, other: Self) -> Self { Self(unsafe { _mm512_or_pd(self.0, other.0) }) }
            fn xor(self, other: Self) -> Self { Self(unsafe { _mm512_xor_pd(self.0, other.0) }) }
            fn add_bits(self, other: Self) -> Self {
                let sum = unsafe { _mm512_add_epi64(_mm512_castpd_si512(self.0), _mm512_castpd_si512(other.0)) };
                Self(unsafe { _mm512_castsi512_pd(sum) })
            }
            fn shift_up(self) -> Self {
                Self(unsafe { _mm512_castsi512_pd(_mm512_slli_epi64::<52>(_mm512_castpd_si512(self.0))) })
            }
            fn shift_down(self) -> Self {
                Self(unsafe { _mm512_castsi512_pd(_mm512_srli_epi64::<52>(_mm512_castpd_si512(self.0))) })
            }
            fn overlaps(self, other: Self) -> bool {
                unsafe { _mm512_test_epi64_mask(_mm512_castpd_si512(self.0), _mm512_castpd_si512(other.0)) != 0 }
            }
            fn test<const COMPARISON: i32>(self, other: Self) -> u8 {
                unsafe { _mm512_cmp_pd_mask::<COMPARISON>(self.0, other.0) }
            }
            fn choose<const COMPARISON: i32>(self, other: Self, then: Self, otherwise: Self) -> Self {
                Self::blend(self.test::<COMPARISON>(other).into(), 0, then, otherwise)
            }
            fn blend(bits: u64, first: usize, then: Self, otherwise: Self) -> Self {
                Self(unsafe { _mm512_mask_blend_pd((bits >> first) as u8, otherwise.0, then.0) })
            }
        }
    }
}
