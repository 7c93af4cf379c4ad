//! The cost model, for first plans and for replans alike: about how long things take, in nanoseconds on the busiest worker. Only the ratios matter.
//!
//! Every worker must come to the same plan, so logarithms and powers are `libm`'s: the platform's differ in their last
//! bits from one processor to another.

use baton_plan::{Expr, FUNNEL_FACTOR, Relation, Scope, Sizing};
use baton_protocol::ledger::most_unfinished;

use super::spread::{Move, Spread};
use crate::{
    analysis::{Estimate, Facts},
    rules,
};

/// A byte sent or received, for a worker of one thread: 50 MB/s. The network is taken to grow with the machine.
const BYTE: f64 = 20.0;
/// The same over loopback, for a worker group that is not so large that its workers take turns on the host's cores.
const LOOPBACK_BYTE: f64 = 2.0;
const MOST_LOOPBACK_WORKERS: usize = 32;
/// Likewise a marker or a small frame.
const MESSAGE: f64 = 100_000.0;
/// Cutting, encoding and decoding a piece of a hashed batch that shares its packet with others.
const RELAYED_PIECE: f64 = 3_000.0;
/// Picking, encoding and decoding a row that is sent.
pub(crate) const SENT_ROW: f64 = 15.0;
/// Handing a row to another lane of its worker.
const HANDED_ROW: f64 = 2.0;
/// The wait for one more step of an exchange, which all lanes must have ended.
const FURTHER_STEP: f64 = 2_000_000.0;
/// Opening and closing a stage.
pub(super) const STAGE: f64 = 50_000.0;
/// One addition or comparison, for one row.
pub(crate) const STEP: f64 = 0.3;
/// One key of a row that finds its one match, or its group, among few.
const PROBE: f64 = 2.0;
/// A table of more entries than this is out of the fast caches.
const CACHED_ENTRIES: f64 = 16_000.0;
/// A row that comes out of a join with several matches to a key. All its columns are copied.
pub(crate) const PAIR: f64 = 12.0;
/// A row that is put in a join's index, or that starts a group.
pub(crate) const INSERT: f64 = 20.0;
/// The same for a join, if the row comes from files that are sorted by its key, an integer. No hash table is built.
pub(super) const SORTED_INSERT: f64 = 5.0;
/// An aggregation whose partial half lets the rows pass, against one without that half.
pub(super) const PASSING: f64 = 1.2;
/// Sending and indexing fixed rows by a mask, against doing that with the rows themselves.
pub(super) const MASKED: f64 = 0.3;
/// A wrong guess about so few rows cannot cost much.
pub(crate) const FEW_ROWS: f64 = 100_000.0;
/// A row that waits while its key is sorted and asked for, and then picks up its match.
pub(super) const FETCHED_ROW: f64 = 30.0;
/// The wait for the last answers, which nothing overlaps.
const ROUND_TRIP: f64 = 2_000_000.0;
/// Packing and unpacking one byte of a request or an answer.
const PACKED_BYTE: f64 = 2.0;
/// What is left of an answer's estimated size once it is packed. Of the four columns of a policy, it is 0.4.
const PACKED_SHARE: f64 = 0.5;
/// The same for the partial groups that a relay has joined. Of calibrate's counts by region, it is 0.2.
const JOINED_SHARE: f64 = 0.3;
/// What the time of a choice is multiplied by, if a worker may not have the memory for it.
pub(super) const OUT_OF_MEMORY: f64 = 1e6;
/// A row that is sorted.
pub(super) const SORT: f64 = 80.0;
/// A row of a window that comes in its order already.
pub(super) const PRESORTED: f64 = 20.0;
/// A row of a partial top-k with very many groups.
pub(super) const THINNED: f64 = 30.0;
/// One column of a row that is read from its file.
pub(super) const DECODED_VALUE: f64 = 25.0;
/// A row of a carried table that is read from a checkpoint, sent to its shard and indexed.
pub(super) const RESTORED_ROW: f64 = 300.0;

/// A table beyond this may not fit on one worker, beside that worker's own share of the rows.
const MOST_GATHERED_BYTES: f64 = 512e6;
/// A key with more rows than this for each value is a category, and some of its values may be hot.
pub(super) const CROWDED_ROWS_PER_KEY: f64 = 64.0;
/// The share of the rows that one value of a category may have, however many values there are.
const HOT_SHARE: f64 = 0.3;

