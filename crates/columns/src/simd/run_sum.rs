//! Condenses a run of floats into a few that have exactly the same sum.
//!
//! A term is added to a far larger number, an **anchor**. What that addition rounds off is added to a finer anchor, and so
//! on. While the sums keep their anchors' exponents, their bits count whole units, and can be added up as integers. With
//! two anchors, only a term that is many billion times smaller than the largest may be rounded by the last.
//! A piece whose terms are too far apart for any anchors goes to [`Bins`].

use super::{
    Simd,
    bins::{self, Bins},
    floats::with_floats,
    register::Register,
    vectorised,
};

const FRACTION_BITS: u64 = 52;
/// A piece has so many registers of terms. They are added in two chains, which do not wait for each other.
const PIECE_REGISTERS: usize = 32;
/// Each anchor is 2 to this power times the next, which then has room for what it rounds off a piece.
const LEVEL_BITS: u64 = 46;
/// The first has room for a piece if it is 2 to this power times the root of the sum of a lane's squares.
const ROOM_BITS: u64 = 4;
/// That root may be 2 to this power times the greatest term that the anchors were chosen for.
const SLACK_BITS: u64 = 4;
/// The units of so many pieces fit in 63 bits.
const MOST_PIECES: usize = 240;
const _: () = assert!(MOST_PIECES * PIECE_REGISTERS * 8 <= bins::MOST_TERMS);
/// All but two are used only while many pieces need them, as those of probabilities may.
const ANCHORS: usize = 5;
/// A piece that needs a further anchor counts against so many that do not.
const MISS_WEIGHT: usize = 4;
const MOST_DEBT: usize = 4 * MISS_WEIGHT;
/// A further anchor is given up after so many pieces, to see whether it is still needed.
const TRIAL_PIECES: usize = 64;
/// The first anchor's exponents with which the limit of the squares is an ordinary float.
const EXPONENTS: std::ops::Range<u64> = 600..1500;

/// An exact sum that is on its way. Its result is the floats that it gives out.
#[repr(C, align(64))]
#[derive(Clone, Default)]
pub struct RunSum {
    /// For each anchor and lane, the units so far.
    units: [[i64; 8]; ANCHORS],
    anchors: [f64; ANCHORS],
    /// The sum of a lane's squares must be less. At first none is.
    limit: f64,
    /// How many anchors are used beyond two, and for how many more pieces.
    further: usize,
    trial: usize,
    debt: usize,
    pieces: usize,
    bins: Option<Box<Bins>>,
    has_binned: bool,
    /// How many more pieces go straight to the bins, and how many did since the last that the anchors took.
    binning: usize,
    streak: usize,
}

/// What a piece has come to. It is added whole or not at all.
#[derive(PartialEq)]
enum Outcome {
    Added,
    TooSmall,
    TooLarge,
}

impl RunSum {
    /// Adds any terms, and may give out some floats.
    #[inline(always)]
    pub fn add(&mut self, simd: Simd, terms: &[f64], out: &mut Vec<f64>) {
        #[inline(always)]
        fn add<R: Register, const N: usize>(sum: &mut RunSum, terms: &[f64], out: &mut Vec<f64>) {
            for piece in terms.chunks(PIECE_REGISTERS * R::LANES) {
                let outcome = if sum.further == 0 { Some(sum.cut::<R, 2>(piece)) } else { None };
                if outcome != Some(Outcome::Added) {
                    sum.add_carefully(piece, outcome, out);
                }
                sum.debt = sum.debt.saturating_sub(1);
                if sum.pieces == MOST_PIECES {
                    sum.finish(out);
                }
            }
        }
        with_floats!(simd, add(self, terms, out))
    }

