//! Hedged reads: while one node is slow to answer a question, others are asked too.
//!
//! A node that is cut off from the catalog or from the run's replicas takes seconds to say so, and half of a fleet may
//! be in that state. Trying them in turn would take minutes, and sending every one the whole request would swamp a
//! fleet that is only busy. So the others are first asked for their [`Role`] in the run, which they answer from memory,
//! and the request is repeated at a few of the best placed. These attempts are never cut short, so a slow node can win.
//!
//! A node may also pass its health checks and yet not answer for half a minute. So the hedges never run out while one of
//! those is open: they go on slowly, also to nodes that were down, silent or unable when they were first asked. Such late
//! hedges end with the last early attempt, or nodes that are slow to refuse would keep the request going for ever.
//!
//! A fleet that is only busy makes every client search at once. So a search asks a sample of the nodes, whatever their number,
//! and a large one only now and then.

use std::{
    cmp::Reverse,
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_protocol::view::Role;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::Method;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{
    Error,
    transport::{Request, Transport, silent},
};

/// So many hedges follow a failure at once. Further ones keep their gaps, and are made only while an early attempt is open.
const QUICK_HEDGES: u32 = 3;
/// The request is under way at no more nodes than this.
const MAX_OPEN_ATTEMPTS: usize = 8;
/// The last of those must begin to answer within this, or stuck nodes could take every place and hide all others.
const LAST_PLACE_TIME: Duration = Duration::from_secs(1);
/// The time between the first hedge and the second. Later gaps are twice as long.
const HEDGE_GAP: Duration = Duration::from_millis(500);
/// A node that has given no role, or whose attempt has failed, is asked again after this long.
const PROBE_GAP: Duration = Duration::from_millis(500);
/// Nodes are asked for their roles in waves, each twice as large as the one before.
const WAVE_GAP: Duration = Duration::from_millis(100);
const FIRST_WAVE: usize = 4;
/// A search asks so many nodes. One that gives no role is replaced by another.
const SAMPLE: usize = 12;
/// A client's search may ask so many, if none of its others has asked more than [`SAMPLE`] for so long.
const WIDE_SAMPLE: usize = 60;
const WIDE_SEARCH_GAP: Duration = Duration::from_secs(10);
/// Once the whole sample has been asked, those that have not answered are waited for only this long.
const LAST_WAVE_TIME: Duration = Duration::from_millis(300);

/// A node's address, and the body of its answer.
type Attempt<'a> = (&'a str, Result<Vec<u8>, Error>);

/// One request that may be under way at several nodes. Dropping it ends them all.
pub(crate) struct Hedged<'a> {
    transport: &'a Transport,
    request: &'a Request,
    time_limit: Duration,
    /// Each tells whether it is early: the first, or a quick hedge.
    attempts: FuturesUnordered<BoxFuture<'a, (bool, Attempt<'a>)>>,
    open_early: usize,
    hedges: u32,
    /// It is put off while an answer is arriving, as a second copy would only share the line with it.
    next_hedge_at: Arc<Mutex<Instant>>,
    role_probe: RoleProbe<'a>,
}

impl<'a> Hedged<'a> {
    /// Asks the first of `addresses` about the run `id`, or the whole cluster, and others too if no answer has come after `delay`.
    pub fn new(
        transport: &'a Transport,
        addresses: &'a [String],
        (id, request): (Option<&'a str>, &'a Request),
        delay: Duration,
        time_limit: Duration,
    ) -> Self {
        let role_probe = RoleProbe::new(transport, id, &addresses[1..], time_limit);
        let (attempts, next_hedge_at) = (FuturesUnordered::new(), Arc::new(Mutex::new(Instant::now() + delay)));
        let mut hedged =
            Self { transport, request, time_limit, attempts, open_early: 0, hedges: 0, next_hedge_at, role_probe };
        hedged.send(&addresses[0]);
        hedged
    }

