//! Takes a block of rows through the trees as sets of bits, so that no branch depends on a row.
//!
//! Each split is tested once for the block. A walk of a tree then divides the block's rows until each leaf has its own, and
//! notes the leaves' numbers one bit at a time. Last, each row adds the leaf with its number.

use std::array::from_fn;

use crate::{Forest, LEAF, Library, Link, Split, Test};

const WORDS: usize = 8;
const BLOCK: usize = 64 * WORDS;
/// LightGBM takes what is no farther from zero for zero.
const TINY: f64 = 1e-35_f32 as f64;

/// Some of a block's rows.
type Rows = [u64; WORDS];

/// The eight bits of each byte, as the lowest of eight 16-bit numbers.
static SPREAD: [u128; 256] = {
    let (mut table, mut at) = ([0; 256], 0);
    while at < 256 * 8 {
        table[at / 8] |= ((at as u128 / 8) >> (at % 8) & 1) << (16 * (at % 8));
        at += 1;
    }
    table
};

impl Forest {
    /// The prediction for each row. There is a column for each feature, with codes for categories and NaN for what is missing.
    pub fn predict(&self, columns: &[impl AsRef<[f64]>]) -> Vec<f64> {
        let rows = columns[0].as_ref().len();
        let (mut predictions, mut block) = (Vec::with_capacity(rows), vec![[0.0; BLOCK]; columns.len()]);
        let mut lefts = Vec::with_capacity(self.splits.len());
        for first in (0..rows).step_by(BLOCK) {
            let count = BLOCK.min(rows - first);
            for (values, column) in block.iter_mut().zip(columns) {
                for (value, &given) in values.iter_mut().zip(&column.as_ref()[first..]) {
                    *value = match self.library {
                        Library::LightGbm if given.abs() <= TINY => 0.0,
                        Library::LightGbm => given,
                        Library::XgBoost => f64::from(given as f32),
                    };
                }
            }
            lefts.clear();
            lefts.extend(self.splits.iter().map(|split| split.lefts(&block[split.feature as usize][..count])));
            let sums = match self.library {
                Library::LightGbm => self.sums(&lefts, count, self.base, |sum, leaf| sum + leaf),
                Library::XgBoost => {
                    self.sums(&lefts, count, self.base as f32, |sum, leaf| sum + leaf as f32).map(f64::from)
                }
            };
            predictions.extend(sums[..count].iter().map(|sum| self.output(sum / self.divisor)));
        }
        predictions
    }

    fn sums<T: Copy>(&self, lefts: &[Rows], count: usize, base: T, add: impl Fn(T, f64) -> T) -> [T; BLOCK] {
        let (mut sums, mut leaves, mut waiting) = ([base; BLOCK], &self.leaves[..], Vec::new());
        // For each bit of a leaf's number, the rows whose leaf has it.
        let (mut planes, mut leaf, mut rows) = ([[0; WORDS]; 16], 0_usize, [u64::MAX; WORDS]);
        for &node in &self.nodes {
            if node != LEAF {
                let left = &lefts[node as usize];
                waiting.push(from_fn(|word| rows[word] & !left[word]));
                rows = from_fn(|word| rows[word] & left[word]);
                continue;
            }
            let mut bits = leaf;
            while bits != 0 {
                let plane: &mut Rows = &mut planes[bits.trailing_zeros() as usize];
                (*plane, bits) = (from_fn(|word| plane[word] | rows[word]), bits & (bits - 1));
            }
            if let Some(next) = waiting.pop() {
                (rows, leaf) = (next, leaf + 1);
                continue;
            }
            let used = &mut planes[..(usize::BITS - leaf.leading_zeros()) as usize];
            for (byte, sums) in sums.as_chunks_mut::<8>().0[..count.div_ceil(8)].iter_mut().enumerate() {
                let spread = |plane: &Rows| SPREAD[usize::from((plane[byte / 8] >> (byte % 8 * 8)) as u8)];
                let numbers = used.iter().rfold(0, |numbers, plane| numbers << 1 | spread(plane));
                *sums = from_fn(|row| add(sums[row], leaves[usize::from((numbers >> (16 * row)) as u16)]));
            }
            used.fill([0; WORDS]);
            (leaves, leaf, rows) = (&leaves[leaf + 1..], 0, [u64::MAX; WORDS]);
        }
        sums
    }

    fn output(&self, sum: f64) -> f64 {
        let output = match self.link {
            Link::Identity => sum,
            Link::Sigmoid(steepness) => 1.0 / (1.0 + libm::exp(-steepness * sum)),
            Link::Exp => libm::exp(sum),
            Link::Softplus => libm::log1p(libm::exp(sum)),
            Link::SignedSquare => sum * sum.abs(),
            Link::Step => f64::from(sum > 0.0),
        };
        if self.library == Library::XgBoost { f64::from(output as f32) } else { output }
    }
}

impl Split {
    fn lefts(&self, values: &[f64]) -> Rows {
        let is_missing = |value: f64| value.is_nan() || (self.is_zero_missing && value == 0.0);
        let unless_missing = |value, holds| if is_missing(value) { self.takes_missing } else { holds };
        match &self.test {
            &Test::AtMost(bits) => match (f64::from_bits(bits), self.is_zero_missing, self.takes_missing) {
                (most, false, false) => rows_where(values, |value| value <= most),
                (most, false, true) => rows_where(values, |value| value > most).map(|rights| !rights),
                (most, true, _) => rows_where(values, |value| unless_missing(value, value <= most)),
            },
            Test::Among(codes) => {
                let small = codes.iter().take_while(|&&code| code < 128).fold(0_u128, |bits, code| bits | 1 << code);
                let has =
                    |code: u32| if code < 128 { small >> code & 1 == 1 } else { codes.binary_search(&code).is_ok() };
                rows_where(values, |value| unless_missing(value, (value > -1.0) & has(value as u32)))
            }
        }
    }
}

#[inline(always)]
fn rows_where(values: &[f64], holds: impl Fn(f64) -> bool) -> Rows {
    // The product has the lowest bit of each of eight bytes in its top byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    let mut bytes = [0_u8; BLOCK];
    bytes.iter_mut().zip(values).for_each(|(byte, &value)| *byte = holds(value).into());
    let eights = bytes.as_chunks::<8>().0;
    from_fn(|word| {
        u64::from_le_bytes(from_fn(|at| (u64::from_le_bytes(eights[8 * word + at]).wrapping_mul(GATHER) >> 56) as u8))
    })
}
