//! Recovers the catalog after it has started from its disks. The rule is in [`baton_protocol::recovery`].
//!
//! Whoever finds that the catalog's term is not current begins a new one. One worker then calls the witnesses in two
//! rounds. The first finds out who they are, and which terms they have seen. In the second each promises to refuse
//! earlier terms, and writes to the catalog whatever it lacks. So one that cannot reach the catalog is waited for. Timers
//! only decide when a call is made again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_catalog::{Catalog, Era, Revision, Unavailable};
use baton_host::{Host, Shared};
use baton_net::Cause;
use baton_protocol::{
    copies::Member,
    quorum::Quorum,
    recovery::{Term, TermNumber},
    standing::{Stage, Standings},
};
use baton_store::LocalStores;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::{Fleet, Reply, Request, Witness, registry::parse, standings};

const KEY: &str = "term";
/// How often those that have not answered are called again.
const RETRY: Duration = Duration::from_millis(250);
/// While a new fleet starts, its list of workers is read this often at first, so that the last is noticed at once.
const FIRST_RETRY: Duration = Duration::from_millis(2);
/// A caller is told after this long what the recovery is waiting for. The recovery goes on.
const TIMEOUT: Duration = Duration::from_secs(1);
/// The log says so too, after this long and then ever more seldom.
const FIRST_WARNING: Duration = Duration::from_secs(5);
/// A worker that was asked to make the calls is passed over after this long.
const DELEGATE_TIMEOUT: Duration = Duration::from_secs(5);
/// If the first worker has to wait, one on each of so many machines makes the calls too. It may be only the path between
/// two machines that is broken, and a third then hears everyone.
const CALLING_MACHINES: usize = 3;
const LISTED_AT_ONCE: usize = 16;
const NAMES_SHOWN: usize = 20;
const ONE_MACHINE: &str = "too few workers: a cluster needs two machines, and answers nothing before it has them. Start a \
                           worker with another --machine";

/// Says whether the catalog can be believed, and has it recovered if not.
pub struct Recovery {
    host: Host,
    catalog: Arc<dyn Catalog>,
    fleet: Arc<Fleet>,
    witness: Arc<Witness>,
    /// The term that was last found recovered, and the era in which it was read.
    trusted: Mutex<Option<Trust>>,
    /// Set while this worker calls the witnesses: what it is waiting for, once it has had to wait.
    awaited: Shared<Option<Option<String>>>,
}

/// A reason to believe the catalog's answers, for as long as its era is this one.
#[derive(Clone)]
pub(crate) struct Trust {
    pub term: Arc<Term>,
    pub era: Era,
}

impl Recovery {
    pub(crate) fn new(host: Host, catalog: Arc<dyn Catalog>, fleet: Arc<Fleet>, witness: Arc<Witness>) -> Arc<Self> {
        let (trusted, awaited) = Default::default();
        Arc::new(Self { host, catalog, fleet, witness, trusted, awaited })
    }

    /// Has the catalog recovered, if it needs to be. Otherwise this asks no one.
    pub(crate) async fn trust(self: &Arc<Self>) -> Result<Trust, Unavailable> {
        loop {
            if let Some(trust) = self.trusted() {
                return Ok(trust);
            }
            let (term, _, era) = self.current_term().await?;
            self.fleet.refresh().await?;
            if term.is_recovered {
                *self.trusted.lock() = Some(Trust { term: Arc::new(term), era });
            } else {
                self.delegate().await?;
            }
        }
    }

    /// What [`Recovery::trust`] last gave, unless this worker has since learnt that it no longer holds.
    pub(crate) fn trusted(&self) -> Option<Trust> {
        let (era, promised) = (self.catalog.era(), self.witness.state.promised());
        self.trusted.lock().clone().filter(|trust| trust.era == era && trust.term.number >= promised)
    }

    /// The number of the present term, even if its recovery is under way.
    pub(crate) async fn current_number(&self) -> Result<TermNumber, Unavailable> {
        Ok(self.current_term().await?.0.number)
    }

    /// Has the term read again, as someone has shown a later one.
    pub(crate) fn doubt(&self) {
        *self.trusted.lock() = None;
    }

    /// Lets a recovery that is under way do without a worker. Gives whether one is under way.
    pub(crate) async fn excuse(&self, name: &str) -> Result<bool, Unavailable> {
        loop {
            let (mut term, revision, _) = self.current_term().await?;
            if term.is_recovered || !term.excused.insert(name.into()) || self.write(revision, &term).await? {
                return Ok(!term.is_recovered);
            }
        }
    }

