//! Looks rows up in a table that fits in a few registers, as the columns of a state table often do.
//!
//! Each function gives `None` where the processor cannot do that. A position outside the table gives one of its values.

#[cfg(target_arch = "x86_64")]
use std::{
    arch::x86_64::*,
    mem::{transmute, transmute_copy},
};

use arrow::{buffer::ScalarBuffer, datatypes::ArrowNativeType};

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

/// A gather would fetch the values one by one. The `positions` of the `rows` are asked for only if they are of use.
pub(crate) fn lookup<T: ArrowNativeType>(
    table: &[T],
    rows: usize,
    positions: impl FnOnce() -> ScalarBuffer<i8>,
) -> Option<Vec<T>> {
    #[cfg(target_arch = "x86_64")]
    if level() == Level::Avx2 && rows >= 256 && super::shuffles::holds(table) {
        // SAFETY: the processor has the instructions.
        return Some(unsafe { super::shuffles::lookup(table, &positions()) });
    }
    #[cfg(target_arch = "x86_64")]
    if level() == Level::Avx512 && rows >= 128 && table.len() <= 64 && matches!(size_of::<T>(), 4 | 8) {
        let (padded, positions) = (padded(table), &positions()[..]);
        // SAFETY: the processor has the instructions, and the table is padded to more than is loaded. A register
        // holds just so many values, and each is one of the table's.
        return Some(unsafe {
            let register = |at: usize| padded.as_ptr().cast::<__m512i>().add(at).read_unaligned();
            if size_of::<T>() == 4 {
                let [a, b, c, d] = std::array::from_fn(register);
                return Some(by_chunks(
                    positions,
                    #[inline(always)]
                    move |at: [i8; 16]| {
                        let at = _mm512_cvtepu8_epi32(transmute::<[i8; 16], __m128i>(at));
                        let (low, high) = (_mm512_permutex2var_epi32(a, at, b), _mm512_permutex2var_epi32(c, at, d));
                        let is_high = _mm512_test_epi32_mask(at, _mm512_set1_epi32(32));
                        transmute_copy::<_, [T; 16]>(&_mm512_mask_blend_epi32(is_high, low, high))
                    },
                ));
            }
            let all: [__m512i; 8] = std::array::from_fn(register);
            by_chunks(
                positions,
                #[inline(always)]
                move |at: [i8; 8]| {
                    let at = _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(transmute::<[i8; 8], i64>(at)));
                    let is_odd = _mm512_test_epi64_mask(at, _mm512_set1_epi64(16));
                    let is_high = _mm512_test_epi64_mask(at, _mm512_set1_epi64(32));
                    let (a, b) =
                        (_mm512_permutex2var_epi64(all[0], at, all[1]), _mm512_permutex2var_epi64(all[2], at, all[3]));
                    let (c, d) =
                        (_mm512_permutex2var_epi64(all[4], at, all[5]), _mm512_permutex2var_epi64(all[6], at, all[7]));
                    let (low, high) = (_mm512_mask_blend_epi64(is_odd, a, b), _mm512_mask_blend_epi64(is_odd, c, d));
                    transmute_copy::<_, [T; 8]>(&_mm512_mask_blend_epi64(is_high, low, high))
                },
            )
        });
    }
    None
}

#[cfg(target_arch = "x86_64")]
fn padded<T: Copy>(table: &[T]) -> [T; 128] {
    let (mut padded, used) = ([table[table.len() - 1]; 128], table.len().min(128));
    padded[..used].copy_from_slice(&table[..used]);
    padded
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi")]
fn by_chunks<T: Copy, const N: usize>(positions: &[i8], lookup: impl Fn([i8; N]) -> [T; N]) -> Vec<T> {
    let (chunks, rest) = positions.as_chunks::<N>();
    let mut last = [0; N];
    last[..rest.len()].copy_from_slice(rest);
    let mut out = Vec::with_capacity(chunks.len() + 1);
    for (slot, chunk) in out.spare_capacity_mut().iter_mut().zip(chunks) {
        slot.write(lookup(*chunk));
    }
    // SAFETY: the loop wrote a slot for each chunk.
    unsafe { out.set_len(chunks.len()) };
    out.push(lookup(last));
    let mut out = out.into_flattened();
    out.truncate(positions.len());
    out
}
