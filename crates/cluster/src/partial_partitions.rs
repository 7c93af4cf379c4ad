//! The workers that this one cannot reach, although others can.
//!
//! A coordinator has them looked for when two of its worker group have lost each other. Each worker then keeps its own
//! findings until they heal, and tells whoever calls it. So any coordinator of any later run can pick a worker group
//! that works at the first try.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_protocol::copies::Member;
use baton_store::LocalStores;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{Fleet, Reply, Request};

/// Shorter than the failure detector takes. A worker that was only slow is cleared by its next answer.
const TIMEOUT: Duration = Duration::from_millis(500);
/// All are dialled at once, so in a wider worker group the calls get longer in proportion.
const CALLS_PER_TIMEOUT: usize = 125;
const PROBE_PATH: &str = "probe/file";
const PROBE_BYTES: usize = 64 << 10;
const RETRY: Duration = Duration::from_millis(200);
/// However many are named, only so many more look for themselves.
const MOST_PROBERS: usize = 32;

/// The workers that this one has found itself cut off from.
#[derive(Default)]
pub struct PartialPartitions(Mutex<BTreeSet<String>>);

impl PartialPartitions {
    /// Their names, in order.
    pub fn names(&self) -> Vec<String> {
        self.0.lock().iter().cloned().collect()
    }
}

/// Has two workers that have lost each other probe the worker group; and then those whom they cannot reach, as a cut
/// seldom runs between two machines only.
pub async fn find_extent(fleet: &Fleet, worker_group: &[Member], pair: [&Member; 2]) {
    let request = Request::ProbePeers { members: worker_group.to_vec() };
    let ask = async |member: &Member| match fleet.call(member, &request).await {
        Ok(Reply::Alive { partial_partitions, .. }) => partial_partitions,
        _ => Vec::new(),
    };
    let named = BTreeSet::from_iter(join_all(Vec::from(pair.map(ask))).await.concat());
    let others = worker_group.iter().filter(|member| named.contains(&member.name) && !pair.contains(member));
    join_all(others.take(MOST_PROBERS).map(ask).collect::<Vec<_>>()).await;
}

/// Calls each of `worker_group`, and notes those that do not answer.
pub(crate) async fn probe_peers(fleet: &Arc<Fleet>, worker_group: Vec<Member>) {
    let time_limit = TIMEOUT * worker_group.len().div_ceil(CALLS_PER_TIMEOUT) as u32;
    let probe = async |member: Member| {
        let is_cut_off = timeout(time_limit, is_cut_off(fleet, &member)).await.unwrap_or(true);
        if is_cut_off && fleet.partial_partitions.0.lock().insert(member.name.clone()) {
            fleet.host.spawn(await_healing(fleet.clone(), member));
        }
    };
    join_all(worker_group.into_iter().map(probe).collect::<Vec<_>>()).await;
}

/// Whether one of the `others` reaches a member whose last call from this worker has failed, and whose disk works.
/// A sample of those stands for all.
pub(crate) async fn is_outreached(fleet: &Fleet, others: &[Member]) -> bool {
    let mut unreached = Vec::from_iter(fleet.known().iter().filter(|it| !it.draining && fleet.is_suspect(it)).cloned());
    if unreached.is_empty() {
        return false;
    }
    unreached.sort_by_cached_key(|_| fleet.host.runtime.random());
    unreached.truncate(MOST_PROBERS);
    let request = Request::ReachesAny { members: unreached };
    let answers = join_all(Vec::from_iter(others.iter().map(|other| fleet.call(other, &request)))).await;
    answers.iter().any(|answer| matches!(answer, Ok(Reply::Yes)))
}

pub(crate) async fn reaches_any(fleet: &Fleet, members: &[Member]) -> bool {
    let helps = async |member| {
        fleet.is_available(member).await && matches!(fleet.call(member, &Request::CanKeepFiles).await, Ok(Reply::Yes))
    };
    join_all(Vec::from_iter(members.iter().map(helps))).await.contains(&true)
}

/// Only a write tells that a disk is full.
pub(crate) async fn can_keep_files(fleet: &Fleet) -> bool {
    let disk = &fleet.host.disk;
    let outcome = disk.write_durably(PROBE_PATH, vec![0; PROBE_BYTES].into()).await;
    _ = disk.remove(PROBE_PATH).await;
    outcome.is_ok()
}

async fn await_healing(fleet: Arc<Fleet>, mut member: Member) {
    while is_cut_off(&fleet, &member).await {
        sleep(RETRY).await;
        // It may come back at another address.
        member = fleet.named(&member.name).unwrap_or(member);
    }
    fleet.partial_partitions.0.lock().remove(&member.name);
}

/// A refusal shows that packets get through.
async fn is_cut_off(fleet: &Fleet, member: &Member) -> bool {
    fleet.call(member, &Request::Ping).await.is_err_and(|error| !error.is_gone())
}