    /// Calls the witnesses, unless this worker is doing so already. Gives what it still waits for after a while.
    pub async fn coordinate(self: &Arc<Self>) -> Result<Option<String>, Unavailable> {
        // A worker that cannot reach the catalog must leave this to another.
        if self.current_term().await?.0.is_recovered {
            return Ok(None);
        }
        if self.awaited.update(|awaited| awaited.is_none() && awaited.replace(None).is_none()) {
            let this = self.clone();
            self.host.spawn(async move {
                if let Err(error) = this.recover().await {
                    tracing::warn!(%error, "the catalog's recovery was interrupted");
                }
                this.awaited.update(|awaited| *awaited = None);
            });
        }
        let _ = timeout(TIMEOUT, self.awaited.until(Option::is_none)).await;
        Ok(self.awaited.peek(|awaited| awaited.clone().flatten()))
    }

    /// Leaves the calls to the first worker that can make them, or else each of n workers would make n. Several at
    /// once do no harm.
    async fn delegate(self: &Arc<Self>) -> Result<(), Unavailable> {
        let refuse_for = |reason: Option<String>| reason.map_or(Ok(()), |reason| Err(Unavailable(reason)));
        let members = self.fleet.known();
        let before = Vec::from_iter(members.iter().take_while(|member| member.name != self.fleet.me.name));
        for member in &before {
            if !self.fleet.has_left(member)
                && let Ok(Ok(Reply::Awaited(reason))) =
                    timeout(DELEGATE_TIMEOUT, self.fleet.call(member, &Request::Recover)).await
            {
                let able = before.iter().filter(|it| !self.fleet.has_left(it) && !self.fleet.is_suspect(it));
                let machines = BTreeSet::from_iter(able.map(|it| &it.machine));
                if reason.is_some() && machines.len() < CALLING_MACHINES && !machines.contains(&self.fleet.me.machine) {
                    break;
                }
                return refuse_for(reason);
            }
        }
        refuse_for(self.coordinate().await?)
    }

    /// Returns when the term is recovered, or has been replaced.
    async fn recover(&self) -> Result<(), Unavailable> {
        let (mut term, mut quorum) = (self.current_term().await?.0, Quorum::default());
        if !self.round(&mut term, &mut quorum, Request::Inquire).await? {
            return Ok(());
        }
        let promise = Request::Promise(Box::new(term.clone()), quorum.ask_again());
        if !self.round(&mut term, &mut quorum, promise).await? {
            return Ok(());
        }
        self.write_members(&quorum).await?;
        let recovered = Term { founders: quorum.founders(), ..term.recovered(self.host.runtime.random()) };
        loop {
            let (found, revision, _) = self.current_term().await?;
            if found.number != recovered.number || found.is_recovered {
                return Ok(());
            } else if self.write(revision, &recovered).await? {
                let absent = Vec::from_iter(quorum.absent().map(|member| &member.name));
                tracing::info!(?absent, "the catalog has started, and its witnesses have been heard");
                return Ok(());
            }
        }
    }

    /// Gives the catalog the members that it has lost, and takes away those that it has got back though they are gone.
    /// Those that it has as gone, though they have returned, count again.
    async fn write_members(&self, quorum: &Quorum) -> Result<(), Unavailable> {
        let ((members, standings), listed) = (quorum.findings(), self.fleet.listed().await?);
        let listed = BTreeMap::from_iter(listed.iter().map(|member| (&member.name, member)));
        let write = async |member: &Member| match listed.get(&member.name) {
            None => self.fleet.list_failures(member).await,
            Some(listed) if member.gone && !listed.gone && listed.life == member.life => {
                self.fleet.forget(listed).await
            }
            Some(listed) if listed.gone && !member.gone => self.list_as_returned(listed, &standings).await,
            Some(_) => Ok(()),
        };
        stream::iter(Vec::from_iter(members.iter().map(write)))
            .buffer_unordered(LISTED_AT_ONCE)
            .try_collect::<()>()
            .await?;
        standings::raise(&*self.catalog, &standings).await.map(drop)
    }

    /// Undoes a departure that the witnesses know to be over. The worker may be unable to, and its machine must count
    /// towards every majority meanwhile.
    async fn list_as_returned(&self, member: &Member, found: &Standings) -> Result<(), Unavailable> {
        loop {
            // A new departure writes the standing first, so that is read last.
            let (listed, revision) = self.fleet.entry(member).await?;
            let standing = standings::read(&*self.catalog).await?.of(&member.name);
            let has_returned = listed.gone && standing.max(found.of(&member.name)).stage != Stage::Gone;
            let returned = Member { draining: false, gone: false, ..listed };
            if !has_returned || self.fleet.swap_entry(&returned, revision).await? {
                return Ok(());
            }
        }
    }

