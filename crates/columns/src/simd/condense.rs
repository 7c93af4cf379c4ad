//! Condenses a run of floats into a few that have exactly the same sum.
//!
//! A term is added to a far larger number, an **anchor**. What that addition rounds off is added to a finer anchor, and so
//! on. While the sums keep their anchors' exponents, their bits count whole units, and can be added up as integers. With
//! two anchors, only a term that is many billion times smaller than the largest leaves a remainder.

use super::{
    floats::Floats,
    machine::STRIP_ROWS,
    register::{NOT_AT_MOST, Register},
};

const FRACTION_BITS: u64 = 52;
/// An anchor has room for the terms of one lane of a strip, if they are 2 to this power times smaller.
const ROOM_BITS: u64 = 6;
/// Later terms may be 2 to this power times as large as those that the anchors were chosen for.
const SLACK_BITS: u64 = 4;
/// The units of so many rows fit in 63 bits.
const MOST_ROWS: usize = 1 << 14;
/// The last is used only once so many strips have needed it, as those of probabilities may.
const ANCHORS: usize = 3;
const MOST_MISSES: usize = 8;
/// The first anchor's exponents with which no unit is subnormal, and no sum infinite.
const EXPONENTS: std::ops::Range<u64> = 200..2030;

/// Takes the position of a sum, that of a run, and one of the floats that it has been condensed into.
pub(crate) type Condensed<'a> = &'a mut dyn FnMut(usize, usize, f64);

/// The state of one sum, which is given all rows in their order.
#[repr(C, align(64))]
pub(crate) struct Condenser<'a> {
    /// For each anchor and lane, the units so far.
    units: [[i64; 8]; ANCHORS],
    anchors: [f64; ANCHORS],
    misses: usize,
    /// The row at which the units must be given out.
    end: usize,
    position: usize,
    run: usize,
    /// Where each run starts, and then the number of rows.
    starts: &'a [u32],
}

impl<'a> Condenser<'a> {
    pub fn new(position: usize, starts: &'a [u32]) -> Self {
        Self { units: [[0; 8]; ANCHORS], anchors: [0.0; ANCHORS], misses: 0, end: 0, position, run: 0, starts }
    }

    /// Takes the terms from `row` on, if they are of one run and suit the anchors.
    #[inline(always)]
    pub(super) fn add_quickly<R: Register, const N: usize>(&mut self, row: usize, terms: Floats<R, N>) -> bool {
        row + Floats::<R, N>::ROWS <= self.end
            && if self.misses < MOST_MISSES {
                self.add_to::<R, N, 2>(terms)
            } else {
                self.add_to::<R, N, ANCHORS>(terms)
            }
    }

    #[inline(always)]
    fn add_to<R: Register, const N: usize, const USED: usize>(&mut self, terms: Floats<R, N>) -> bool {
        let (sums, fits, remainders) = self.cut::<R, N, USED, false>(terms);
        if !fits || remainders.has_any(u64::MAX >> 1) {
            self.misses += usize::from(fits);
            return false;
        }
        self.count(sums);
        true
    }

    /// Takes any terms from `first` on.
    #[inline(always)]
    pub(super) fn add<R: Register, const N: usize>(&mut self, first: usize, terms: Floats<R, N>, give: Condensed) {
        let (mut row, last) = (first, (first + Floats::<R, N>::ROWS).min(self.starts[self.starts.len() - 1] as usize));
        while row < last {
            let is_new = row >= self.end;
            if is_new {
                self.finish(give);
                while self.starts[self.run + 1] as usize <= row {
                    self.run += 1;
                }
                self.end = (first + MOST_ROWS).min(self.starts[self.run + 1] as usize);
            }
            let rows = last.min(self.end) - row;
            let own = Floats::blend(u64::MAX >> (64 - rows) << (row - first), terms, Floats::from(0.0));
            row += rows;
            // Anchors that a large term has left behind would give all later terms a remainder.
            let mut chooses = is_new;
            let (sums, fits, remainders) = loop {
                if chooses {
                    self.finish(give);
                    self.choose_anchors(own);
                }
                let cut = self.cut::<R, N, ANCHORS, true>(own);
                if cut.1 || std::mem::replace(&mut chooses, true) {
                    break cut;
                }
            };
            if fits {
                self.count(sums);
            }
            let rest = if fits { remainders } else { own };
            let mut rows = rest.abs().test::<NOT_AT_MOST>(Floats::from(0.0));
            if rows != 0 {
                let rest = slots(rest);
                while rows != 0 {
                    give(self.position, self.run, rest[rows.trailing_zeros() as usize]);
                    rows &= rows - 1;
                }
            }
        }
    }

