//! Lets a worker begin to drain only if two machines stay.
//!
//! The members have an entry each, so two requests could each count on the other's worker. One entry therefore lists all
//! drains, and a request that finds it changed counts again. It then marks the member's own entry.
//!
//! A request may die between those two writes. So one that it stands in the way of calls it off: it writes that member's
//! entry as it is, which makes the second write fail, and then takes the drain off the list.
//!
//! A restored catalog has old entries until each worker has renewed its own. So the workers are asked too. One that
//! runs, but has not reported to this catalog, tells nothing. It is neither drained nor counted on.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_catalog::Unavailable;
use baton_net::Cause;
use baton_protocol::copies::{DURABLE_COPIES, Member};
use futures::{StreamExt, stream};
use tokio::time::timeout;

use crate::{Registry, Reply, Request, machines, mirrors::enrolment::enrol, registry::parse};

const KEY: &str = "drains";
/// The entry of a worker that has not answered by then is believed.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 8;

/// By name, the [`Member::life`] that was asked to drain. A worker that starts again is wanted again.
type Drains = BTreeMap<String, u64>;

impl Registry {
    /// Lists a worker as asked to hand over its work and its files. Gives `false` if too few machines would stay.
    pub async fn drain(&self, member: &Member) -> Result<bool, Unavailable> {
        loop {
            // An old list may count on machines that have left.
            self.gate.read(&[]).await?;
            let (catalog, era) = (&*self.fleet.catalog, self.catalog.era());
            let (renewed, leaving) = tokio::join!(self.renew_entry(member), self.find_draining(member));
            renewed?;
            // This is read before the drain is listed, so whoever finds it listed can still call it off.
            let (member, revision) = self.fleet.entry(member).await?;
            let entry = catalog.get(KEY).await?;
            let mut drains: Drains =
                entry.as_ref().map(|entry| parse(KEY, &entry.value)).transpose()?.unwrap_or_default();
            let members = self.fleet.read_all().await?;
            if self.catalog.era() != era {
                continue;
            }
            drains.retain(|name, life| members.iter().any(|it| it.name == *name && it.life == *life && !it.gone));
            let others = members.iter().filter(|it| !it.draining && !it.gone && it.name != member.name);
            let others = others.filter(|it| !leaving.contains(&it.name));
            let (unfinished, staying): (Vec<_>, Vec<_>) = others.partition(|it| drains.contains_key(&it.name));
            if machines(staying.iter().chain(&unfinished).copied()) < DURABLE_COPIES {
                return Ok(false);
            }
            let may_begin = machines(staying.iter().copied()) >= DURABLE_COPIES;
            if may_begin {
                drains.insert(member.name.clone(), member.life);
            } else {
                for other in unfinished {
                    self.call_off_drain(other).await?;
                    drains.remove(&other.name);
                }
            }
            let value = serde_json::to_vec(&drains).expect("names and numbers are plain data");
            let is_written = catalog.swap(KEY, entry.map(|entry| entry.revision), value.into()).await?.is_some();
            if is_written
                && may_begin
                && self.fleet.swap_entry(&Member { draining: true, ..member.clone() }, revision).await?
            {
                let confirmed = enrol(catalog, &self.confirmer, &member.name).await;
                // A worker that has heard of its drain keeps to it, whatever the catalog loses.
                let has_heard = matches!(self.fleet.call(&member, &Request::Refresh).await, Ok(Reply::Yes));
                return if has_heard { Ok(true) } else { confirmed.map(|()| true) };
            }
        }
    }

    /// Replaces the entry of an earlier process, as the one that runs would not take a mark on that for its own.
    async fn renew_entry(&self, member: &Member) -> Result<(), Unavailable> {
        loop {
            let (listed, revision) = self.fleet.entry(member).await?;
            let process = timeout(ANSWER_TIMEOUT, self.ask_process(&listed)).await.unwrap_or(Ok(None))?;
            let Some(process) = process.filter(|it| it.life != listed.life) else { return Ok(()) };
            if self.fleet.swap_entry(&process.in_place_of(Some(listed)), revision).await? {
                return Ok(());
            }
        }
    }

    /// The others that drain or are outside the cluster, whatever is listed. It asks no more once two machines have said that they stay.
    async fn find_draining(&self, except: &Member) -> BTreeSet<String> {
        let (members, mut draining, mut staying) = (self.fleet.known(), BTreeSet::new(), BTreeSet::new());
        let others = members.iter().filter(|it| !it.gone && it.name != except.name);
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

    /// Afterwards a drain that was listed has either marked its member, or never will. If this swap is refused, another
    /// has changed the revision, which does as well.
    async fn call_off_drain(&self, member: &Member) -> Result<(), Unavailable> {
        let (member, revision) = self.fleet.entry(member).await?;
        self.fleet.swap_entry(&member, revision).await.map(drop)
    }
}