    /// Makes a request of every witness until enough have answered. Gives `false` if the term needs that no more.
    async fn round(&self, term: &mut Term, quorum: &mut Quorum, request: Request) -> Result<bool, Unavailable> {
        let call = async |member: Member| (self.fleet.call(&member, &request).await, member.name);
        let (mut calls, mut called, mut failed) = (FuturesUnordered::new(), BTreeSet::new(), Vec::new());
        let (began, mut warn_after) = (Instant::now(), FIRST_WARNING);
        let mut outsiders = BTreeSet::new();
        loop {
            let (found, ..) = self.current_term().await?;
            if found.number != term.number || found.is_recovered {
                return Ok(false);
            }
            let standings = standings::read(&*self.catalog).await?;
            quorum.list(&self.fleet.refresh().await?, &standings, &found);
            failed.drain(..).for_each(|name: String| _ = called.remove(&name));
            let gap = if term.origins.is_empty() { (began.elapsed() / 16).clamp(FIRST_RETRY, RETRY) } else { RETRY };
            let retry_at = Instant::now() + gap;
            loop {
                if quorum.is_reached() {
                    return Ok(true);
                }
                calls.extend(quorum.unheard().filter(|member| called.insert(member.name.clone())).cloned().map(call));
                let next = async { if calls.is_empty() { std::future::pending().await } else { calls.next().await } };
                let Ok(Some((reply, asked))) = timeout_at(retry_at, next).await else { break };
                match &reply {
                    Err(error) if error.cause == Cause::OtherTag => outsiders.insert(asked.clone()),
                    _ => outsiders.remove(&asked),
                };
                match reply {
                    // Another worker may have taken over the address.
                    Ok(Reply::State { name, state, bootstrap_expect, progress }) if name == asked => {
                        quorum.expect(bootstrap_expect);
                        self.witness.state.raise_promise(state.promised);
                        quorum.recall(&name, &state);
                        quorum.hear(&name, progress);
                        term.origins.extend(state.origins);
                        if state.promised > term.number {
                            return Ok(false);
                        }
                    }
                    Ok(Reply::Promised { name, progress }) if name == asked => quorum.hear(&name, progress),
                    _ => failed.push(asked),
                }
            }
            let reason = reason_to_wait(quorum, &outsiders);
            if began.elapsed() > warn_after {
                reason.iter().for_each(|reason| tracing::warn!("{reason}"));
                warn_after *= 4;
            }
            self.awaited.update(|awaited| *awaited = Some(reason));
        }
    }

    /// Reads the term, and begins another if it is not current.
    pub(crate) async fn current_term(&self) -> Result<(Term, Option<Revision>, Era), Unavailable> {
        let unread = |_| Unavailable(format!("{} has not been able to read its disk yet", self.fleet.me.name));
        timeout(TIMEOUT, self.witness.until_read()).await.map_err(unread)?;
        loop {
            // Only what was known before the read began proves anything about the catalog.
            let (own, era) = (self.witness.state.get().await, self.catalog.era());
            let found = self.catalog.get(KEY).await?;
            if self.catalog.era() != era {
                continue;
            }
            let term: Term = found.as_ref().map(parse).transpose()?.unwrap_or_default();
            let revision = found.map(|found| found.revision);
            if revision.is_some() && term.is_current(era.incarnation, &own) {
                return Ok((term, revision, era));
            }
            let next = term.next(era.incarnation, &own, self.host.runtime.random() as u32, self.host.now_ms());
            self.write(revision, &next).await?;
        }
    }

    async fn write(&self, revision: Option<Revision>, term: &Term) -> Result<bool, Unavailable> {
        let value = serde_json::to_vec(term).expect("a term is plain data");
        Ok(self.catalog.swap(KEY, revision, value.into()).await?.is_some())
    }
}

/// The `outsiders` have answered with another tag.
fn reason_to_wait(quorum: &Quorum, outsiders: &BTreeSet<String>) -> Option<String> {
    let names = name_some(quorum.absent());
    if names.is_empty() {
        let remedy = match quorum.unnamed() {
            Some(0) => return (!quorum.has_two_machines()).then(|| ONE_MACHINE.into()),
            Some(more) => format!("Start at least {more} more, or give the workers a lower --bootstrap-expect"),
            None => "Start those, or give the workers of a new cluster --bootstrap-expect with their number".into(),
        };
        let cause = match quorum.has_recalled() {
            true => "this cluster was down to one machine, and those that joined it later may have its data",
            false => {
                "all that answer have empty disks, so this is a new cluster or one whose other machines have its data"
            }
        };
        return Some(format!("too few workers: {cause}. {remedy}"));
    }
    let mut reason = format!(
        "the catalog has restarted and may have lost writes, so runs wait for the workers that would know: {names}. \
         Start them, or run `baton forget WORKER` for each that is gone for good"
    );
    let outsiders = name_some(quorum.absent().filter(|member| outsiders.contains(&member.name)));
    if !outsiders.is_empty() {
        reason += &format!(". These are running, but cannot reach this catalog or were given another: {outsiders}");
    }
    Some(reason)
}

/// The names of the first few of these members.
pub(crate) fn name_some<'a>(members: impl Iterator<Item = &'a Member>) -> String {
    let names = Vec::from_iter(members.map(|member| member.name.as_str()));
    match names.split_at(names.len().min(NAMES_SHOWN)) {
        (all, []) => all.join(", "),
        (first, rest) => format!("{} and {} more", first.join(", "), rest.len()),
    }
}
