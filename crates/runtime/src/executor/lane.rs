//! Drives one lane: a step on a compute thread, then its rows are sent, then the next step.
//!
//! A compute thread never waits. Waiting for rows, for credit or for answers happens between steps, where it holds up no one else.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_columns::{BATCH_ROWS, Batch};
use baton_operators::{Destinations, Directory, Lane, OperatorStats, Output, Remainder};
use baton_plan::{EdgeId, Placement, Route, Scope, Source, StageId, TableId, Target};
use baton_protocol::{BEFORE_LOOP, checkpoint::FileName};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{
    Executor, carried_files,
    fetch::{Answered, Asking},
    head_start::HeadStart,
    inlet::Rows,
    outbox::StepOutbox,
    piecemeal::Piecemeal,
    sharing::Round,
    splits::SplitQueue,
    topology::{Parcel, check_savable},
    version::Opened,
    waves::Arrivals,
};
use crate::{
    memory::{Key, Parts, SpillBuffer, SplitKey, is_lane_wise},
    message::Fault,
};

/// A step ends after this many rows, so that what it has to send can leave, and another job can have the thread.
const STEP_ROWS: usize = 256 << 10;
/// If none wants it and there is nothing to send, the step goes on for this many: between steps its thread is idle.
const LONG_STEP_ROWS: usize = 16 * STEP_ROWS;
/// It also ends once it has this much to send.
const STEP_BYTES: usize = 1 << 20;

/// Rows that a compute thread can get without waiting for anyone.
pub(super) type Feed = Box<dyn Iterator<Item = Result<Batch, Fault>> + Send>;

/// Where a lane gets its rows.
pub(super) enum Intake {
    Feed(Feed),
    /// One split after another, before the loop.
    Splits(Arc<SplitQueue>),
    /// Pieces of its worker's rows and of others', as their owners decide.
    Shared(Arc<Round>),
    /// This queue of the stage's inlet.
    Inlet(usize),
    /// The same, after the rows that earlier epochs have brought, in a shuffle that can be resumed.
    Waves(usize, Vec<(usize, Arc<SpillBuffer>)>, Arc<Mutex<Arrivals>>),
    /// The rows of one carried table in these files.
    Checkpoint(usize, Vec<FileName>),
}

/// What the lanes of one stage in one version have in common.
#[derive(Clone)]
pub(super) struct Slot {
    pub opened: Arc<Opened>,
    pub stage: StageId,
    pub lookups: Vec<Parts>,
    /// One for each of the stage's fetches.
    pub directories: Vec<Arc<Directory>>,
    /// A stage with fetches, or one that reads from a bucket, has more lanes than threads. Each keeps one of these permits
    /// until it has to wait for answers or for a new split.
    /// If they took turns step by step instead, they would all come to wait at the same moment.
    pub threads: Arc<Semaphore>,
    /// Rows for other edges are not wanted.
    pub edges: Vec<EdgeId>,
    /// Whether the source is a table that is all in memory, with room to spare.
    pub has_lasting_source: bool,
    /// Before the loop, a stage that reads an input has a slot for each wave; and for each split, if it keeps the rows
    /// of each apart.
    pub wave: usize,
    /// The split's key in the table of each edge that keeps its rows.
    pub split: BTreeMap<EdgeId, SplitKey>,
    /// What is run in place of the source: one for each lane of a sharded stage, and else one for all. There may be none.
    pub remainders: Vec<Option<Arc<Remainder>>>,
    pub piecemeal: Arc<Piecemeal>,
    pub head_start: Arc<HeadStart>,
}

/// A lane and the rows that it has yet to take.
struct Running {
    slot: Arc<Slot>,
    part: usize,
    /// Made in the first step, as its tables may have to be read from disk.
    lane: Option<Lane>,
    feed: Feed,
    /// What is left of the feed's last batch. A step can end only between pieces, and holds all that it sends until then.
    pieces: VecDeque<Batch>,
    is_last_feed: bool,
    answered: Option<Answered>,
}

enum Step {
    Paused(Running),
    Hungry(Running),
    Asks(Running, Asking),
    Finished(Vec<OperatorStats>),
}

