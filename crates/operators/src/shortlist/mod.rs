//! Keeps the rows that may be among the first few of their group, and forgets the others as early as it can.

use std::sync::Arc;

use arrow::{
    array::{AsArray, BooleanBufferBuilder},
    buffer::BooleanBuffer,
    compute,
    datatypes::{DataType, Int64Type},
};
use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Int, Iteration, Kernels, with_ints};
use baton_plan::{Expr, Limit, SortKey};

use crate::{
    Result,
    keys::{Id, KeyTable},
    lane::{Downstream, Operation},
    order::{Buckets, Direction, Order, fixed_ordinals},
};

/// Fewer candidates than this are not worth a sort before the end.
const FEW_ROWS: usize = 4096;
/// The operator gives its candidates and starts afresh when it has kept this many.
const MOST_KEPT_ROWS: usize = 16 * BATCH_ROWS;
/// Each unread piece keeps a whole batch alive.
const MOST_UNREAD_PIECES: usize = 8;

pub(crate) struct ShortlistSpec {
    /// The keys, then the values of the order.
    pub values: Evaluator,
    key_types: Vec<DataType>,
    pub directions: Vec<Direction>,
    limit: Limit,
    pub kernels: Kernels,
}

impl ShortlistSpec {
    pub fn new(keys: &[Expr], order_by: &[SortKey], limit: Limit, kernels: Kernels) -> Self {
        let values: Vec<Expr> = keys.iter().chain(order_by.iter().map(|key| &key.value)).cloned().collect();
        Self {
            values: Evaluator::with_kernels(&values, kernels),
            key_types: keys.iter().map(|key| key.data_type.clone()).collect(),
            directions: order_by.iter().map(Direction::of).collect(),
            limit,
            kernels,
        }
    }

    fn limit(&self, iteration: &Iteration) -> usize {
        match self.limit {
            Limit::Rows(rows) => rows,
            Limit::State { table, column } => {
                let quotas = compute::cast(iteration.state()[table].column(column), &DataType::Int64);
                let quotas = quotas.expect("the planner takes only signed integers");
                compute::max(quotas.as_primitive::<Int64Type>()).map_or(1, |most| most.max(1) as usize)
            }
        }
    }
}

pub(crate) struct Shortlist {
    spec: Arc<ShortlistSpec>,
    groups: KeyTable,
    pieces: Vec<Piece>,
    /// How many candidates the last pruning left.
    kept_rows: usize,
    /// For each group, the greatest of [`Self::standings`] with which a row still has a chance.
    bars: Vec<i64>,
}

/// Candidates from one batch. Most will be dropped, so their columns are left unread for a while.
struct Piece {
    rows: Batch,
    groups: Vec<Id>,
    is_materialised: bool,
}

impl Piece {
    fn filter(&self, mask: &BooleanBuffer) -> Self {
        let groups = mask.set_indices().map(|row| self.groups[row]).collect();
        Self { rows: self.rows.filter(mask), groups, is_materialised: false }
    }
}

impl Shortlist {
    pub fn new(spec: Arc<ShortlistSpec>) -> Self {
        let groups = KeyTable::new(&spec.key_types, spec.kernels);
        Self { spec, groups, pieces: Vec::new(), kept_rows: 0, bars: Vec::new() }
    }

    pub fn add(&mut self, rows: Batch, iteration: &Iteration) -> Result<()> {
        let limit = self.spec.limit(iteration);
        let values = self.spec.values.evaluate(&rows, iteration)?;
        let (keys, order) = values.split_at(self.spec.key_types.len());
        let mut piece = Piece { groups: self.groups.insert(keys, rows.rows())?, rows, is_materialised: false };
        self.bars.resize(self.groups.len(), i64::MAX);
        if (self.kept_rows > 0 || limit == 1)
            && let Some(standings) = order.first().and_then(|first| self.standings(first))
        {
            // If only the first row of a group matters, its best standing is its bar, and that needs no sort.
            for (&group, &standing) in piece.groups.iter().zip(&standings).filter(|_| limit == 1) {
                let bar = &mut self.bars[group as usize];
                *bar = standing.min(*bar);
            }
            let has_chance = |row: usize| standings[row] <= self.bars[piece.groups[row] as usize];
            piece = piece.filter(&BooleanBuffer::collect_bool(standings.len(), has_chance));
        }
        self.pieces.extend((piece.rows.rows() > 0).then_some(piece));
        let room = self.kept_rows.max(limit.saturating_mul(self.groups.len()).min(MOST_KEPT_ROWS / 2));
        if self.rows() >= FEW_ROWS + 2 * room {
            self.prune(iteration)?;
        }
        if self.pieces.iter().filter(|piece| !piece.is_materialised).count() > MOST_UNREAD_PIECES {
            let (done, unread) = std::mem::take(&mut self.pieces).into_iter().partition(|piece| piece.is_materialised);
            let (rows, groups): (Vec<_>, Vec<_>) =
                Vec::into_iter(unread).map(|piece: Piece| (piece.rows, piece.groups)).unzip();
            self.pieces = done;
            self.pieces.push(Piece { rows: Batch::concat(&rows), groups: groups.concat(), is_materialised: true });
        }
        Ok(())
    }

