//! The usher's side. Every worker has a desk, and the one that is applied to is the usher.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_protocol::{
    Epoch,
    admission::{Application, Place, Policy, RENEWAL_GAP, Standing, Usher, Verdict},
    checkpoint::RunKey,
    copies::Member,
};
use baton_store::Shelves;
use futures::future::{join_all, join3};
use tokio::time::{Instant, sleep, timeout};

use super::is_passed_over;
use crate::{lead, node::Node, shared::Shared};

const TICK: Duration = Duration::from_millis(250);
/// The usher's clock begins here, so that a run can have arrived before the process started.
const CLOCK_START: Duration = Duration::from_secs(1 << 30);

pub(crate) struct Desk {
    usher: Shared<Usher>,
    opened: Instant,
}

impl Desk {
    pub fn new(policy: Policy) -> Self {
        Self { usher: Shared::new(Usher::new(policy)), opened: Instant::now() }
    }

    /// Holds an applicant that has to wait until it may begin, or it is time to ask again. It knows of so many members.
    pub async fn apply(&self, node: &Arc<Node>, application: Application, members: usize) -> Verdict {
        if node.fleet.known().len() < members {
            let _ = timeout(RENEWAL_GAP, node.fleet.refresh()).await;
        }
        self.inquire_after_absentees(node, &application);
        if self.usher.update(|usher| usher.hear(self.now(), application.clone())) {
            self.admit(node);
        }
        let decided = self.usher.wait(|usher| Some(usher.verdict(&application)).filter(|it| *it != Verdict::Wait));
        timeout(RENEWAL_GAP, decided).await.unwrap_or(Verdict::Wait)
    }

    pub fn leave(&self, node: &Node, run: &RunKey, epoch: Epoch) {
        self.usher.update(|usher| usher.leave(run, epoch));
        self.admit(node);
    }

    pub fn note_lap(&self, worker: String, lap: Duration) {
        self.usher.update(|usher| usher.note_lap(worker, lap));
    }

    pub fn queue(&self, id: Option<&str>) -> Vec<Place> {
        self.usher.peek(|usher| usher.queue(id).collect())
    }

    fn admit(&self, node: &Node) {
        let members = node.fleet.known();
        let absent = members.iter().filter(|member| is_passed_over(node, member));
        let absent: BTreeSet<_> = absent.map(|member| member.name.clone()).collect();
        self.usher.update(|usher| usher.admit(self.now(), &members, &absent));
    }

    /// A lead that does without a worker of its team has probably found it dead. It is passed over until it answers.
    fn inquire_after_absentees(&self, node: &Arc<Node>, application: &Application) {
        let Standing::Running { team, .. } = &application.standing else { return };
        let absentees = self.usher.peek(|usher| usher.dropped_from(&application.run, &team.workers));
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

/// What an usher does with the passing of time; and what keeps all workers agreed on who it is.
pub(crate) async fn attend(node: Arc<Node>) {
    join3(keep_time(&node), clear_ended(&node), clear_suspects(&node)).await;
}

async fn keep_time(node: &Arc<Node>) {
    let desk = &node.desk;
    loop {
        desk.usher.until(|usher| !usher.is_idle()).await;
        sleep(TICK).await;
        desk.usher.update(|usher| usher.expire(desk.now())).iter().for_each(|id| lead::consider(node, id));
        desk.admit(node);
    }
}

/// Frees the seats and places of runs whose farewell has not arrived, sooner than their leases would.
async fn clear_ended(node: &Node) {
    let desk = &node.desk;
    loop {
        desk.usher.until(|usher| !usher.is_idle()).await;
        sleep(TICK).await;
        for (run, epoch) in desk.usher.peek(|usher| usher.overdue(desk.now())) {
            let Ok(entry) = node.registry.get(&run.id).await else { break };
            if entry.record.is_none_or(|record| record.run != run || !record.wants_lead()) {
                desk.leave(node, &run, epoch);
            }
        }
    }
}

/// An usher must know who is back, and any other worker whether one is back that comes before its usher.
async fn clear_suspects(node: &Node) {
    loop {
        sleep(RENEWAL_GAP).await;
        let (members, is_usher) = (node.fleet.known(), node.desk.usher.peek(|usher| !usher.is_idle()));
        let of_interest = members.iter().take_while(|member| is_usher || is_passed_over(node, member));
        let suspects: Vec<&Member> = of_interest.filter(|member| node.fleet.is_suspect(member)).collect();
        join_all(suspects.into_iter().map(|member| node.fleet.is_available(member))).await;
    }
}