pub(super) async fn run(slot: &Arc<Slot>, part: usize, mut intake: Intake) -> Result<(), Fault> {
    let (opened, executor) = (&slot.opened, &slot.opened.executor);
    if slot.shard(part).is_some_and(|shard| !opened.wants(Target::Stage(slot.stage), shard)) {
        return Ok(());
    }
    let (feed, is_last_feed) = intake.next(slot).await?;
    let is_spare = executor.plan.stages[slot.stage].placement == Placement::Scattered && part > 0;
    let (has_no_rows, outline) = (is_last_feed && feed.size_hint().1 == Some(0), &executor.outlines[slot.stage]);
    if is_spare && has_no_rows {
        return Ok(());
    }
    if has_no_rows && outline.is_idle_without_rows && opened.version != BEFORE_LOOP && slot.remainders.is_empty() {
        slot.count_lane(&vec![OperatorStats::default(); outline.operators]);
        return Ok(());
    }
    let mut running =
        Running { slot: slot.clone(), part, lane: None, feed, pieces: VecDeque::new(), is_last_feed, answered: None };
    // A lane that waits for an inlet's rows must not keep others from taking theirs.
    let awaits_bucket = super::stage::awaits_bucket(executor, slot.stage);
    let takes_turns =
        (awaits_bucket || !slot.directories.is_empty()) && !matches!(intake, Intake::Inlet(_) | Intake::Waves(..));
    let (mut turn, mut own_parts) = (None, slot.own_parts(part));
    loop {
        if takes_turns && turn.is_none() {
            turn = slot.threads.acquire().await.ok();
        }
        let (step, parcels) = executor.compute(opened.version, Some(slot.stage), || running.step()).await?;
        let last_parcels = BTreeMap::from_iter(parcels.iter().enumerate().map(|(at, parcel)| (parcel.edge, at)));
        for (at, parcel) in parcels.into_iter().enumerate() {
            let (edge, version) = (parcel.edge, opened.version);
            if let (Some((table, _, rows)), Rows::Buffered(spill_buffer)) =
                (own_parts.get_mut(&edge), &parcel.data.rows)
            {
                opened.count_built(*table, spill_buffer.bytes)?;
                rows.push(spill_buffer.clone());
                continue;
            }
            if parcel.to != executor.topology.rank {
                check_savable("a row for another worker", parcel.data.bytes)?;
            }
            executor
                .meter
                .send(slot.stage, edge, version, executor.emit(opened, parcel, at < last_parcels[&edge]))
                .await;
        }
        running = match step {
            Step::Paused(running) => running,
            Step::Hungry(running) => {
                turn.take_if(|_| awaits_bucket);
                let (feed, is_last_feed) = intake.next(slot).await?;
                Running { feed, is_last_feed, ..running }
            }
            Step::Asks(running, asking) => {
                turn = None;
                Running { answered: Some(executor.ask(asking).await), ..running }
            }
            Step::Finished(_) if slot.piecemeal.only_counts() => return Ok(()),
            Step::Finished(stats) => {
                slot.count_lane(&stats);
                // The waves that a shard was made from are of no more use once all of its result is kept.
                let needs_waves = own_parts.len() < slot.edges.len() && !executor.start.is_tight;
                if let Some(shard) = slot.shard(part).filter(|_| !needs_waves) {
                    opened.drop_waves(Target::Stage(slot.stage), Some(shard));
                }
                for (table, key, rows) in own_parts.into_values() {
                    opened.add_built(table, key, rows).await?;
                }
                return Ok(());
            }
        };
    }
}

/// A part of a table that one lane makes by itself, with its rows so far.
type OwnPart = (TableId, Key, Vec<Arc<SpillBuffer>>);

impl Slot {
    /// The same, for lanes whose rows are not wanted on these edges.
    pub fn without(&self, is_unwanted: impl Fn(EdgeId) -> bool) -> Self {
        Self { edges: self.edges.iter().copied().filter(|&edge| !is_unwanted(edge)).collect(), ..self.clone() }
    }

    /// Lanes leave out the operators that lead only to these.
    pub fn unwanted_edges(&self) -> Vec<EdgeId> {
        let edges = &self.opened.executor.plan.edges;
        (0..edges.len()).filter(|edge| edges[*edge].from == self.stage && !self.edges.contains(edge)).collect()
    }

    pub fn count_lane(&self, stats: &[OperatorStats]) {
        self.opened.executor.meter.add_lane(self.stage, stats);
        self.opened.executor.count_lane(self.stage, self.opened.version, stats);
        audit(self, stats);
    }