    /// The next attempt to end, or `None` if all have and no more will be made. A caller that asks again was not
    /// content with the last, so a quick hedge is then due at once.
    pub async fn next(&mut self) -> Option<Attempt<'a>> {
        loop {
            // Any node with a role will nearly always do. But it may be cut off, and the coordinator of a run that
            // saves is not.
            let wanted = if self.hedges == 0 { Role::Replica } else { Role::Coordinator };
            let is_open = self.open_early > 0;
            if !is_open {
                self.attempts.clear();
            }
            let may_hedge = if is_open { self.attempts.len() < MAX_OPEN_ATTEMPTS } else { self.hedges < QUICK_HEDGES };
            let hedge = async {
                let due = || *self.next_hedge_at.lock();
                while Instant::now() < due() {
                    self.role_probe.listen_until(due()).await;
                }
                self.role_probe.take_best(wanted, is_open).await
            };
            tokio::select! {
                biased;
                Some((is_early, attempt)) = self.attempts.next() => {
                    self.open_early -= usize::from(is_early);
                    if self.hedges < QUICK_HEDGES {
                        *self.next_hedge_at.lock() = Instant::now();
                    }
                    self.role_probe.ask(attempt.0, Turn::AfterAttempt);
                    return Some(attempt);
                }
                Some(address) = hedge, if may_hedge => {
                    *self.next_hedge_at.lock() = Instant::now() + HEDGE_GAP * (1 << self.hedges.min(1));
                    self.hedges += 1;
                    self.send(address);
                }
                else => return None,
            }
        }
    }

    fn send(&mut self, address: &'a str) {
        let (next_hedge_at, has_begun) = (self.next_hedge_at.clone(), Arc::new(AtomicBool::new(false)));
        let must_make_way = {
            let (is_last_place, has_begun) = (self.attempts.len() + 1 == MAX_OPEN_ATTEMPTS, has_begun.clone());
            async move {
                sleep(LAST_PLACE_TIME).await;
                is_last_place && !has_begun.load(Relaxed)
            }
        };
        let on_bytes = move || {
            has_begun.store(true, Relaxed);
            let mut due = next_hedge_at.lock();
            *due = (Instant::now() + HEDGE_GAP).max(*due);
        };
        let answer = self.transport.send(address, self.request, self.time_limit, on_bytes);
        let attempt = async move {
            tokio::select! {
                biased;
                answer = answer => (address, answer),
                true = must_make_way => (address, Err(silent(address, LAST_PLACE_TIME))),
            }
        };
        let is_early = self.hedges <= QUICK_HEDGES;
        self.open_early += usize::from(is_early);
        self.attempts.push(attempt.map(move |attempt| (is_early, attempt)).boxed());
    }
}

/// Finds out the nodes' roles in a run, and asks no more of them than it has to.
struct RoleProbe<'a> {
    transport: &'a Transport,
    /// Without a run, any node that answers is as well placed as can be.
    id: Option<&'a str>,
    time_limit: Duration,
    unasked: VecDeque<&'a str>,
    /// How many nodes the waves have asked, and how many they may.
    sampled: usize,
    sample: usize,
    asked: FuturesUnordered<BoxFuture<'a, Probed<'a>>>,
    /// How many of those are being asked for the first time.
    unheard: usize,
    answered: Vec<(Role, &'a str)>,
    wave: usize,
    wave_ends_at: Instant,
}

/// A node's address, and its role if it has answered.
type Probed<'a> = (&'a str, Turn, Option<Role>);

/// Why a node is asked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    First,
    AfterSilence,
    /// Its role has been of no use, so it comes after all that have not been tried.
    AfterAttempt,
}

impl<'a> RoleProbe<'a> {
    fn new(transport: &'a Transport, id: Option<&'a str>, others: &'a [String], time_limit: Duration) -> Self {
        let mut unasked = VecDeque::from_iter(others.iter().map(String::as_str));
        // Neighbours in the list are often on one machine.
        if unasked.len() > SAMPLE {
            unasked.make_contiguous().shuffle(&mut rand::rng());
        }
        let (sampled, asked, unheard, answered) = Default::default();
        let (wave, wave_ends_at) = (FIRST_WAVE, Instant::now());
        Self {
            transport,
            id,
            time_limit,
            unasked,
            sampled,
            sample: SAMPLE,
            asked,
            unheard,
            answered,
            wave,
            wave_ends_at,
        }
    }

