//! Keeps the slots whose bit is set, a register at a time. Where many are, that beats fetching each by its position.
//!
//! Both functions give `None` where the processor cannot do that.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::*;

use arrow::buffer::{BooleanBuffer, Buffer};

use super::{Level, Words, level};

/// AMD's families 15h to 18h, which end with Zen 2, take hundreds of cycles for `pext`. All others take three.
#[cfg(target_arch = "x86_64")]
static EXTRACTS_QUICKLY: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
    let signature = __cpuid(1).eax;
    !(0x15..=0x18).contains(&((signature >> 8 & 0xf) + (signature >> 20 & 0xff)))
});

/// `mask` has a bit for each slot, of which `count` are set.
pub(crate) fn compress<T: Copy>(slots: &[T], mask: &BooleanBuffer, count: usize) -> Option<Vec<T>> {
    assert_eq!(slots.len(), mask.len(), "a mask has a bit for each slot");
    #[cfg(target_arch = "x86_64")]
    if level() == Level::Avx512 && matches!(size_of::<T>(), 1 | 2 | 4 | 8) {
        // SAFETY: the processor has the instructions.
        return Some(unsafe { by_registers(slots, &Words::new(mask), count) });
    }
    // A shuffle of at most eight slots costs about as much as two rows that are fetched by their positions.
    #[cfg(target_arch = "x86_64")]
    if level() == Level::Avx2
        && matches!(size_of::<T>(), 1 | 2 | 4 | 8)
        && count * 4.min(16 / size_of::<T>()) >= slots.len()
    {
        // SAFETY: the processor has the instructions.
        return Some(unsafe { by_shuffles(slots, &Words::new(mask), count) });
    }
    None
}

/// As [`compress`], for bits.
pub(crate) fn compress_bits(bits: &BooleanBuffer, mask: &BooleanBuffer, count: usize) -> Option<BooleanBuffer> {
    assert_eq!(bits.len(), mask.len(), "a mask has a bit for each slot");
    #[cfg(target_arch = "x86_64")]
    if level() >= Level::Avx2 && *EXTRACTS_QUICKLY {
        // SAFETY: the processor has the instructions.
        let words = unsafe { by_words(&Words::new(bits), &Words::new(mask)) };
        return Some(BooleanBuffer::new(Buffer::from_vec(words), 0, count));
    }
    None
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "popcnt,avx512f,avx512bw,avx512vbmi2")]
fn by_registers<T: Copy>(slots: &[T], mask: &[u64], count: usize) -> Vec<T> {
    let lanes = 64 / size_of::<T>();
    by_chunks(slots, mask, count, |chunk, word, mut to| {
        for first in (0..64).step_by(lanes) {
            let bits = word >> first & u64::MAX >> (64 - lanes);
            // SAFETY: the chunk has a register's worth from `first` on, and there is room for a chunk.
            unsafe {
                let all = _mm512_loadu_si512(chunk.as_ptr().add(first).cast());
                let some = match size_of::<T>() {
                    1 => _mm512_mask_compress_epi8(all, bits, all),
                    2 => _mm512_mask_compress_epi16(all, bits as u32, all),
                    4 => _mm512_mask_compress_epi32(all, bits as u16, all),
                    _ => _mm512_mask_compress_epi64(all, bits as u8, all),
                };
                _mm512_storeu_si512(to.cast(), some);
                to = to.add(bits.count_ones() as usize);
            }
        }
    })
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "popcnt,avx2")]
fn by_shuffles<T: Copy>(slots: &[T], mask: &[u64], count: usize) -> Vec<T> {
    // SAFETY: there is room for a chunk.
    by_chunks(slots, mask, count, |chunk, word, to| unsafe { super::shuffles::compress(chunk, word, to) })
}

/// `keep` writes the slots of a chunk whose bits are set, to where there is room for all 64.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn by_chunks<T: Copy>(slots: &[T], mask: &[u64], count: usize, keep: impl Fn(&[T; 64], u64, *mut T)) -> Vec<T> {
    let (chunks, rest) = slots.as_chunks::<64>();
    let mut kept = Vec::<T>::with_capacity(count + 64);
    let mut length = 0;
    for (chunk, &word) in chunks.iter().zip(mask) {
        assert!(length <= count, "the mask has the bits that were counted");
        keep(chunk, word, kept.as_mut_ptr().wrapping_add(length));
        length += word.count_ones() as usize;
    }
    // SAFETY: a slot has been written for each bit.
    unsafe { kept.set_len(length) };
    kept.extend(rest.iter().enumerate().filter(|(at, _)| mask[chunks.len()] >> at & 1 == 1).map(|(_, &slot)| slot));
    kept
}

/// Whatever the last word has beyond the mask's length comes after all the bits that count.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "popcnt,bmi2")]
fn by_words(bits: &[u64], mask: &[u64]) -> Vec<u64> {
    let mut kept = vec![0; bits.len() + 1];
    let (mut length, mut open) = (0usize, 0u64);
    for (&bits, &mask) in bits.iter().zip(mask) {
        let (new, used, count) = (_pext_u64(bits, mask), length % 64, mask.count_ones() as usize);
        let filled = open | new << used;
        kept[length / 64] = filled;
        // Whether a word fills up cannot be guessed.
        open = std::hint::select_unpredictable(used + count >= 64, new >> 1 >> (63 - used), filled);
        length += count;
    }
    kept[length / 64] = open;
    kept.truncate(length.div_ceil(64));
    kept
}
