//! The compiler vectorises a loop over 64 integers well, and one over 64 bits badly. So a kernel works on flags of -1
//! and 0, and only the step between 64 flags and one word is written by hand.

#[cfg(target_arch = "x86_64")]
use std::{arch::x86_64::*, mem::transmute};

use super::{Level, Simd};

pub(super) trait Flag: Sized {
    /// A bit for each flag.
    fn pack(simd: Simd, flags: [Self; 64]) -> u64;

    /// A flag for each bit.
    fn unpack(simd: Simd, word: u64) -> [Self; 64];
}

/// `with_flags!(simd, T, |F| body)` runs `body` with the best type of flag for values of type `T`. With AVX-512, flags
/// as wide as the values cost nothing: the compiler leaves them in mask registers.
macro_rules! with_flags {
    ($simd:expr, $value:ty, |$flag:ident| $body:expr) => {{
        let width = match size_of::<$value>() {
            _ if $simd.0 != Level::Avx512 => $crate::simd::Width::I8,
            1 => $crate::simd::Width::I8,
            2 => $crate::simd::Width::I16,
            4 => $crate::simd::Width::I32,
            _ => $crate::simd::Width::I64,
        };
        $crate::simd::with_width!(width, |$flag| $body)
    }};
}
pub(super) use with_flags;

impl Flag for i8 {
    #[inline(always)]
    fn pack(simd: Simd, bytes: [i8; 64]) -> u64 {
        match simd.0 {
            // SAFETY: a `Simd` of this level exists only where the processor has the instructions.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { _mm512_movepi8_mask(transmute::<[i8; 64], __m512i>(bytes)) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe {
                let [low, high] = transmute::<[i8; 64], [__m256i; 2]>(bytes);
                u64::from(_mm256_movemask_epi8(low) as u32) | u64::from(_mm256_movemask_epi8(high) as u32) << 32
            },
            _ => bytes.as_chunks::<8>().0.iter().rev().fold(0, |word, eight| {
                let signs = u64::from_le_bytes(eight.map(|byte| byte as u8)) & 0x8080_8080_8080_8080;
                word << 8 | signs.wrapping_mul(0x0002_0408_1020_4081) >> 56
            }),
        }
    }

    #[inline(always)]
    fn unpack(simd: Simd, word: u64) -> [i8; 64] {
        match simd.0 {
            // SAFETY: a `Simd` of this level exists only where the processor has the instructions.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { transmute::<__m512i, [i8; 64]>(_mm512_movm_epi8(word)) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe {
                const EACH: i64 = 0x0101_0101_0101_0101;
                let (all, bit) =
                    (_mm256_set1_epi64x(word as i64), _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64));
                let low = _mm256_shuffle_epi8(all, _mm256_setr_epi64x(0, EACH, 2 * EACH, 3 * EACH));
                let high = _mm256_shuffle_epi8(all, _mm256_setr_epi64x(4 * EACH, 5 * EACH, 6 * EACH, 7 * EACH));
                let low = _mm256_cmpeq_epi8(_mm256_and_si256(low, bit), bit);
                transmute::<[__m256i; 2], [i8; 64]>([low, _mm256_cmpeq_epi8(_mm256_and_si256(high, bit), bit)])
            },
            _ => {
                let mut bytes = [0; 64];
                for (eight, bits) in bytes.as_chunks_mut::<8>().0.iter_mut().zip(word.to_le_bytes()) {
                    *eight = std::array::from_fn(|at| -i8::from(bits & 1 << at != 0));
                }
                bytes
            }
        }
    }
}

macro_rules! wide_flag {
    ($flag:ty, $registers:literal, $pack:ident, $unpack:ident) => {
        impl Flag for $flag {
            #[inline(always)]
            fn pack(simd: Simd, flags: [Self; 64]) -> u64 {
                #[cfg(target_arch = "x86_64")]
                if simd.0 == Level::Avx512 {
                    // SAFETY: a `Simd` of this level exists only where the processor has the instructions.
                    return unsafe {
                        let (registers, mut word) = (transmute::<[Self; 64], [__m512i; $registers]>(flags), 0);
                        for at in 0..$registers {
                            word |= u64::from($pack(registers[at])) << (at * 64 / $registers);
                        }
                        word
                    };
                }
                i8::pack(simd, flags.map(|flag| flag as i8))
            }

            #[inline(always)]
            fn unpack(simd: Simd, word: u64) -> [Self; 64] {
                #[cfg(target_arch = "x86_64")]
                if simd.0 == Level::Avx512 {
                    // SAFETY: as above.
                    return unsafe {
                        let mut registers = [_mm512_setzero_si512(); $registers];
                        for at in 0..$registers {
                            registers[at] = $unpack((word >> (at * 64 / $registers)) as _);
                        }
                        transmute::<[__m512i; $registers], [Self; 64]>(registers)
                    };
                }
                i8::unpack(simd, word).map(Self::from)
            }
        }
    };
}
wide_flag!(i16, 2, _mm512_movepi16_mask, _mm512_movm_epi16);
wide_flag!(i32, 4, _mm512_movepi32_mask, _mm512_movm_epi32);
wide_flag!(i64, 8, _mm512_movepi64_mask, _mm512_movm_epi64);
