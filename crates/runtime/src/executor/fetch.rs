//! The traffic of the joins that fetch by key, before the loop: this worker's requests, and its answers to others'.
//!
//! Every worker is both an asker and a holder. It indexes its part of the table, tells all workers what it holds, and
//! answers until each of them has said that it is done. An answer depends on no rows in motion, and its job goes ahead
//! of every lane's. So a lane that waits for one cannot be part of a deadlock.
//!
//! These messages take no credit. They are bounded by the askers, each of whose lanes has one window under way at once.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use baton_columns::Batch;
use baton_host::{Shared, in_place};
use baton_operators::{Answer, Directory, Holder, MatchCache, Question, Summary};
use baton_plan::{StageId, fingerprint_fetches};
use baton_protocol::{BEFORE_LOOP, Rank};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Executor, version::Opened};
use crate::{
    memory::FetchedMatches,
    message::{Body, Fault, FetchId, Fetching},
};

/// While one lane waits for its answers, others use the thread.
pub(super) const LANES_PER_THREAD: usize = 3;
/// The windows of a stage's lanes take at most about this part of the memory for tables.
const MEMORY_PART: u64 = 4;
/// One job answers requests of about this size in all.
const JOB_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Fetches {
    /// What each worker has said that it holds.
    summaries: Shared<BTreeMap<FetchId, BTreeMap<Rank, Summary>>>,
    inboxes: Shared<BTreeMap<FetchId, Inbox>>,
    /// The requests of others that no thread has begun to answer.
    unanswered: AtomicUsize,
    awaited: Mutex<Awaited>,
}

#[derive(Default)]
struct Inbox {
    /// Each with its asker and its number.
    requests: VecDeque<(Rank, u64, Bytes)>,
    /// How many workers will ask no more.
    done: usize,
}

/// This worker's requests, by their numbers.
#[derive(Default)]
struct Awaited {
    last_number: u64,
    responses: BTreeMap<u64, oneshot::Sender<(Bytes, Bytes)>>,
}

/// A lane's question, with its requests encoded.
pub(super) struct Asking {
    stage: StageId,
    question: Question,
    requests: Vec<(Rank, Bytes)>,
    /// How many keys each has.
    sizes: Vec<usize>,
}

/// The same with its responses, which have yet to be decoded.
pub(super) struct Answered(Asking, Vec<(Bytes, Bytes)>);

impl Fetches {
    /// Whether another worker is waiting for this one to answer.
    pub fn is_asked(&self) -> bool {
        self.unanswered.load(Relaxed) > 0
    }

    pub fn receive(&self, from: Rank, message: Fetching) -> Result<(), Fault> {
        match message {
            Fetching::Holds { fetch, keys, bytes, ranges } => {
                self.summaries
                    .update(|all| all.entry(fetch).or_default().insert(from, Summary { keys, bytes, ranges }));
            }
            Fetching::Request(fetch, number, keys) => {
                self.unanswered.fetch_add(1, Relaxed);
                self.inboxes
                    .update(|inboxes| inboxes.entry(fetch).or_default().requests.push_back((from, number, keys)));
            }
            Fetching::Response(number, counts, rows) => {
                let lane = self.awaited.lock().responses.remove(&number);
                // The lane is gone if its version has failed.
                _ = lane.ok_or_else(|| Fault::garbled("a response came to no request"))?.send((counts, rows));
            }
            Fetching::Done(fetch) => self.inboxes.update(|inboxes| inboxes.entry(fetch).or_default().done += 1),
        }
        Ok(())
    }
}

impl Asking {
    /// This belongs on a compute thread.
    pub fn encode(executor: &Executor, stage: StageId, mut question: Question) -> Self {
        let (began, keys) = (Instant::now(), std::mem::take(&mut question.requests));
        let sizes = keys.iter().map(|(_, keys)| keys.rows()).collect();
        let requests: Vec<_> = keys.into_iter().map(|(to, keys)| (to, keys.encode_packed())).collect();
        let leaving = requests.iter().filter(|(to, _)| *to != executor.topology.rank).map(|(_, keys)| keys.len());
        executor.count_fetch((stage, question.fetch), leaving.sum(), began, false);
        Self { stage, question, requests, sizes }
    }
}

