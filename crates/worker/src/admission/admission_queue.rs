//! The scheduler's side. Every worker has an admission queue, and the one that is applied to is the scheduler.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_protocol::{
    Epoch,
    admission::{Application, Place, Policy, RENEWAL_GAP, Scheduler, Standing, Verdict},
    checkpoint::RunKey,
    copies::Member,
};
use baton_store::LocalStores;
use futures::future::{join_all, join3};
use tokio::time::{Instant, sleep, timeout};

use super::is_passed_over;
use crate::{coordinator, node::Node, shared::Shared};

const TICK: Duration = Duration::from_millis(250);
/// The scheduler's clock begins here, so that a run can have arrived before the process started.
const CLOCK_START: Duration = Duration::from_secs(1 << 30);

pub(crate) struct AdmissionQueue {
    scheduler: Shared<Scheduler>,
    opened: Instant,
}

impl AdmissionQueue {
    pub fn new(policy: Policy) -> Self {
        Self { scheduler: Shared::new(Scheduler::new(policy)), opened: Instant::now() }
    }

    /// Holds an applicant that has to wait until it may begin, or it is time to ask again. It knows of so many members.
    pub async fn apply(&self, node: &Arc<Node>, application: Application, members: usize) -> Verdict {
        if node.fleet.known().len() < members {
            let _ = timeout(RENEWAL_GAP, node.fleet.refresh()).await;
        }
        self.inquire_after_absentees(node, &application);
        if self.scheduler.update(|scheduler| scheduler.hear(self.now(), application.clone())) {
            self.admit(node);
        }
        let decided =
            self.scheduler.wait(|scheduler| Some(scheduler.verdict(&application)).filter(|it| *it != Verdict::Wait));
        timeout(RENEWAL_GAP, decided).await.unwrap_or(Verdict::Wait)
    }

    pub fn leave(&self, node: &Node, run: &RunKey, epoch: Epoch) {
        self.scheduler.update(|scheduler| scheduler.leave(run, epoch));
        self.admit(node);
    }

    pub fn note_speed_probe(&self, worker: String, speed_probe: Duration) {
        self.scheduler.update(|scheduler| scheduler.note_speed_probe(worker, speed_probe));
    }

    pub fn queue(&self, id: Option<&str>) -> Vec<Place> {
        self.scheduler.peek(|scheduler| scheduler.queue(id).collect())
    }

    fn admit(&self, node: &Node) {
        let members = node.fleet.known();
        let absent = members.iter().filter(|member| is_passed_over(node, member));
        let absent: BTreeSet<_> = absent.map(|member| member.name.clone()).collect();
        self.scheduler.update(|scheduler| scheduler.admit(self.now(), &members, &absent));
    }

    /// A coordinator that does without a worker of its placement has probably found it dead. It is passed over until it
    /// answers.
    fn inquire_after_absentees(&self, node: &Arc<Node>, application: &Application) {
        let Standing::Running { placement, .. } = &application.standing else { return };
        let absentees = self.scheduler.peek(|scheduler| scheduler.dropped_from(&application.run, &placement.workers));
        for member in node.fleet.known().iter().filter(|member| absentees.contains(&member.name)) {
            node.fleet.suspect(&member.name);
            let (this, member) = (node.clone(), member.clone());
            node.host.spawn(async move { _ = this.fleet.is_available(&member).await });
        }
    }

    fn now(&self) -> Duration {
        CLOCK_START + self.opened.elapsed()
    }
}

/// What a scheduler does with the passing of time; and what keeps all workers agreed on who it is.
pub(crate) async fn attend(node: Arc<Node>) {
    join3(keep_time(&node), clear_ended(&node), clear_suspects(&node)).await;
}

async fn keep_time(node: &Arc<Node>) {
    let admission_queue = &node.admission_queue;
    loop {
        admission_queue.scheduler.until(|scheduler| !scheduler.is_idle()).await;
        sleep(TICK).await;
        admission_queue
            .scheduler
            .update(|scheduler| scheduler.expire(admission_queue.now()))
            .iter()
            .for_each(|id| coordinator::consider(node, id));
        admission_queue.admit(node);
    }
}

/// Frees the reservations and places of runs whose farewell has not arrived, sooner than their leases would.
async fn clear_ended(node: &Node) {
    let admission_queue = &node.admission_queue;
    loop {
        admission_queue.scheduler.until(|scheduler| !scheduler.is_idle()).await;
        sleep(TICK).await;
        for (run, epoch) in admission_queue.scheduler.peek(|scheduler| scheduler.overdue(admission_queue.now())) {
            let Ok(entry) = node.registry.get(&run.id).await else { break };
            if entry.record.is_none_or(|record| record.run != run || !record.wants_coordinator()) {
                admission_queue.leave(node, &run, epoch);
            }
        }
    }
}

/// A scheduler must know who is back, and any other worker whether one is back that comes before its scheduler.
async fn clear_suspects(node: &Node) {
    loop {
        sleep(RENEWAL_GAP).await;
        let (members, is_scheduler) =
            (node.fleet.known(), node.admission_queue.scheduler.peek(|scheduler| !scheduler.is_idle()));
        let of_interest = members.iter().take_while(|member| is_scheduler || is_passed_over(node, member));
        let suspects: Vec<&Member> = of_interest.filter(|member| node.fleet.is_suspect(member)).collect();
        join_all(suspects.into_iter().map(|member| node.fleet.is_available(member))).await;
    }
}
