//! `DISTINCT`, which is a `GROUP BY` without calls. A row is given as soon as its key is first seen, so no key is ever
//! put together again.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use baton_columns::{Batch, Column, Iteration, Selection};

use super::{AggregateSpec, KEY_BYTES, STREAMED_GROUPS, long_bytes};
use crate::{
    Result,
    keys::{Codes, KeySet},
    lane::{Downstream, Operation},
};

/// Fewer are not worth a batch of their own.
const MANY_NULLS: usize = 256;

pub(super) struct Distinct {
    spec: Arc<AggregateSpec>,
    seen: KeySet,
    /// How many rows went into those keys.
    rows: usize,
    /// How many more rows a partial half will pass on as they are.
    passing_rows: usize,
    /// Whether all rows of the lane so far went into those keys.
    is_whole_lane: bool,
    /// About how much text, and how many lists, the keys have.
    long_bytes: usize,
}

impl Distinct {
    /// The spec must be [`AggregateSpec::is_distinct`].
    pub fn new(spec: Arc<AggregateSpec>) -> Self {
        let types: Vec<_> = spec.aggregation.keys.iter().map(|key| key.data_type.clone()).collect();
        Self {
            seen: KeySet::new(&types, spec.latest_groups(), spec.were_dense.load(Relaxed)),
            spec,
            rows: 0,
            passing_rows: 0,
            is_whole_lane: true,
            long_bytes: 0,
        }
    }

    fn add(&mut self, mut batch: Batch, next: &mut Downstream) -> Result<()> {
        self.rows += batch.rows();
        if let Some(codes) = Codes::of(batch.columns(), batch.rows()) {
            let used = Codes::used(&codes.tally());
            batch = Batch::new(codes.keys(&used), used.len());
        }
        let new = self.seen.insert(batch.columns(), batch.rows())?;
        self.long_bytes += long_bytes(batch.columns(), new.len());
        if let Some(passing_rows) = self.spec.verdict(self.seen.len(), self.rows, self.held_bytes()) {
            self.forget();
            self.passing_rows = passing_rows;
        }
        next.emit(if new.len() == batch.rows() { batch } else { batch.take(&Selection::new(new)) })
    }

    fn forget(&mut self) {
        if self.rows > 0 {
            self.spec.remember(self.seen.len(), self.rows, self.seen.is_scattered());
            self.spec.were_dense.store(self.seen.is_dense(), Relaxed);
            *self = Self { is_whole_lane: false, ..Self::new(self.spec.clone()) };
        }
    }
}

impl Operation for Distinct {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.values.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        let (spec, rows, held_bytes) = (self.spec.clone(), batch.rows(), self.held_bytes());
        spec.each_piece(batch, next.iteration, |keys| {
            if keys.rows() < rows {
                next.reserve(self.held_bytes().saturating_sub(held_bytes))?;
            }
            self.merge(keys, next)
        })
    }

    fn merge(&mut self, mut batch: Batch, next: &mut Downstream) -> Result<()> {
        if self.passing_rows > 0 {
            self.passing_rows = self.passing_rows.saturating_sub(batch.rows());
            return next.emit(batch);
        }
        // In `count(DISTINCT CASE WHEN ... END)` most rows have no value, and those have few keys.
        if let Some((last, others)) = batch.columns().split_last().filter(|(last, _)| last.as_constant().is_none())
            && let Some(valid) = last.nulls().filter(|nulls| nulls.null_count() > MANY_NULLS.max(nulls.len() / 2))
        {
            let without = Selection::from_mask(&!valid.inner());
            let keys =
                others.iter().map(|key| key.take(&without)).chain([Column::null(last.data_type(), without.rows())]);
            self.add(Batch::new(keys.collect(), without.rows()), next)?;
            batch = batch.filter(valid.inner());
        }
        if batch.rows() == 0 { Ok(()) } else { self.add(batch, next) }
    }

    fn held_bytes(&self) -> usize {
        let (bytes, in_tables) = self.seen.size();
        bytes + KEY_BYTES * in_tables + self.long_bytes
    }

    fn punctuate(&mut self, _: &mut Downstream) -> Result<bool> {
        if self.spec.is_streaming && self.seen.len() >= STREAMED_GROUPS {
            self.forget();
        }
        Ok(self.spec.is_streaming)
    }

    fn finish(&mut self, _: &mut Downstream) -> Result<()> {
        if let Some(trials) = self.spec.lane_trials().filter(|_| self.is_whole_lane) {
            trials.end_lane(self.seen.len(), self.rows);
        }
        self.forget();
        Ok(())
    }
}
