//! A join whose right side is too large for memory, as a shard with a hot key can be. No hash would part its rows.
//!
//! Left rows wait until they fill a block, and then meet each block of the right in turn. A key that is hot on the right is
//! seldom so on the left, whose shard is then small, and the right is read only once or twice.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_columns::{BATCH_ROWS, Batch, Column, Ints, Iteration};

use super::{JoinSpec, Matcher};
use crate::{
    Part, Result,
    lane::{Downstream, Operation},
    waiting::Waiting,
};

pub(super) struct BlockJoin {
    matcher: Matcher,
    right: Arc<Part>,
    block_bytes: usize,
    left: Waiting,
    /// For a right or full join: which rows of each block have had a match.
    right_matched: Vec<Vec<bool>>,
}

impl BlockJoin {
    pub fn new(spec: Arc<JoinSpec>, right: Arc<Part>) -> Self {
        let blocks = right.blocks();
        let block_bytes = blocks.iter().map(|block| block.bytes()).max().unwrap_or(0);
        let (matcher, right_matched) = (Matcher { spec, right_matched: Vec::new() }, vec![Vec::new(); blocks.len()]);
        Self { matcher, right, block_bytes, left: Waiting::default(), right_matched }
    }

    /// The last pass is made even without left rows, as a key that cannot be computed must fail.
    fn pass(&mut self, is_last: bool, next: &mut Downstream) -> Result<()> {
        let (spec, right, all) = (self.matcher.spec.clone(), self.right.clone(), self.left.take());
        let mut pieces = Vec::new();
        for left in all.into_iter().flat_map(|all| all.cut(BATCH_ROWS, Batch::rows)) {
            spec.left_key.each_piece(&left, next.iteration, |left, key| {
                pieces.push((vec![false; left.rows()], left, key));
                Ok(())
            })?;
        }
        for (block, right_matched) in right.blocks().iter().zip(&mut self.right_matched) {
            next.reserve(0)?;
            let rows = block.load()?;
            let numbers = Ints::new(Vec::from_iter(0..rows.rows() as i32));
            let numbered = [rows.columns(), &[Column::from_ints(DataType::Int32, numbers, None)]].concat();
            let mut index = spec.index(&Batch::new(numbered, rows.rows()), next.iteration)?;
            let numbers = index.rows.column(rows.columns().len()).clone();
            index.rows = index.rows.project(&Vec::from_iter(0..rows.columns().len()));

            self.matcher.right_matched = vec![false; if spec.keeps_right() { rows.rows() } else { 0 }];
            for (left_matched, left, key) in &mut pieces {
                let ids = index.keys.find(key.columns(), left.rows(), spec.nulls_match)?;
                self.matcher.try_matches(left, &index, &ids, left_matched, next)?;
            }
            if spec.keeps_right() {
                right_matched.resize(rows.rows(), false);
                let numbers = numbers.ints().expect("they are integers").to_buffer::<i32>();
                let found = numbers.iter().zip(&self.matcher.right_matched);
                found.for_each(|(&row, &has_match)| right_matched[row as usize] |= has_match);
                if is_last {
                    self.matcher.emit_right(&rows, right_matched, next)?;
                }
            }
        }
        pieces.into_iter().try_for_each(|(matched, left, _)| self.matcher.emit_left(left, matched.into(), next))
    }
}

impl Operation for BlockJoin {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.matcher.spec.bind(iteration)
    }

    fn push(&mut self, left: Batch, next: &mut Downstream) -> Result<()> {
        self.left.add(left);
        if self.left.bytes < self.block_bytes { Ok(()) } else { self.pass(false, next) }
    }

    fn held_bytes(&self) -> usize {
        2 * self.left.bytes + 3 * self.block_bytes
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.pass(true, next)
    }
}
