//! Gathers a lane's rows into batches that are worth a message, by shard if the route asks for that.

mod fixed;
mod routing;

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_columns::{BATCH_ROWS, Batch, Column, Selection, Values};
use baton_plan::{EdgeId, Plan, Role, Route, Scope, Target};

pub(crate) use self::routing::Routing;
use crate::{
    Output, Result, bundle,
    keys::SharedDictionary,
    lane::{Downstream, Operation},
    long_batches::LONG_BATCH_ROWS,
    order::Buckets,
    waiting::Waiting,
};

/// A batch of this size is sent, however few rows it has.
const FULL_BYTES: usize = 4 << 20;
/// The senders of a stage with many edges share this much instead, as rows that wait in them cannot be spilled.
const ALL_FULL_BYTES: usize = 16 * FULL_BYTES;
/// The most that wait for all shards together, if the worker has memory to spare.
const MOST_WAITING_BYTES: usize = 32 << 20;
/// With thousands of shards more may wait, this much for each, or their batches would be tiny.
const WAITING_BYTES_EACH: usize = 16 << 10;
/// Rows are split only when each shard will get about this many, because every piece has a fixed cost.
pub(crate) const PIECE_ROWS: usize = 512;
/// Rows that wait on this worker may keep their batch alive, in place of a copy, if they are one in so many of a full one.
const UNREAD_GAP: usize = 8;

/// Where the rows of each shard go. Shards that go to one place travel together, and rows that no one wants are dropped
/// before they are copied.
#[derive(Clone, Debug)]
pub struct Destinations {
    of_shard: Arc<[u32]>,
    /// About how many of them one lane has rows for.
    count: usize,
}

impl Destinations {
    const NOWHERE: u32 = u32::MAX;

    /// From the number of each shard's destination, if it has one.
    pub fn new(of_shard: impl IntoIterator<Item = Option<usize>>) -> Self {
        let of_shard: Arc<[u32]> = of_shard.into_iter().map(|to| to.map_or(Self::NOWHERE, |to| to as u32)).collect();
        let count = of_shard.iter().map(|to| to.wrapping_add(1) as usize).max().unwrap_or(0);
        Self { of_shard, count }
    }

    /// The same, for so many `lanes` that divide the destinations among them.
    pub fn divided(&self, lanes: usize) -> Self {
        Self { of_shard: self.of_shard.clone(), count: self.count.div_ceil(lanes) }
    }

    /// So many destinations, each of which takes the place of several of these.
    pub fn folded(&self, count: usize) -> Self {
        Self::new(self.of_shard.iter().map(|&to| (to != Self::NOWHERE).then_some(to as usize % count)))
    }
}

pub(crate) struct SenderSpec {
    edge: EdgeId,
    routing: Option<Routing>,
    has_fixed_keys: bool,
    full_bytes: usize,
    most_waiting_bytes: usize,
    /// A prepared table is read in every iteration, so its batches are worth making large and narrow. It has one of
    /// these for each column.
    prepared: Option<Vec<SharedDictionary>>,
    /// Whether the rows only wait on this worker, for a later stage of the version.
    is_waiting_room: bool,
}

impl SenderSpec {
    /// For rows of so many columns.
    pub fn new(plan: &Plan, edge: EdgeId, width: usize, has_fixed_keys: bool) -> Self {
        let routing = Routing::new(plan, edge, width);
        let shards = routing.as_ref().map_or(1, |routing| routing.count);
        // A dictionary that crosses the network does so with every batch.
        let most_texts = if plan.edges[edge].route == Route::Local { BATCH_ROWS } else { BATCH_ROWS / 8 };
        let prepared = match plan.edges[edge].to {
            Target::Table(table) if plan.tables[table].scope == Scope::Once => {
                Some(plan.tables[table].schema.fields().iter().map(|_| SharedDictionary::new(most_texts)).collect())
            }
            _ => None,
        };
        let wanted_bytes = MOST_WAITING_BYTES.max(shards * WAITING_BYTES_EACH);
        let most_waiting_bytes = (plan.sizing.table_bytes as usize / 32).clamp(FULL_BYTES / 2, wanted_bytes);
        let is_waiting_room = plan.edges[edge].route == Route::Local
            && matches!(plan.edges[edge].to, Target::Table(table)
                if (plan.tables[table].scope, plan.tables[table].role) == (Scope::EachVersion, Role::Rows));
        let edges = plan.edges.iter().filter(|other| other.from == plan.edges[edge].from).count();
        let full_bytes = FULL_BYTES.min(ALL_FULL_BYTES / edges);
        Self { edge, routing, has_fixed_keys, full_bytes, most_waiting_bytes, prepared, is_waiting_room }
    }

