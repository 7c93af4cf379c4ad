//! Finds stragglers, and moves shards from them to faster workers, and splits in proportion. They are copied while
//! the loop runs; then a new epoch begins, in which their new owners find them among their prepared tables.

use std::{collections::BTreeSet, future::pending, time::Duration};

use baton_cluster::Fleet;
use baton_protocol::{
    Rank,
    stragglers::{Outlook, Pace, moves},
};
use baton_runtime::{Effort, Executor, Movable, Reply, Request, Start, fan_out};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{
    lease::{Deposed, Lease},
    loop_end::LoopEnd,
};

/// With fewer shards to a worker, a single one is too coarse a step.
const LEAST_SHARDS_EACH: usize = 4;
/// Pace is measured over at least so many versions. Each later stretch is longer, as asking a wide worker group is not
/// free.
const FIRST_STRETCH_VERSIONS: u64 = 4;
/// Once shards have moved, what is left of the unevenness is mostly passing, and only a longer look can tell.
const LATER_STRETCH_VERSIONS: u64 = 12;

/// Returns once shards have moved. `start_time` is how long it took to start the epoch's workers.
pub(crate) async fn even_out(
    lease: &Lease,
    loop_end: &LoopEnd,
    executor: &Executor,
    start_time: Duration,
) -> Result<(), Deposed> {
    let (service, record, start) = (&lease.service, lease.record(), &executor.start);
    let shards_each = record.layout.shards / record.layout.homes.len();
    if shards_each < LEAST_SHARDS_EACH || start.is_tight {
        return pending().await;
    }
    let mut readings: Vec<(Instant, Vec<Effort>)> = Vec::new();
    let mut stretch = if record.layout.moved.is_empty() { FIRST_STRETCH_VERSIONS } else { LATER_STRETCH_VERSIONS };
    let mut due = start.first;
    loop {
        sleep(start.tuning.pace_time).await;
        let saved = lease.record().saved_version();
        if saved < due {
            continue;
        }
        due = saved + stretch;
        stretch += 1;
        readings.extend(efforts(&service.fleet, start).await.map(|efforts| (Instant::now(), efforts)));
        let [.., (_, oldest), (then, older), (now, newest)] = &readings[..] else { continue };

        let pace = |rank: Rank| {
            let seconds = [newest[rank].per_version_since(older[rank]), older[rank].per_version_since(oldest[rank])];
            let one_off_seconds = newest[rank].seconds_beyond(seconds[0].max(seconds[1]));
            Pace { seconds, one_off_seconds, bytes: newest[rank].movable_bytes, shards: 0, movable: Vec::new() }
        };
        let mut worker_group = Vec::from_iter((0..start.worker_group.len()).map(pace));
        for (shard, &owner) in start.owners.iter().enumerate() {
            worker_group[owner].shards += 1;
            worker_group[owner].movable.extend(record.layout.may_move(shard).then_some(shard));
        }
        let outlook = Outlook {
            iterations: record.facts.iterations.saturating_sub(saved),
            iteration: (*now - *then)
                / (newest[start.coordinator].versions - older[start.coordinator].versions).max(1) as u32,
            start_time,
            runs: service.executors.count(),
            least_gain: start.tuning.pace_time,
            most_shards: shards_each + shards_each / 2,
        };
        tracing::debug!(run = start.run.id, ?worker_group, ?outlook, "the worker group's pace");
        let mut copied = moves(worker_group, outlook);
        let shards = copied.iter().map(|moved| (moved.from, moved.to, Movable::Shard(moved.shard)));
        let mut has_arrived = copy(&service.fleet, start, shards.collect()).await.into_iter();
        copied.retain(|_| has_arrived.next() == Some(true));
        if !copied.is_empty() {
            let from = BTreeSet::from_iter(copied.iter().map(|moved| &start.worker_group[moved.from].name));
            let (mut layout, tables) = (record.layout.clone(), Vec::from_iter(executor.plan.tables_read_in_loop()));
            layout.apply(&copied, &record.workers);
            // The next epoch reads a split again if it has not arrived.
            let splits = loop_end.split_pool.moves(&tables, &layout.capacities(&record.workers));
            let splits =
                copy(&service.fleet, start, splits).await.into_iter().filter(|&has_arrived| has_arrived).count();
            tracing::info!(
                run = start.run.id,
                shards = copied.len(),
                splits,
                ?from,
                "shards move away from slow workers"
            );
            lease.write(|record| record.layout.apply(&copied, &record.workers)).await?;
            loop_end.wind_down(lease).await;
            return Ok(());
        }
        readings.drain(..readings.len() - 2);
    }
}

async fn efforts(fleet: &Fleet, start: &Start) -> Option<Vec<Effort>> {
    let mut asked = fan_out::called_by_coordinator(&start.tuning, start.worker_group.len(), start.coordinator);
    asked.push(start.coordinator);
    let mut efforts = fan_out::efforts(fleet, start, asked).await?;
    efforts.sort_by_key(|(rank, _)| *rank);
    Some(efforts.into_iter().map(|(_, effort)| effort).collect())
}

/// Copies each from the first worker to the second. Gives for each whether its rows have arrived.
pub(crate) async fn copy(fleet: &Fleet, start: &Start, moves: Vec<(Rank, Rank, Movable)>) -> Vec<bool> {
    let copy = async |(from, to, part): (Rank, Rank, Movable)| {
        matches!(
            fleet.call(&start.worker_group[to], &Request::Adopt { fence: start.fence, owner: from, part }).await,
            Ok(Reply::Yes)
        )
    };
    join_all(moves.into_iter().map(copy).collect::<Vec<_>>()).await
}