    /// By edge, for the lane of `part`.
    fn own_parts(&self, part: usize) -> BTreeMap<EdgeId, OwnPart> {
        let plan = &self.opened.executor.plan;
        let own_part = |&edge: &EdgeId| {
            let target @ Target::Table(table) = plan.edges[edge].to else { return None };
            let key = match (self.split.get(&edge), self.shard(part)) {
                (Some(&split), _) => Key::split(plan, table, split),
                (_, Some(shard)) if self.opened.wants(target, shard) => Key::shard(plan, table, shard),
                _ => return None,
            };
            is_lane_wise(plan, table).then_some((edge, (table, key, Vec::new())))
        };
        self.edges.iter().filter_map(own_part).collect()
    }

    fn lane(&self, part: usize, outputs: &mut StepOutbox) -> Result<Lane, Fault> {
        let Opened { executor, iteration, version, .. } = &*self.opened;
        let lookups = Vec::from_iter(self.lookups(part));
        let whole = lookups.iter().filter(|(_, blocks)| blocks.is_none());
        let supervisor = executor.supervisor(whole.map(|(rows, _)| rows.loading_bytes()).sum())?;
        let lookups = lookups.into_iter().map(|(rows, blocks)| blocks.map_or_else(|| rows.load(), Ok));
        let lookups = lookups.collect::<Result<_, _>>()?;
        let unwanted = if *version == BEFORE_LOOP { self.unwanted_edges() } else { Vec::new() };
        let mut lane = executor.program.fetching_lane(
            self.stage,
            iteration.clone(),
            lookups,
            self.directories.clone(),
            &unwanted,
            Box::new(supervisor),
        );
        lane.spill_to(executor.lane_spill());
        if self.has_lasting_source {
            lane.rely_on_source();
        }
        if self.piecemeal.is_on() {
            lane.keep_batches_small();
        }
        self.opened.executor.offer_key_cache(&mut lane, self, part);
        for &edge in &self.edges {
            self.destinations(edge).into_iter().for_each(|destinations| lane.direct(edge, destinations));
            if executor.topology.has_bundles(edge) {
                lane.allow_bundle(edge, executor.topology.bundle_bytes(edge));
            }
        }
        if let Some(Some(remainder)) = self.remainders.get(part) {
            lane.add_settled(remainder, outputs)?;
        }
        Ok(lane)
    }

    /// Where a hashed edge's rows go, unless that is simply to every shard.
    fn destinations(&self, edge: EdgeId) -> Option<Destinations> {
        let Opened { executor, version, .. } = &*self.opened;
        if *version != BEFORE_LOOP {
            return executor.topology.destinations(edge);
        }
        let (edge, shards) = (&executor.plan.edges[edge], executor.plan.sizing.shards);
        match edge.route {
            Route::Hash(_) => {
                let wanted =
                    (0..shards).map(|shard| self.opened.wants_in_wave(edge.to, shard, self.wave).then_some(shard));
                wanted.clone().any(|shard| shard.is_none()).then(|| Destinations::new(wanted))
            }
            _ => None,
        }
    }

    /// The shard of the lane for `part`, if the stage is sharded and runs before the loop.
    fn shard(&self, part: usize) -> Option<usize> {
        let executor = &self.opened.executor;
        (executor.plan.stages[self.stage].placement == Placement::Sharded && self.opened.version == BEFORE_LOOP)
            .then(|| executor.topology.shards[part])
    }

    pub fn is_wanted(&self, output: &Output, part: usize) -> bool {
        let target = self.opened.executor.plan.edges[output.edge].to;
        self.edges.contains(&output.edge)
            && output.shard.or(self.shard(part)).is_none_or(|shard| self.opened.wants(target, shard))
    }
}

impl Executor {
    /// A run that is short of memory remembers no keys. Nor does a lane that gets only the rows in doubt, which are not
    /// its source as it was sorted.
    fn offer_key_cache(&self, lane: &mut Lane, slot: &Slot, part: usize) {
        let (stage, version) = (&self.plan.stages[slot.stage], slot.opened.version);
        let remainder = slot.remainders.get(if stage.placement == Placement::Sharded { part } else { 0 });
        if stage.scope != Scope::EachVersion || self.start.is_tight || remainder.is_some_and(Option::is_some) {
            return;
        }
        lane.remember_in(self.keys.clone(), part);
        if let (Source::Table(table), Placement::Sharded) = (&stage.source, stage.placement)
            && let Some(rows) = self.tables.peek(*table, version).get(part).and_then(|rows| rows.resident())
        {
            lane.read_in_order(&rows);
        }
    }
}