/// How much the mean lane counts, beside the busiest. Lanes that a hot key leaves idle serve other versions and other
/// runs, so a plan that keeps them all busy is not as good as one that is as quick without.
const MEAN_WEIGHT: f64 = 0.5;

/// Prices work on one cluster.
pub(super) struct Prices {
    /// How many workers there are.
    pub workers: f64,
    /// Whether joins may fetch by key.
    pub may_fetch: bool,
    /// Whether exchanges may go by machine.
    pub may_go_by_machine: bool,
    /// How many workers a machine has.
    workers_each: f64,
    /// The memory that each has for its tables.
    pub table_bytes: f64,
    threads: f64,
    byte: f64,
    most_gathered_bytes: f64,
    quiet_bytes: Option<f64>,
    /// What the relayed channels of one edge may bring one worker together.
    room_bytes: f64,
    /// Whether the rows have been counted.
    is_counted: bool,
}

/// Rows to move.
#[derive(Clone, Copy)]
pub(super) struct Load {
    /// How many.
    pub rows: f64,
    /// The size of each.
    pub row_bytes: f64,
}

impl Load {
    /// So many rows, which took so many bytes together.
    pub fn of((rows, bytes): (u64, u64)) -> Self {
        Self { rows: rows as f64, row_bytes: bytes as f64 / rows as f64 }
    }
}

impl Prices {
    /// For the cluster of a run.
    pub fn new(sizing: Sizing, facts: &Facts) -> Self {
        let workers = sizing.workers.max(1) as f64;
        let most_gathered_bytes = MOST_GATHERED_BYTES.min(sizing.table_bytes as f64 / 4.0);
        let byte = if sizing.is_loopback && sizing.workers <= MOST_LOOPBACK_WORKERS { LOOPBACK_BYTE } else { BYTE };
        let quiet_bytes = sizing.quiet_bytes.map(|bytes| bytes as f64);
        let room_bytes = sizing.quiet_room_bytes(exchanges(facts), most_unfinished(facts.graph().in_flight)) as f64;
        let may_fetch = rules::is_enabled(rules::FETCH_BY_KEY, facts.graph(), sizing);
        Self {
            table_bytes: sizing.table_bytes as f64,
            may_fetch,
            may_go_by_machine: rules::is_enabled(rules::EXCHANGE_BY_MACHINE, facts.graph(), sizing),
            workers_each: workers.min(sizing.neighbours as f64 + 1.0),
            room_bytes,
            is_counted: facts.is_counted,
            most_gathered_bytes,
            quiet_bytes,
            byte,
            workers,
            threads: sizing.threads.max(1) as f64,
        }
    }

    /// What to multiply the price of a broadcast by, whose size is only guessed. It alone does not get cheaper with more
    /// workers, so the wider the worker group, the worse it is to have guessed too low.
    pub fn broadcast_risk(&self) -> f64 {
        (self.workers.sqrt() / 2.0).clamp(1.0, 4.0)
    }

    /// How many lanes have some of the rows.
    pub fn lanes(&self, spread: &Spread) -> f64 {
        if spread.is_one_lane() { 1.0 } else { self.workers * self.threads }
    }

    /// Spending `nanoseconds` in all, on rows that are spread in this way.
    pub fn work(&self, spread: &Spread, nanoseconds: f64) -> f64 {
        let lanes = self.lanes(spread);
        nanoseconds * (share(spread, lanes) * (1.0 - MEAN_WEIGHT) + MEAN_WEIGHT / lanes)
    }

    /// Taking rows from one place to another.
    pub fn moving(&self, load: Load, from: &Spread, how: &Move, to: &Spread) -> f64 {
        if *how == Move::Stay {
            return 0.0;
        }
        let bytes = load.rows * load.row_bytes.max(1.0);
        let network = self.relayed(load, from, how, to).unwrap_or_else(|| self.direct(load, from, how, to));
        let time = STAGE + (self.markers(from, how) + network) / self.threads + self.work(from, load.rows * SENT_ROW);
        if to.is_one_lane() && bytes > self.most_gathered_bytes { time * OUT_OF_MEMORY } else { time }
    }

    /// A move that has no rows.
    pub fn idling(&self, from: &Spread, how: &Move) -> f64 {
        self.moving(Load { rows: 0.0, row_bytes: 0.0 }, from, how, &Spread::Scattered)
    }

    /// How many there are.
    pub fn machines(&self) -> f64 {
        self.workers / self.workers_each
    }

