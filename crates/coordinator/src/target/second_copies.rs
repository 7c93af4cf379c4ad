//! Gives a second holder to the rows that would be dear to lose, while the epoch goes on: to the splits that a leaver has
//! finished before the loop, and to the shards of a long loop.
//!
//! No one keeps count of which splits are finished. A leaver is asked for each of its own, and gives those that it has.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
    time::Duration,
};

use baton_protocol::Rank;
use baton_runtime::{Haste, Key, fan_out};
use tokio::time::sleep;

use super::Steering;
use crate::{
    balance::even_out,
    custody,
    handover::{self, Transfer},
    start,
    work_stealing::Owned,
};

/// Most recoveries have ended within this time, and a standby then relieves the leaver.
const ROUND_GAP: Duration = Duration::from_secs(1);
/// A run that has met no fault copies its shards once it has lasted for so many times their preparation.
const CALM_PREPARATIONS: u32 = 10;

impl Steering<'_> {
    pub(super) async fn make_second_copies(&self) -> Infallible {
        let (fleet, start) = (&self.setting.lease.service.fleet, &self.executor.start);
        let is_prepared = || fan_out::until_prepared(fleet, start, start::asked(start));
        let of_splits = async {
            self.loop_end.leavers.until(|leavers| !leavers.is_empty()).await;
            tokio::select! {
                biased;
                _ = is_prepared() => {}
                never = self.copy_leavers_splits() => match never {},
            }
        };
        let of_shards = async {
            if self.custody.is_empty() || start.is_tight || start.is_frugal {
                return;
            }
            sleep(ROUND_GAP).await;
            while !self.are_shards_worth_copying() {
                sleep(ROUND_GAP).await;
            }
            if is_prepared().await {
                match self.copy_shards().await {}
            }
        };
        futures::future::join(of_splits, of_shards).await;
        pending().await
    }

    async fn copy_leavers_splits(&self) -> Infallible {
        let (fleet, plan, start) = (&self.setting.lease.service.fleet, &self.executor.plan, &self.executor.start);
        let (tables, mut takers) = (Vec::from_iter(0..plan.tables.len()), BTreeMap::<Key, Rank>::new());
        loop {
            sleep(ROUND_GAP).await;
            let leavers = self.loop_end.leavers.peek(Clone::clone);
            let stayers = Vec::from_iter((0..start.worker_group.len()).filter(|rank| !leavers.contains_key(rank)));
            let capacities = Vec::from_iter(stayers.iter().map(|&rank| start.capacities[rank]));
            let mut transfers = Vec::new();
            for splits in self.loop_end.split_pool.owned(&tables).iter().filter(|_| !stayers.is_empty()) {
                let parts = |(_, keys, _): &Owned| Vec::from_iter(keys.iter().map(|it| Key::split(plan, it.0, it.1)));
                let stayer = |part: &Key| stayers.binary_search(takers.get(part)?).ok();
                let job = |split: &Owned| {
                    (split.2, stayers.binary_search(&split.0).ok().or_else(|| parts(split).iter().find_map(stayer)))
                };
                let chosen = even_out(&Vec::from_iter(splits.iter().map(job)), &capacities, true);
                for (split, to) in splits.iter().zip(chosen).filter(|(split, _)| leavers.contains_key(&split.0)) {
                    let to = job(split).1.unwrap_or(to);
                    let lacking = parts(split).into_iter().filter(|part| stayer(part).is_none());
                    transfers.extend(lacking.map(|part| Transfer { part, from: split.0, to: stayers[to] }));
                }
            }
            let arrivals = handover::copy(fleet, start, start, &transfers, Haste::Urgent).await;
            let arrived = handover::arrived(&transfers, arrivals);
            takers.extend(arrived.iter().map(|it| (it.part, it.to)));
            if !arrived.is_empty() {
                tracing::info!(run = start.run.id, parts = arrived.len(), "a leaver has handed finished splits over");
            }
        }
    }

    /// Copies cost a run about as much network as its shuffle did, which a short and calm one should not pay.
    fn are_shards_worth_copying(&self) -> bool {
        let (known, has_leavers) = (self.course.0.lock(), self.loop_end.leavers.peek(|leavers| !leavers.is_empty()));
        let preparation = known.preparation.max(self.executor.start.expected_preparation());
        let is_long = self.setting.lease.record().usage.time >= preparation.saturating_mul(CALM_PREPARATIONS);
        self.executor.is_prepared() && (is_long || has_leavers || known.has_had_leavers || known.has_lost_workers)
    }

    /// A leaver goes with the next death, and so do the copies that it holds. So those are made again at its notice.
    async fn copy_shards(&self) -> Infallible {
        let (lease, start, mut custody) = (self.setting.lease, &self.executor.start, self.custody.clone());
        let workers = Vec::from_iter(start.worker_group.iter().map(|it| (&*it.name, &*it.machine)));
        let machines = Vec::from_iter(workers.iter().map(|it| it.1));
        loop {
            let leavers = self.loop_end.leavers.peek(|leavers| BTreeSet::from_iter(leavers.keys().copied()));
            custody.write_off(&leavers);
            let heirs = custody::heirs(&lease.record().layout, &workers, &start.owners, &leavers);
            let transfers = custody.for_heirs(&start.owners, &heirs, &machines);
            if !transfers.is_empty() {
                let shelved = handover::shelve(&lease.service.fleet, start, &transfers).await;
                tracing::info!(
                    run = start.run.id,
                    shelved = shelved.len(),
                    of = transfers.len(),
                    "shards have second copies"
                );
                shelved.into_iter().for_each(|copy| custody.add(copy));
            }
            self.loop_end.leavers.until(|now| now.len() > leavers.len()).await;
            // The other workers of its machine follow at once.
            sleep(ROUND_GAP).await;
        }
    }
}
