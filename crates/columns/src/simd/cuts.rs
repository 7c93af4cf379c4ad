//! Cuts floats into two integers each, which count the units of a coarse and of a fine [anchor](super::run_sum).

use super::{Simd, floats::with_floats, register::Register};

/// The most terms of one step. Its results stay in the nearest cache.
pub const STEP_ROWS: usize = 128;
/// A lane can add up so many parts on its anchor.
const CHAIN_ROWS: usize = 32;
/// The parts of a term must be at most 2 to this power.
pub const MOST_PART_BITS: u64 = 45;
/// Running totals have room before them for a register.
const MARGIN: usize = 8;

/// How terms are cut.
#[derive(Clone, Copy)]
pub struct Cutter {
    /// The coarse and the fine one.
    pub anchors: [f64; 2],
    /// The square of the greatest term that they have room for.
    pub limit: f64,
}

/// Whether the terms of a step have suited their cutter.
#[derive(Clone, Copy)]
pub struct Fit {
    /// If not, they may or may not be too large, and their parts then mean nothing.
    pub are_small: bool,
    /// See [`Cuts::remainders`].
    pub has_remainders: bool,
}

/// What the terms of a step have been cut into.
#[repr(C, align(64))]
pub struct Cuts {
    /// The bits of integers: the parts of each term side by side, or else the two rows of running totals.
    parts: [f64; 2 * (MARGIN + STEP_ROWS)],
    remainders: [f64; STEP_ROWS],
}

impl Default for Cuts {
    fn default() -> Self {
        Self { parts: [0.0; _], remainders: [0.0; _] }
    }
}

impl Cuts {
    /// The rows of a step for [`Self::accumulate`].
    #[inline(always)]
    pub fn accumulated_rows(simd: Simd) -> usize {
        STEP_ROWS.min(CHAIN_ROWS * lanes(simd))
    }

    /// Finds [the parts of each term](Self::parts).
    #[inline(always)]
    pub fn cut(&mut self, simd: Simd, cutter: Cutter, terms: &[f64]) -> Fit {
        #[inline(always)]
        fn cut<R: Register, const N: usize>(cuts: &mut Cuts, cutter: Cutter, terms: &[f64]) -> Fit {
            cuts.each::<R, false>(cutter, terms)
        }
        with_floats!(simd, cut(self, cutter, terms))
    }

    /// Finds only [the totals of their parts](Self::total_before).
    #[inline(always)]
    pub fn accumulate(&mut self, simd: Simd, cutter: Cutter, terms: &[f64]) -> Fit {
        #[inline(always)]
        fn accumulate<R: Register, const N: usize>(cuts: &mut Cuts, cutter: Cutter, terms: &[f64]) -> Fit {
            assert!(terms.len() <= CHAIN_ROWS * R::LANES);
            R::splat(cutter.anchors[0]).write(&mut cuts.parts[MARGIN - R::LANES..]);
            R::splat(cutter.anchors[1]).write(&mut cuts.parts[2 * MARGIN + STEP_ROWS - R::LANES..]);
            cuts.each::<R, true>(cutter, terms)
        }
        with_floats!(simd, accumulate(self, cutter, terms))
    }

    /// Makes all parts and totals zero.
    pub fn clear(&mut self) {
        self.parts.fill(0.0);
    }

    /// The coarse and the fine part of the term at a row of this eight.
    #[inline(always)]
    pub fn parts(&self, simd: Simd, eight: usize, row: usize) -> [i64; 2] {
        let lane = row % lanes(simd);
        let at = 16 * (eight % (STEP_ROWS / 8)) + 2 * (row - lane) + lane % 2 * lanes(simd) + lane / 2 * 2;
        [self.parts[at].to_bits() as i64, self.parts[at + 1].to_bits() as i64]
    }

