//! Lets a worker begin to drain only if two machines stay.
//!
//! Two requests must not each count on the other's worker. So a request marks its member's entry on the condition that the
//! entries of those that it counts on are unchanged. It picks them at random, so that many drains at once seldom meet.
//!
//! A restored catalog has old entries until each worker has renewed its own. So the workers are asked too. One that
//! runs, but has not reported to this catalog, tells nothing. It is neither drained nor counted on.

use std::{collections::BTreeSet, time::Duration};

use baton_catalog::{Condition, Unavailable};
use baton_net::Cause;
use baton_protocol::copies::{DURABLE_COPIES, Member};
use futures::{StreamExt, stream};
use tokio::time::timeout;

use crate::{
    Registry, Reply, Request,
    fleet::{member_key, started_again},
    mirrors::{enrolment::enrol, silence::LONG_SILENCE},
};

/// The entry of a worker that has not answered by then is believed, unless it has long been silent.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 8;

impl Registry {
    /// Lists a worker as asked to hand over its work and its files. Gives `false` if too few machines would stay.
    /// With a `life`, only that process is asked.
    pub async fn drain(&self, member: &Member, life: Option<u64>) -> Result<bool, Unavailable> {
        loop {
            // An old list may count on machines that have left.
            self.gate.read(&[]).await?;
            let (catalog, era) = (&*self.fleet.catalog, self.catalog.era());
            let (renewed, leaving) = tokio::join!(self.renew_entry(member), self.find_draining(member));
            renewed?;
            let (member, revision) = self.fleet.entry(member).await?;
            if life.is_some_and(|life| life != member.life) {
                return Err(started_again(&member.name));
            }
            let staying = self.find_staying(&member, &leaving).await?;
            if self.catalog.era() != era {
                continue;
            }
            let Some(staying) = staying else { return Ok(false) };
            if self.fleet.swap_entry(&Member { draining: true, ..member.clone() }, revision, &staying).await? {
                let confirmed = enrol(catalog, &self.confirmer, &member.name).await;
                // A worker that has heard of its drain keeps to it, whatever the catalog loses.
                let has_heard = matches!(self.fleet.call(&member, &Request::Refresh).await, Ok(Reply::Yes));
                return if has_heard { Ok(true) } else { confirmed.map(|()| true) };
            }
        }
    }

    /// The entries of others that stay, one on each of enough machines.
    async fn find_staying(
        &self,
        except: &Member,
        leaving: &BTreeSet<String>,
    ) -> Result<Option<Vec<Condition>>, Unavailable> {
        // A small fleet strikes no one off, however long the silence.
        let is_lost = |it: &Member| it.has_left() || self.fleet.silence_of(&it.name) > LONG_SILENCE;
        let stays = |it: &Member| !it.draining && !is_lost(it) && it.name != except.name && !leaving.contains(&it.name);
        let members = self.fleet.read_all().await?;
        let mut others = Vec::from_iter(members.iter().filter(|it| stays(it)));
        others.sort_by_cached_key(|_| self.fleet.host.runtime.random());
        let (mut machines, mut entries) = (BTreeSet::new(), Vec::new());
        for other in others {
            if machines.contains(&other.machine) {
                continue;
            }
            let (listed, revision) = self.fleet.entry(other).await?;
            if stays(&listed) && machines.insert(listed.machine) {
                entries.push((member_key(&listed.name), revision));
            }
            if entries.len() == DURABLE_COPIES {
                return Ok(Some(entries));
            }
        }
        Ok(None)
    }

    /// Replaces the entry of an earlier process, as the one that runs would not take a mark on that for its own.
    async fn renew_entry(&self, member: &Member) -> Result<(), Unavailable> {
        loop {
            let (listed, revision) = self.fleet.entry(member).await?;
            let process = timeout(ANSWER_TIMEOUT, self.ask_process(&listed)).await.unwrap_or(Ok(None))?;
            let Some(process) = process.filter(|it| it.life != listed.life) else { return Ok(()) };
            if self.fleet.swap_entry(&process.in_place_of(Some(listed)), revision, &[]).await? {
                return Ok(());
            }
        }
    }

    /// The others that drain or are outside the cluster, whatever is listed. It asks no more once two machines have said that they stay.
    async fn find_draining(&self, except: &Member) -> BTreeSet<String> {
        let (members, mut draining, mut staying) = (self.fleet.known(), BTreeSet::new(), BTreeSet::new());
        let others = members.iter().filter(|it| !it.has_left() && it.name != except.name);
        let ask = async |member: &Member| (member.name.clone(), self.ask_process(member).await);
        let mut answers = stream::iter(Vec::from_iter(others.map(ask))).buffer_unordered(ASKED_AT_ONCE);
        let _ = timeout(ANSWER_TIMEOUT, async {
            while staying.len() < DURABLE_COPIES
                && let Some((name, answer)) = answers.next().await
            {
                match answer {
                    Ok(Some(Member { draining: true, .. })) | Err(_) => _ = draining.insert(name),
                    Ok(process) => staying.extend(process.map(|it| it.machine)),
                }
            }
        })
        .await;
        draining
    }

    async fn ask_process(&self, member: &Member) -> Result<Option<Member>, Unavailable> {
        match self.fleet.call(member, &Request::Process).await {
            // Another worker may have taken over the address.
            Ok(Reply::Process(process)) if process.name == member.name => Ok(Some(*process)),
            Err(error) if error.cause == Cause::OtherTag => {
                Err(Unavailable(format!("{} {}", member.name, error.cause)))
            }
            _ => Ok(None),
        }
    }
}