    /// Gives out all that it holds. It can then take another run.
    pub fn finish(&mut self, out: &mut Vec<f64>) {
        if std::mem::take(&mut self.pieces) == 0 {
            return;
        }
        if let (true, Some(bins)) = (std::mem::take(&mut self.has_binned), &mut self.bins) {
            bins.finish(out);
        }
        for (units, anchor) in self.units.iter_mut().zip(self.anchors) {
            let total: i64 = std::mem::take(units).iter().sum();
            let (rounded, unit) = (total as f64 as i64, f64::from_bits(anchor.to_bits() + 1) - anchor);
            for part in [rounded, total - rounded].into_iter().filter(|part| *part != 0) {
                out.push(part as f64 * unit);
            }
        }
    }

    /// Takes a piece, with its `outcome` if that is known.
    #[inline(never)]
    fn add_carefully(&mut self, terms: &[f64], outcome: Option<Outcome>, out: &mut Vec<f64>) {
        if let (Some(fewer), None) = (self.binning.checked_sub(1), &outcome) {
            self.binning = fewer;
            return self.bin(terms, out);
        }
        let (mut further, mut has_chosen) = (self.further, false);
        let mut outcome = outcome.unwrap_or_else(|| self.cut_with(further, terms));
        loop {
            match outcome {
                Outcome::Added => break,
                Outcome::TooLarge if has_chosen => return out.extend_from_slice(terms),
                Outcome::TooLarge => (has_chosen, ()) = (true, self.choose_anchors(terms, out)),
                Outcome::TooSmall => {
                    self.debt += MISS_WEIGHT;
                    if self.debt > MOST_DEBT {
                        (self.further, self.trial, self.debt) = ((self.further + 1).min(ANCHORS - 2), TRIAL_PIECES, 0);
                        // Anchors that a large term has left behind would be too large for all later terms.
                        self.choose_anchors(terms, out);
                    }
                    if further == ANCHORS - 2 {
                        (self.binning, self.streak) = (self.streak, (2 * self.streak + 1).min(TRIAL_PIECES));
                        return self.bin(terms, out);
                    }
                    further += 1;
                }
            }
            outcome = self.cut_with(further, terms);
        }
        (self.trial, self.streak) = (self.trial.saturating_sub(1), 0);
        if self.trial == 0 && self.further > 0 {
            (self.further, self.trial, self.debt) = (self.further - 1, TRIAL_PIECES, MOST_DEBT);
        }
    }

    fn bin(&mut self, terms: &[f64], out: &mut Vec<f64>) {
        self.bins.get_or_insert_default().add(terms, out);
        (self.has_binned, self.pieces) = (true, self.pieces + 1);
    }

    fn choose_anchors(&mut self, terms: &[f64], out: &mut Vec<f64>) {
        self.finish(out);
        let greatest = terms.iter().fold(0.0, |most, term| if term.abs() > most { term.abs() } else { most });
        let first = (f64::to_bits(greatest) >> FRACTION_BITS) + 1 + SLACK_BITS + ROOM_BITS;
        let (first, power) =
            (first.clamp(EXPONENTS.start, EXPONENTS.end), |of: u64| f64::from_bits(of << FRACTION_BITS));
        self.anchors = std::array::from_fn(|at| 1.5 * power(first - at as u64 * LEVEL_BITS));
        self.limit = power(first - ROOM_BITS) * power(first - ROOM_BITS);
    }

    #[inline(never)]
    fn cut_with(&mut self, further: usize, terms: &[f64]) -> Outcome {
        #[inline(always)]
        fn cut<R: Register, const N: usize>(sum: &mut RunSum, further: usize, terms: &[f64]) -> Outcome {
            match further {
                0 => sum.cut::<R, 2>(terms),
                1 => sum.cut::<R, 3>(terms),
                2 => sum.cut::<R, 4>(terms),
                _ => sum.cut::<R, ANCHORS>(terms),
            }
        }
        vectorised(
            #[inline(always)]
            |simd| with_floats!(simd, cut(self, further, terms)),
        )
    }