    /// Hashing rows among the lanes of their machine.
    pub fn combining(&self, load: Load, from: &Spread) -> f64 {
        let leaving = load.rows * (1.0 - 1.0 / self.workers_each);
        let bytes = 2.0 * leaving * load.row_bytes * share(from, self.workers);
        self.within_machine(bytes) + self.work(from, load.rows * HANDED_ROW + leaving * SENT_ROW)
    }

    /// Sending rows to one worker on each machine, and from there to the others.
    pub fn broadcasting_by_machine(&self, load: Load, from: &Spread) -> f64 {
        let bytes = load.rows * load.row_bytes.max(1.0);
        // All rows of one sender go to the same worker of a machine.
        let (sent, served) = (bytes * share(from, self.workers), bytes * share(from, self.workers_each));
        let between = 2.0 * self.machines() * MESSAGE + (sent * self.machines() + served) * self.byte;
        let encoding =
            SENT_ROW * (self.work(from, load.rows) + load.rows * share(from, self.workers_each) / self.threads);
        STAGE + between / self.threads + encoding + self.within_machine(served * self.workers_each + bytes)
    }

    /// A step in which the busiest worker sends and gets so many `bytes`.
    fn within_machine(&self, bytes: f64) -> f64 {
        FURTHER_STEP + (2.0 * (self.workers_each - 1.0) * MESSAGE + bytes * LOOPBACK_BYTE) / self.threads
    }

    /// About how many of so many probing rows ask for their matches together: those of one split. A thread
    /// has up to 16 splits, and the fewer the more workers there are to ask, unless they would be very large or small.
    pub fn window_rows(&self, rows: f64) -> f64 {
        let own_rows = rows / self.workers / self.threads;
        (2500.0 * self.workers).clamp(own_rows / 16.0, own_rows).clamp(100_000.0, 1_000_000.0).min(rows)
    }

    /// Sending the keys of so many `windows` to so many `holders`, and getting their matches back.
    pub fn fetching(&self, windows: f64, holders: f64, requests: Load, answers: Load) -> f64 {
        let messages = (windows * holders).min(requests.rows);
        let bytes = requests.rows * requests.row_bytes + answers.rows * answers.row_bytes * PACKED_SHARE;
        let at_one_end = messages * MESSAGE + bytes * self.byte + (answers.rows * SENT_ROW + bytes * PACKED_BYTE) / 2.0;
        // Each worker tells each other what it holds, and that it is done.
        let announcements = 4.0 * self.workers * MESSAGE;
        (at_one_end / self.workers + at_one_end / holders + announcements) / self.threads + ROUND_TRIP
    }

    /// Whether each worker can keep its share of these rows in memory, all at once and with an index.
    pub fn can_hold(&self, load: Load, spread: &Spread) -> bool {
        load.rows * load.row_bytes * share(spread, self.workers) <= self.most_gathered_bytes
    }

    /// What the coordinator gets of a partial top-k of so many `kept_rows` from each lane. Relays cut the lists of
    /// their rows again.
    pub fn thinned(&self, load: Load, from: &Spread, kept_rows: f64) -> Load {
        match self.relayed(load, from, &Move::Coordinator, &Spread::Coordinator) {
            Some(_) => Load { rows: load.rows.min(kept_rows * self.workers.sqrt()), ..load },
            None => load,
        }
    }

    /// In a grid every version's markers go along a row and down a column, with rows or without.
    fn markers(&self, from: &Spread, how: &Move) -> f64 {
        let side = self.workers.sqrt();
        let messages = match how {
            _ if self.quiet_bytes.is_none() => 0.0,
            Move::Coordinator => side,
            // One worker sends to its row, and each of that to its column.
            _ if from.is_one_lane() => side,
            _ => 4.0 * side,
        };
        messages * MESSAGE
    }