impl Intake {
    /// The next rows, and whether they are the last.
    async fn next(&mut self, slot: &Slot) -> Result<(Feed, bool), Fault> {
        let (executor, version) = (&slot.opened.executor, slot.opened.version);
        Ok(match self {
            Self::Feed(feed) => (std::mem::replace(feed, Box::new(std::iter::empty())), true),
            Self::Splits(queue) => match queue.next().await {
                Some(piece) => (slot.open_split(piece).await, false),
                None => (Box::new(std::iter::empty()), true),
            },
            Self::Shared(round) => round.feed(executor).await,
            Self::Waves(_, kept, _) if !kept.is_empty() => {
                (Box::new(std::mem::take(kept).into_iter().map(|(_, spill_buffer)| spill_buffer.load())), false)
            }
            Self::Waves(queue, _, arrivals) => {
                let taken = executor.take(Target::Stage(slot.stage), version, *queue).await;
                let is_last = taken.is_last;
                (Arrivals::feed(arrivals, taken), is_last)
            }
            Self::Inlet(queue) => {
                let taken = executor.take(Target::Stage(slot.stage), version, *queue).await;
                (Box::new(taken.rows.into_iter().map(|data| data.rows.decode())), taken.is_last)
            }
            Self::Checkpoint(table, files) => match files.pop() {
                Some(file) => (carried_files::read_saved(executor, *table, file).await?, false),
                None => (Box::new(std::iter::empty()), true),
            },
        })
    }
}

impl Running {
    fn step(mut self) -> Result<(Step, Vec<Parcel>), Fault> {
        let (slot, part) = (self.slot.clone(), self.part);
        let (executor, has_fetches) = (&slot.opened.executor, !slot.directories.is_empty());
        self.answered.take().map_or(Ok(()), |answered| answered.decode(executor))?;
        let mut outputs = StepOutbox::new(&slot, part);
        let mut lane = self.lane.take().map_or_else(|| slot.lane(part, &mut outputs), Ok)?;
        let mut rows = 0;
        let step = loop {
            // In the loop, a newer version that took turns with this one would only hold up the next state.
            let is_unrivalled = slot.opened.version != BEFORE_LOOP || !executor.host.runtime.has_waiting_jobs();
            if rows >= if outputs.is_empty && is_unrivalled { LONG_STEP_ROWS } else { STEP_ROWS }
                || (rows > 0 && executor.is_outranked(slot.opened.version, slot.stage))
                || outputs.bytes >= STEP_BYTES
                || (rows > 0 && executor.fetches.is_asked() && executor.host.runtime.has_waiting_jobs())
            {
                break Step::Paused(Self { lane: Some(lane), ..self });
            }
            if has_fetches && lane.resume(&mut outputs)? {
                if let Some(question) = lane.question() {
                    break Step::Asks(
                        Self { lane: Some(lane), ..self },
                        Asking::encode(executor, slot.stage, question),
                    );
                }
                rows += BATCH_ROWS;
                continue;
            }
            if self.pieces.is_empty() {
                let batch = outputs.tally.read(|| self.feed.next().transpose())?;
                let pieces = batch.into_iter().flat_map(Batch::cut_repeated_texts);
                self.pieces.extend(pieces.flat_map(|piece| slot.piecemeal.cut(piece)));
            }
            match self.pieces.pop_front() {
                Some(batch) => {
                    rows += batch.rows();
                    slot.piecemeal.add_taken(&batch);
                    lane.push(batch, &mut outputs)?;
                }
                None if self.is_last_feed && has_fetches && !lane.drain(&mut outputs)? => {}
                None if self.is_last_feed => break Step::Finished(lane.finish(&mut outputs)?),
                None => break Step::Hungry(Self { lane: Some(lane), ..self }),
            }
        };
        slot.piecemeal.check(executor)?;
        Ok((step, outputs.close()))
    }
}

/// Records, for each operator, how many rows met which state.
fn audit(slot: &Slot, stats: &[OperatorStats]) {
    let Opened { executor, version, digest: state, .. } = &*slot.opened;
    if executor.executors.traces {
        let (run, epoch, stage) = (&executor.start.run.id, executor.start.epoch, slot.stage);
        for (operator, (pipe, stats)) in executor.plan.stages[stage].operators().into_iter().zip(stats).enumerate() {
            let (origin, OperatorStats { rows_in, rows_out, .. }) = (&*pipe.origin, stats);
            trace!(executor, event = "operator", run, epoch, version, %state, stage, operator, origin, rows_in, rows_out);
        }
    }
}
