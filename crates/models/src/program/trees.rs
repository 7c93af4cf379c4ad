//! A [`Forest`] as a step. Its sets of bits cost a little for each node, which is best for the small trees of boosting.
//! A random forest has thousands of nodes to a tree, so there each row walks down by itself. The sums are the same.

use std::{collections::HashMap, rc::Rc, sync::OnceLock};

use serde::{Deserialize, Serialize};

use super::{
    Action,
    arithmetic::{Numbers, Precision, Real},
    formulas::{Formulas, Value},
};
use crate::{
    Feature, Forest, LEAF, Library, Link, Result, Split, Test,
    builder::{Builder, Node},
};

/// A tree as a file has it. It is yet to be checked.
pub(crate) struct Tree {
    pub root: i32,
    /// The value of a leaf is its number, and the feature of a split is a position in `features`.
    pub nodes: Vec<Node>,
    pub features: Rc<[Value]>,
    /// That in which they are compared.
    pub precision: Precision,
}

/// A tree, and what its leaves add to the outputs.
pub(crate) struct Voter {
    pub tree: Rc<Tree>,
    /// If it only adds to one.
    pub output: Option<usize>,
    /// For each leaf in turn: one, or one for each output.
    pub votes: Vec<f64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Trees {
    forest: Forest,
    /// For each of its leaves, one for each output. Without them each tree adds to one output, as the forest says.
    votes: Option<Numbers>,
    #[serde(skip)]
    walks: OnceLock<Option<Walks>>,
}

impl Formulas {
    /// For each output, the sum of its votes in the order of the trees.
    pub fn trees(&mut self, voters: &[Voter], outputs: usize, precision: Precision) -> Result<Vec<Value>> {
        let precision = voters.iter().map(|voter| voter.tree.precision).fold(precision, Ord::max);
        let is_wide = voters.iter().any(|voter| voter.output.is_none());
        let (mut inputs, mut positions, mut resolved) = (Vec::new(), HashMap::new(), Vec::new());
        for Voter { tree, .. } in voters {
            self.spend(tree.nodes.len() * if is_wide { outputs.div_ceil(2) } else { 1 })?;
            let mut nodes = tree.nodes.clone();
            for node in &mut nodes {
                let Node::Split(split, left, right) = node else { continue };
                let slot = match (tree.features[split.feature as usize], &split.test) {
                    // A column of a one-hot encoding is never made.
                    (Value::Is(place, code), Test::AtMost(most)) if (0.0..1.0).contains(&f64::from_bits(*most)) => {
                        (split.test, split.takes_missing) = (Test::Among(vec![code]), false);
                        std::mem::swap(left, right);
                        place
                    }
                    (feature, _) => self.slot(feature, tree.precision)?,
                };
                split.feature = *positions.entry(slot).or_insert_with(|| {
                    inputs.push(Value::Slot(slot));
                    inputs.len() as u32 - 1
                });
            }
            resolved.push(nodes);
        }
        if inputs.is_empty() {
            inputs.push(Value::Constant(0.0));
        }

        let features = vec![Feature { name: String::new(), labels: None }; inputs.len()];
        let library = Library::OnnxTrees { is_single: precision == Precision::Single };
        let mut builder = Builder::new(library, features, if is_wide { 1 } else { outputs }, Link::Identity)?;
        let mut all_votes = Vec::new();
        for (Voter { tree, output, votes }, nodes) in voters.iter().zip(resolved) {
            let (first, node) = (builder.forest.leaves.len(), |id: i32| nodes.get(id as usize).cloned());
            builder.tree(output.filter(|_| !is_wide).unwrap_or(0), tree.root, node, |_| None)?;
            for leaf in &mut builder.forest.leaves[first..] {
                let number = std::mem::take(leaf) as usize;
                match *output {
                    Some(_) if !is_wide => *leaf = votes[number],
                    Some(own) => all_votes.extend((0..outputs).map(|at| if at == own { votes[number] } else { 0.0 })),
                    None => all_votes.extend(&votes[number * outputs..][..outputs]),
                }
            }
        }
        let votes = is_wide.then(|| Numbers::new(all_votes.into_iter(), precision));
        let trees = Trees { forest: builder.forest, votes, walks: OnceLock::new() };
        Ok(self.step(Action::Trees(trees.into()), &inputs, outputs, precision)?.map(Value::Slot).collect())
    }
}

impl Trees {
    pub fn run<T: Real>(&self, inputs: &[&[T]], outputs: &mut [Vec<T>], rows: usize) {
        let mut values = Vec::<f64>::with_capacity(inputs.len() * rows);
        inputs.iter().for_each(|input| values.extend(input[..rows].iter().map(|&it| it.into())));
        let walks = || Some(Walks::new(&self.forest)).filter(|it| self.votes.is_some() || it.are_cheaper(&self.forest));
        let sums = match self.walks.get_or_init(walks) {
            Some(walks) => self.walk(walks, &values, rows, outputs.len()),
            None => self.forest.predict(&Vec::from_iter(values.chunks(rows))).into_iter().map(T::of).collect(),
        };
        let width = outputs.len();
        for (at, output) in outputs.iter_mut().enumerate() {
            output.iter_mut().zip(sums.chunks_exact(width)).for_each(|(output, row)| *output = row[at]);
        }
    }

