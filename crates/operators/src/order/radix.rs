//! A radix sort by the leading bits alone. They leave few words out of order, and those are sorted afterwards.

/// The counters of one pass, and the ends of the stretches that it writes, fit in the fastest caches.
const DIGIT_BITS: u32 = 11;
/// Fewer words are sorted faster by comparing them.
const FEW_WORDS: usize = 256;
/// With this many bits more than it takes to number the words, few have the same.
const SPARE_BITS: u32 = 5;

/// Sorts by the `bits` bits from `lowest` on. The words are equal above those.
pub(crate) fn sort(words: &mut [u64], spare: &mut Vec<u64>, lowest: u32, bits: u32) {
    if words.len() < FEW_WORDS {
        return words.sort_unstable();
    }
    if bits == 0 || words.is_sorted() {
        return;
    }
    let widest = DIGIT_BITS.min(words.len().ilog2());
    let passes = bits.min(words.len().ilog2() + SPARE_BITS).div_ceil(widest);
    let step = bits.div_ceil(passes).min(widest);
    let left_bits = bits.saturating_sub(passes * step);
    spare.resize(words.len().max(spare.len()), 0);
    let (mut from, mut to) = (&mut spare[..words.len()], &mut *words);
    for pass in 0..passes {
        std::mem::swap(&mut from, &mut to);
        deal(from, to, lowest + left_bits + pass * step, step);
    }
    if passes % 2 == 1 {
        from.copy_from_slice(to);
    }
    if left_bits > 0 {
        sort_runs(words, spare, lowest, left_bits);
    }
}

/// A counting sort by `bits` bits from `shift` on.
fn deal(from: &[u64], to: &mut [u64], shift: u32, bits: u32) {
    let digit = |word: u64| ((word >> shift) & ((1 << bits) - 1)) as usize % (1 << DIGIT_BITS);
    let mut places = [0u32; 1 << DIGIT_BITS];
    from.iter().for_each(|&word| places[digit(word)] += 1);
    places[..1 << bits].iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
    for &word in from {
        let place = &mut places[digit(word)];
        to[*place as usize] = word;
        *place += 1;
    }
}

/// Sorts each run of words that are equal above these bits, unless it is sorted.
fn sort_runs(words: &mut [u64], spare: &mut Vec<u64>, lowest: u32, bits: u32) {
    let mut end = 0;
    for fall in super::presorted::neighbours(words, |a, b| a > b).set_indices() {
        if fall >= end {
            let is_in_run = |word: &&u64| (*word ^ words[fall]) >> (lowest + bits) == 0;
            let start = fall - words[..fall].iter().rev().take_while(is_in_run).count();
            end = fall + words[fall..].iter().take_while(is_in_run).count();
            sort(&mut words[start..end], spare, lowest, bits);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn it_agrees_with_a_plain_sort() {
        let mut random = StdRng::seed_from_u64(1);
        for (bits, is_skewed) in (1..=52).flat_map(|bits| [(bits, false), (bits, true)]) {
            let count = random.random_range(200..4096);
            let mut value =
                || random.random::<u64>() >> (64 - bits) >> random.random_range(0..=if is_skewed { bits } else { 0 });
            let mut words: Vec<u64> = (0..count).map(|place| value() << 12 | place).collect();
            let mut want = words.clone();
            want.sort();
            super::sort(&mut words, &mut Vec::new(), 12, bits);
            assert_eq!(words, want);
        }
    }
}
