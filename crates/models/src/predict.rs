//! Takes a block of rows through the trees as sets of bits, so that no branch depends on a row or on a tree's shape.
//!
//! A tree's leaves are numbered from left to right. Each node gives, in one step, the rows whose leaf is on its right side
//! or beyond. Those sets make up the bits of each row's number. Last, each row adds the leaf with its number.

use std::{array::from_fn, ops::Range};

use crate::{Feature, Forest, LEAF, Library, Link, splits::Splits};

const WORDS: usize = 8;
pub(crate) const BLOCK: usize = 64 * WORDS;
/// LightGBM takes what is no farther from zero for zero.
const TINY: f64 = 1e-35_f32 as f64;

/// Some of a block's rows.
pub(crate) type Rows = [u64; WORDS];
pub(crate) const NONE: Rows = [0; WORDS];
pub(crate) const ALL: Rows = [u64::MAX; WORDS];

/// A forest as it is run.
#[derive(Clone)]
pub(crate) struct Prepared {
    by_feature: Vec<Splits>,
    by_output: Vec<Vec<Tree>>,
}

#[derive(Clone)]
struct Tree {
    /// A node comes before those below it.
    nodes: Vec<Node>,
    /// Among the forest's. It has one more leaf than nodes.
    first_leaf: usize,
}

/// It has the leaves from `first` up to `end`, of which those from `middle` on are on its right.
#[derive(Clone, Copy)]
struct Node {
    split: u32,
    first: u32,
    middle: u32,
    end: u32,
}

impl Prepared {
    fn new(forest: &Forest) -> Self {
        let (mut by_output, mut outputs) = (vec![Vec::new(); forest.outputs()], forest.tree_outputs.iter());
        let (mut nodes, mut open, mut leaves, mut first_leaf) = (Vec::new(), Vec::new(), 0, 0);
        for &split in &forest.nodes {
            if split != LEAF {
                open.push(nodes.len());
                nodes.push(Node { split, first: leaves, middle: 0, end: 0 });
                continue;
            }
            leaves += 1;
            while let Some(node) = open.pop_if(|node| nodes[*node].middle > 0) {
                nodes[node].end = leaves;
            }
            if let Some(&node) = open.last() {
                nodes[node].middle = leaves;
            } else {
                let output = outputs.next().map_or(0, |&output| usize::from(output));
                by_output[output].push(Tree { nodes: std::mem::take(&mut nodes), first_leaf });
                (first_leaf, leaves) = (first_leaf + leaves as usize, 0);
            }
        }
        Self { by_feature: Splits::by_feature(forest), by_output }
    }
}

impl Forest {
    /// The outputs of each row in turn. There is a column for each feature, with codes for categories and NaN for what is missing.
    ///
    /// It must not be generic, or it would be compiled with its caller, which is built for size.
    pub fn predict(&self, columns: &[&[f64]]) -> Vec<f64> {
        if let Library::Onnx(program) = &self.library {
            return program.program().run(columns, 0);
        }
        let is_single = self.library.is_xgboost() || matches!(self.library, Library::OnnxTrees { is_single: true });
        let (by_output, outputs) = (&self.prepared().by_output, self.outputs());
        let mut predictions = vec![0.0; columns[0].len() * outputs];
        self.each_block(columns, |rows, lefts| {
            let (count, block) = (rows.len(), &mut predictions[rows.start * outputs..rows.end * outputs]);
            for (output, (trees, base)) in by_output.iter().zip(self.bases()).enumerate() {
                let sums = match is_single {
                    false => self.sums(trees, lefts, count, base, |sum, leaf| sum + leaf),
                    true => self.sums(trees, lefts, count, base as f32, |sum, leaf| sum + leaf as f32).map(f64::from),
                };
                block.chunks_exact_mut(outputs).zip(sums).for_each(|(row, sum)| row[output] = sum / self.divisor);
            }
            block.chunks_exact_mut(outputs).for_each(|row| self.apply_link(row));
        });
        predictions
    }

    /// Each row's [score](Self::has_score) alone.
    pub fn scores(&self, columns: &[&[f64]]) -> Vec<f64> {
        match &self.library {
            Library::Onnx(program) => program.program().run(columns, self.outputs() - 1),
            _ => self.predict(columns),
        }
    }

    fn prepared(&self) -> &Prepared {
        self.prepared.get_or_init(|| Prepared::new(self))
    }

    /// Gives `visit` each block's rows, and those of them that go left at each split.
    pub(crate) fn each_block(&self, columns: &[&[f64]], mut visit: impl FnMut(Range<usize>, &[Rows])) {
        let (by_feature, rows) = (&self.prepared().by_feature, columns[0].len());
        let (mut values, mut sets, mut lefts) = (Vec::new(), Vec::new(), vec![NONE; self.splits.len()]);
        for block in (0..rows).step_by(BLOCK).map(|first| first..rows.min(first + BLOCK)) {
            for ((splits, column), feature) in by_feature.iter().zip(columns).zip(&self.features) {
                values.clear();
                values.extend(column[block.clone()].iter().map(|&given| self.as_compared(given, feature)));
                splits.find_lefts(&self.splits, &values, &mut sets, &mut lefts);
            }
            visit(block, &lefts);
        }
    }

