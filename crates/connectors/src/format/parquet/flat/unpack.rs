//! Values that are packed into so many bits each, in groups of eight.

/// So many bytes must follow the last group, as more than a value is loaded at once.
pub(super) const PADDING: usize = 16;

/// The `width` is at most 32.
pub(super) fn unpack(from: &[u8], width: usize, groups: &mut [[u32; 8]]) {
    // A wider value may lie in five bytes.
    #[cfg(target_arch = "x86_64")]
    if width <= 25 && super::has_avx2() {
        // SAFETY: the processor has the instructions.
        return unsafe { by_shuffles(from, width, groups) };
    }
    one_by_one(from, width, groups);
}

fn one_by_one(from: &[u8], width: usize, groups: &mut [[u32; 8]]) {
    macro_rules! by_width {
        ($($width:literal)*) => {
            match width {
                $($width => of_width::<$width>(from, groups),)*
                _ => unreachable!("the width has been checked"),
            }
        };
    }
    by_width!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32);
}

fn of_width<const WIDTH: usize>(from: &[u8], groups: &mut [[u32; 8]]) {
    for (number, group) in groups.iter_mut().enumerate() {
        let bytes = &from[number * WIDTH..][..WIDTH + 8];
        for (position, value) in group.iter_mut().enumerate() {
            let word = u64::from_le_bytes(*bytes[position * WIDTH / 8..].first_chunk().expect("there is padding"));
            *value = (word >> (position * WIDTH % 8) & ((1 << WIDTH) - 1)) as u32;
        }
    }
}

/// Each half of a register takes four values. A shuffle gives each the four bytes that it lies in.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn by_shuffles(from: &[u8], width: usize, groups: &mut [[u32; 8]]) {
    use std::arch::x86_64::*;
    assert!(groups.len() * width + PADDING <= from.len());
    let half = width / 2;
    let first_bits = _mm256_mullo_epi32(_mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7), _mm256_set1_epi32(width as i32));
    let halves = _mm256_setr_m128i(_mm_setzero_si128(), _mm_set1_epi32(half as i32));
    let first_bytes = _mm256_sub_epi32(_mm256_srli_epi32::<3>(first_bits), halves);
    let bytes = _mm256_mullo_epi32(first_bytes, _mm256_set1_epi32(0x0101_0101));
    let bytes = _mm256_add_epi32(bytes, _mm256_set1_epi32(0x0302_0100));
    let (shifts, mask) = (_mm256_and_si256(first_bits, _mm256_set1_epi32(7)), _mm256_set1_epi32((1 << width) - 1));
    for (number, group) in groups.iter_mut().enumerate() {
        // SAFETY: each load of 16 bytes begins inside a group, so it ends inside the padding. The store fills one group.
        unsafe {
            let start = from.as_ptr().add(number * width);
            let moved = _mm256_shuffle_epi8(_mm256_loadu2_m128i(start.add(half).cast(), start.cast()), bytes);
            _mm256_storeu_si256(group.as_mut_ptr().cast(), _mm256_and_si256(_mm256_srlv_epi32(moved, shifts), mask));
        }
    }
}

#[test]
fn every_width_gives_the_bits_that_were_packed() {
    for width in 0..=32 {
        let bytes = Vec::from_iter((0..9 * width + PADDING).map(|at| ((at * at * 7919 + at * 31) >> 3) as u8));
        let bit = |at: usize| u32::from(bytes[at / 8] >> (at % 8) & 1);
        let want = Vec::from_iter((0..72).map(|value| (0..width).map(|at| bit(value * width + at) << at).sum::<u32>()));
        for way in [unpack, one_by_one] {
            let mut groups = [[0; 8]; 9];
            way(&bytes, width, &mut groups);
            assert_eq!(groups.as_flattened(), want, "{width}");
        }
    }
}
