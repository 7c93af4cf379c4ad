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
/// Room for eight more numbers, and for a word beyond those.
const PADDING_BYTES: usize = 40;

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
        let (least, most) = simd::vectorised(
            #[inline(always)]
            |_| steps.iter().fold((u64::MAX, 0), |(least, most), &step| (least.min(step), most.max(step))),
        );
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

/// Calls a function that is compiled for each width. Eight numbers take whole bytes, so all its shifts are constants.
macro_rules! for_width {
    ($width:expr, $function:ident $arguments:tt) => {
        for_width!($width, $function $arguments,
            0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32)
    };
    ($width:expr, $function:ident $arguments:tt, $($each:literal)*) => {
        match $width {
            $($each => $function::<$each> $arguments,)*
            _ => unreachable!("a number has at most 32 bits"),
        }
    };
}

fn low_bits(numbers: &[u32], width: u8) -> Vec<u8> {
    let (bytes, (eights, rest)) = (low_bytes(numbers.len(), width), numbers.as_chunks());
    let (mut out, mut last) = (vec![0; bytes + PADDING_BYTES], [0; 8]);
    last[..rest.len()].copy_from_slice(rest);
    for (eights, at) in [(eights, 0), (&[last], eights.len() * usize::from(width))] {
        for_width!(width, write_eights(eights, &mut out[at..]));
    }
    out.truncate(bytes);
    out
}

fn write_eights<const WIDTH: usize>(eights: &[[u32; 8]], out: &mut [u8]) {
    for (place, eight) in eights.iter().enumerate() {
        let mut words = [0u64; 4];
        for (position, &number) in eight.iter().enumerate() {
            let (low, bit) = (u64::from(number) & ((1 << WIDTH) - 1), position * WIDTH);
            words[bit / 64] |= low << (bit % 64);
            if bit % 64 + WIDTH > 64 {
                words[bit / 64 + 1] |= low >> (64 - bit % 64);
            }
        }
        let whole_words = out[place * WIDTH..][..WIDTH.next_multiple_of(8)].as_chunks_mut().0;
        whole_words.iter_mut().zip(words).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
    }
}

fn read_eights<const WIDTH: usize>(padded: &[u8], eights: usize) -> Vec<[u32; 8]> {
    let eight = |place: usize| {
        let (bytes, mut numbers) = (&padded[place * WIDTH..][..WIDTH + 8], [0; 8]);
        for (position, number) in numbers.iter_mut().enumerate() {
            let word = u64::from_le_bytes(*bytes[position * WIDTH / 8..].first_chunk().expect("it is padded"));
            *number = (word >> (position * WIDTH % 8) & ((1 << WIDTH) - 1)) as u32;
        }
        numbers
    };
    (0..eights).map(eight).collect()
}

/// The high bits of eight numbers nearly always fit a word, and are then written at once.
fn unary(numbers: &[u32], width: u8, bits: u64) -> Vec<u8> {
    let zeros = |number: u32| (u64::from(number) >> width) as usize;
    let one_by_one = |out: &mut [u8], next: usize, numbers: &[u32]| {
        numbers.iter().fold(next, |next, &number| {
            let one = next + zeros(number);
            out[one / 8] |= 1 << (one % 8);
            one + 1
        })
    };
    let (mut out, (eights, rest)) = (vec![0; bits.div_ceil(8) as usize + 8], numbers.as_chunks::<8>());
    // The position of the next bit, and the bits before it in its byte.
    let (mut next, mut begun) = (0, 0);
    simd::vectorised(
        #[inline(always)]
        |_| {
            for eight in eights {
                let (mut ones, mut length) = (0u64, 0);
                for &number in eight {
                    length += zeros(number) + 1;
                    ones |= 1 << ((length - 1) % 64);
                }
                if length <= 56 {
                    let word = begun | ones << (next % 8);
                    out[next / 8..][..8].copy_from_slice(&word.to_le_bytes());
                    (begun, next) = (word >> ((next % 8 + length) & !7), next + length);
                } else {
                    next = one_by_one(&mut out, next, eight);
                    begun = out[next / 8].into();
                }
            }
        },
    );
    one_by_one(&mut out, next, rest);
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
            simd::vectorised(
                #[inline(always)]
                |_| {
                    for (number, (before, one)) in numbers[1..].iter_mut().zip(ones.iter().zip(&ones[1..])) {
                        *number |= high(one - before - 1);
                    }
                },
            );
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
        let padded = [self.low, &[0; PADDING_BYTES]].concat();
        let mut numbers = for_width!(self.width, read_eights(&padded, count.div_ceil(8))).into_flattened();
        numbers.truncate(count);
        numbers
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
    fn the_bits_are_where_the_format_says() {
        let mut random = StdRng::seed_from_u64(1);
        let as_bytes = |bits: Vec<bool>| BooleanBuffer::from(bits).sliced().to_vec();
        for (width, count) in (0..=32u8).flat_map(|width| (1..40).map(move |count| (width, count))) {
            let most = (20u64 << width >> (count % 3)).min(u32::MAX.into()) as u32;
            let numbers = Vec::from_iter((0..count).map(|_| random.random_range(0..=most)));
            let low = numbers.iter().flat_map(|number| (0..width).map(move |bit| number >> bit & 1 == 1));
            assert_eq!(low_bits(&numbers, width), as_bytes(low.collect()));
            let high = numbers.iter().flat_map(|&number| (0..=u64::from(number) >> width).rev().map(|left| left == 0));
            let high = Vec::from_iter(high);
            assert_eq!(unary(&numbers, width, high.len() as u64), as_bytes(high));
        }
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