    /// Gives out the units so far.
    #[inline(always)]
    pub fn finish(&mut self, give: Condensed) {
        for (units, anchor) in std::mem::take(&mut self.units).iter().zip(self.anchors) {
            let total: i64 = units.iter().sum();
            let rounded = total as f64 as i64;
            for part in [rounded, total - rounded].into_iter().filter(|part| *part != 0) {
                give(self.position, self.run, part as f64 * (anchor.next_up() - anchor));
            }
        }
    }

    #[inline(always)]
    fn choose_anchors<R: Register, const N: usize>(&mut self, terms: Floats<R, N>) {
        let mut greatest = R::splat(0.0);
        for at in 0..N {
            greatest = terms.abs().0[at].max(greatest);
        }
        let greatest = slots(Floats([greatest]))[..R::LANES].iter().fold(0, |most, size| size.to_bits().max(most));
        let first = ((greatest >> FRACTION_BITS) + 1 + ROOM_BITS + SLACK_BITS).clamp(EXPONENTS.start, EXPONENTS.end);
        let one_and_a_half = |exponent: u64| f64::from_bits(exponent << FRACTION_BITS | 1 << (FRACTION_BITS - 1));
        self.anchors = std::array::from_fn(|at| one_and_a_half(first - at as u64 * (FRACTION_BITS + 1 - ROOM_BITS)));
    }

    /// Gives each anchor plus its part of all terms, whether the first has kept its exponent, and the remainders.
    /// Unless those are wanted `EXACTLY`, they show only whether they are zero.
    #[inline(always)]
    fn cut<R: Register, const N: usize, const USED: usize, const EXACTLY: bool>(
        &self,
        mut terms: Floats<R, N>,
    ) -> ([R; USED], bool, Floats<R, N>) {
        let first = R::splat(self.anchors[0]);
        let (mut sums, mut changes) = ([first; USED], R::splat(0.0));
        for (sum, anchor) in sums.iter_mut().zip(&self.anchors) {
            *sum = R::splat(*anchor);
        }
        for left in &mut terms.0 {
            for (at, sum) in sums.iter_mut().enumerate() {
                let next = sum.add(*left);
                let taken = next.sub(std::mem::replace(sum, next));
                *left = if EXACTLY || at + 1 < USED { left.sub(taken) } else { left.xor(taken) };
            }
            changes = changes.or(sums[0].xor(first));
        }
        (sums, !Floats([changes]).has_any(u64::MAX << FRACTION_BITS), terms)
    }

    #[inline(always)]
    fn count<R: Register, const USED: usize>(&mut self, sums: [R; USED]) {
        for (at, sum) in sums.iter().enumerate() {
            let less_anchor = R::splat(f64::from_bits(self.anchors[at].to_bits().wrapping_neg()));
            let units = self.units[at].as_mut_ptr().cast::<R>();
            // SAFETY: no register has more than eight lanes, the units are aligned for it, and any bits are valid in both.
            unsafe { units.write(units.read().add_bits(sum.add_bits(less_anchor))) };
        }
    }
}

/// The rows, and then zeros.
#[inline(always)]
fn slots<R: Register, const N: usize>(floats: Floats<R, N>) -> [f64; STRIP_ROWS] {
    let mut slots = [0.0; STRIP_ROWS];
    assert!(Floats::<R, N>::ROWS <= STRIP_ROWS);
    // SAFETY: there is room.
    unsafe { floats.store(slots.as_mut_ptr().cast()) };
    slots
}
