//! Keeps the rows that may be among the first few of their group, and forgets the others as early as it can.

mod coded;
mod histograms;
mod layered;
mod piece;
mod share;
mod thresholds;

use std::sync::Arc;

use arrow::{
    array::{AsArray, BooleanBufferBuilder},
    buffer::BooleanBuffer,
    compute,
    datatypes::{DataType, Int64Type},
};
use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Iteration, Kernels, Selection};
use baton_plan::{Expr, ExprKind, Limit, SortKey};

pub(crate) use self::{
    layered::LayeredTopK,
    share::{Misses, ShareTopK},
    thresholds::standings,
};
use self::{piece::Piece, thresholds::Thresholds};
use crate::{
    Result,
    keys::{Id, KeyTable},
    lane::{Downstream, Operation},
    order::{Buckets, Direction, Order},
};

/// Fewer candidates than this are not worth a sort before the end.
const FEW_ROWS: usize = 4096;
/// The operator gives its candidates and starts afresh when it has kept this many.
const MOST_KEPT_ROWS: usize = 16 * BATCH_ROWS;
/// The same two bounds for wide rows. The values of the order count too, as a sort needs all of them at once.
const FEW_BYTES: usize = 16 << 20;
const MOST_KEPT_BYTES: usize = 32 << 20;
/// Rows that are narrower than this are bounded by their number.
const WIDE_ROW_BYTES: usize = 512;
/// If so many rows of a batch pass the threshold, most of them probably tie with it, as scores do.
const MANY_TIES: usize = 64;
/// Each unread piece keeps a whole batch alive.
const MOST_UNREAD_PIECES: usize = 8;
/// That costs little if most of the batch's columns stay in memory anyway.
const MOST_LASTING_PIECES: usize = 32;
/// Each batch that is counted reads the counts of all groups, so it must have a few rows for each.
const ROWS_PER_COUNTED_GROUP: usize = 8;

pub(crate) struct PartialTopKSpec {
    /// The keys, then the values of the order.
    pub values: Evaluator,
    /// The keys and the order's first value, which decide about most rows; and any later value that can fail,
    /// or whose size is not known before it is evaluated.
    leading: Evaluator,
    key_types: Vec<DataType>,
    pub directions: Vec<Direction>,
    limit: Limit,
    pub kernels: Kernels,
}

