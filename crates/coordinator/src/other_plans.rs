//! In a rolling upgrade, the workers of the other release may plan a run differently. All of them are left out at once. To
//! find them one by one would take a wide run hundreds of epochs. If they have more machines, one of them takes the run over.

use std::{collections::BTreeMap, sync::Arc};

use baton_cluster::{Fleet, machines};
use baton_protocol::copies::Member;
use baton_runtime::{Executor, Reply, Request};
use futures::future::join_all;
use parking_lot::Mutex;

/// The [life](Member::life) of each such worker. One that has restarted may have been upgraded.
#[derive(Clone, Default)]
pub(crate) struct OtherPlans(Arc<Mutex<BTreeMap<String, u64>>>);

impl OtherPlans {
    /// Asks all workers of an epoch, one of which has made another plan. A call that fails says nothing of a worker's
    /// release: it may only be starting.
    pub async fn find(&self, fleet: &Fleet, executor: &Executor) {
        let question = Request::AgreesOnPlan { fence: executor.start.fence, plan: executor.plan_digest() };
        let ask = async |member: &Member| {
            if let Ok(Reply::No) = fleet.call(member, &question).await {
                self.0.lock().insert(member.name.clone(), member.life);
            }
        };
        join_all(Vec::from_iter(executor.start.worker_group.iter().map(ask))).await;
    }

    /// Those that are among the `members` and take work, if they are on more machines than the `worker_group`.
    pub fn outnumbering<'a>(&self, members: &'a [Member], worker_group: &[Member]) -> Vec<&'a Member> {
        let others = Vec::from_iter(members.iter().filter(|it| !it.draining && !it.has_left() && self.include(it)));
        if machines(others.iter().copied()) > machines(worker_group) { others } else { Vec::new() }
    }

    pub fn include(&self, member: &Member) -> bool {
        self.0.lock().get(&member.name) == Some(&member.life)
    }
}