    /// The candidates. It starts afresh.
    pub fn take(&mut self, iteration: &Iteration) -> Result<Vec<Batch>> {
        if self.rows() > self.kept_rows.max(self.spec.limit(iteration)).max(self.groups.len()) {
            self.prune(iteration)?;
        }
        let old = std::mem::replace(self, Self::new(self.spec.clone()));
        Ok(old.pieces.into_iter().map(|piece| piece.rows).collect())
    }

    fn rows(&self) -> usize {
        self.pieces.iter().map(|piece| piece.groups.len()).sum()
    }

    /// Keeps the first rows of each group, and those that tie with them. Tightens the bars.
    fn prune(&mut self, iteration: &Iteration) -> Result<()> {
        let ShortlistSpec { values, key_types, directions, kernels, .. } = &*self.spec;
        let limit = self.spec.limit(iteration);
        let values =
            self.pieces.iter().map(|piece| values.evaluate(&piece.rows, iteration)).collect::<Result<Vec<_>>>()?;
        let column = |at: usize| match &values[..] {
            [only] => only[key_types.len() + at].clone(),
            all => Column::concat(&all.iter().map(|values| values[key_types.len() + at].clone()).collect::<Vec<_>>()),
        };
        let groups: Vec<Id> = self.pieces.iter().flat_map(|piece| &piece.groups).copied().collect();
        let (buckets, first) = (Buckets::new(&groups, self.groups.len()), (!directions.is_empty()).then(|| column(0)));
        let mut order = Order::new(&buckets, limit, *kernels);
        order.refine(
            first.clone().into_iter().chain((1..directions.len()).map(column)).zip(directions.iter().copied()),
        )?;
        let (is_tied, rows) = (order.is_tied(), order.into_rows());
        let standings = first.and_then(|first| self.standings(&first));
        let mut is_kept = BooleanBufferBuilder::new(rows.len());
        is_kept.append_n(rows.len(), false);
        for (ends, bar) in buckets.starts.windows(2).zip(&mut self.bars) {
            let (start, end) = (ends[0] as usize, ends[1] as usize);
            let count = (end - start).min(limit);
            let tied = is_tied[start + count..end].iter().take_while(|&&is_tied| is_tied).count();
            rows[start..start + count + tied].iter().for_each(|&row| is_kept.set_bit(row as usize, true));
            if let Some(standings) = standings.as_ref().filter(|_| count == limit && count > 0) {
                *bar = standings[rows[start + count - 1] as usize].min(*bar);
            }
        }
        self.keep(&is_kept.finish());
        Ok(())
    }

    fn keep(&mut self, mask: &BooleanBuffer) {
        let mut offset = 0;
        for piece in &mut self.pieces {
            let own = mask.slice(offset, piece.groups.len());
            offset += own.len();
            if own.has_false() {
                *piece = piece.filter(&own);
            }
        }
        self.pieces.retain(|piece| !piece.groups.is_empty());
        self.kept_rows = self.rows();
    }

    /// From the order's first column, a number for each row that never falls along the order, and means the same in
    /// every batch.
    fn standings(&self, column: &Column) -> Option<Vec<i64>> {
        let direction = self.spec.directions.first()?;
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

    fn held_bytes(&self) -> usize {
        let row_bytes = self.pieces.first().map_or(0, |piece| piece.rows.bytes() / piece.rows.rows().max(1));
        self.rows() * (2 * row_bytes + 24)
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.take(next.iteration)?.into_iter().try_for_each(|batch| next.emit(batch))
    }
}