    /// Adds a piece to so many anchors.
    #[inline(always)]
    fn cut<R: Register, const USED: usize>(&mut self, terms: &[f64]) -> Outcome {
        let mut chains = Chains::<R, USED>::new(&self.anchors);
        let mut fours = terms.chunks_exact(4 * R::LANES);
        for four in &mut fours {
            chains.add([R::read(four), R::read(&four[R::LANES..])]);
            chains.add([R::read(&four[2 * R::LANES..]), R::read(&four[3 * R::LANES..])]);
        }
        for pair in fours.remainder().chunks(2 * R::LANES) {
            chains.add([R::padded(pair), R::padded(&pair[pair.len().min(R::LANES)..])]);
        }
        let Chains { sums, squares, witness } = chains;
        if !squares[0].add(squares[1]).is_below(self.limit) {
            return Outcome::TooLarge;
        } else if sums[USED - 1][0].may_be_rounded(witness, self.anchors[USED - 1]) {
            return Outcome::TooSmall;
        }
        self.pieces += 1;
        for (at, [one, other]) in sums.into_iter().enumerate() {
            let less_anchors = R::splat(f64::from_bits(self.anchors[at].to_bits().wrapping_neg() << 1));
            let units = self.units[at].as_mut_ptr().cast::<R>();
            // SAFETY: no register has more than eight lanes, the units are aligned for it, and any bits are valid in both.
            unsafe { units.write(units.read().add_bits(one.add_bits(other).add_bits(less_anchors))) };
        }
        Outcome::Added
    }
}

/// A piece in the registers.
struct Chains<R, const USED: usize> {
    /// Of the last anchor only the first is used.
    sums: [[R; 2]; USED],
    squares: [R; 2],
    witness: R,
}

impl<R: Register, const USED: usize> Chains<R, USED> {
    #[inline(always)]
    fn new(anchors: &[f64; ANCHORS]) -> Self {
        // A sum of squares that began with zero could underflow, which takes the processor very long.
        let squares = [R::splat(f64::MIN_POSITIVE); 2];
        let mut sums = [squares; USED];
        for at in 0..USED {
            sums[at] = [R::splat(anchors[at]); 2];
        }
        Self { sums, squares, witness: sums[USED - 1][0].witness() }
    }

    #[inline(always)]
    fn add(&mut self, terms: [R; 2]) {
        let mut left = terms;
        for chain in 0..2 {
            self.squares[chain] = self.squares[chain].add_square(terms[chain]);
            for sums in &mut self.sums[..USED - 1] {
                let next = sums[chain].add(left[chain]);
                left[chain] = left[chain].sub(next.sub(std::mem::replace(&mut sums[chain], next)));
            }
        }
        R::add_watched(&mut self.sums[USED - 1][0], &mut self.witness, left, terms);
    }
}

/// The least or the greatest of some floats, where NaN is the greatest. `None` if that takes a closer look, as a zero does.
#[inline(always)]
pub fn extreme(simd: Simd, terms: &[f64], is_least: bool) -> Option<f64> {
    #[inline(always)]
    fn find<R: Register, const N: usize>(terms: &[f64], is_least: bool) -> Option<f64> {
        let (sign, fours) = (if is_least { -1.0 } else { 1.0 }, terms.chunks_exact(4 * R::LANES));
        let (mut best, mut nans) = ([R::splat(f64::NEG_INFINITY); 4], [R::splat(1.0); 4]);
        fours.remainder().is_empty().then_some(())?;
        for four in fours {
            for at in 0..4 {
                let term = R::read(&four[at * R::LANES..]);
                best[at] = term.xor(R::splat(sign * 0.0)).max(best[at]);
                nans[at] = nans[at].add_square(term);
            }
        }
        let mut lanes = [f64::NEG_INFINITY; 8];
        best[0].max(best[1]).max(best[2].max(best[3])).write(&mut lanes);
        let best = lanes[..R::LANES].iter().fold(lanes[0], |best, &lane| Register::max(lane, best));
        let has_none = is_least || nans[0].add(nans[1]).add(nans[2].add(nans[3])).is_below(f64::INFINITY);
        (has_none && best != 0.0 && best.is_finite()).then_some(sign * best)
    }
    with_floats!(simd, find(terms, is_least))
}