    fn send(&self, waiting: &mut Waiting, shard: Option<usize>, next: &mut Downstream) {
        if let Some(batch) = waiting.take() {
            let batch = match &self.prepared {
                // While a shared dictionary grows, each batch holds on to a copy of all of it.
                Some(_) if next.keeps_batches_small() => batch.compact(),
                Some(dictionaries) => compact(&batch, dictionaries),
                None => batch,
            };
            next.send(Output { edge: self.edge, shard, batch });
        }
    }

    /// Adds rows for one destination, in their order. No batch grows beyond [`BATCH_ROWS`] by this.
    fn add(&self, waiting: &mut Waiting, batch: Batch, shard: Option<usize>, next: &mut Downstream) {
        if waiting.rows + batch.rows() > BATCH_ROWS {
            self.send(waiting, shard, next);
        }
        waiting.add(batch);
        let full_rows = if self.prepared.is_some() { BATCH_ROWS } else { BATCH_ROWS / 2 };
        if waiting.rows >= full_rows || waiting.bytes >= self.full_bytes {
            self.send(waiting, shard, next);
        }
    }
}

/// The state of a partial aggregate may have more columns than its table's schema.
fn compact(batch: &Batch, dictionaries: &[SharedDictionary]) -> Batch {
    let compact = |(at, column): (usize, &Column)| {
        dictionaries.get(at).map_or_else(|| column.compact(), |shared| shared.compact(column))
    };
    Batch::new(batch.columns().iter().enumerate().map(compact).collect(), batch.rows())
}

/// The rows, materialised but for texts that are in `lasting` columns, for unread lists of rules, and for what a filter has
/// kept much of; if there are such, and enough for a batch. Most of those are never read, as a later filter drops their rows.
fn with_costly_columns_unread(batch: &Batch, lasting: &[Column]) -> Option<Batch> {
    let texts: Vec<Column> = lasting.iter().filter(|column| is_row_by_row_text(column)).cloned().collect();
    let full_rows = lasting.first().map(|source| source.rows().clamp(BATCH_ROWS, LONG_BATCH_ROWS));
    let is_dense = full_rows.is_some_and(|full_rows| batch.rows() >= full_rows / UNREAD_GAP);
    let unread = |column: &Column| match column.as_unread_take() {
        Some((from, _)) if is_dense && is_small(from) => Some(column.clone()),
        _ => column.as_take_of(&texts).or_else(|| column.detached_hits()),
    };
    let in_place: Vec<_> = batch.columns().iter().map(unread).collect();
    if batch.rows() < PIECE_ROWS || in_place.iter().all(Option::is_none) {
        return None;
    }
    let column = |(kept, column): (Option<Column>, &Column)| kept.unwrap_or_else(|| column.materialise());
    Some(Batch::new(in_place.into_iter().zip(batch.columns()).map(column).collect(), batch.rows()))
}

/// Whether it has at most a batch of short values, and so has whatever it is an unread take of.
fn is_small(column: &Column) -> bool {
    let data_type = column.data_type();
    column.rows() <= LONG_BATCH_ROWS
        && match column.as_unread_take() {
            Some((from, _)) => is_small(from),
            None => data_type.is_primitive() || *data_type == DataType::Boolean || column.detached_hits().is_some(),
        }
}

