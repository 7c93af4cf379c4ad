//! A radix sort, for many values of few bits.

/// The counters of one pass, and the ends of the stretches that it writes, fit in the fastest caches.
const DIGIT_BITS: u32 = 11;

/// Whether it beats comparing, whose cost for each word grows with the logarithm of their number.
pub(super) fn pays(words: usize, bits: u32) -> bool {
    words >= 1 << DIGIT_BITS && 4 * bits.div_ceil(DIGIT_BITS) < words.ilog2()
}

/// Sorts by the `bits` bits from `lowest` on. Words that have the same keep their order.
pub(super) fn sort(words: &mut Vec<u64>, lowest: u32, bits: u32) {
    if words.is_sorted() {
        return;
    }
    let step = bits.div_ceil(bits.div_ceil(DIGIT_BITS));
    let mut dealt = vec![0; words.len()];
    for shift in (lowest..lowest + bits).step_by(step as usize) {
        let digit = |word: u64| ((word >> shift) & ((1 << step) - 1)) as usize % (1 << DIGIT_BITS);
        let mut places = [0u32; 1 << DIGIT_BITS];
        words.iter().for_each(|&word| places[digit(word)] += 1);
        places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
        for &word in words.iter() {
            let place = &mut places[digit(word)];
            dealt[*place as usize] = word;
            *place += 1;
        }
        std::mem::swap(words, &mut dealt);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn it_agrees_with_a_stable_sort() {
        let mut random = StdRng::seed_from_u64(1);
        for bits in 1..=52 {
            let mut words: Vec<u64> =
                (0..4000).map(|place| random.random::<u64>() >> (64 - bits) << 12 | place).collect();
            let mut want = words.clone();
            want.sort();
            super::sort(&mut words, 12, bits);
            assert_eq!(words, want);
        }
    }
}