    /// The rows ride with those markers, if each channel has few. A hashed row then crosses the network twice.
    fn relayed(&self, load: Load, from: &Spread, how: &Move, to: &Spread) -> Option<f64> {
        let bytes = load.rows * load.row_bytes.max(1.0);
        let (sent, quiet_bytes) = (bytes * share(from, self.workers), self.quiet_bytes?);
        let pieces = (load.rows * share(from, self.workers)).min(self.workers * self.threads);
        // The limits are those of the executor's relays. To go beyond one makes all of a channel's rows go direct.
        let room_bytes = self.room_bytes / if from.is_one_lane() { 1.0 } else { self.workers };
        let is_funnel_quiet = sent <= self.funnel_bytes(from)?;
        match how {
            Move::Hash(_) => (sent / self.workers <= quiet_bytes.min(room_bytes))
                .then(|| (3.0 * sent + bytes * share(to, self.workers)) * self.byte + pieces * RELAYED_PIECE),
            // A relay gets what its row sends, and gives it to its column.
            Move::Broadcast => is_funnel_quiet.then(|| (2.0 * sent * self.workers.sqrt() + 2.0 * bytes) * self.byte),
            // Relays join the batches of their row, which then pack well.
            Move::Stay | Move::Coordinator => is_funnel_quiet.then_some(bytes * JOINED_SHARE * self.byte),
        }
    }

    /// In a grid, the most that a quiet channel of a broadcast or to the coordinator carries.
    fn funnel_bytes(&self, from: &Spread) -> Option<f64> {
        let room_bytes = self.room_bytes / if from.is_one_lane() { 1.0 } else { self.workers };
        Some(room_bytes.min(self.quiet_bytes? * FUNNEL_FACTOR as f64))
    }

    /// Each channel has packets of its own.
    fn direct(&self, load: Load, from: &Spread, how: &Move, to: &Spread) -> f64 {
        let bytes = load.rows * load.row_bytes.max(1.0);
        let sent = bytes * share(from, self.workers);
        // Each lane's rows for each shard are a frame of their own.
        let frames = match how {
            Move::Stay | Move::Coordinator => self.lanes(from),
            Move::Broadcast => self.lanes(from) + self.workers,
            Move::Hash(_) => 2.0 * (self.lanes(from) * self.threads).min(load.rows / self.workers).max(self.workers),
        };
        let traffic = match how {
            Move::Broadcast => sent * self.workers + bytes,
            Move::Hash(_) => sent + bytes * share(to, self.workers),
            Move::Stay | Move::Coordinator => bytes,
        };
        let messages = (frames / self.threads).max(self.workers);
        // A hot lane takes only its own channel to the coordinator out of the relays. If the rows are guessed, all may.
        let most_quiet = self.funnel_bytes(from).filter(|_| self.is_counted && *how == Move::Coordinator);
        most_quiet.map_or(messages, |quiet| messages.min(bytes / quiet)) * MESSAGE + traffic * self.byte
    }
}

/// About how many edges of the loop will cross the network. It must be known before any is chosen.
fn exchanges(facts: &Facts) -> usize {
    use Relation::*;
    let nodes = facts.graph().nodes.iter().zip(&facts.scoped.scopes);
    let in_loop = nodes.filter(|(_, scope)| **scope == Scope::EachVersion);
    in_loop.filter(|(node, _)| matches!(node.relation, Join(..) | Aggregate(..) | Window(..) | Top(..))).count().max(1)
}

/// The share of the rows that the busiest of so many `takers` gets.
fn share(spread: &Spread, takers: f64) -> f64 {
    match spread {
        Spread::Everywhere | Spread::Coordinator => 1.0,
        Spread::Scattered => 1.0 / takers,
        Spread::Sharded(sharding) => sharding.hottest + (1.0 - sharding.hottest) / takers,
    }
}

/// Finding a row's match, or its group, by so many `keys` among so many `entries`.
pub(crate) fn probe(keys: usize, entries: f64) -> f64 {
    let misses_cache = libm::log2(entries / CACHED_ENTRIES).clamp(0.0, 4.0);
    PROBE * keys.max(1) as f64 * (1.0 + misses_cache)
}

/// The share of the rows that the most common value of `keys` may have. Fewer values are always worse.
pub(super) fn hottest(estimate: &Estimate, keys: &[Expr]) -> f64 {
    let values = estimate.groups(keys);
    let of_category = |key: &Expr| HOT_SHARE + (1.0 - HOT_SHARE) / estimate.groups([key]).sqrt();
    let is_crowded = estimate.rows > 2.0 * values && estimate.rows * estimate.batches > values * CROWDED_ROWS_PER_KEY;
    let sampled = |key: &Expr| estimate.commonest(key).map(|share| share.max(1.0 / estimate.groups([key])));
    match keys.iter().map(sampled).product::<Option<f64>>() {
        Some(share) => share.max(1.0 / values),
        None if is_crowded => keys.iter().map(|key| sampled(key).unwrap_or_else(|| of_category(key))).product(),
        None => 1.0 / values,
    }
}
