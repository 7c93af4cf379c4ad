//! Moves the values of the rows that are not NULL to their rows. It goes backwards, so it needs no second buffer.

use arrow::datatypes::ArrowNativeType;

use super::Levels;

/// See [`super::Values::spread`].
pub(super) fn spread<T: ArrowNativeType>(values: &mut Vec<T>, start: usize, (words, rows): Levels) {
    let mut end = values.len() - start;
    values.resize(start + rows, T::default());
    let (values, mut left) = (&mut values[start..], words.len());
    // A shuffle reads a little beyond the rows that it writes.
    while left > 0 && (64 * (left + 1) > rows || !has_shuffles()) {
        left -= 1;
        end = one_by_one(values, end, words[left], 64 * left);
    }
    #[cfg(target_arch = "x86_64")]
    if left > 0 {
        // SAFETY: the processor has the instructions.
        unsafe { by_shuffles(values, end, &words[..left]) };
    }
}

fn has_shuffles() -> bool {
    #[cfg(target_arch = "x86_64")]
    return super::has_avx2();
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// The rows from `first` on take the last of the values before `end`. Gives where the other values end.
fn one_by_one<T: ArrowNativeType>(values: &mut [T], end: usize, mut word: u64, first: usize) -> usize {
    // The first of `own` stays the filling.
    let (count, mut taken, mut own) = (word.count_ones() as usize, 0, [T::default(); 128]);
    own[1..=count].copy_from_slice(&values[end - count..end]);
    for slot in values[first..].iter_mut().take(64) {
        let level = word as usize & 1;
        (taken, word) = (taken + level, word >> 1);
        *slot = own[taken * level % 128];
    }
    end - count
}

/// For each pattern of NULLs among a few rows, where each byte of those rows comes from. A high bit gives a zero.
#[cfg(target_arch = "x86_64")]
const fn shuffles(width: usize) -> [[u8; 16]; 256] {
    let (mut all, mut at) = ([[0x80; 16]; 256], 0);
    while at < 256 * 16 {
        let (levels, byte) = (at / 16, at % 16);
        if levels >> (byte / width) & 1 == 1 {
            let before = (levels & ((1_usize << (byte / width)) - 1)).count_ones() as usize;
            all[levels][byte] = (before * width + byte % width) as u8;
        }
        at += 1;
    }
    all
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,popcnt")]
fn by_shuffles<T: ArrowNativeType>(values: &mut [T], mut end: usize, words: &[u64]) {
    use std::arch::x86_64::*;
    let (shuffles, lanes) = (&const { shuffles(size_of::<T>()) }, (16 / size_of::<T>()).min(8));
    assert!(64 * (words.len() + 1) <= values.len());
    assert_eq!(end, words.iter().map(|word| word.count_ones() as usize).sum::<usize>());
    for (at, &word) in words.iter().enumerate().rev() {
        for row in (0..64 / lanes).rev().map(|step| step * lanes) {
            let levels = (word >> row) as usize & ((1 << lanes) - 1);
            end -= levels.count_ones() as usize;
            // SAFETY: `end` is now the count of the levels before this row, so both places are at least 16 values before
            // the slice's end. Any bits are a value of such a type.
            unsafe {
                let (from, to) = (values.as_mut_ptr().add(end).cast(), values.as_mut_ptr().add(64 * at + row).cast());
                let moved = _mm_shuffle_epi8(_mm_loadu_si128(from), _mm_loadu_si128(shuffles[levels].as_ptr().cast()));
                if size_of::<T>() == 1 { _mm_storel_epi64(to, moved) } else { _mm_storeu_si128(to, moved) }
            }
        }
    }
}

#[test]
fn each_value_comes_to_its_row() {
    fn check<T: ArrowNativeType>(value: fn(u64) -> T) {
        let draw = |at: usize| {
            (at as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_mul(0xff51_afd7_ed55_8ccd)
        };
        for (rows, nulls_in_16) in
            [1, 63, 64, 127, 128, 129, 1000].into_iter().flat_map(|rows| [0, 1, 8, 16].map(|it| (rows, it)))
        {
            let is_present = |row: &usize| draw(*row) >> 60 >= nulls_in_16;
            let mut words = vec![0; usize::div_ceil(rows, 64)];
            (0..rows).filter(is_present).for_each(|row| words[row / 64] |= 1 << (row % 64));
            let mut values =
                Vec::from_iter([7, 8, 9].into_iter().chain((0..rows).filter(is_present).map(draw)).map(value));
            spread(&mut values, 3, (&words, rows));
            let want = (0..rows).map(|row| if is_present(&row) { draw(row) } else { 0 });
            assert_eq!(values, Vec::from_iter([7, 8, 9].into_iter().chain(want).map(value)));
        }
    }
    check(|it| it as i8);
    check(|it| it as i16);
    check(|it| it as i32);
    check(|it| it as i64);
    check(|it| u128::from(it) * u128::from(it));
}