    /// Takes in the answers of those that have been asked, and asks no others.
    async fn listen_until(&mut self, end: Instant) {
        while let Ok(Some(probed)) = timeout_at(end, self.asked.next()).await {
            self.note(probed);
        }
        sleep_until(end).await;
    }

    /// A node with the `wanted` role or a better one; failing that, the best that answers. It gives up once the sample has
    /// been asked in vain, unless it `is_patient`.
    async fn take_best(&mut self, wanted: Role, is_patient: bool) -> Option<&'a str> {
        while self.answered.iter().all(|(role, _)| *role < wanted) {
            // With no one to fall back on, a late answer is better than none.
            let is_last_hope = self.has_asked_all() && self.answered.is_empty();
            match self.has_asked_all() {
                _ if self.unheard > 0 || (is_last_hope && is_patient) => {}
                true => break,
                false => self.ask_more(),
            }
            tokio::select! {
                biased;
                Some(probed) = self.asked.next() => self.note(probed),
                () = sleep_until(self.wave_ends_at), if !is_last_hope => match self.has_asked_all() {
                    true => break,
                    false => self.ask_more(),
                },
                else => break,
            }
        }
        let (best, _) = self.answered.iter().enumerate().min_by_key(|(_, (role, _))| Reverse(*role))?;
        Some(self.answered.remove(best).1)
    }

    fn note(&mut self, (address, turn, role): Probed<'a>) {
        self.unheard -= usize::from(turn == Turn::First);
        match (role, turn) {
            (Some(_), Turn::AfterAttempt) => self.answered.push((Role::None, address)),
            (Some(role), _) => self.answered.push((role, address)),
            (None, Turn::AfterAttempt) => self.ask(address, turn),
            (None, _) => {
                self.unasked.push_back(address);
                let next = self.unasked.pop_front().expect("one was just added");
                self.ask(next, Turn::AfterSilence);
            }
        }
    }

    fn has_asked_all(&self) -> bool {
        self.unasked.is_empty() || self.sampled == self.sample
    }

    fn ask_more(&mut self) {
        let count = self.wave.min(self.unasked.len()).min(self.sample - self.sampled);
        Vec::from_iter(self.unasked.drain(..count)).into_iter().for_each(|address| self.ask(address, Turn::First));
        (self.sampled, self.wave) = (self.sampled + count, 2 * self.wave);
        if self.sampled == SAMPLE {
            let mut searched_at = self.transport.searched_widely_at.lock();
            if searched_at.is_none_or(|at| at.elapsed() >= WIDE_SEARCH_GAP) {
                (*searched_at, self.sample) = (Some(Instant::now()), WIDE_SAMPLE);
            }
        }
        self.wave_ends_at = Instant::now() + if self.has_asked_all() { LAST_WAVE_TIME } else { WAVE_GAP };
    }

    fn ask(&mut self, address: &'a str, turn: Turn) {
        let (transport, id, time_limit) = (self.transport, self.id, self.time_limit);
        self.unheard += usize::from(turn == Turn::First);
        let ask = async move {
            if turn != Turn::First {
                sleep(PROBE_GAP).await;
            }
            let Some(id) = id else {
                return (address, turn, transport.probe(address, time_limit).await.ok().map(|()| Role::Coordinator));
            };
            let request = Request::new(Method::GET, &["v1", "runs", id, "role"]);
            let body = transport.send_briefly(address, &request, time_limit).await;
            (address, turn, body.ok().and_then(|body| serde_json::from_slice(&body).ok()))
        };
        self.asked.push(ask.boxed());
    }
}

#[cfg(test)]
mod tests;
