//! The applicant's side, and the lead's: waiting for a seat, keeping it, and giving it back.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::{
    Epoch,
    admission::{Application, Demand, RENEWAL_GAP, Standing, Team, Verdict},
    record::RunRecord,
    view::Phase,
};
use tokio::time::{Instant, sleep, timeout};

use super::ask_usher;
use crate::{
    message::{Reply, Request},
    node::Node,
    shared::Shared,
};

/// After an usher that does not answer, and before the next.
const RETRY: Duration = Duration::from_millis(10);
/// A run keeps its slot beyond its turn if it will end within so many more. With others let in, all would end late.
const TURNS_TO_END: f64 = 6.0;
/// And for so many in all, while it has saved nothing to tell that by.
const TURNS_TO_PREPARE: u32 = 2;

/// Waits for the run's turn. Gives its team and who should lead; or nothing if the record has moved on.
pub(crate) async fn queue_up(
    node: &Node,
    record: &RunRecord,
    demand: &Demand,
) -> Result<Option<(Team, String)>, Unavailable> {
    let (arrived, epoch) = (Instant::now(), record.epoch + 1);
    loop {
        let asked = Instant::now();
        match apply(node, application(node, record, epoch, demand, Standing::Waiting(arrived.elapsed()))).await {
            Some(Verdict::Go { team, lead }) => return Ok(Some((team, lead))),
            _ if asked.elapsed() < RENEWAL_GAP => sleep(RETRY).await,
            _ => {}
        }
        let entry = node.registry.get(&record.run.id).await?;
        match entry.record.clone() {
            Some(now) if now.run == record.run && now.epoch > record.epoch => return Ok(None),
            // It was paused for lack of machines, and that is no longer what it waits for.
            Some(mut now) if now.run == record.run && now.wants_lead() && now.phase == Phase::Paused => {
                now.go_back_to_queue();
                node.registry.swap(&entry, now).await?;
            }
            Some(now) if now.run == record.run && now.wants_lead() => {}
            _ => {
                ask_usher(node, &Request::Leave(record.run.clone(), epoch)).await;
                return Ok(None);
            }
        }
    }
}

/// A lead's hold on its run's seat, which is given back when this is dropped.
pub(crate) struct Seat(Arc<Shared<Lease>>);

struct Lease {
    application: Application,
    is_given_back: bool,
    /// The rest is as the usher last said.
    seated: usize,
    must_yield: bool,
}

impl Seat {
    /// Keeps the seat for the epoch that `record` is about to be followed by.
    pub fn keep(node: &Arc<Node>, record: &RunRecord, demand: &Demand, team: Team) -> Self {
        let standing = Standing::Running { team, is_prepared: false, ends_soon: false };
        let application = application(node, record, record.epoch + 1, demand, standing);
        let lease = Arc::new(Shared::new(Lease { application, is_given_back: false, seated: 1, must_yield: false }));
        node.host.spawn(renew(node.clone(), lease.clone()));
        Self(lease)
    }

    /// Goes on with this epoch and crew.
    pub fn begin(&self, epoch: Epoch, team: Team) {
        self.0.update(|lease| {
            lease.application.epoch = epoch;
            let ends_soon = matches!(lease.application.standing, Standing::Running { ends_soon: true, .. });
            lease.application.standing = Standing::Running { team, is_prepared: false, ends_soon };
        });
    }

    /// Lets the runs begin that wait to share this one's tables.
    pub fn note_prepared(&self) {
        self.0.update(|lease| {
            if let Standing::Running { is_prepared, .. } = &mut lease.application.standing {
                *is_prepared = true;
            }
        });
    }

    /// Tells the usher, once the epoch is old enough to tell, whether the run is near its end: in so long it has saved `done` versions.
    pub fn note_progress(&self, age: Duration, done: u64, left: u64, turn: Duration) {
        let is_near = match done {
            _ if age < turn / 2 => return,
            0 => age < TURNS_TO_PREPARE * turn,
            _ => age.as_secs_f64() * left as f64 / (done as f64) < TURNS_TO_END * turn.as_secs_f64(),
        };
        self.0.update(|lease| {
            if let Standing::Running { ends_soon, .. } = &mut lease.application.standing {
                *ends_soon = is_near;
            }
        });
    }

    /// How many runs the cluster is working on.
    pub fn seated(&self) -> usize {
        self.0.peek(|lease| lease.seated)
    }

    /// Returns when the run should go back to the queue.
    pub async fn told_to_yield(&self) {
        self.0.until(|lease| lease.must_yield).await;
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.update(|lease| lease.is_given_back = true);
    }
}

/// One call at a time, so that no renewal overtakes the farewell.
async fn renew(node: Arc<Node>, lease: Arc<Shared<Lease>>) {
    let mut told = None;
    loop {
        let (application, is_given_back) = lease.peek(|lease| (lease.application.clone(), lease.is_given_back));
        if is_given_back && told.as_ref().is_none_or(|told| *told == application) {
            ask_usher(&node, &Request::Leave(application.run, application.epoch)).await;
            return;
        }
        let verdict = apply(&node, application.clone()).await;
        if let Some(Verdict::Stay { seated, must_yield }) = verdict {
            lease.update(|lease| (lease.seated, lease.must_yield) = (seated, must_yield));
        }
        let changed = lease.until(|lease| lease.is_given_back || lease.application != application);
        let _ = timeout(if verdict.is_some() { RENEWAL_GAP } else { RETRY }, changed).await;
        told = Some(application);
    }
}

fn application(node: &Node, record: &RunRecord, epoch: Epoch, demand: &Demand, standing: Standing) -> Application {
    Application { run: record.run.clone(), epoch, from: node.config.name.clone(), demand: demand.clone(), standing }
}

async fn apply(node: &Node, application: Application) -> Option<Verdict> {
    match ask_usher(node, &Request::Apply(Box::new(application), node.fleet.known().len())).await? {
        Reply::Verdict(verdict) => Some(verdict),
        _ => None,
    }
}
