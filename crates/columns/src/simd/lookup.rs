//! Looks rows up in a table that fits in a few registers, as the columns of a state table often do.
//!
//! Both functions give `None` where the processor cannot do that. A position outside the table gives one of its values.

#[cfg(target_arch = "x86_64")]
use std::{arch::x86_64::*, mem::transmute};

use super::{Level, level};

pub(crate) fn lookup_bytes(table: &[i8], positions: &[i8]) -> Option<Vec<i8>> {
    #[cfg(target_arch = "x86_64")]
    if level() == Level::Avx512 && positions.len() >= 128 {
        // SAFETY: the processor has the instructions, and any bits are valid in all these types.
        return Some(unsafe {
            let [low, high] = transmute::<[i8; 128], [__m512i; 2]>(padded(table));
            by_chunks(
                positions,
                #[inline(always)]
                move |at: [i8; 64]| {
                    transmute::<__m512i, [i8; 64]>(_mm512_permutex2var_epi8(
                        low,
                        transmute::<[i8; 64], __m512i>(at),
                        high,
                    ))
                },
            )
        });
    }
    None
}

pub(crate) fn lookup_words(table: &[i16], positions: &[i8]) -> Option<Vec<i16>> {
    #[cfg(target_arch = "x86_64")]
    if level() == Level::Avx512 && positions.len() >= 128 {
        // SAFETY: the processor has the instructions, and any bits are valid in all these types.
        return Some(unsafe {
            let [a, b, c, d] = transmute::<[i16; 128], [__m512i; 4]>(padded(table));
            by_chunks(
                positions,
                #[inline(always)]
                move |at: [i8; 32]| {
                    let at = _mm512_cvtepu8_epi16(transmute::<[i8; 32], __m256i>(at));
                    let (low, high) = (_mm512_permutex2var_epi16(a, at, b), _mm512_permutex2var_epi16(c, at, d));
                    let is_high = _mm512_test_epi16_mask(at, _mm512_set1_epi16(64));
                    transmute::<__m512i, [i16; 32]>(_mm512_mask_blend_epi16(is_high, low, high))
                },
            )
        });
    }
    None
}

#[cfg(target_arch = "x86_64")]
fn padded<T: Copy>(table: &[T]) -> [T; 128] {
    std::array::from_fn(|at| table[at.min(table.len() - 1)])
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi")]
fn by_chunks<T: Copy, const N: usize>(positions: &[i8], lookup: impl Fn([i8; N]) -> [T; N]) -> Vec<T> {
    let (chunks, rest) = positions.as_chunks::<N>();
    let mut last = [0; N];
    last[..rest.len()].copy_from_slice(rest);
    let mut out = Vec::with_capacity(chunks.len() + 1);
    for chunk in chunks.iter().chain([&last]) {
        out.push(lookup(*chunk));
    }
    let mut out = out.into_flattened();
    out.truncate(positions.len());
    out
}
