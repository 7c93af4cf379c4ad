//! Integers in fewer than whole bytes: bit packing, delta coding and Rice coding.
//!
//! Each integer is first turned into a small number: its distance from the least, or, if the integers ascend, the step
//! from the one before. The low bits of those numbers are packed at a fixed width. If most numbers are far below the
//! greatest, as amounts and steps usually are, that width is less than the greatest needs, and the high bits follow in
//! unary, in a stream of their own. That is Rice coding, with the two parts kept apart so that each has a simple loop.

use arrow::buffer::BooleanBuffer;

use super::DecodeError;
use crate::{
    Int,
    simd::{self, Side},
};

/// Rice coding takes longer than bit packing, so it is used only if it saves a bit for so many numbers.
const NUMBERS_PER_SAVED_BIT: u64 = 2;

/// A sequence of integers, packed. Its least integer is kept elsewhere.
pub(super) struct Packed<Bits> {
    /// If the numbers are steps: the least step, which has been taken off each. The first number is zero.
    pub least_step: Option<u64>,
    /// How many bits of each number are in `low`. At most 32.
    pub width: u8,
    pub low: Bits,
    /// For each number, as many zeros as its remaining bits say, and then a one. Empty if no bits remain.
    pub high: Bits,
}

/// Packs at least two integers, which lie in `min..=max`. Gives `None` if some number would take over 32 bits.
pub(super) fn pack<T: Int>(slots: &[T], min: i64, max: i64) -> Option<Packed<Vec<u8>>> {
    let (least_step, numbers) = if slots.is_sorted() {
        let (befores, afters) = (Side::Slots(&slots[..slots.len() - 1]), Side::Slots(&slots[1..]));
        let steps =
            simd::zip(befores, afters, slots.len() - 1, |before: T, after| after.wide().abs_diff(before.wide()));
        let (least, most) = steps.iter().fold((u64::MAX, 0), |(least, most), &step| (least.min(step), most.max(step)));
        u32::try_from(most - least).ok()?;
        let mut numbers = Vec::with_capacity(slots.len());
        numbers.push(0);
        simd::extend(&mut numbers, &steps, move |step| (step - least) as u32);
        (Some(least), numbers)
    } else {
        u32::try_from(max.abs_diff(min)).ok()?;
        (None, simd::map(slots, move |slot| slot.wide().wrapping_sub(min) as u32))
    };
    let (width, high_bits) = best_width(&numbers);
    let high = if high_bits == 0 { Vec::new() } else { unary(&numbers, width, high_bits) };
    Some(Packed { least_step, width, low: low_bits(&numbers, width), high })
}

/// The width of the low bits, and how many bits the high ones then take in all.
fn best_width(numbers: &[u32]) -> (u8, u64) {
    let count = numbers.len() as u64;
    let sum_above = |width: u32| {
        simd::vectorised(
            #[inline(always)]
            |_| numbers.iter().map(|&number| u64::from(number) >> width).sum::<u64>(),
        )
    };
    let full = u32::BITS - numbers.iter().fold(0, |all, number| all | number).leading_zeros();
    // The best width is about the logarithm of 0.7 times the mean.
    let likely = (sum_above(0) / count).max(1).ilog2();
    let rice = [likely.saturating_sub(1), likely].map(|width| (width, count + sum_above(width)));
    let bits = |(width, high_bits): &(u32, u64)| count * u64::from(*width) + high_bits;
    let is_worth_it = |rice: &(u32, u64)| {
        bits(rice) + count / NUMBERS_PER_SAVED_BIT < bits(&(full, 0)) && rice.1 <= i32::MAX as u64 - 64
    };
    let (width, high_bits) = rice.into_iter().filter(is_worth_it).min_by_key(bits).unwrap_or((full, 0));
    (width as u8, high_bits)
}

fn low_bits(numbers: &[u32], width: u8) -> Vec<u8> {
    let (bytes, mask) = (low_bytes(numbers.len(), width), (1u64 << width) - 1);
    let mut out = vec![0; bytes + 8];
    let (mut word, mut filled, mut at) = (0u64, 0, 0);
    for &number in numbers.iter().take_while(|_| width > 0) {
        // The whole word is written each time, which costs less than a branch.
        word |= (u64::from(number) & mask) << filled;
        filled += usize::from(width);
        out[at..at + 8].copy_from_slice(&word.to_le_bytes());
        (at, word, filled) = (at + filled / 8, word >> (filled & !7), filled % 8);
    }
    out.truncate(bytes);
    out
}

