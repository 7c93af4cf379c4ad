//! A stage begins on its first splits while it still waits for the tables that it joins them to.
//!
//! From a bucket it asks for them. Large ones wait until this worker has read the earlier inputs. Those would otherwise
//! queue behind them, and the store still be idle while all workers build their tables. See
//! journal/a-head-start-for-the-load.md.
//!
//! Any other source it decodes, on threads that would be idle. It does so only while the cache keeps the columns, so that
//! they take no memory that they would not take anyway. A failure waits with the rows, for the lane that would have met it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use baton_columns::{Batch, Column};
use baton_host::Shared;
use baton_plan::{EdgeId, Scope, Source, Stage, StageId};
use baton_protocol::BEFORE_LOOP;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::{
    effort::Purpose,
    lane::{Feed, Slot},
    scan,
    stage::awaits_bucket,
    version::Opened,
};
use crate::{
    message::{Fault, Piece},
    meter::Tally,
};

/// So much holds up no other read for long.
const FEW_BYTES: u64 = 16 << 20;
/// The decoded rows of all stages take at most this part of the memory for tables, as they cannot make way for those.
const MEMORY_PART: u64 = 8;

#[derive(Default)]
pub(super) struct HeadStart {
    /// The splits that have been begun, each with the edges for which its rows are not wanted.
    begun: Mutex<Vec<(Piece, Vec<EdgeId>, Feed)>>,
    is_over: Shared<bool>,
    decoded_bytes: AtomicU64,
}

/// A split that is being decoded.
struct Decoding {
    decoded: Vec<Result<Batch, Fault>>,
    rest: Feed,
    has_ended: bool,
}

impl HeadStart {
    /// The tables have come, or no more rows can wait for them.
    pub fn end(&self) {
        self.is_over.update(|is_over| *is_over = true);
    }

    /// Returns within a batch's time of [`Self::end`].
    pub async fn run(self: &Arc<Self>, opened: &Arc<Opened>, id: StageId, lanes: usize) {
        let Opened { executor, work, read_stages, .. } = &**opened;
        let (plan, start) = (&executor.plan, &executor.start);
        let is_reader = |stage: &Stage| matches!(stage.source, Source::Inputs { .. }) && stage.scope == Scope::Once;
        if self.is_over() || !is_reader(&plan.stages[id]) || start.is_standby || start.is_tight {
            return;
        }
        let is_bucket = awaits_bucket(executor, id);
        let pieces = work.stages[&id].iter().take_while(|piece| **piece != Piece::EndOfWave);
        let pieces = Vec::from_iter(pieces.take(if is_bucket { lanes } else { usize::MAX }).cloned());
        let bytes = |piece: &Piece| if let Piece::Split(_, split) = piece { split.bytes() } else { 0 };
        if !is_bucket || pieces.iter().map(bytes).sum::<u64>() > FEW_BYTES {
            let earlier = work.stages.keys().filter(|&&stage| stage < id && is_reader(&plan.stages[stage]));
            let earlier = Vec::from_iter(earlier.copied());
            tokio::select! {
                biased;
                () = self.is_over.until(|is_over| *is_over) => return,
                () = read_stages.until(|read| earlier.iter().all(|stage| read.contains(stage))) => {}
            }
        }
        let waits = |stage: &&Stage| is_reader(stage) && !(stage.lookups().is_empty() && stage.fetches().is_empty());
        let waiting_stages = plan.stages.iter().filter(waits).count().max(1);
        let most_bytes = executor.memory.table_bytes() / MEMORY_PART / waiting_stages as u64;
        let begin = |piece: Piece| async move {
            let Some(unwanted) = opened.unwanted_edges(id, &piece).filter(|_| !self.is_over()) else { return };
            let feed = scan::open(executor, id, piece.clone(), &unwanted).await;
            let feed = if is_bucket { Some(feed) } else { self.decode(opened, id, feed, most_bytes).await };
            self.begun.lock().extend(feed.map(|feed| (piece, unwanted, feed)));
        };
        let at_once = if is_bucket { 1 } else { lanes.min(executor.host.runtime.threads()) };
        stream::iter(pieces).for_each_concurrent(at_once, begin).await;
    }

    fn is_over(&self) -> bool {
        self.is_over.peek(|is_over| *is_over)
    }

    /// Gives the same rows; or none if a job has failed, and the lane must begin again.
    async fn decode(self: &Arc<Self>, opened: &Arc<Opened>, id: StageId, rest: Feed, most_bytes: u64) -> Option<Feed> {
        let mut split = Decoding { decoded: Vec::new(), rest, has_ended: false };
        while !(split.has_ended || self.is_over()) {
            let (this, executor) = (self.clone(), opened.executor.clone());
            let step = move || {
                let mut tally = Tally::default();
                while !(split.has_ended || this.is_over()) {
                    let next = tally.read_early(|| split.rest.next());
                    split.has_ended = next.is_none();
                    if next.as_ref().is_some_and(|batch| !this.has_room_after(batch, most_bytes)) {
                        this.end();
                    }
                    split.decoded.extend(next);
                    if executor.host.runtime.has_waiting_jobs() {
                        break;
                    }
                }
                executor.meter.add_step(id, BEFORE_LOOP, tally);
                Ok::<_, Fault>(split)
            };
            let stepped = opened.executor.compute_for(Purpose::Giving, BEFORE_LOOP, Some(id), step).await;
            split = stepped.inspect_err(|_| self.end()).ok()?;
        }
        Some(Box::new(split.decoded.into_iter().chain(split.rest)))
    }

    fn has_room_after(&self, batch: &Result<Batch, Fault>, most_bytes: u64) -> bool {
        let is_kept = |column: &Column| column.is_shareable() || column.as_constant().is_some();
        batch.as_ref().is_ok_and(|batch| {
            let bytes = batch.bytes() as u64;
            batch.columns().iter().all(is_kept) && self.decoded_bytes.fetch_add(bytes, Relaxed) + bytes < most_bytes
        })
    }
}

impl Opened {
    /// The edges that the lane of a split of the first wave will leave out, unless those are all.
    fn unwanted_edges(&self, stage: StageId, piece: &Piece) -> Option<Vec<EdgeId>> {
        let (edges, Piece::Split(input, split)) = (&self.executor.plan.edges, piece) else { return None };
        let mut wanted = self.live_edges(stage);
        let keys = self.keys_on(&wanted, *input, split);
        let is_at_hand = |edge, &key| self.has_kept(edge, key) || self.arrived(edge, key).is_some();
        wanted.retain(|&edge| {
            self.wants_wave(edges[edge].to, 0) && !keys.get(&edge).is_some_and(|key| is_at_hand(edge, key))
        });
        let unwanted = (0..edges.len()).filter(|edge| edges[*edge].from == stage && !wanted.contains(edge));
        (!wanted.is_empty()).then(|| unwanted.collect())
    }
}

impl Slot {
    /// The rows of a split, for one of its lanes.
    pub async fn open_split(&self, piece: Piece) -> Feed {
        let unwanted = self.unwanted_edges();
        let begun = self.head_start.begun.lock().extract_if(.., |it| it.0 == piece).next();
        match begun.filter(|(_, then, _)| *then == unwanted) {
            Some((.., feed)) => feed,
            None => scan::open(&self.opened.executor, self.stage, piece, &unwanted).await,
        }
    }
}
