//! Sorts the values of one tie. A value and its place share one word, because plain integers sort fastest.

use std::ops::Range;

use baton_columns::{Kernels, simd};

use super::{presorted::neighbours, radix};

/// With so many values, a pass over them in vector instructions repays its start.
const MANY: usize = 128;
/// So few are best sorted by comparing each with each.
const FEW: usize = 48;

/// The value may lose its lowest bits.
#[derive(Clone, Copy)]
pub(super) struct Packing {
    /// Is taken from each value.
    least: u64,
    value_bits: u32,
    place_bits: u32,
    dropped_bits: u32,
    kernels: Kernels,
}

impl Packing {
    /// For at least two values, of at most so many `bits`. Those of one tie are often much closer together.
    pub fn of(values: &[u64], bits: u32, kernels: Kernels) -> Self {
        let (least, bits) = if values.len() >= MANY && kernels == Kernels::Fast {
            let (least, greatest) = simd::vectorised(
                #[inline(always)]
                |_| values.iter().fold((u64::MAX, 0), |(least, most), &value| (least.min(value), most.max(value))),
            );
            (least, u64::BITS - (greatest - least).leading_zeros())
        } else {
            (0, bits)
        };
        let place_bits = values.len().next_power_of_two().ilog2();
        let dropped_bits = (bits + place_bits).saturating_sub(u64::BITS);
        Self { least, value_bits: bits - dropped_bits, place_bits, dropped_bits, kernels }
    }

    pub fn place(self, word: u64) -> usize {
        (word & ((1 << self.place_bits) - 1)) as usize
    }

    /// Fills `words`, and returns how many of them are sorted: the least `wanted`, and any that tie with those.
    pub fn sort(self, values: &[u64], wanted: usize, words: &mut Vec<u64>, spare: &mut Vec<u64>) -> usize {
        let word = |(value, place): (&u64, u64)| (value - self.least) >> self.dropped_bits << self.place_bits | place;
        words.clear();
        words.extend(values.iter().zip(0..values.len() as u64).map(word));
        let mut sorted = words.len();
        if wanted < words.len() / 2 {
            let last = *words.select_nth_unstable(wanted - 1).1 >> self.place_bits;
            sorted = wanted;
            for at in wanted..words.len() {
                if words[at] >> self.place_bits == last {
                    words.swap(at, sorted);
                    sorted += 1;
                }
            }
        }
        if sorted == words.len() && sorted <= FEW && self.kernels == Kernels::Fast {
            sort_few(words);
        } else if sorted == words.len() && self.kernels == Kernels::Fast {
            radix::sort(words, spare, self.place_bits, self.value_bits);
        } else {
            words[..sorted].sort_unstable();
        }
        if self.dropped_bits > 0 {
            for run in words[..sorted].chunk_by_mut(|a, b| (a ^ b) >> self.place_bits == 0) {
                run.sort_unstable_by_key(|&word| values[self.place(word)]);
            }
        }
        sorted
    }

    /// Calls `found` with each stretch of two or more sorted words whose values are equal.
    pub fn find_ties(self, words: &[u64], values: &[u64], mut found: impl FnMut(Range<usize>)) {
        let look_alike = move |a: u64, b: u64| (a ^ b) >> self.place_bits == 0;
        if words.len() >= MANY && self.dropped_bits == 0 && self.kernels == Kernels::Fast {
            return neighbours(words, look_alike).set_slices().for_each(|(start, end)| found(start..end + 1));
        }
        let is_tie = |&a: &u64, &b: &u64| {
            look_alike(a, b) && (self.dropped_bits == 0 || values[self.place(a)] == values[self.place(b)])
        };
        let mut start = 0;
        for run in words.chunk_by(is_tie) {
            if run.len() > 1 {
                found(start..start + run.len());
            }
            start += run.len();
        }
    }
}

/// A word's place is the number of lesser ones, which takes no branch to count. No two are equal.
fn sort_few(words: &mut [u64]) {
    simd::vectorised(
        #[inline(always)]
        move |_| {
            let (mut all, count) = ([0; FEW], words.len());
            all[..count].copy_from_slice(words);
            for (step, &own) in all.as_chunks::<16>().0[..count.div_ceil(16)].iter().enumerate() {
                let mut places = [0; 16];
                for &other in &all[..count] {
                    // Keeps the compiler from vectorising the outer loop.
                    std::hint::black_box(());
                    for at in 0..16 {
                        places[at] += usize::from(other < own[at]);
                    }
                }
                all[16 * step..count].iter().zip(places).for_each(|(&word, place)| words[place] = word);
            }
        },
    )
}

#[test]
fn few_words_are_sorted() {
    for count in 0..=FEW as u64 {
        let mut words = Vec::from_iter((0..count).map(|at| at.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        let mut want = words.clone();
        want.sort();
        sort_few(&mut words);
        assert_eq!(words, want);
    }
}