    /// The `width` sums of each row in turn.
    fn walk<T: Real>(&self, walks: &Walks, values: &[f64], rows: usize, width: usize) -> Vec<T> {
        let (mut sums, mut waiting, mut leaves) = (vec![T::of(0.0); rows * width], vec![[0; 2]; rows], vec![0; rows]);
        for (tree, &root) in walks.roots.iter().enumerate() {
            walks.find_leaves(root, values, &mut waiting, &mut leaves);
            let rows = sums.chunks_exact_mut(width).zip(leaves.iter().map(|leaf| (leaf & !IS_LEAF) as usize));
            if let Some(votes) = self.votes.as_ref().map(T::among) {
                for (sums, leaf) in rows {
                    sums.iter_mut().zip(&votes[leaf * width..][..width]).for_each(|(sum, &vote)| *sum = *sum + vote);
                }
            } else {
                let output = self.forest.tree_outputs.get(tree).map_or(0, |&output| usize::from(output));
                rows.for_each(|(sums, leaf)| sums[output] = sums[output] + T::of(self.forest.leaves[leaf]));
            }
        }
        sums
    }
}

/// It marks the position of a leaf, where that of a fork could be.
const IS_LEAF: u32 = 1 << 31;

#[derive(Default)]
struct Walks {
    roots: Vec<u32>,
    forks: Vec<Fork>,
    /// About how many forks a row passes in all trees.
    steps: usize,
}

/// Every split is a range of values, and NaN is outside it.
#[repr(align(32))]
struct Fork {
    least: f64,
    most: f64,
    feature: u32,
    /// For what is outside, and inside.
    next: [u32; 2],
}

impl Walks {
    fn new(forest: &Forest) -> Self {
        // The sides that lack their node, with their depths. The next is last.
        let (mut walks, mut open, mut leaves, mut steps) = (Self::default(), Vec::<(usize, usize, i32)>::new(), 0, 0.0);
        for &split in &forest.nodes {
            let (fork, parent) = (walks.forks.len(), open.pop());
            let (own, depth) =
                (if split == LEAF { leaves | IS_LEAF } else { fork as u32 }, parent.map_or(0, |it| it.2));
            match parent {
                Some((fork, side, _)) => walks.forks[fork].next[side] = own,
                None => walks.roots.push(own),
            }
            if split == LEAF {
                leaves += 1;
                continue;
            }
            let Split { feature, test, takes_missing, .. } = &forest.splits[split as usize];
            let (least, most, left) = match *test {
                Test::Among(ref codes) => (codes[0].into(), codes[0].into(), 1),
                Test::AtMost(most) => match f64::from_bits(most) {
                    most if !takes_missing => (f64::NEG_INFINITY, most, 1),
                    f64::INFINITY => (f64::NAN, f64::NAN, 0),
                    most if most.is_nan() => (f64::NEG_INFINITY, f64::INFINITY, 0),
                    most => (most.next_up(), f64::INFINITY, 0),
                },
            };
            walks.forks.push(Fork { least, most, feature: *feature, next: [0; 2] });
            open.extend([(fork, 1 - left, depth + 1), (fork, left, depth + 1)]);
            // Rows take the larger side more often than not.
            steps += 0.55_f64.powi(depth);
        }
        Self { steps: steps as usize, ..walks }
    }

    /// By rough counts of the cycles that a row takes.
    fn are_cheaper(&self, forest: &Forest) -> bool {
        let by_sets = (12 * self.forks.len() + 40 * forest.splits.len()) / 512 + 25 * forest.features.len();
        5 * self.steps < by_sets
    }

    /// Takes all rows one level down at a time. No row waits for another's load, and no branch depends on one.
    /// `waiting` is only room to work in.
    #[inline(never)]
    fn find_leaves(&self, root: u32, values: &[f64], waiting: &mut [[u32; 2]], leaves: &mut [u32]) {
        if root & IS_LEAF != 0 {
            return leaves.fill(root);
        }
        waiting.iter_mut().zip(0..).for_each(|(place, row)| *place = [row, root]);
        let (rows, mut waiting, forks) = (leaves.len(), waiting, &self.forks[..]);
        while !waiting.is_empty() {
            let mut kept = 0;
            for at in 0..waiting.len() {
                let [row, fork] = waiting[at];
                let Fork { least, most, feature, next } = &forks[fork as usize];
                let value = values[*feature as usize * rows + row as usize];
                let next = next[usize::from((*least <= value) & (value <= *most))];
                (leaves[row as usize], waiting[kept]) = (next, [row, next]);
                kept += usize::from(next & IS_LEAF == 0);
            }
            waiting = &mut waiting[..kept];
        }
    }
}
