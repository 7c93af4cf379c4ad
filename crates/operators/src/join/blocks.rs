//! A join whose right side is too large for memory, as a shard can be that has a hot key, or far larger rows than were expected.
//!
//! Left rows wait until they fill a block, and then meet each block of the right in turn. A key that is hot on the right is
//! seldom so on the left, whose shard is then small, and the right is read only once. If the left fills a block too, both sides are
//! [divided](super::divided), and each division is joined in this way.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_columns::{BATCH_ROWS, Batch, Column, Ints, Iteration};

use super::{
    JoinSpec, Matcher,
    divided::{self, Divided},
};
use crate::{
    Part, Result,
    lane::{Downstream, Operation},
    waiting::Waiting,
};

/// To read so few blocks again for each block of the left costs less than to divide both sides.
const MOST_REREAD_BLOCKS: usize = 3;

pub(super) struct BlockJoin {
    matcher: Matcher,
    right: Arc<Part>,
    block_bytes: usize,
    left: Waiting,
    /// For a right or full join: which rows of each block have had a match.
    right_matched: Vec<Vec<bool>>,
    may_divide: bool,
    /// The left rows so far, once they have filled a block.
    divided: Option<Divided>,
}

impl BlockJoin {
    pub fn new(spec: Arc<JoinSpec>, right: Arc<Part>) -> Self {
        let blocks = right.blocks();
        let block_bytes = blocks.iter().map(|block| block.bytes()).max().unwrap_or(0);
        let (matcher, right_matched) = (Matcher { spec, right_matched: Vec::new() }, vec![Vec::new(); blocks.len()]);
        let may_divide = blocks.len() > MOST_REREAD_BLOCKS && !matcher.spec.right_exprs.is_empty();
        Self { matcher, right, block_bytes, left: Waiting::default(), right_matched, may_divide, divided: None }
    }

    /// Joins each division of the `left` with that of the right.
    fn join_divisions(&self, left: Divided, mut right: Divided, next: &mut Downstream) -> Result<()> {
        let spec = &self.matcher.spec;
        self.right.blocks().iter().try_for_each(|block| right.add(&block.load()?, &spec.right_key, next))?;
        for (left, right) in left.divisions.into_iter().zip(right.divisions) {
            let own = Self::new(spec.clone(), divided::in_blocks(&self.right, right, self.block_bytes));
            let mut join = Self { block_bytes: self.block_bytes, may_divide: false, ..own };
            left.into_iter().try_for_each(|rows| join.push(rows.load()?, next))?;
            join.finish(next)?;
        }
        Ok(())
    }

    /// Puts the waiting rows away, if it divides them. Gives whether it does.
    fn divide(&mut self, next: &mut Downstream) -> Result<bool> {
        let Some(spill) = next.spill().filter(|_| self.may_divide).cloned() else { return Ok(false) };
        let divided = self.divided.get_or_insert_with(|| Divided::new(spill, self.right.blocks().len()));
        self.left.take().iter().try_for_each(|rows| divided.add(rows, &self.matcher.spec.left_key, next))?;
        Ok(true)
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
        if self.left.bytes < self.block_bytes || self.divide(next)? { Ok(()) } else { self.pass(false, next) }
    }

    fn held_bytes(&self) -> usize {
        2 * self.left.bytes + 3 * self.block_bytes
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        if self.divided.is_some()
            && self.divide(next)?
            && let Some(left) = self.divided.take()
        {
            let right = left.emptied();
            return self.join_divisions(left, right, next);
        }
        self.pass(true, next)
    }
}
