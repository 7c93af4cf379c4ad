//! Lets a worker begin to drain only if two machines stay.
//!
//! Two requests must not each count on the other's worker. So a request marks its member's entry on the condition that the
//! entries of those that it counts on are unchanged. It picks them at random, so that many drains at once seldom meet.
//!
//! A restored catalog has old entries until each worker has renewed its own. So the workers are asked too. One that
//! runs, but has not reported to this catalog, tells nothing. It is neither drained nor counted on.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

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

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 8;
const MOST_NAMED: usize = 3;

impl Registry {
    /// Lists a worker as asked to hand over its work and its files. Gives `false` if too few machines would stay.
    /// With a `life`, only that process is asked.
    pub async fn drain(&self, member: &Member, life: Option<u64>) -> Result<bool, Unavailable> {
        loop {
            // An old list may count on machines that have left.
            self.gate.read(&[]).await?;
            let (catalog, era) = (&*self.fleet.catalog, self.catalog.era());
            self.renew_entry(member).await?;
            let (member, revision) = self.fleet.entry(member).await?;
            if life.is_some_and(|life| life != member.life) {
                return Err(started_again(&member.name));
            }
            let staying = self.find_staying(&member).await?;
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

    /// The entries of others that stay, one on each of enough machines. Each has just said so itself, as its entry may be
    /// stale, or its process dead. It fails if enough might stay, but are silent or cannot save.
    async fn find_staying(&self, except: &Member) -> Result<Option<Vec<Condition>>, Unavailable> {
        let stays = |it: &Member| !it.draining && !it.has_left() && it.name != except.name;
        let members = self.fleet.read_all().await?;
        let mut others = Vec::from_iter(members.iter().filter(|it| stays(it)).cloned());
        others.sort_by_cached_key(|_| self.fleet.host.runtime.random());
        let ask = async |other: Member| {
            let process = timeout(ANSWER_TIMEOUT, self.ask_process(&other)).await.unwrap_or(Ok(None));
            let can_save = matches!(process, Ok(Some(_)))
                && matches!(self.fleet.call(&other, &Request::CanKeepFiles).await, Ok(Reply::Yes));
            (process, can_save, other)
        };
        let mut answers = stream::iter(Vec::from_iter(others.into_iter().map(ask))).buffer_unordered(ASKED_AT_ONCE);
        let (mut machines, mut entries, mut silent) = (BTreeSet::new(), Vec::new(), BTreeMap::new());
        let mut without_disk = BTreeSet::new();
        while let Some((answer, can_save, other)) = answers.next().await {
            match answer {
                Ok(Some(Member { draining: false, .. })) if !can_save => _ = without_disk.insert(other.name),
                Ok(Some(Member { draining: false, .. })) if !machines.contains(&other.machine) => {
                    let (listed, revision) = self.fleet.entry(&other).await?;
                    if stays(&listed) && machines.insert(listed.machine) {
                        entries.push((member_key(&listed.name), revision));
                    }
                }
                // A small fleet strikes no one off, however long the silence.
                Ok(None) if self.fleet.silence_of(&other.name) > LONG_SILENCE => {}
                Ok(None) => _ = silent.insert(other.machine, other.name),
                _ => {}
            }
            if entries.len() == DURABLE_COPIES {
                return Ok(Some(entries));
            }
        }
        silent.retain(|machine, _| !machines.contains(machine));
        if machines.len() + silent.len() + without_disk.len() < DURABLE_COPIES {
            return Ok(None);
        }
        if let Some(other) = without_disk.first() {
            return Err(Unavailable::Other(format!(
                "without {} there would be fewer than two machines that can save; the disk of {other} takes no files",
                except.name
            )));
        }
        let (name, silent) = (&except.name, Vec::from_iter(silent.into_values().take(MOST_NAMED)).join(", "));
        Err(Unavailable::Other(format!(
            "without {name} there would be fewer than two machines that answer; start {silent}, or add a machine first"
        )))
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

    async fn ask_process(&self, member: &Member) -> Result<Option<Member>, Unavailable> {
        match self.fleet.call(member, &Request::Process).await {
            // Another worker may have taken over the address.
            Ok(Reply::Process(process)) if process.name == member.name => Ok(Some(*process)),
            Err(error) if error.cause == Cause::OtherTag => {
                Err(Unavailable::Other(format!("{} {}", member.name, error.cause)))
            }
            _ => Ok(None),
        }
    }
}
