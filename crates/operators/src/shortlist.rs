//! Keeps the rows that may be among the first few of their group, and forgets the others as early as it can.

use std::sync::Arc;

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Int, Ints, Iteration, Kernels, Selection, with_ints};
use baton_plan::{Expr, SortKey};

use crate::{
    Result,
    keys::{Id, KeyTable},
    lane::{Downstream, Operation},
    order::{Buckets, Direction, Order, fixed_ordinals},
    waiting::Waiting,
};

/// Fewer candidates than this are not worth a sort before the end.
const FEW_ROWS: usize = 4096;
/// The operator gives its candidates and starts afresh when it has kept this many.
const MOST_KEPT_ROWS: usize = 16 * BATCH_ROWS;

pub(crate) struct ShortlistSpec {
    /// The keys, then the values of the order.
    pub values: Evaluator,
    key_types: Vec<DataType>,
    pub directions: Vec<Direction>,
    limit: usize,
    pub kernels: Kernels,
}

impl ShortlistSpec {
    pub fn new(keys: &[Expr], order_by: &[SortKey], limit: usize, kernels: Kernels) -> Self {
        let values: Vec<Expr> = keys.iter().chain(order_by.iter().map(|key| &key.value)).cloned().collect();
        Self {
            values: Evaluator::with_kernels(&values, kernels),
            key_types: keys.iter().map(|key| key.data_type.clone()).collect(),
            directions: order_by.iter().map(Direction::of).collect(),
            limit,
            kernels,
        }
    }
}

pub(crate) struct Shortlist {
    spec: Arc<ShortlistSpec>,
    groups: KeyTable,
    /// The input's columns, and then each row's group.
    candidates: Waiting,
    /// How many candidates the last pruning left.
    kept_rows: usize,
    /// For each group, the greatest [`standings`] with which a row still has a chance.
    bars: Vec<i64>,
}

impl Shortlist {
    pub fn new(spec: Arc<ShortlistSpec>) -> Self {
        let groups = KeyTable::new(&spec.key_types, spec.kernels);
        Self { spec, groups, candidates: Waiting::default(), kept_rows: 0, bars: Vec::new() }
    }

    pub fn add(&mut self, batch: Batch, iteration: &Iteration) -> Result<()> {
        let values = self.spec.values.evaluate(&batch, iteration)?;
        let (keys, order) = values.split_at(self.spec.key_types.len());
        let groups = self.groups.insert(keys, batch.rows())?;
        self.bars.resize(self.groups.len(), i64::MAX);
        let has_chance = self.standings(order).map(|standings| {
            BooleanBuffer::collect_bool(batch.rows(), |row| standings[row] <= self.bars[groups[row] as usize])
        });
        let groups = Ints::new(groups.into_iter().map(|group| group as i32).collect::<Vec<_>>());
        let columns = batch.columns().iter().cloned().chain([Column::from_ints(DataType::Int32, groups, None)]);
        let mut batch = Batch::new(columns.collect(), batch.rows());
        if let Some(has_chance) = has_chance {
            batch = batch.filter(&has_chance);
        }
        // Pruning the new rows by themselves saves copying all their columns.
        if batch.rows() >= FEW_ROWS.max(self.spec.limit.saturating_mul(4 * self.groups.len())) {
            batch = self.prune(&batch, iteration)?;
        }
        if batch.rows() > 0 {
            self.candidates.add(batch);
        }
        if self.candidates.rows >= FEW_ROWS + 2 * self.kept_rows.max(self.spec.limit.min(u32::MAX as usize))
            && let Some(candidates) = self.candidates.take()
        {
            let kept = self.prune(&candidates, iteration)?;
            self.kept_rows = kept.rows();
            self.candidates.add(kept);
        }
        Ok(())
    }

    /// The candidates, without their groups. It starts afresh.
    pub fn take(&mut self, iteration: &Iteration) -> Result<Option<Batch>> {
        let Some(mut batch) = self.candidates.take() else { return Ok(None) };
        if batch.rows() > self.kept_rows.max(self.spec.limit) {
            batch = self.prune(&batch, iteration)?;
        }
        *self = Self::new(self.spec.clone());
        let (_, columns) = batch.columns().split_last().expect("a candidate has a group");
        Ok(Some(Batch::new(columns.to_vec(), batch.rows())))
    }

    /// The first rows of each group, and those that tie with them. Tightens the bars.
    fn prune(&mut self, candidates: &Batch, iteration: &Iteration) -> Result<Batch> {
        let (limit, values) = (self.spec.limit, self.spec.values.evaluate(candidates, iteration)?);
        let values = &values[self.spec.key_types.len()..];
        let groups = candidates.columns().last().and_then(Column::ints).expect("a candidate has a group");
        let groups: Vec<Id> = with_ints!(groups, |groups| groups.iter().map(|group| group.wide() as Id).collect());
        let buckets = Buckets::new(&groups, self.groups.len());
        let mut order = Order::new(&buckets, limit, self.spec.kernels);
        order.refine(values.iter().zip(self.spec.directions.iter().copied()))?;
        let (is_tied, rows, standings) = (order.is_tied(), order.into_rows(), self.standings(values));
        let mut kept = Vec::new();
        for (ends, bar) in buckets.starts.windows(2).zip(&mut self.bars) {
            let (start, end) = (ends[0] as usize, ends[1] as usize);
            let count = (end - start).min(limit);
            let tied = is_tied[start + count..end].iter().take_while(|&&is_tied| is_tied).count();
            kept.extend_from_slice(&rows[start..start + count + tied]);
            if let Some(standings) = standings.as_ref().filter(|_| count == limit && limit > 0) {
                *bar = standings[rows[start + count - 1] as usize].min(*bar);
            }
        }
        Ok(candidates.take(&Selection::new(kept)))
    }

    /// A number for each row that never falls along the order, and means the same in every batch.
    fn standings(&self, order: &[Column]) -> Option<Vec<i64>> {
        let (column, direction) = order.first().zip(self.spec.directions.first())?;
        let ordinals = fixed_ordinals(column, *direction).filter(|_| self.spec.kernels == Kernels::Fast)?;
        let flip = if direction.descending { -1 } else { 0 };
        let mut standings: Vec<i64> =
            with_ints!(ordinals, |slots| slots.iter().map(|slot| slot.wide() ^ flip).collect());
        if let Some(nulls) = column.nulls() {
            let null = if direction.nulls_first { i64::MIN } else { i64::MAX };
            (!nulls.inner()).set_indices().for_each(|row| standings[row] = null);
        }
        Some(standings)
    }
}

impl Operation for Shortlist {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.values.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        self.add(batch, next.iteration)?;
        if self.kept_rows >= MOST_KEPT_ROWS { self.finish(next) } else { Ok(()) }
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.take(next.iteration)?.map_or(Ok(()), |batch| next.emit(batch))
    }
}