    /// The sums of the parts of all terms before this row, plus numbers that are the same for the whole step. They wrap.
    #[inline(always)]
    pub fn total_before(&self, simd: Simd, row: usize) -> [i64; 2] {
        // Each lane has a total of its own, and so the latest rows have all of those.
        #[inline(always)]
        fn total<R: Register, const N: usize>(cuts: &Cuts, row: usize) -> [i64; 2] {
            let first = MARGIN + row.min(STEP_ROWS) - R::LANES;
            R::read(&cuts.parts[first..]).totals(R::read(&cuts.parts[MARGIN + STEP_ROWS + first..]))
        }
        with_floats!(simd, total(self, row))
    }

    /// Calls `take` with each of so many `rows` whose term is more than its parts, and with the difference.
    #[inline(always)]
    pub fn remainders(&self, rows: usize, mut take: impl FnMut(usize, f64)) {
        for (eight, first) in self.remainders.as_chunks::<8>().0.iter().zip((0..rows).step_by(8)) {
            if eight.iter().fold(0, |all, it| all | it.to_bits()) << 1 != 0 {
                (first..rows).zip(eight).filter(|(_, it)| **it != 0.0).for_each(|(row, it)| take(row, *it));
            }
        }
    }

    #[inline(always)]
    fn each<R: Register, const ADDS_UP: bool>(&mut self, Cutter { anchors, limit }: Cutter, terms: &[f64]) -> Fit {
        let (zero, less) = (R::splat(0.0), anchors.map(|anchor| f64::from_bits(anchor.to_bits().wrapping_neg())));
        let ([mut coarse, mut fine], mut squares, mut left_over) =
            ([R::splat(anchors[0]), R::splat(anchors[1])], [R::splat(f64::MIN_POSITIVE); 2], zero);
        assert!(terms.len() <= STEP_ROWS);
        macro_rules! take {
            ($chain:literal, $row:expr, $term:expr) => {{
                let (row, term): (usize, R) = ($row, $term);
                let with_coarse = coarse.add(term);
                let left = term.sub(with_coarse.sub(coarse));
                let with_fine = fine.add(left);
                let remainder = left.sub(with_fine.sub(fine));
                (squares[$chain], left_over) = (squares[$chain].add_square(term), left_over.or(remainder));
                let (places, values) = if ADDS_UP {
                    (coarse, fine) = (with_coarse, with_fine);
                    ([MARGIN + row, 2 * MARGIN + STEP_ROWS + row], [coarse, fine])
                } else {
                    let parts =
                        with_coarse.add_bits(R::splat(less[0])).interleave(with_fine.add_bits(R::splat(less[1])));
                    ([2 * row, 2 * row + R::LANES], parts)
                };
                // SAFETY: the register begins at a multiple of its lanes, and ends within the step.
                unsafe {
                    self.remainders.as_mut_ptr().add(row).cast::<R>().write(remainder);
                    self.parts.as_mut_ptr().add(places[0]).cast::<R>().write(values[0]);
                    self.parts.as_mut_ptr().add(places[1]).cast::<R>().write(values[1]);
                }
            }};
        }
        let (mut pairs, mut row) = (terms.chunks_exact(2 * R::LANES), 0);
        for pair in &mut pairs {
            take!(0, row, R::read(pair));
            take!(1, row + R::LANES, R::read(&pair[R::LANES..]));
            row += 2 * R::LANES;
        }
        for last in pairs.remainder().chunks(R::LANES) {
            take!(0, row, R::padded(last));
            row += R::LANES;
        }
        Fit {
            are_small: squares[0].add(squares[1]).is_below(limit),
            has_remainders: left_over.overlaps(R::splat(f64::from_bits(u64::MAX >> 1))),
        }
    }
}

#[inline(always)]
fn lanes(simd: Simd) -> usize {
    #[inline(always)]
    fn lanes<R: Register, const N: usize>() -> usize {
        R::LANES
    }
    with_floats!(simd, lanes())
}
