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
    /// It has been added but for some remainders, if those were asked for. If not, none of it has.
    Remainders,
    TooLarge,
}

impl RunSum {
    /// Adds any terms, and may give out some floats.
    #[inline]
    pub fn add(&mut self, terms: &[f64], out: &mut Vec<f64>) {
        let added = self.add_quickly(terms);
        if added < terms.len() {
            self.add_carefully(&terms[added..], out);
        }
    }

    /// Adds pieces for as long as they suit the anchors, and gives how many terms those had.
    fn add_quickly(&mut self, terms: &[f64]) -> usize {
        #[inline(always)]
        fn add<R: Register, const N: usize>(sum: &mut RunSum, terms: &[f64]) -> usize {
            let (mut added, end) = (0, terms.len() - terms.len() % (2 * R::LANES));
            while added < end && sum.is_anchored && sum.pieces < MOST_PIECES {
                let piece = &terms[added..end.min(added + PIECE_REGISTERS * R::LANES)];
                let outcome = match sum.further {
                    0 => sum.cut::<R, 2>(piece, None),
                    1 => sum.cut::<R, 3>(piece, None),
                    _ => break,
                };
                let Outcome::Added = outcome else { break };
                (added, sum.debt) = (added + piece.len(), sum.debt.saturating_sub(1));
            }
            added
        }
        vectorised(
            #[inline(always)]
            move |simd| with_floats!(simd, add(self, terms)),
        )
    }

    #[inline(never)]
    fn add_carefully(&mut self, terms: &[f64], out: &mut Vec<f64>) {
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
                0 => self.cut::<R, 2>(terms, None),
                1 => self.cut::<R, 3>(terms, Some(&mut remainders)),
                _ => self.cut::<R, ANCHORS>(terms, Some(&mut remainders)),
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

    /// Adds whole pairs of registers to so many anchors. It writes the `remainders`, if there is room for them.
    #[inline(always)]
    fn cut<R: Register, const USED: usize>(
        &mut self,
        terms: &[f64],
        mut remainders: Option<&mut [MaybeUninit<f64>; MOST_PIECE_ROWS]>,
    ) -> Outcome {
        let (first, zero) = (R::splat(self.anchors[0]), R::splat(0.0));
        let (mut chains, mut changes, mut left_over) = ([[first; USED]; 2], zero, zero);
        for (at, anchor) in self.anchors[..USED].iter().enumerate() {
            (chains[0][at], chains[1][at]) = (R::splat(*anchor), R::splat(*anchor));
        }
        let mut witnesses = [chains[0][USED - 1].witness(); 2];
        for (pair, row) in terms.chunks_exact(2 * R::LANES).zip((0..).step_by(2 * R::LANES)) {
            // SAFETY: there are two registers of terms.
            let mut left = unsafe { Floats::<R, 2>::load(pair.as_ptr().cast()) };
            for ((left, sums), witness) in left.0.iter_mut().zip(&mut chains).zip(&mut witnesses) {
                for sum in &mut sums[..USED - usize::from(remainders.is_none())] {
                    let next = sum.add(*left);
                    *left = left.sub(next.sub(std::mem::replace(sum, next)));
                }
                match remainders {
                    Some(_) => left_over = left_over.or(*left),
                    None => R::add_watched(&mut sums[USED - 1], witness, *left),
                }
                changes = changes.or_differences(sums[0], first);
            }
            if let Some(remainders) = &mut remainders {
                // SAFETY: there is room for two registers.
                unsafe { left.store(remainders[row..row + 2 * R::LANES].as_mut_ptr().cast()) };
            }
        }
        for (sums, witness) in chains.iter().zip(witnesses).filter(|_| remainders.is_none()) {
            left_over = left_over.or_differences(witness, sums[USED - 1].witness());
        }
        let has_remainders = Floats([left_over]).has_any(u64::MAX >> 1);
        if Floats([changes]).has_any(u64::MAX << FRACTION_BITS) {
            return Outcome::TooLarge;
        } else if has_remainders && remainders.is_none() {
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
