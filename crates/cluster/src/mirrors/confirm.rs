//! Has staged writes confirmed, for all of this worker's tasks at a time.
//!
//! It asks the worker that has cut the last batch, and does the work itself only if that one cannot. Two at once are safe, but
//! each spoils the other's batch.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_catalog::{Range, Unavailable};
use baton_host::Shared;
use baton_mirror::Term;
use baton_protocol::copies::Member;
use baton_store::LocalStores;
use futures::channel::oneshot;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    batches::Batches,
    layout::STAGED,
    message::{MirrorReply, MirrorRequest, Need},
    state::Look,
};
use crate::fleet::Fleet;

/// So that callers who insist do not keep the catalog busy.
const REST_AFTER_FAILURE: Duration = Duration::from_millis(20);
/// How long the leader has for a ping. It follows the time that rounds take, so that a slow fleet keeps its leader.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const LEAST_PATIENCE: Duration = Duration::from_millis(100);
/// So often a round gives way to another worker's batch before it fails.
const MOST_RACES: u32 = 4;

/// See [`MirrorReply::Confirmed`].
type Outcome = Result<Option<Term>, Unavailable>;

pub(crate) struct Confirmer {
    fleet: Arc<Fleet>,
    /// For the next round.
    waiting: Shared<Vec<(Need, oneshot::Sender<Outcome>)>>,
    /// The writes of the last batch that this worker has confirmed.
    confirmed: Mutex<Need>,
    /// Who has cut the last batch, as far as it knows.
    leader: Mutex<String>,
    /// Whether it is waiting for another worker's round.
    is_asking: AtomicBool,
}

impl Confirmer {
    pub fn new(fleet: Arc<Fleet>) -> Self {
        Self {
            leader: fleet.me.name.clone().into(),
            fleet,
            waiting: Shared::default(),
            confirmed: Mutex::default(),
            is_asking: false.into(),
        }
    }

    /// Returns once writes that were staged in this term are confirmed, or later ones that have replaced them.
    pub async fn confirm(&self, term: Term, need: Need) -> Result<(), Unavailable> {
        self.wait(need)
            .await?
            .is_none_or(|confirmed_in| confirmed_in == term)
            .then_some(())
            .ok_or(Unavailable::Restarted)
    }

    /// Answers [`MirrorRequest::Confirm`]. It refuses while it asks another, so that no two wait for each other.
    pub async fn answer(&self, need: Need) -> MirrorReply {
        if self.is_asking.load(Relaxed) || *self.leader.lock() != self.fleet.me.name {
            return MirrorReply::Failed("another has cut a batch since".into());
        }
        self.wait(need).await.map_or_else(|error| MirrorReply::Failed(error.to_string()), MirrorReply::Confirmed)
    }

    /// For a worker that has had no round in this term.
    pub fn note_leader(&self, name: &str) {
        *self.leader.lock() = name.into();
    }

    async fn wait(&self, need: Need) -> Outcome {
        if self.is_confirmed(&need) {
            return Ok(None);
        }
        let (sender, outcome) = oneshot::channel();
        self.waiting.update(|waiting| waiting.push((need, sender)));
        outcome.await.unwrap_or(Err(Unavailable::Restarted))
    }

    fn is_confirmed(&self, need: &Need) -> bool {
        !need.is_empty() && need.is_subset(&self.confirmed.lock())
    }

    pub async fn run(self: Arc<Self>) {
        let (mut batches, mut patience) = (Batches::new(self.fleet.clone()), FIRST_PATIENCE);
        loop {
            let mut waiting = self.waiting.wait(|waiting| (!waiting.is_empty()).then(|| std::mem::take(waiting))).await;
            waiting
                .extract_if(.., |(need, _)| self.is_confirmed(need))
                .for_each(|(_, sender)| drop(sender.send(Ok(None))));
            if waiting.is_empty() {
                continue;
            }
            let is_general = waiting.iter().any(|(need, _)| need.is_empty());
            let need = waiting.iter().filter(|_| !is_general).flat_map(|(need, _)| need).copied().collect();
            let began = Instant::now();
            let outcome = self.round(&mut batches, need, patience).await;
            patience = (patience / 2).max(began.elapsed()).max(LEAST_PATIENCE);
            waiting.into_iter().for_each(|(_, sender)| drop(sender.send(outcome.clone())));
            if outcome.is_err() {
                sleep(REST_AFTER_FAILURE).await;
            }
        }
    }

    /// All runs wait for the leader. So one that has frozen is given up sooner than the failure detector would.
    async fn ask(&self, leader: &Member, need: &Need, patience: Duration) -> Option<MirrorReply> {
        let request = MirrorRequest::Confirm { need: need.clone() };
        let mut call = pin!(self.fleet.call(leader, &request));
        let ping = async || {
            sleep(LEAST_PATIENCE).await;
            timeout(patience, self.fleet.is_available(leader)).await
        };
        loop {
            tokio::select! {
                biased;
                reply = &mut call => return reply.ok(),
                answered = ping() => answered.ok()?,
            };
        }
    }

    async fn round(&self, batches: &mut Batches, need: Need, patience: Duration) -> Outcome {
        let (fleet, mut asked, mut races, mut done) = (&self.fleet, None, 0, None);
        let next_to_ask = |asked: &Option<String>| {
            let leader = fleet.named(&self.leader.lock())?;
            (leader.name != fleet.me.name && Some(&leader.name) != asked.as_ref()).then_some(leader)
        };
        loop {
            // One that has just won a race is alive, whatever became of the last call.
            if let Some(leader) = next_to_ask(&asked).filter(|it| races > 0 || !fleet.is_suspect(it)) {
                self.is_asking.store(true, Relaxed);
                let reply = self.ask(&leader, &need, patience * (1 << races)).await;
                self.is_asking.store(false, Relaxed);
                match reply {
                    Some(MirrorReply::Confirmed(term)) => return Ok(term),
                    _ => asked = Some(leader.name),
                }
            }
            let began = Instant::now();
            let (look, [staged]) = Look::with(&*fleet.catalog, [Range::prefix(STAGED)]).await?;
            let term = look.state.control.term;
            if !look.is_open() {
                return Err(Unavailable::Restarted);
            } else if staged.is_empty() && !need.is_empty() && done.is_none() {
                return Ok(Some(term));
            }
            self.note_leader(&look.state.confirmer);
            if next_to_ask(&asked).is_some_and(|it| !fleet.is_suspect(&it)) {
                continue;
            }
            self.note_leader(&fleet.me.name);
            match batches.confirm(&look, &staged).await {
                Ok(is_another_due) => {
                    *self.confirmed.lock() = staged.iter().map(|entry| entry.revision).collect();
                    done = done.or(Some(term));
                    if !is_another_due {
                        return Ok(done);
                    }
                }
                Err(_) if done.is_some() => return Ok(done),
                Err(Unavailable::Overtaken) if races < MOST_RACES => {
                    (asked, races) = (None, races + 1);
                    sleep(fleet.up_to(began.elapsed() * ((1 << races) - 2))).await;
                    self.note_leader(&Look::at(&*fleet.catalog).await?.state.confirmer);
                }
                Err(error) => return Err(error),
            }
        }
    }
}
