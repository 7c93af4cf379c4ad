//! Condenses a run of floats into a few that have exactly the same sum.
//!
//! A term is added to a far larger number, an **anchor**. What that addition rounds off is added to a finer anchor, and so
//! on. While the sums keep their anchors' exponents, their bits count whole units, and can be added up as integers. With
//! two anchors, only a term that is many billion times smaller than the largest leaves a remainder.

use std::mem::MaybeUninit;

use super::{
    floats::{Floats, with_floats},
    register::Register,
    vectorised,
};

const FRACTION_BITS: u64 = 52;
/// A piece has so many registers of terms. They are added in two chains, which do not wait for each other.
const PIECE_REGISTERS: usize = 32;
const MOST_PIECE_ROWS: usize = 8 * PIECE_REGISTERS;
/// An anchor has room for the terms of one lane of a chain, if they are 2 to this power times smaller.
const ROOM_BITS: u64 = 6;
/// Later terms may be 2 to this power times as large as those that the anchors were chosen for.
const SLACK_BITS: u64 = 4;
/// The units of so many pieces fit in 63 bits.
const MOST_PIECES: usize = 120;
/// The last two are used only once many pieces have needed them, as those of probabilities may.
const ANCHORS: usize = 4;
/// A piece that needs a further anchor counts against so many that do not.
const MISS_WEIGHT: usize = 4;
const MOST_DEBT: usize = 4 * MISS_WEIGHT;
/// The first anchor's exponents with which no unit is subnormal, and no sum infinite.
const EXPONENTS: std::ops::Range<u64> = 250..2030;

/// An exact sum that is on its way. Its result is the floats that it gives out.
#[repr(C, align(64))]
#[derive(Clone, Default)]
pub struct RunSum {
    /// For each anchor and lane, the units so far.
    units: [[i64; 8]; ANCHORS],
    anchors: [f64; ANCHORS],
    /// How many anchors are used beyond two.
    further: usize,
    debt: usize,
    pieces: usize,
    /// Whether the anchors should not be chosen anew.
    is_anchored: bool,
}

/// What a piece has come to.
enum Outcome {
    Added,
    /// It has been added but for some remainders, unless only two anchors were used.
    Remainders,
    TooLarge,
}

impl RunSum {
    /// Adds any terms, and may give out some floats.
    pub fn add(&mut self, terms: &[f64], out: &mut Vec<f64>) {
        #[inline(always)]
        fn add<R: Register, const N: usize>(sum: &mut RunSum, terms: &[f64], out: &mut Vec<f64>) {
            let (whole, rest) = terms.split_at(terms.len() - terms.len() % (2 * R::LANES));
            let mut padded = [0.0; 16];
            if !rest.is_empty() {
                padded[..rest.len()].copy_from_slice(rest);
            }
            let last = (!rest.is_empty()).then_some(&padded[..2 * R::LANES]);
            for piece in whole.chunks(PIECE_REGISTERS * R::LANES).chain(last) {
                sum.add_piece::<R>(piece, out);
            }
        }
        vectorised(
            #[inline(always)]
            |simd| with_floats!(simd, add(self, terms, out)),
        )
    }

    /// Gives out all that it holds. It can then take another run.
    pub fn finish(&mut self, out: &mut Vec<f64>) {
        if std::mem::take(&mut self.pieces) == 0 {
            return;
        }
        for (units, anchor) in std::mem::take(&mut self.units).iter().zip(self.anchors) {
            let total: i64 = units.iter().sum();
            let rounded = total as f64 as i64;
            for part in [rounded, total - rounded].into_iter().filter(|part| *part != 0) {
                out.push(part as f64 * (anchor.next_up() - anchor));
            }
        }
    }