    #[inline(always)]
    fn as_compared(&self, given: f64, feature: &Feature) -> f64 {
        match self.library {
            Library::OnnxTrees { .. } => given,
            _ if !self.library.is_xgboost() => {
                if given.abs() <= TINY {
                    0.0
                } else {
                    given
                }
            }
            Library::XgBoostMarked { missing, .. } if given as f32 == missing => f64::NAN,
            // LightGBM cuts -0.5 to the code 0.
            _ if feature.labels.is_some() && (given as f32) < 0.0 => -1.0,
            _ => f64::from(given as f32),
        }
    }

    fn sums<T: Copy>(
        &self,
        trees: &[Tree],
        lefts: &[Rows],
        count: usize,
        base: T,
        add: impl Fn(T, f64) -> T,
    ) -> [T; BLOCK] {
        let mut sums = [base; BLOCK];
        // For each leaf, the rows that have it or a later one.
        let mut from = vec![ALL; trees.iter().map(|tree| tree.nodes.len()).max().unwrap_or(0) + 2];
        for Tree { nodes, first_leaf } in trees {
            let leaves = &self.leaves[*first_leaf..][..nodes.len() + 1];
            from[leaves.len()] = NONE;
            // For each bit, the rows whose leaf has it. At first that is in the Gray code, where neighbours differ in one.
            let mut planes = [NONE; 16];
            for &Node { split, first, middle, end } in nodes {
                let (within, after, left) = (from[first as usize], from[end as usize], lefts[split as usize]);
                let right: Rows = from_fn(|word| after[word] | within[word] & !left[word]);
                let plane = &mut planes[middle.trailing_zeros() as usize];
                (from[middle as usize], *plane) = (right, from_fn(|word| plane[word] ^ right[word]));
            }
            for bit in (0..nodes.len().checked_ilog2().unwrap_or(0) as usize).rev() {
                planes[bit] = from_fn(|word| planes[bit][word] ^ planes[bit + 1][word]);
            }
            let ([low, high], sums) = (planes.as_chunks().0, &mut sums[..count.next_multiple_of(64)]) else {
                unreachable!("a leaf's number has two bytes")
            };
            let low = bytes_of(low);
            if leaves.len() <= 256 {
                each_row(sums, |sum, row| add(sum, leaves[row.of(&low)]));
            } else {
                let high = bytes_of(high);
                each_row(sums, |sum, row| add(sum, leaves[row.of(&high) << 8 | row.of(&low)]));
            }
        }
        sums
    }

    /// Turns a row's sums into its outputs.
    fn apply_link(&self, row: &mut [f64]) {
        if let Link::Softmax = self.link {
            let greatest = row.iter().copied().fold(f64::MIN, f64::max);
            row.iter_mut().for_each(|sum| *sum = libm::exp(*sum - greatest));
            let total: f64 = row.iter().sum();
            row.iter_mut().for_each(|share| *share /= total);
        }
        row.iter_mut().for_each(|sum| *sum = self.output(*sum));
    }

    fn output(&self, sum: f64) -> f64 {
        let output = match self.link {
            Link::Identity | Link::Softmax => sum,
            Link::Sigmoid(steepness) => 1.0 / (1.0 + libm::exp(-steepness * sum)),
            Link::Exp => libm::exp(sum),
            Link::Softplus => libm::log1p(libm::exp(sum)),
            Link::SignedSquare => sum * sum.abs(),
            Link::Step => f64::from(sum > 0.0),
        };
        if self.library.is_xgboost() { f64::from(output as f32) } else { output }
    }
}

/// A byte for each row, by the three parts of a [`Row`].
type Bytes = [[[u8; 8]; WORDS]; 8];

/// Where a row is in a set.
#[derive(Clone, Copy)]
struct Row {
    bit: usize,
    word: usize,
    byte: usize,
}

impl Row {
    #[inline(always)]
    fn of(self, bytes: &Bytes) -> usize {
        bytes[self.bit][self.word][self.byte].into()
    }
}

#[inline(always)]
fn each_row<T: Copy>(sums: &mut [T], step: impl Fn(T, Row) -> T) {
    for (word, sums) in (0..WORDS).zip(sums.as_chunks_mut::<64>().0) {
        for (byte, sums) in sums.as_chunks_mut::<8>().0.iter_mut().enumerate() {
            *sums = from_fn(|bit| step(sums[bit], Row { bit, word, byte }));
        }
    }
}

/// From the rows that have each bit of their byte. It transposes squares of eight bits by eight.
#[inline(never)]
fn bytes_of(planes: &[Rows; 8]) -> Bytes {
    let mut bytes = [[[0; 8]; WORDS]; 8];
    for word in 0..WORDS {
        let mut words: [u64; 8] = from_fn(|bit| planes[bit][word]);
        swap_bits(&mut words, 1, 0x5555_5555_5555_5555, [0, 2, 4, 6]);
        swap_bits(&mut words, 2, 0x3333_3333_3333_3333, [0, 1, 4, 5]);
        swap_bits(&mut words, 4, 0x0f0f_0f0f_0f0f_0f0f, [0, 1, 2, 3]);
        (0..8).for_each(|bit| bytes[bit][word] = words[bit].to_le_bytes());
    }
    bytes
}

#[inline(always)]
fn swap_bits(words: &mut [u64; 8], distance: usize, mask: u64, lows: [usize; 4]) {
    for low in lows {
        let moved = (words[low] >> distance ^ words[low + distance]) & mask;
        words[low] ^= moved << distance;
        words[low + distance] ^= moved;
    }
}
