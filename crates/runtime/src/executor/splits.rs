//! A stage that reads an input before the loop: hands its splits to lanes, one wave after another.
//!
//! A worker begins with the splits that its `Open` lists. It then asks the coordinator for more. It asks one ahead, so that
//! no thread waits for the answer; unless it has spare lanes for that, as what a slow worker has taken no other can.

use std::{
    collections::{BTreeMap, VecDeque},
    pin::pin,
    sync::Arc,
};

use baton_connectors::Split;
use baton_host::Shared;
use baton_plan::{EdgeId, Target};
use futures::{StreamExt, TryStreamExt, future::try_join, stream::FuturesUnordered};

use super::{
    lane::{self, Intake, Slot},
    version::Opened,
};
use crate::{
    memory::SplitKey,
    message::{Fault, Piece, Reply, Request, RetryableFailure, Supply},
};

/// The splits of one wave that no lane has begun.
pub(super) struct SplitQueue(Shared<Waiting>);

struct Waiting {
    pieces: VecDeque<Piece>,
    /// Whether the coordinator may have more.
    is_open: bool,
    /// How many splits are awaited.
    wanted: usize,
}

pub(super) async fn run(slot: &Slot, lanes: usize) -> Result<(), Fault> {
    let (opened, executor) = (&slot.opened, &slot.opened.executor);
    let pieces = opened.work.stages.get(&slot.stage).map_or(&[][..], Vec::as_slice);
    let is_open = opened.work.may_steal.contains(&slot.stage);
    let wanted = usize::from(lanes <= executor.host.runtime.threads());
    let target = |edge: EdgeId| executor.plan.edges[edge].to;
    for (wave, own) in pieces.split(|piece| *piece == Piece::EndOfWave).enumerate() {
        let queue =
            Arc::new(SplitQueue(Shared::new(Waiting { pieces: own.iter().cloned().collect(), is_open, wanted })));
        let of_wave = Arc::new(Slot { wave, ..slot.without(|edge| !opened.wants_wave(target(edge), wave)) });
        try_join(read(&of_wave, &queue, lanes), queue.refill(&of_wave)).await?;
        if slot.piecemeal.only_counts() {
            continue;
        }
        for &edge in slot.edges.iter().filter(|&&edge| opened.work.waves.contains_key(&target(edge))) {
            executor.end_wave(edge, opened.digest);
        }
    }
    Ok(())
}

/// Rows that are kept split by split need a lane for each split. Otherwise a lane reads one split after another.
async fn read(slot: &Arc<Slot>, queue: &Arc<SplitQueue>, lanes: usize) -> Result<(), Fault> {
    let opened = &slot.opened;
    if slot.edges.iter().all(|&edge| opened.kept_splits(edge).is_none()) {
        let lanes = (0..lanes).map(|part| lane::run(slot, part, Intake::Splits(queue.clone())));
        return futures::future::try_join_all(Vec::from_iter(lanes)).await.map(drop);
    }
    let mut running = FuturesUnordered::new();
    for part in 0.. {
        if running.len() == lanes {
            running.try_next().await?;
        }
        // The lanes that are running must go on while the next split is awaited.
        let mut next = pin!(queue.next());
        let next = loop {
            tokio::select! {
                biased;
                next = &mut next => break next,
                Some(ended) = running.next() => ended?,
            }
        };
        let Some(Piece::Split(input, split)) = next else { break };
        let keys = opened.keys_on(&slot.edges, input, &split);
        let mut kept = Vec::new();
        for (&edge, &key) in &keys {
            if opened.has_kept(edge, key) || opened.add_arrived(edge, key)? {
                kept.push(edge);
            }
        }
        if kept.len() == slot.edges.len() {
            continue;
        }
        let slot = Arc::new(Slot { split: keys, ..slot.without(|edge| kept.contains(&edge)) });
        running.push(async move {
            let feed = slot.open_split(Piece::Split(input, split)).await;
            lane::run(&slot, part, Intake::Feed(feed)).await
        });
    }
    running.try_collect().await
}

impl Opened {
    /// The split's key in the table of each of these edges, if that is kept split by split.
    pub fn keys_on(&self, edges: &[EdgeId], input: usize, split: &Split) -> BTreeMap<EdgeId, SplitKey> {
        let (plan, key) = (&self.executor.plan, SplitKey::of(split));
        let in_table = |&edge: &EdgeId| {
            let Target::Table(table) = plan.edges[edge].to else { return None };
            Some((edge, key.in_table(plan, table, input, split)?))
        };
        edges.iter().filter_map(in_table).collect()
    }

    /// Whether the table of this edge has the split's rows from an earlier epoch or run.
    pub fn has_kept(&self, edge: EdgeId, split: SplitKey) -> bool {
        self.kept_splits(edge).is_some_and(|kept| kept.contains(&split))
    }

    fn kept_splits(&self, edge: EdgeId) -> Option<&[SplitKey]> {
        match self.executor.plan.edges[edge].to {
            Target::Table(table) if let Some(Supply::Splits(kept)) = self.work.tables.get(&table) => Some(kept),
            _ => None,
        }
    }
}

impl SplitQueue {
    /// The next split, unless the wave has no more for this worker.
    pub async fn next(&self) -> Option<Piece> {
        self.0.update(|waiting| waiting.wanted += 1);
        let next = self.0.wait(|it| (!it.is_open || !it.pieces.is_empty()).then(|| it.pieces.pop_front())).await;
        self.0.update(|waiting| waiting.wanted -= 1);
        next
    }

    /// If an answer is lost, so is its split: the epoch must end.
    async fn refill(&self, slot: &Slot) -> Result<(), Fault> {
        let executor = &slot.opened.executor;
        let (start, rank) = (&executor.start, executor.topology.rank);
        let request = Request::NextSplit { fence: start.fence, stage: slot.stage, wave: slot.wave, rank };
        while self.0.peek(|waiting| waiting.is_open) {
            self.0.until(|waiting| waiting.pieces.is_empty() && waiting.wanted > 0).await;
            let piece = match executor.fleet.call(&start.worker_group[start.coordinator], &request).await {
                Ok(Reply::Split(piece)) => piece,
                Ok(_) => return Err(Fault::RetryableFailure(RetryableFailure::Regroup)),
                Err(error) => return Err(Fault::RetryableFailure(RetryableFailure::lost(start.coordinator, &error))),
            };
            self.0.update(|waiting| {
                waiting.is_open = piece.is_some();
                waiting.pieces.extend(piece);
            });
        }
        Ok(())
    }
}