impl Answered {
    /// Gives the answers to the lane. This belongs on a compute thread.
    pub fn decode(self, executor: &Executor) -> Result<(), Fault> {
        let (Self(Asking { stage, question, sizes, .. }, responses), began) = (self, Instant::now());
        let decode = |((counts, rows), keys): ((Bytes, Bytes), usize)| {
            let [counts, rows] = [counts, rows].map(|bytes| Batch::decode(bytes).map_err(Fault::garbled));
            let answer = Some(Answer { counts: counts?, rows: rows? }).filter(|answer| answer.fits(keys));
            answer.ok_or_else(|| Fault::garbled("a response does not fit its request"))
        };
        let answers = responses.into_iter().zip(sizes).map(decode).collect::<Result<_, _>>()?;
        executor.count_fetch((stage, question.fetch), 0, began, false);
        question.answer(answers);
        Ok(())
    }
}

impl Executor {
    /// Waits until every worker is ready to answer a stage's fetches. At most so many `lanes` of it will run at once.
    pub(super) async fn directories(&self, stage: StageId, lanes: usize) -> Vec<Arc<Directory>> {
        let (count, mut directories) = (self.outlines[stage].fetches, Vec::new());
        if count == 0 {
            return directories;
        }
        for (number, fingerprint) in fingerprint_fetches(&self.plan, stage).into_iter().enumerate() {
            let fetch = (stage, number);
            let complete = |all: &mut BTreeMap<FetchId, BTreeMap<Rank, Summary>>| {
                (all.get(&fetch)?.len() == self.start.worker_group.len()).then(|| all.remove(&fetch))?
            };
            let summaries = self.fetches.summaries.wait(complete).await.into_values().collect();
            let window_bytes = (self.memory.table_bytes() / MEMORY_PART) as usize / (lanes * count);
            let cache = FetchedMatches { memory: self.memory.clone(), fingerprint };
            let cache = self.memory.cache.columns.is_on().then(|| Box::new(cache) as Box<dyn MatchCache>);
            directories
                .push(Arc::new(Directory::new(summaries, self.start.owners.clone(), window_bytes).with_cache(cache)));
        }
        directories
    }

    /// Sends the requests, and waits for all their responses.
    pub(super) async fn ask(self: &Arc<Self>, mut asking: Asking) -> Answered {
        let fetch = (asking.stage, asking.question.fetch);
        let request = async |(to, keys): (Rank, Bytes)| {
            let (sender, response) = oneshot::channel();
            let number = {
                let Awaited { last_number, responses } = &mut *self.fetches.awaited.lock();
                *last_number += 1;
                responses.insert(*last_number, sender);
                *last_number
            };
            self.send(to, Body::Fetch(Fetching::Request(fetch, number, keys)));
            response.await.expect("a request is awaited until its response comes")
        };
        // Each worker begins with the one after itself, so that they do not all ask the same one at once.
        let mut requests = std::mem::take(&mut asking.requests);
        let earlier = requests.partition_point(|(to, _)| *to <= self.topology.rank);
        requests.rotate_left(earlier);
        let mut responses = join_all(requests.into_iter().map(request).collect::<Vec<_>>()).await;
        responses.rotate_right(earlier);
        Answered(asking, responses)
    }

    /// The stage's lanes have all finished.
    pub(super) fn end_fetches(self: &Arc<Self>, stage: StageId) {
        (0..self.outlines[stage].fetches).for_each(|number| self.tell_all(&Fetching::Done((stage, number))));
    }

