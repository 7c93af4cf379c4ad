//! An exact sum of floats of very different sizes, such as the weights of a Gaussian kernel: an integer for each range of exponents.

use super::vectorised;

/// A bin takes the terms of 2 to this power exponents.
const BIN_BITS: u32 = 4;
const BINS: usize = 2048 >> BIN_BITS;
/// A term's units are cut at this bit. Neither part then has more than 37 bits.
const LOW_BITS: u64 = 32;
/// Floats hold the sums of so many exactly.
pub(super) const MOST_TERMS: usize = 1 << 16;
/// A sum of terms with a greater biased exponent might not be finite.
const GREATEST_EXPONENT: u64 = 2000;
/// A step in memory must wait for the last one at the same place, so neighbours take turns.
const PLACES: usize = 2;
const STEP_TERMS: usize = 256;

/// For each place and bin, the sums of the low and of the high parts.
#[derive(Clone)]
pub(super) struct Bins([[[i64; 2]; BINS]; PLACES]);

impl Default for Bins {
    fn default() -> Self {
        Self([[[0; 2]; BINS]; PLACES])
    }
}

impl Bins {
    /// Adds the terms, or gives them out as they are if one is huge or not finite.
    pub fn add(&mut self, terms: &[f64], out: &mut Vec<f64>) {
        vectorised(
            #[inline(always)]
            |_| {
                for terms in terms.chunks(STEP_TERMS) {
                    let (mut parts, mut bins, mut greatest) = ([[0; 2]; STEP_TERMS], [0; STEP_TERMS], 0);
                    for ((term, parts), bin) in terms.iter().zip(&mut parts).zip(&mut bins) {
                        // It is so many units of 2^-1074, shifted up by the exponent.
                        let size = term.abs().to_bits();
                        let exponent = (size >> 52).max(1) - 1;
                        let (units, shift) = ((size - (exponent << 52)) as i64, exponent % (1 << BIN_BITS));
                        let units = if term.is_sign_negative() { -units } else { units };
                        *parts = [(units << shift) & ((1 << LOW_BITS) - 1), units >> (LOW_BITS - shift)];
                        (*bin, greatest) = ((exponent >> BIN_BITS) as u32, greatest.max(exponent));
                    }
                    if greatest >= GREATEST_EXPONENT {
                        out.extend_from_slice(terms);
                        continue;
                    }
                    // What fills the last few is zero.
                    let steps = parts.as_chunks::<PLACES>().0.iter().zip(bins.as_chunks::<PLACES>().0);
                    for (parts, bins) in steps.take(terms.len().div_ceil(PLACES)) {
                        for place in 0..PLACES {
                            let sums = &mut self.0[place][bins[place] as usize % BINS];
                            *sums = [sums[0] + parts[place][0], sums[1] + parts[place][1]];
                        }
                    }
                }
            },
        )
    }

    /// Gives out all that it holds.
    pub fn finish(&mut self, out: &mut Vec<f64>) {
        for (bin, part) in (0..BINS).flat_map(|bin| [(bin, 0), (bin, 1)]) {
            let units: i64 = self.0.iter_mut().map(|bins| std::mem::take(&mut bins[bin][part])).sum();
            let shift = (bin << BIN_BITS) as u64 + part as u64 * LOW_BITS;
            if units != 0 {
                out.push(units as f64 * f64::from_bits(if shift < 52 { 1 << shift } else { (shift - 51) << 52 }));
            }
        }
    }
}