    #[inline(always)]
    fn add_piece<R: Register>(&mut self, terms: &[f64], out: &mut Vec<f64>) {
        if self.pieces == MOST_PIECES {
            self.finish(out);
        }
        let (mut remainders, mut further) = ([MaybeUninit::uninit(); MOST_PIECE_ROWS], self.further);
        let mut chooses = !std::mem::replace(&mut self.is_anchored, true);
        let mut has_chosen = false;
        loop {
            if std::mem::take(&mut chooses) {
                self.finish(out);
                self.choose_anchors(terms);
                has_chosen = true;
            }
            let outcome = match further {
                0 => self.cut::<R, 2>(terms, &mut remainders),
                1 => self.cut::<R, 3>(terms, &mut remainders),
                _ => self.cut::<R, ANCHORS>(terms, &mut remainders),
            };
            match outcome {
                Outcome::Added => return self.debt = self.debt.saturating_sub(usize::from(further == self.further)),
                Outcome::TooLarge if has_chosen => return out.extend_from_slice(terms),
                Outcome::TooLarge => chooses = true,
                Outcome::Remainders => {
                    self.debt += MISS_WEIGHT;
                    // Anchors that a large term has left behind would give all later terms a remainder.
                    self.is_anchored = self.further == ANCHORS - 2 && !self.debt.is_multiple_of(MOST_DEBT);
                    if self.debt > MOST_DEBT && self.further < ANCHORS - 2 {
                        (self.further, self.debt) = (self.further + 1, 0);
                    }
                    if further > 0 {
                        // SAFETY: `cut` has written one for each term.
                        return give_nonzero::<R>(unsafe { remainders[..terms.len()].assume_init_ref() }, out);
                    }
                    further = 1;
                }
            }
        }
    }

    #[inline(always)]
    fn choose_anchors(&mut self, terms: &[f64]) {
        let greatest = terms.iter().fold(0, |most, term| most.max(term.abs().to_bits() as i64)) as u64;
        let first = ((greatest >> FRACTION_BITS) + 1 + ROOM_BITS + SLACK_BITS).clamp(EXPONENTS.start, EXPONENTS.end);
        let one_and_a_half = |exponent: u64| f64::from_bits(exponent << FRACTION_BITS | 1 << (FRACTION_BITS - 1));
        self.anchors = std::array::from_fn(|at| one_and_a_half(first - at as u64 * (FRACTION_BITS + 1 - ROOM_BITS)));
    }

    /// Adds whole pairs of registers to so many anchors. With more than two it writes the `remainders`.
    #[inline(always)]
    fn cut<R: Register, const USED: usize>(
        &mut self,
        terms: &[f64],
        remainders: &mut [MaybeUninit<f64>; MOST_PIECE_ROWS],
    ) -> Outcome {
        let (first, zero) = (R::splat(self.anchors[0]), R::splat(0.0));
        let (mut chains, mut changes, mut left_over) = ([[first; USED]; 2], zero, zero);
        for (at, anchor) in self.anchors[..USED].iter().enumerate() {
            (chains[0][at], chains[1][at]) = (R::splat(*anchor), R::splat(*anchor));
        }
        for (pair, remainders) in terms.chunks_exact(2 * R::LANES).zip(remainders.chunks_exact_mut(2 * R::LANES)) {
            // SAFETY: there are two registers of terms.
            let mut left = unsafe { Floats::<R, 2>::load(pair.as_ptr().cast()) };
            for (left, sums) in left.0.iter_mut().zip(&mut chains) {
                for (at, sum) in sums.iter_mut().enumerate() {
                    let next = sum.add(*left);
                    let taken = next.sub(std::mem::replace(sum, next));
                    *left = if USED == 2 && at == 1 { left.xor(taken) } else { left.sub(taken) };
                }
                (changes, left_over) = (changes.or(sums[0].xor(first)), left_over.or(*left));
            }
            if USED > 2 {
                // SAFETY: there is room for two registers.
                unsafe { left.store(remainders.as_mut_ptr().cast()) };
            }
        }
        let has_remainders = Floats([left_over]).has_any(u64::MAX >> 1);
        if Floats([changes]).has_any(u64::MAX << FRACTION_BITS) {
            return Outcome::TooLarge;
        } else if has_remainders && USED == 2 {
            return Outcome::Remainders;
        }
        self.pieces += 1;
        for (at, anchor) in self.anchors[..USED].iter().enumerate() {
            let less_anchors = R::splat(f64::from_bits(anchor.to_bits().wrapping_neg() << 1));
            let (units, both) = (self.units[at].as_mut_ptr().cast::<R>(), chains[0][at].add_bits(chains[1][at]));
            // SAFETY: no register has more than eight lanes, the units are aligned for it, and any bits are valid in both.
            unsafe { units.write(units.read().add_bits(both.add_bits(less_anchors))) };
        }
        if has_remainders { Outcome::Remainders } else { Outcome::Added }
    }
}

#[inline(always)]
fn give_nonzero<R: Register>(remainders: &[f64], out: &mut Vec<f64>) {
    for pair in remainders.chunks_exact(2 * R::LANES) {
        // SAFETY: there are two registers.
        if unsafe { Floats::<R, 2>::load(pair.as_ptr().cast()) }.has_any(u64::MAX >> 1) {
            out.extend(pair.iter().filter(|remainder| **remainder != 0.0));
        }
    }
}