/// Reads nothing that is unread.
fn is_row_by_row_text(column: &Column) -> bool {
    match column.as_unread_take() {
        _ if column.data_type() != &DataType::Utf8 || column.as_constant().is_some() => false,
        Some((from, _)) => is_row_by_row_text(from),
        None => matches!(column.values(), Values::Text(_)),
    }
}

/// Drops the rows that go nowhere.
fn wanted(mut targets: Vec<u32>, batch: Batch) -> (Vec<u32>, Batch) {
    if !targets.contains(&Destinations::NOWHERE) {
        return (targets, batch);
    }
    let rows = (0..).zip(&targets).filter(|(_, to)| **to != Destinations::NOWHERE).map(|(row, _)| row);
    let batch = batch.take(&Selection::new(rows.collect()));
    targets.retain(|&to| to != Destinations::NOWHERE);
    (targets, batch)
}

pub(crate) struct Sender {
    spec: Arc<SenderSpec>,
    unsplit: Waiting,
    by_shard: Vec<Waiting>,
}

impl Sender {
    pub fn new(spec: Arc<SenderSpec>) -> Self {
        Self { spec, unsplit: Waiting::default(), by_shard: vec![Waiting::default()] }
    }

    /// The rows leave as a bundle if they have at most `bundle_bytes`.
    fn split(&mut self, bundle_bytes: Option<usize>, next: &mut Downstream) {
        let is_bundle = bundle_bytes.is_some_and(|most| self.unsplit.bytes <= most);
        let Some(routing) = &self.spec.routing else { return };
        let Some(batch) = self.unsplit.take() else { return };
        let (targets, batch) = wanted(routing.targets(&batch, next), routing.sent(batch));
        if is_bundle {
            return next.send(Output { edge: self.spec.edge, shard: None, batch: bundle::make(targets, &batch) });
        }
        // After a failure there may be more workers than the plan was made for.
        let count = targets.iter().max().map_or(0, |&last| last as usize + 1).max(self.by_shard.len());
        self.by_shard.resize_with(count, Waiting::default);
        let Buckets { rows, starts } = Buckets::new(&targets, count);
        let sorted = batch.take(&Selection::new(rows));
        for (shard, ends) in starts.windows(2).enumerate().filter(|(_, ends)| ends[0] < ends[1]) {
            let piece = sorted.slice(ends[0] as usize, (ends[1] - ends[0]) as usize);
            self.spec.add(&mut self.by_shard[shard], piece, Some(shard), next);
        }
        if self.by_shard.iter().map(|waiting| waiting.bytes).sum::<usize>() > self.spec.most_waiting_bytes {
            self.send_shards(next);
        }
    }

    fn send_shards(&mut self, next: &mut Downstream) {
        for (shard, waiting) in self.by_shard.iter_mut().enumerate() {
            self.spec.send(waiting, Some(shard), next);
        }
    }
}

impl Operation for Sender {
    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        if self.spec.has_fixed_keys
            && let Some(pieces) = fixed::split(&batch, self.spec.routing.as_ref(), next)
        {
            pieces.into_iter().for_each(|(shard, batch)| next.send(Output { edge: self.spec.edge, shard, batch }));
            return Ok(());
        }
        if self.spec.is_waiting_room
            && let Some(batch) = with_costly_columns_unread(&batch, next.lasting())
        {
            self.spec.send(&mut self.unsplit, None, next);
            next.send(Output { edge: self.spec.edge, shard: None, batch });
            return Ok(());
        }
        let Some(routing) = &self.spec.routing else {
            self.spec.add(&mut self.unsplit, batch, None, next);
            return Ok(());
        };
        self.unsplit.add(batch);
        let pieces = routing.destinations(next);
        if self.unsplit.rows >= PIECE_ROWS * pieces || self.unsplit.bytes >= self.spec.most_waiting_bytes / 2 {
            self.split(None, next);
        }
        Ok(())
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.split(next.bundle_bytes(self.spec.edge), next);
        self.send_shards(next);
        self.spec.send(&mut self.unsplit, None, next);
        Ok(())
    }
}