    fn tell_all(self: &Arc<Self>, message: &Fetching) {
        (0..self.start.worker_group.len()).for_each(|to| self.send(to, Body::Fetch(message.clone())));
    }

    /// Counts work on a fetch that no lane has timed. A holder's jobs are counted for no stage until here.
    fn count_fetch(&self, (stage, number): FetchId, network_bytes: usize, began: Instant, is_holders: bool) {
        let (operator, _) = self.plan.stages[stage].fetches()[number];
        self.meter.add_fetch(stage, operator, network_bytes, began.elapsed(), is_holders);
    }
}

/// Answers all workers' requests for this worker's part of a table, until they are done.
pub(super) async fn serve(opened: &Arc<Opened>, fetch: FetchId) -> Result<(), Fault> {
    let executor = &opened.executor;
    let (_, table) = executor.plan.stages[fetch.0].fetches()[fetch.1];
    let parts = executor.tables.get(table, BEFORE_LOOP).await;
    // The index has the rows once more, in one piece.
    let _claim = executor.claim(parts.iter().map(|part| part.bytes() + 8 * part.rows()).sum())?;
    let indexing = opened.clone();
    let index = move || {
        let (Opened { executor, iteration, .. }, began) = (&*indexing, Instant::now());
        let batches = parts.iter().flat_map(|part| &part.spill_buffers).map(|rows| rows.load());
        let holder = executor.program.holder(fetch.0, fetch.1, batches.collect::<Result<_, _>>()?, iteration)?;
        executor.count_fetch(fetch, 0, began, true);
        Ok::<_, Fault>(Arc::new(holder))
    };
    let holder = executor.compute(BEFORE_LOOP, None, index).await?;
    let Summary { keys, bytes, ranges } = holder.summary().clone();
    executor.tell_all(&Fetching::Holds { fetch, keys, bytes, ranges });
    let threads = (0..executor.host.runtime.threads()).map(|_| answer_requests(executor, fetch, &holder));
    try_join_all(threads.collect::<Vec<_>>()).await.map(drop)
}

async fn answer_requests(executor: &Arc<Executor>, fetch: FetchId, holder: &Arc<Holder>) -> Result<(), Fault> {
    let take = |inboxes: &mut BTreeMap<FetchId, Inbox>| {
        let (inbox, mut requests, mut bytes) = (inboxes.get_mut(&fetch)?, Vec::new(), 0);
        while let Some(request) = inbox.requests.pop_front_if(|_| bytes < JOB_BYTES) {
            bytes += request.2.len();
            requests.push(request);
        }
        (!requests.is_empty() || inbox.done == executor.start.worker_group.len()).then_some(requests)
    };
    loop {
        let requests = executor.fetches.inboxes.wait(take).await;
        if requests.is_empty() {
            return Ok(());
        }
        let (answering, holder) = (executor.clone(), holder.clone());
        let answer_all = move || {
            answering.fetches.unanswered.fetch_sub(requests.len(), Relaxed);
            let (began, mut responses, mut network_bytes) = (Instant::now(), Vec::new(), 0);
            for (asker, number, keys) in requests {
                let Answer { counts, rows } = holder.answer(&Batch::decode(keys).map_err(Fault::garbled)?)?;
                let (counts, rows) = (counts.encode_packed(), rows.encode_packed());
                let bytes = counts.len() + rows.len();
                super::topology::check_sendable("the answer to a fetch", bytes)
                    .map_err(baton_plan::EvalError::NoRoom)?;
                network_bytes += if asker == answering.topology.rank { 0 } else { bytes };
                responses.push((asker, bytes, Fetching::Response(number, counts, rows)));
            }
            answering.count_fetch(fetch, network_bytes, began, true);
            Ok::<_, Fault>(responses)
        };
        for (asker, bytes, response) in executor.compute(BEFORE_LOOP, None, answer_all).await? {
            executor.await_room(asker, bytes).await;
            in_place(bytes, || executor.send(asker, Body::Fetch(response)));
        }
    }
}
