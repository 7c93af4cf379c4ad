//! Between the coordinator and one row of the grid. A hub copies what the coordinator has for everyone (`Start`,
//! `Open`, heartbeats, `Stop`), and merges what everyone has for the coordinator (`Checkpoint`, counts). So the
//! coordinator deals with one worker a row.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_host::{MANY_BYTES, Shared};
use baton_plan::Count;
use baton_protocol::{BEFORE_LOOP, Rank, Version, checkpoint::Checkpoints, ledger::Ledger};
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Executor, version};
use crate::{
    SlowRanks, fan_out,
    message::{Body, Effort, Fault, Joined, Open, Request, RetryableFailure, Start, Topic, Work},
};

/// A hub passes checkpoints on once they have brought this many bytes, though more are to come.
const MAX_MERGED_BYTES: usize = 1 << 20;
/// The coordinator sends a heartbeat every 250 ms.
const HEARTBEAT_OVERDUE: Duration = Duration::from_millis(350);

/// Every worker has one. It stays empty unless the worker is a hub.
#[derive(Default)]
pub(super) struct Hub {
    /// How many heartbeats have come from the coordinator.
    heartbeats: Shared<u64>,
    /// Whether the whole row has joined. The first `Open` cannot be waited for to show that: it may have been sent
    /// through a gateway that has already left the epoch, which only this hub's heartbeats can find out.
    has_joined: Mutex<bool>,
    /// For each version until all of the row's have come: how many have been passed on, and those that have not.
    checkpoints: Mutex<BTreeMap<Version, (usize, Checkpoints)>>,
}

impl Hub {
    pub fn hear_coordinator(&self) {
        self.heartbeats.update(|heartbeats| *heartbeats += 1);
    }
}

impl Executor {
    /// Those who have this worker for their hub, itself too. The coordinator is one of them, if it is in the row.
    fn row(&self) -> Vec<Rank> {
        let rank = self.topology.rank;
        self.topology.grid.iter().filter(|grid| grid.hub(rank) == rank).flat_map(|grid| grid.row_of(rank)).collect()
    }

    /// Those whom this worker calls in the coordinator's place.
    pub(super) fn called(&self) -> Vec<Rank> {
        self.row().into_iter().filter(|&other| other != self.topology.rank && other != self.start.coordinator).collect()
    }

    /// Has the rest of this worker's row join the epoch, if it is their hub. Gives what they and it hold.
    pub(crate) async fn start_row(self: &Arc<Self>) -> Joined {
        let others = self.called();
        let mut holdings = vec![(self.topology.rank, self.holdings())];
        if !others.is_empty() {
            others.iter().for_each(|&other| self.spawn(self.clone().pass_on_heartbeats(other)));
            let request = Request::Start(Box::new(self.start.clone()));
            let start =
                |&other| fan_out::start(&self.fleet, &self.start.worker_group, self.topology.rank, other, &request);
            holdings.extend(try_join_all(others.iter().map(start).collect::<Vec<_>>()).await?.into_iter().flatten());
            *self.hub.has_joined.lock() = true;
        }
        Ok(holdings)
    }

    /// The epoch is over. A row whose hub is lost learns that from the next epoch, or from the lack of heartbeats.
    pub(super) fn stop_row(self: &Arc<Self>, goes_on: bool) {
        self.stop(&self.called(), goes_on);
    }

    /// Ends the epoch on this worker and on the `called` ones. If the run `goes_on`, they keep its tables for the next epoch.
    pub fn stop(self: &Arc<Self>, called: &[Rank], goes_on: bool) {
        called.iter().for_each(|&other| self.send(other, if goes_on { Body::Interrupt } else { Body::Stop }));
        if goes_on { self.leave_for_next_epoch() } else { self.leave() }
    }

    /// What this worker has done so far, and each of its row if it is their hub.
    pub(crate) async fn efforts_of_row(&self, slow: Option<SlowRanks>) -> Option<Vec<(Rank, Effort)>> {
        slow.iter().for_each(|slow| self.executors.slow_workers.hear(&self.start.worker_group, slow));
        let mut efforts = fan_out::efforts(&self.fleet, &self.start, self.called(), slow).await?;
        let mut own = self.effort();
        own.held_still = 1.0 - self.host.runtime.pulse().awake;
        efforts.push((self.topology.rank, own));
        Some(efforts)
    }

    /// Gives nothing if the epoch ends first.
    pub(crate) async fn until_row_is_prepared(&self) -> Option<()> {
        self.until_prepared().await?;
        fan_out::until_prepared(&self.fleet, &self.start, self.called()).await.then_some(())
    }

    /// The rows that this worker and its row have counted, added up.
    pub(crate) async fn statistics_of_row(&self, stretch: u32) -> Option<Vec<Count>> {
        fan_out::statistics(&self.fleet, &self.start, self.called(), stretch, self.statistics(stretch)).await
    }