impl PartialTopKSpec {
    pub fn new(keys: &[Expr], order_by: &[SortKey], limit: Limit, kernels: Kernels) -> Self {
        let values: Vec<Expr> = keys.iter().chain(order_by.iter().map(|key| &key.value)).cloned().collect();
        let leading =
            values.iter().enumerate().filter(|(at, value)| *at <= keys.len() || value.can_fail() || may_be_wide(value));
        Self {
            leading: Evaluator::with_kernels(&Vec::from_iter(leading.map(|(_, value)| value.clone())), kernels),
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

fn may_be_wide(value: &Expr) -> bool {
    let data_type = &value.data_type;
    !matches!(value.kind, ExprKind::Column(_))
        && (data_type.is_string() || data_type.is_binary() || data_type.is_nested())
}

pub(crate) struct PartialTopK {
    spec: Arc<PartialTopKSpec>,
    groups: KeyTable,
    pieces: Vec<Piece>,
    /// How many candidates the last pruning left.
    kept_rows: usize,
    /// The [`Self::wide_bytes`] of those.
    kept_bytes: usize,
    thresholds: Thresholds,
    most_unread_pieces: usize,
}

impl PartialTopK {
    pub fn new(spec: Arc<PartialTopKSpec>) -> Self {
        let groups = KeyTable::new(&spec.key_types, spec.kernels);
        let thresholds = Thresholds::new(if spec.kernels == Kernels::Fast { &spec.directions } else { &[] });
        Self {
            spec,
            groups,
            pieces: Vec::new(),
            kept_rows: 0,
            kept_bytes: 0,
            thresholds,
            most_unread_pieces: MOST_UNREAD_PIECES,
        }
    }

    pub fn add(&mut self, rows: Batch, iteration: &Iteration) -> Result<()> {
        let spec = self.spec.clone();
        spec.leading.each_piece(&rows, iteration, |rows, values| self.add_piece(rows, values.columns(), iteration))
    }

    /// Says which columns stay in memory anyway.
    fn rely_on(&mut self, lasting: &[Column]) {
        if !lasting.is_empty() {
            self.most_unread_pieces = MOST_LASTING_PIECES;
        }
    }

    fn is_full(&self) -> bool {
        self.kept_rows >= MOST_KEPT_ROWS || self.kept_bytes >= MOST_KEPT_BYTES
    }

    /// `values` are the leading ones of `rows`.
    fn add_piece(&mut self, rows: Batch, values: &[Column], iteration: &Iteration) -> Result<()> {
        let (limit, keys) = (self.spec.limit(iteration), &values[..self.spec.key_types.len()]);
        // Counting gives thresholds without a sort. The first sort comes only if they leave too many rows.
        let may_count = self.kept_rows == 0 && limit > 1 && !keys.is_empty();
        let counts =
            |groups: usize| may_count && groups <= histograms::MOST_GROUPS.min(rows.rows() / ROWS_PER_COUNTED_GROUP);
        let coded = if limit > 1 { self.coded_piece(&rows, values)? } else { None };
        let mut piece = coded.map_or_else(|| self.plain_piece(&rows, values, limit, counts), Ok)?;
        if let Some(standings) = piece.standings.as_ref().filter(|own| !own.is_empty() && counts(self.groups.len())) {
            self.thresholds.lower_by_count(&piece.groups, standings, limit);
        }
        if piece.groups.len() > MANY_TIES && self.kept_rows > 0 {
            let values = self.spec.values.evaluate(&piece.rows(), iteration)?;
            if let Some(has_chance) = self.thresholds.chances_of_ties(&piece.groups, &values[keys.len()..]) {
                piece = piece.filter(&has_chance);
            }
        }
        let row_bytes = (rows.bytes() + values.iter().map(Column::bytes).sum::<usize>()) / rows.rows();
        piece.wide_row_bytes = if row_bytes < WIDE_ROW_BYTES { 0 } else { row_bytes };
        self.pieces.extend((!piece.groups.is_empty()).then_some(piece));
        if self.wide_bytes() >= FEW_BYTES + 2 * self.kept_bytes {
            self.prune(iteration)?;
        }
        let room = self.kept_rows.max(limit.saturating_mul(self.groups.len()).min(MOST_KEPT_ROWS / 2));
        if self.rows() >= FEW_ROWS + 2 * room {
            self.drop_overtaken();
            if self.rows() >= FEW_ROWS + 3 * room / 2 {
                self.prune(iteration)?;
            }
        }
        if self.pieces.iter().filter(|piece| !piece.is_materialised).count() > self.most_unread_pieces {
            self.drop_overtaken();
            let (done, unread) = std::mem::take(&mut self.pieces).into_iter().partition(|piece| piece.is_materialised);
            self.pieces = done;
            self.pieces.extend((!unread.is_empty()).then(|| Piece::concat(&unread)));
        }
        Ok(())
    }

    /// The candidates among `rows`. They have their standings if it `counts` the rows of so many groups.
    fn plain_piece(
        &mut self,
        rows: &Batch,
        values: &[Column],
        limit: usize,
        counts: impl Fn(usize) -> bool,
    ) -> Result<Piece> {
        let (keys, order) = values.split_at(self.spec.key_types.len());
        let groups = if keys.is_empty() { None } else { Some(self.groups.insert(keys, rows.rows())?) };
        self.thresholds.resize(self.groups.len());
        let first = order.first().filter(|_| self.kept_rows > 0 || limit == 1 || self.thresholds.has_counted());
        // If only the first row of a group matters, its best standing is its threshold, and that needs no sort.
        first.filter(|_| limit == 1).inspect(|first| self.thresholds.lower_to_best(groups.as_deref(), first));
        let has_chance = first.and_then(|first| self.thresholds.chances(groups.as_deref(), first));
        let mut piece = match &has_chance {
            Some(has_chance) => Piece::of(rows, groups.as_deref(), has_chance),
            None => Piece::new(rows.clone(), None, groups.unwrap_or_else(|| vec![0; rows.rows()])),
        };
        if let Some(first) = order.first().filter(|_| counts(self.groups.len()) && !piece.groups.is_empty()) {
            let first = has_chance.map_or_else(|| first.clone(), |mask| first.take(&Selection::from_mask(&mask)));
            piece.standings = self.thresholds.standings(0, &first);
        }
        Ok(piece)
    }

    /// Drops the counted candidates that later rows have put behind their thresholds. That reads none of their columns.
    fn drop_overtaken(&mut self) {
        for piece in &mut self.pieces {
            let Some(standings) = &piece.standings else { continue };
            let has_chance = self.thresholds.chances_of_standings(&piece.groups, standings);
            if has_chance.has_false() {
                *piece = piece.filter(&has_chance);
            }
        }
        self.pieces.retain(|piece| !piece.groups.is_empty());
    }

    /// The candidates. It starts afresh.
    pub fn take(&mut self, iteration: &Iteration) -> Result<Vec<Batch>> {
        self.drop_overtaken();
        if self.rows() > self.kept_rows.max(self.spec.limit(iteration)).max(self.groups.len()) {
            self.prune(iteration)?;
        }
        Ok(self.take_all())
    }

    fn take_all(&mut self) -> Vec<Batch> {
        let old = std::mem::replace(self, Self::new(self.spec.clone()));
        old.pieces.into_iter().map(|piece| piece.rows()).collect()
    }

    fn rows(&self) -> usize {
        self.pieces.iter().map(|piece| piece.groups.len()).sum()
    }

    /// What the wide candidates take together with their values.
    fn wide_bytes(&self) -> usize {
        self.pieces.iter().map(Piece::wide_bytes).sum()
    }

    /// Keeps the first rows of each group, and those that tie with them. Tightens the thresholds. Gives which of the
    /// rows that are left has the last place within the limit, in each group that reaches that.
    fn prune(&mut self, iteration: &Iteration) -> Result<BooleanBuffer> {
        let PartialTopKSpec { values, key_types, directions, kernels, .. } = &*self.spec;
        let limit = self.spec.limit(iteration);
        let values =
            self.pieces.iter().map(|piece| values.evaluate(&piece.rows(), iteration)).collect::<Result<Vec<_>>>()?;
        let column = |at: usize| match &values[..] {
            [only] => only[key_types.len() + at].clone(),
            all => Column::concat(&all.iter().map(|values| values[key_types.len() + at].clone()).collect::<Vec<_>>()),
        };
        let groups: Vec<Id> = self.pieces.iter().flat_map(|piece| &piece.groups).copied().collect();
        let buckets = Buckets::new(&groups, self.groups.len());
        let leading: Vec<Column> = (0..directions.len().min(2)).map(column).collect();
        let mut order = Order::new(&buckets, limit, *kernels);
        order
            .refine(leading.iter().cloned().chain((2..directions.len()).map(column)).zip(directions.iter().copied()))?;
        let (is_tied, rows) = (order.is_tied(), order.into_rows());
        let mut last_rows = Vec::new();
        let mut is_kept = BooleanBufferBuilder::new(rows.len());
        is_kept.append_n(rows.len(), false);
        for (group, ends) in buckets.starts.windows(2).enumerate() {
            let (start, end) = (ends[0] as usize, ends[1] as usize);
            let count = (end - start).min(limit);
            let tied = is_tied[start + count..end].iter().take_while(|&&is_tied| is_tied).count();
            rows[start..start + count + tied].iter().for_each(|&row| is_kept.set_bit(row as usize, true));
            last_rows.extend((count == limit && count > 0).then(|| (group, rows[start + count - 1] as usize)));
        }
        self.thresholds.lower_to(&last_rows, &leading);
        let (is_kept, mut is_last) = (is_kept.finish(), vec![false; rows.len()]);
        last_rows.iter().for_each(|&(_, row)| is_last[row] = true);
        self.keep(&is_kept);
        Ok(is_kept.set_indices().map(|row| is_last[row]).collect())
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
        (self.kept_rows, self.kept_bytes) = (self.rows(), self.wide_bytes());
    }
}

impl Operation for PartialTopK {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.values.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        self.rely_on(next.lasting());
        let (spec, iteration) = (self.spec.clone(), next.iteration);
        spec.leading.each_piece(&batch, iteration, |rows, values| {
            self.add_piece(rows, values.columns(), iteration)?;
            if self.is_full() { self.finish(next) } else { Ok(()) }
        })
    }

    fn held_bytes(&self) -> usize {
        let row_bytes = self.pieces.first().map_or(0, Piece::row_bytes);
        self.rows() * (2 * row_bytes + 24)
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.take(next.iteration)?.into_iter().try_for_each(|batch| next.emit(batch))
    }
}
