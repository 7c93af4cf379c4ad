//! Makes a [`Forest`] of trees as a file has them, and checks that they are trees.

use std::collections::{HashMap, HashSet};

use crate::{Feature, Forest, LEAF, Library, Link, Result, Split};

pub(crate) const MAX_FEATURES: usize = 4096;
/// The number of a leaf must fit 16 bits.
const MAX_LEAVES_OF_A_TREE: usize = 1 << 16;
/// A model goes to every worker with its run's submission.
pub(crate) const MAX_LEAVES: usize = 1 << 19;
const MAX_CATEGORIES: usize = 1 << 22;
pub(crate) const MAX_OUTPUTS: usize = 1024;

#[derive(Clone)]
pub(crate) enum Node {
    Leaf(f64),
    /// With its left and right sides.
    Split(Split, i32, i32),
}

pub(crate) struct Builder {
    pub forest: Forest,
    positions: HashMap<Split, u32>,
    categories: usize,
}

pub(crate) fn damaged(part: impl std::fmt::Display) -> String {
    format!("is damaged or cut off: {part:.200}")
}

impl Builder {
    pub fn new(library: Library, features: Vec<Feature>, outputs: usize, link: Link) -> Result<Self> {
        if !(1..=MAX_FEATURES).contains(&features.len()) {
            return Err(format!("must have from 1 to {MAX_FEATURES} features"));
        } else if !(1..=MAX_OUTPUTS).contains(&outputs) {
            return Err(format!("must have from 1 to {MAX_OUTPUTS} outputs"));
        }
        let (digest, splits, nodes, leaves, covers, tree_outputs, prepared, paths) = Default::default();
        let (base, further_bases, divisor) = (0.0, vec![0.0; outputs - 1], 1.0);
        let forest = Forest {
            digest,
            features,
            library,
            splits,
            nodes,
            leaves,
            covers,
            tree_outputs,
            base,
            further_bases,
            divisor,
            link,
            prepared,
            paths,
        };
        Ok(Self { forest, positions: HashMap::new(), categories: 0 })
    }

    /// To be called before sets with so many categories are made.
    pub fn count_categories(&mut self, count: usize) -> Result<()> {
        self.categories += count;
        (self.categories <= MAX_CATEGORIES)
            .then_some(())
            .ok_or(format!("names over {MAX_CATEGORIES} categories in its splits"))
    }

    /// Adds a tree to an output. `node` gives `None` for one that is not there, and `cover` for one that has none.
    pub fn tree(
        &mut self,
        output: usize,
        root: i32,
        mut node: impl FnMut(i32) -> Option<Node>,
        cover: impl Fn(i32) -> Option<f64>,
    ) -> Result<()> {
        match self.forest.outputs() {
            outputs if output >= outputs => return Err(damaged("a tree is of none of its outputs")),
            1 => {}
            _ => self.forest.tree_outputs.push(output as u16),
        }
        let Forest { features, splits, nodes, leaves, covers, .. } = &mut self.forest;
        let (mut waiting, mut seen, first_leaf) = (vec![root], HashSet::new(), leaves.len());
        while let Some(id) = waiting.pop() {
            covers.extend(cover(id));
            match seen.insert(id).then(|| node(id)).flatten() {
                Some(Node::Leaf(value)) => {
                    nodes.push(LEAF);
                    leaves.push(value);
                }
                Some(Node::Split(split, left, right)) if (split.feature as usize) < features.len() => {
                    nodes.push(*self.positions.entry(split).or_insert_with_key(|split| {
                        splits.push(split.clone());
                        splits.len() as u32 - 1
                    }));
                    waiting.extend([right, left]);
                }
                _ => return Err(damaged("a tree's nodes do not fit together")),
            }
        }
        if leaves.len() > MAX_LEAVES || leaves.len() - first_leaf > MAX_LEAVES_OF_A_TREE {
            return Err(format!("has over {MAX_LEAVES} leaves, or over {MAX_LEAVES_OF_A_TREE} in one tree"));
        }
        Ok(())
    }
}
