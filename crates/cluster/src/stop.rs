//! A stop: a [handover](crate::handover) with a deadline, after which others can [retire](crate::retirement) the worker.

use std::time::Duration;

use baton_catalog::Unavailable;
use baton_protocol::copies::DURABLE_COPIES;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    Cluster,
    handover::Stayers,
    machines,
    mirrors::{enrolment::enrol, state::Look},
    unfinished_stops,
};

const RETRY: Duration = Duration::from_millis(200);
/// For a note that is only a help.
const NOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// Most stops have finished by then. The others say what is left long before their deadline, as they may be killed first.
const USUAL_TIME: Duration = Duration::from_secs(1);

/// Why the disk of a worker that has stopped may still be needed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this worker has stopped before {0}. It stays a member: keep its disk, or start it again")]
pub struct Unfinished(&'static str);

impl Cluster {
    /// From now on this worker takes no new work, and hands its files over. It still takes those of the runs that it is in.
    pub fn begin_to_stop(&self) {
        let staying = || self.fleet.known().iter().filter(|it| it.stays()).count();
        let size = self.membership.follower.founders.unwrap_or_else(staying);
        self.fleet.begin_to_stop(size);
    }

    /// The last thing that a worker does.
    pub async fn finish_stop(&self, deadline: Instant) -> Result<(), Unfinished> {
        let Self { fleet, registry, .. } = self;
        fleet.close_store();
        if fleet.has_retired() && self.local_store.is_empty() {
            return Ok(());
        }
        let _ = timeout_at(deadline, self.membership.follower.local.note_stop()).await;
        let finish = async {
            self.handover.until(|it| it.is_complete).await;
            // Such a disk has nothing to lose, and the catalog may never have answered.
            let is_blank = self.local_store.is_empty()
                && self.membership.has_read_disk()
                && self.membership.follower.local.cluster().is_none();
            if is_blank && !self.membership.has_joined.peek(|has| *has) {
                return fleet.is_listed().then(|| fleet.note_finished_stop());
            }
            insist(|| self.hand_over_mirror()).await;
            fleet.note_finished_stop();
            insist(|| fleet.stay_registered()).await;
            Some(())
        };
        let leave_the_rest = async {
            sleep(USUAL_TIME).await;
            fleet.until_listed().await;
            insist(|| unfinished_stops::note(self)).await;
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = timeout_at(deadline, finish) => outcome,
            never = leave_the_rest => never,
        };
        match outcome {
            Ok(noted) => {
                let confirm = async {
                    fleet.stay_registered().await?;
                    enrol(&*fleet.catalog, &registry.confirmer, &fleet.me.name).await
                };
                // So that the note outlasts the catalog. If too few are left for that, the survivors see to it.
                if noted.is_some() {
                    let _ = timeout(NOTE_TIMEOUT, confirm).await;
                }
                Ok(())
            }
            Err(_) if self.handover.peek(|it| it.is_complete) => {
                Err(Unfinished("machines that stay were known to have a copy of the catalog"))
            }
            Err(_) => Err(Unfinished("all its files were verified on enough machines that stay")),
        }
    }

    /// Fails unless the newest batch has gone to machines that stay. A batch prefers those.
    async fn hand_over_mirror(&self) -> Result<(), Unavailable> {
        let Self { fleet, registry, .. } = self;
        let has_gone_to_stayers = async || {
            let (look, members) = futures::try_join!(Look::at(&*fleet.catalog), fleet.refresh())?;
            let stayers = Stayers::without(&members, Some(&fleet.me.machine));
            let holders = stayers.members.iter().filter(|it| look.state.holders.contains(&it.name));
            let is_enough = look.is_open() && machines(holders) >= stayers.enough(DURABLE_COPIES);
            Ok::<_, Unavailable>((is_enough, !stayers.members.is_empty()))
        };
        fleet.stay_registered().await?;
        let (mut is_enough, is_worth_a_batch) = has_gone_to_stayers().await?;
        if !is_enough && is_worth_a_batch {
            enrol(&*fleet.catalog, &registry.confirmer, &fleet.me.name).await?;
            (is_enough, _) = has_gone_to_stayers().await?;
        }
        is_enough.then_some(()).ok_or_else(|| Unavailable::Other("too few mirrors stay".into()))
    }
}

async fn insist<F: Future<Output = Result<(), Unavailable>>>(attempt: impl Fn() -> F) {
    while attempt().await.is_err() {
        sleep(RETRY).await;
    }
}