    /// One heartbeat for each of the coordinator's, so that the row misses a silent coordinator as soon as its hub
    /// does. While those are overdue the worker is called all the same, or their delay would hide its death.
    async fn pass_on_heartbeats(self: Arc<Self>, to: Rank) {
        let (mut passed_on, Start { worker_group, fence, .. }) = (0, &self.start);
        loop {
            let next = self.hub.heartbeats.wait(move |heartbeats| (*heartbeats > passed_on).then_some(*heartbeats));
            let outcome = match timeout(HEARTBEAT_OVERDUE, next).await {
                Ok(heartbeats) => {
                    passed_on = heartbeats;
                    let has_joined = *self.hub.has_joined.lock();
                    fan_out::heartbeat(&self.fleet, worker_group, to, *fence, self.backlog(), has_joined).await
                }
                Err(_) => {
                    let answer = self.fleet.call(&worker_group[to], &Request::IsRunning { fence: *fence }).await;
                    answer.map(drop).map_err(|error| RetryableFailure::lost(to, &error))
                }
            };
            if let Err(retryable_failure) = outcome {
                return self.report(BEFORE_LOOP, Fault::RetryableFailure(retryable_failure));
            }
        }
    }

    /// From the coordinator: opens a version on every worker, each with its own work besides that in `open`.
    pub fn open_everywhere(self: &Arc<Self>, open: &Open, mut work: Vec<Work>) {
        let complete_through =
            self.loop_end.as_ref().map_or(BEFORE_LOOP, |it| it.ledger().peek(Ledger::complete_through));
        let common = Work { columns: self.choose_columns(complete_through), complete_through, ..open.work.clone() };
        let open = &Open { work: common, ..open.clone() };
        let mut take = |rank: Rank| (rank, std::mem::take(&mut work[rank]));
        let direct = match self.topology.grid {
            None => 0..self.start.worker_group.len(),
            Some(grid) => {
                for hub in grid.hubs() {
                    let row = grid.row_of(hub).filter(|&rank| rank != self.start.coordinator).map(&mut take).collect();
                    self.send(hub, Body::OpenRow { open: open.clone(), own: row });
                }
                self.start.coordinator..self.start.coordinator + 1
            }
        };
        direct.map(take).for_each(|(rank, work)| self.send(rank, Body::Open(open.with(work))));
    }

    /// The same, for a state of any size. It may have to wait for room, and the caller's task also renews the lease.
    pub async fn open_version(self: &Arc<Self>, open: Open, work: Vec<Work>) -> Result<(), Fault> {
        let (this, bytes) = (self.clone(), open.state.iter().map(Bytes::len).sum::<usize>());
        let send = move || {
            // This worker gets it too, as a message that is then decoded. Neither copy can be refused.
            baton_sandbox::ensure_memory(2 * bytes);
            this.open_everywhere(&open, work);
            Ok(())
        };
        // All workers wait for it, so it goes ahead of every version's work.
        if bytes < MANY_BYTES { send() } else { self.compute(BEFORE_LOOP, None, send).await }
    }

    pub(super) fn open_row(self: &Arc<Self>, open: &Open, row: Vec<(Rank, Work)>) -> Result<(), Fault> {
        if row.iter().any(|(rank, _)| *rank >= self.start.worker_group.len()) {
            return Err(Fault::garbled("an `Open` came for a worker that is not in the worker group"));
        }
        // A row is always listed in the same order, so each `Open` of a worker takes the same way as the one before.
        for (leader, mut own) in self.by_leader(row) {
            match &mut own[..] {
                [(_, work)] if leader == self.topology.rank => version::open(self, open.with(std::mem::take(work)))?,
                [(_, work)] => self.send(leader, Body::Open(open.with(std::mem::take(work)))),
                _ => self.send(leader, Body::OpenRow { open: open.clone(), own }),
            }
        }
        Ok(())
    }

    /// `Checkpoint` has passed through all of this worker's stages.
    pub(super) fn send_checkpoint(self: &Arc<Self>, version: Version, checkpoint: Checkpoints) {
        let body = Body::Checkpoint { version, checkpoints: checkpoint };
        self.send_in_convoy(self.hub_of(self.topology.rank), (Topic::Checkpoint, version), body);
    }

    /// Who stands between a worker and the coordinator. Without a grid that is the coordinator itself.
    pub(super) fn hub_of(&self, rank: Rank) -> Rank {
        self.topology.grid.map_or(self.start.coordinator, |grid| grid.hub(rank))
    }

    pub(super) fn merge_checkpoint(self: &Arc<Self>, version: Version, checkpoint: Checkpoints) -> Result<(), Fault> {
        let row = self.row().len();
        if row == 0 {
            return Err(Fault::garbled("a checkpoint went astray"));
        }
        let mut checkpoints = self.hub.checkpoints.lock();
        let (passed_on, merged) = checkpoints.entry(version).or_default();
        merged.merge(checkpoint);
        if *passed_on + merged.workers == row || merged.bytes() >= MAX_MERGED_BYTES {
            *passed_on += merged.workers;
            self.send(self.start.coordinator, Body::Checkpoint { version, checkpoints: std::mem::take(merged) });
        }
        if *passed_on == row {
            checkpoints.remove(&version);
        }
        Ok(())
    }
}
