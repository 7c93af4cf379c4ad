//! Sorts more rows than fit in memory.
//!
//! Sorted runs are spilled in small blocks. The blocks of all runs are then read back in the order of their first rows, and
//! whatever comes before the next block's first row is in its place. So the merge is the usual sort again, for any types.

use std::sync::Arc;

use baton_columns::{Batch, Kernels, Selection};

use super::{Buckets, Direction, Order};
use crate::{Block, Result, Spill, waiting::Waiting};

/// The merge holds the rest of one block of each run, and so stays within its room for so many runs.
const BLOCKS_PER_RUN: usize = 256;

pub(crate) struct ExternalSort {
    /// Positions of columns, the most significant first.
    keys: Vec<(usize, Direction)>,
    spill: Arc<dyn Spill>,
    kernels: Kernels,
    waiting: Waiting,
    blocks: Vec<Box<dyn Block>>,
    /// The first row of each block.
    firsts: Waiting,
}

impl ExternalSort {
    pub fn new(keys: Vec<(usize, Direction)>, spill: Arc<dyn Spill>, kernels: Kernels) -> Self {
        Self { keys, spill, kernels, waiting: Waiting::default(), blocks: Vec::new(), firsts: Waiting::default() }
    }

    pub fn add(&mut self, rows: Batch) -> Result<()> {
        self.waiting.add(rows);
        if self.is_full() { self.spill_run() } else { Ok(()) }
    }

    pub fn held_bytes(&self) -> usize {
        self.waiting.sorting_bytes() + self.firsts.bytes
    }

    /// Gives all rows to `take`, in order. It may have the thread give way in between.
    pub fn finish(mut self, mut take: impl FnMut(Batch) -> Result<()>) -> Result<()> {
        self.spill_run()?;
        let Some(firsts) = self.firsts.take() else { return Ok(()) };
        let mut blocks = Vec::from_iter(std::mem::take(&mut self.blocks).into_iter().map(Some));
        let mut order = self.order(&firsts)?.into_iter().map(|block| block as usize).peekable();
        let mut left_over = 0;
        while let Some(block) = order.next() {
            self.waiting.add(blocks[block].take().expect("each is read once").load()?);
            // With very many runs, what is left over would otherwise be sorted again for each block.
            if order.peek().is_some() && (!self.is_full() || self.waiting.rows < 2 * left_over) {
                continue;
            }
            let loaded = self.waiting.rows as u32;
            order.peek().into_iter().for_each(|&next| self.waiting.add(firsts.slice(next, 1)));
            let rows = self.waiting.take().expect("no block is empty");
            let mut ready = self.order(&rows)?;
            let later = ready.split_off(ready.iter().position(|&row| row == loaded).unwrap_or(ready.len()));
            left_over = later.len().saturating_sub(1);
            if left_over > 0 {
                self.waiting.add(rows.take(&Selection::new(later[1..].to_vec())).compact());
            }
            if !ready.is_empty() {
                take(rows.take(&Selection::new(ready)).materialise())?;
            }
        }
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.waiting.sorting_bytes() >= self.spill.room_bytes() / 2
    }

    fn spill_run(&mut self) -> Result<()> {
        let Some(rows) = self.waiting.take() else { return Ok(()) };
        let mut firsts = Vec::new();
        for block in self.order(&rows)?.chunks(rows.rows().div_ceil(BLOCKS_PER_RUN)) {
            firsts.push(block[0]);
            self.blocks.push(self.spill.put(rows.take(&Selection::new(block.to_vec())).compact())?);
        }
        self.firsts.add(rows.take(&Selection::new(firsts)).compact());
        Ok(())
    }

    /// Rows that tie keep their order, so a block's first row comes after all that are loaded and no greater.
    fn order(&self, rows: &Batch) -> Result<Vec<u32>> {
        let mut order = Order::new(&Buckets::single(rows.rows()), usize::MAX, self.kernels);
        order.refine(self.keys.iter().map(|&(at, direction)| (rows.column(at).clone(), direction)))?;
        Ok(order.into_stable_rows())
    }
}

/// The keys of an order that [splits zeros](Order::split_zeros) last. Those are at the `deciding` positions of `rows`.
pub(crate) fn splitting_zeros(
    mut keys: Vec<(usize, Direction)>,
    deciding: impl IntoIterator<Item = usize>,
    rows: &Batch,
) -> Vec<(usize, Direction)> {
    let floats = deciding.into_iter().filter(|&at| baton_plan::has_floats(rows.column(at).data_type()));
    keys.extend(floats.map(|at| (at, Direction::BY_BITS)));
    keys
}