fn unary(numbers: &[u32], width: u8, bits: u64) -> Vec<u8> {
    let mut words = vec![0u64; bits.div_ceil(64) as usize];
    let (mut word, mut word_at, mut next) = (0, 0, 0);
    for &number in numbers {
        let one = next + (u64::from(number) >> width) as usize;
        word = std::hint::select_unpredictable(one / 64 == word_at, word, 0) | 1 << (one % 64);
        (word_at, next) = (one / 64, one + 1);
        words[word_at] = word;
    }
    let mut out: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    out.truncate(bits.div_ceil(8) as usize);
    out
}

/// The size of [`Packed::low`].
pub(super) fn low_bytes(count: usize, width: u8) -> usize {
    (count * usize::from(width)).div_ceil(8)
}

impl Packed<&[u8]> {
    /// The `count` integers, whose least is `min`. The caller has checked the width, and the size of the low bits.
    pub fn unpack<T: Int>(&self, count: usize, min: i64) -> Result<Vec<T>, DecodeError> {
        let mut numbers = self.low_numbers(count);
        if !self.high.is_empty() {
            let bits = BooleanBuffer::new(self.high.into(), 0, self.high.len() * 8);
            if bits.len() > i32::MAX as usize || simd::count_set(&bits) != count {
                return Err(DecodeError("there are high bits for too few or too many integers"));
            }
            let ones = simd::set_positions(&bits, count);
            let high = |zeros: i32| (zeros as u32).wrapping_shl(self.width.into());
            numbers[0] |= high(ones[0]);
            for (number, (before, one)) in numbers[1..].iter_mut().zip(ones.iter().zip(&ones[1..])) {
                *number |= high(one - before - 1);
            }
        }
        let Some(least_step) = self.least_step else {
            return Ok(simd::map(&numbers, move |number| T::wrap(min.wrapping_add(number.into()))));
        };
        let mut value = min.wrapping_sub_unsigned(least_step);
        let next = |&number: &u32| {
            value = value.wrapping_add_unsigned(least_step.wrapping_add(number.into()));
            T::wrap(value)
        };
        Ok(numbers.iter().map(next).collect())
    }

    fn low_numbers(&self, count: usize) -> Vec<u32> {
        let (width, mask) = (usize::from(self.width), (1u64 << self.width) - 1);
        let padded = [self.low, &[0; 8]].concat();
        let number = |position: usize| {
            let bit = position * width;
            let word = u64::from_le_bytes(*padded[bit / 8..].first_chunk().expect("it is padded"));
            (word >> (bit % 8) & mask) as u32
        };
        (0..count).map(number).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Gives the bits that each integer took, if they could be packed.
    fn round_trip(slots: &[i64]) -> Option<f64> {
        let (min, max) = (*slots.iter().min().unwrap(), *slots.iter().max().unwrap());
        let Packed { least_step, width, low, high } = pack(slots, min, max)?;
        let packed = Packed { least_step, width, low: &low[..], high: &high[..] };
        assert_eq!(packed.unpack::<i64>(slots.len(), min).unwrap(), slots);
        Some(8.0 * (low.len() + high.len()) as f64 / slots.len() as f64)
    }

    #[test]
    fn integers_of_every_width_and_order_come_back() {
        let mut random = StdRng::seed_from_u64(1);
        for (bits, shape) in (1..=64).flat_map(|bits| (0..12).map(move |shape| (bits, shape))) {
            let (first, count) = ([i64::MIN, -5, i64::MAX - 9][shape % 3], random.random_range(2..300));
            let mut distance =
                || random.random::<u64>() >> (64 - bits) >> random.random_range(0..if shape < 6 { 1 } else { bits });
            let mut slots: Vec<i64> = (0..count).map(|_| first.wrapping_add_unsigned(distance())).collect();
            if shape % 2 == 0 {
                slots.sort();
            }
            simd::at_each_level(|| assert!(round_trip(&slots).is_some() || bits > 32 || first > 0));
        }
        round_trip(&[i64::MIN, i64::MAX]).unwrap();
    }

    #[test]
    fn they_take_little_more_than_their_entropy() {
        let mut random = StdRng::seed_from_u64(1);
        let mut draw = |value: fn(f64) -> f64| Vec::from_iter((0..50_000).map(|_| value(random.random()) as i64));
        assert_eq!(round_trip(&Vec::from_iter(7..5000)), Some(0.0));
        assert_eq!(round_trip(&draw(|unit| 18.0 + 60.0 * unit)), Some(6.0));
        assert!(round_trip(&draw(|unit| -70_000.0 * unit.ln())).unwrap() < 17.7, "their entropy is 17.5 bits");
        let mut keys = draw(|unit| 5e7 * unit);
        keys.sort();
        assert!(round_trip(&keys).unwrap() < 11.6, "their entropy is 11.4 bits");
    }
}
