//! A sink writer's transactions at the brokers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use baton_connectors::{GroupReader, Producer, ProducerError};
use baton_frontend::Worker;
use baton_protocol::{
    Version,
    delivery::{Delivery, Wanted, operators_name, topic_place},
};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    marks::{self, Mark},
    messages,
};
use crate::{
    Writable,
    sink::{Change, Committed, Receipt, Result, RetryableFailure, Rows, Run, Session, Sink, Traces},
    transaction::PageRows,
};

/// A group has a reader of its own, with a login. Up to so many are kept, and are at work at once.
const MOST_READERS: usize = 8;
/// A question about more runs than that takes marks of up to this age.
const LIST_AGE: Duration = Duration::from_secs(600);
/// A group shows a transaction's offset only some time after the commit.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// A producer has threads and sockets. It is kept so long for its run's next version, and no more than so many are.
const IDLE_TIME: Duration = Duration::from_secs(30);
const MOST_IDLE: usize = 32;
/// So many batches are read while one is sent.
const READ_AHEAD: usize = 2;

/// One worker's way to a connection's topics.
#[derive(Clone)]
pub struct Brokers(Arc<Shared>);

struct Shared {
    worker: Worker,
    writable: Arc<Writable>,
    /// As destinations have it.
    connection: String,
    /// By the run's uid.
    runs: Mutex<BTreeMap<String, Known>>,
    /// The same, each with when it was made. A deposed coordinator goes on answering, so none is kept for over [`IDLE_TIME`].
    readers: Mutex<BTreeMap<String, (Instant, GroupReader)>>,
    /// The same, each with when it was last used, and the mark that it has committed.
    idle: Mutex<BTreeMap<String, (Instant, Producer, Mark)>>,
}

struct Known {
    id: String,
    /// The one for which it has its mark.
    topic: String,
    /// With the moment up to which no reading knows better.
    mark: Option<(Instant, Option<Mark>)>,
}

struct TopicSession {
    brokers: Arc<Shared>,
    opened_at: Instant,
    transaction: Mutex<Option<Transaction>>,
}

struct Transaction {
    producer: Producer,
    before: Option<Mark>,
    /// Whether this producer has committed that. Then it cannot commit again if another has since.
    is_own: bool,
}

impl Brokers {
    pub fn new(worker: Worker, writable: Arc<Writable>, connection: String) -> Self {
        let (readers, runs, idle) = Default::default();
        Self(Arc::new(Shared { worker, writable, connection, readers, runs, idle }))
    }
}

#[async_trait]
impl Sink for Brokers {
    async fn connect(&self) -> Result<Box<dyn Session>> {
        Ok(Box::new(TopicSession { brokers: self.0.clone(), opened_at: Instant::now(), transaction: Mutex::default() }))
    }
}

impl Shared {
    async fn read_mark(self: &Arc<Self>, uid: &str, topic: &str) -> Result<()> {
        let (kept, group) = (self.readers.lock().remove(uid), marks::name(uid, &self.connection));
        let (connection, topic, asked_at) =
            (operators_name(&self.connection).to_owned(), topic.to_owned(), Instant::now());
        let made_at = kept.as_ref().map_or(asked_at, |(made_at, _)| *made_at);
        let reading = blocking(move || {
            let reader = kept.map_or_else(|| GroupReader::new(&connection, &group), |(_, reader)| Ok(reader))?;
            reader.offset(&topic).map(|found| (reader, found.map(Mark::read)))
        });
        let (reader, mark) = reading.await?;
        self.note(uid, asked_at, mark);
        let mut readers = self.readers.lock();
        readers.insert(uid.into(), (made_at, reader));
        let oldest = readers.values().map(|(made_at, _)| *made_at).min().filter(|_| readers.len() > MOST_READERS);
        readers.retain(|_, (made_at, _)| Some(*made_at) != oldest);
        self.close_idle_later();
        Ok(())
    }

    /// Reads these runs' marks, and gives the failures by uid. It fails itself if the brokers tell nothing.
    async fn ask(self: &Arc<Self>, runs: &[(&str, String)]) -> Result<BTreeMap<String, String>> {
        let reading =
            runs.iter().map(|(uid, topic)| self.read_mark(uid, topic).map(move |found| (*uid, found)).boxed());
        let (mut outcomes, mut failures) =
            (stream::iter(Vec::from_iter(reading)).buffer_unordered(MOST_READERS), BTreeMap::new());
        let mut has_answer = false;
        while let Some((uid, found)) = outcomes.next().await {
            match found {
                Ok(()) => has_answer = true,
                Err(failure) if !has_answer && failures.len() + 1 == MOST_READERS.min(runs.len()) => {
                    return Err(failure);
                }
                Err(failure) => _ = failures.insert(uid.into(), failure.to_string()),
            }
        }
        Ok(failures)
    }

    fn note(&self, uid: &str, at: Instant, mark: Option<Mark>) {
        let is_older = |known: &&mut Known| known.mark.as_ref().is_none_or(|(before, _)| *before <= at);
        if let Some(known) = self.runs.lock().get_mut(uid).filter(is_older) {
            known.mark = Some((at, mark));
        }
    }

    /// Learns the ids of new runs, and forgets those that are deleted.
    async fn list_runs(&self) -> Result<()> {
        let (listed, mut runs) = (self.worker.runs_to_deliver().await?, self.runs.lock());
        let now = listed.into_iter().filter_map(|run| {
            let topic = run.deliveries.into_iter().find(|it| it.connection == self.connection)?.table;
            let mark = runs.remove(&run.uid).and_then(|known| known.mark);
            Some((run.uid, Known { id: run.id, topic, mark }))
        });
        *runs = now.collect();
        Ok(())
    }

    /// Any that the brokers' user may ask about.
    async fn trial_topic(&self) -> Result<Option<String>> {
        self.list_runs().await?;
        Ok(self.runs.lock().values().next().map(|known| known.topic.clone()))
    }

    fn check_roots(&self, run: &Run) -> Result<()> {
        let check = |sink: &Delivery| self.writable.check_topic(&run.connection, &sink.table);
        run.sinks.iter().try_for_each(check).map_err(|refusal| RetryableFailure::Unread(refusal, Wanted::Writing))
    }

    /// A producer that has taken over this transactional id, and can reach all of the run's topics.
    async fn open(&self, run: &Run, id: String) -> Result<Producer> {
        let (connection, sinks) = (operators_name(&run.connection).to_owned(), run.sinks.clone());
        let opening = blocking(move || {
            let producer = Producer::new(&connection, &id)?;
            sinks.iter().try_for_each(|sink| producer.reach(&sink.table))?;
            producer.take_over().map(|()| producer)
        });
        opening.await.map_err(|failure| RetryableFailure::Unread(failure.to_string(), Wanted::Writing))
    }

    fn close_idle_later(self: &Arc<Self>) {
        let brokers = self.clone();
        tokio::spawn(async move {
            sleep(IDLE_TIME).await;
            brokers.idle.lock().retain(|_, (used_at, ..)| used_at.elapsed() < IDLE_TIME);
            brokers.readers.lock().retain(|_, (made_at, _)| made_at.elapsed() < IDLE_TIME);
        });
    }
}

impl TopicSession {
    /// Begins a transaction, unless the run's progress is other than `from`.
    async fn start(&self, run: &Run, from: Option<Version>) -> Result<()> {
        let (brokers, name) = (&self.brokers, marks::name(&run.uid, &run.connection));
        brokers.check_roots(run)?;
        for sink in &run.sinks {
            brokers.worker.may_write(&run.id, &run.uid, &topic_place(&run.connection, &sink.table)).await?;
        }
        let idle = brokers.idle.lock().remove(&run.uid).filter(|(.., mark)| Some(mark.version) == from);
        let mut transaction = match idle {
            Some((_, producer, mark)) => Transaction { producer, before: Some(mark), is_own: true },
            None => {
                let (producer, asked_at) = (brokers.open(run, name.clone()).await?, Instant::now());
                let (connection, topic) = (operators_name(&run.connection).to_owned(), run.sinks[0].table.clone());
                let before =
                    blocking(move || GroupReader::settled_offset(&connection, &name, &topic)).await?.map(Mark::read);
                brokers.note(&run.uid, asked_at, before.clone());
                Transaction { producer, before, is_own: false }
            }
        };
        if transaction.before.as_ref().map(|mark| mark.version) != from {
            brokers.readers.lock().remove(&run.uid);
            return Err(RetryableFailure::Fenced);
        }
        let begun = blocking(move || transaction.producer.begin().map(|()| transaction)).await?;
        *self.transaction.lock() = Some(begun);
        Ok(())
    }

    async fn finish(&self, run: &Run, next: impl FnOnce(&Mark) -> Mark) -> Result<()> {
        let Transaction { mut producer, before, is_own } = self.take_transaction();
        let next = next(&before.clone().unwrap_or_default());
        let (name, topic, offset) =
            (marks::name(&run.uid, &run.connection), run.sinks[0].table.clone(), next.to_offset());
        let (connection, brokers) = (operators_name(&run.connection).to_owned(), &self.brokers);
        let committing = blocking(move || {
            let taker = producer.send_offset(&name, &topic, &offset)?;
            // A deposed coordinator of the group goes on giving old offsets, but takes no new one.
            let as_stored = |mark: Option<Mark>| mark.map(|it| (it.version, it.to_offset().metadata));
            let there = || GroupReader::offset_at(&connection, &name, &topic, taker);
            if !is_own && as_stored(there()?.map(Mark::read)) != as_stored(before) {
                return Err(ProducerError::Other("a broker has given an outdated mark".into()));
            }
            producer.commit().map(|()| Some(producer).filter(Producer::is_reusable))
        });
        let producer = committing.await.inspect_err(|_| _ = brokers.readers.lock().remove(&run.uid))?;
        brokers.note(&run.uid, Instant::now() + SETTLING_TIME, Some(next.clone()));
        let mut idle = brokers.idle.lock();
        if let Some(producer) = producer.filter(|_| idle.len() < MOST_IDLE) {
            idle.insert(run.uid.clone(), (Instant::now(), producer, next));
            brokers.close_idle_later();
        }
        Ok(())
    }

    fn take_transaction(&self) -> Transaction {
        self.transaction.lock().take().expect("a transaction has begun, and has not failed")
    }
}

#[async_trait]
impl Session for TopicSession {
    async fn progress(&self, _: &str, uids: &[&str]) -> Result<BTreeMap<String, Committed>> {
        let brokers = &self.brokers;
        if uids.iter().any(|&uid| !brokers.runs.lock().contains_key(uid)) {
            brokers.list_runs().await?;
        }
        let is_list = uids.len() > MOST_READERS;
        let is_fresh = |at: Instant| at > self.opened_at || (is_list && at.elapsed() < LIST_AGE);
        let if_stale =
            |known: &Known| (!known.mark.as_ref().is_some_and(|(at, _)| is_fresh(*at))).then(|| known.topic.clone());
        let mut stale =
            Vec::from_iter(uids.iter().filter_map(|&uid| Some((uid, if_stale(brokers.runs.lock().get(uid)?)?))));
        // Without a run, the caller wants to know whether the brokers answer.
        if uids.is_empty() {
            stale.extend(brokers.trial_topic().await?.map(|topic| ("trial", topic)));
        }
        let mut failures = brokers.ask(&stale).await?;
        let runs = brokers.runs.lock();
        let committed = |&uid: &&str| {
            let found = match (failures.remove(uid), runs.get(uid)?) {
                (None, Known { id, mark, .. }) => mark.as_ref()?.1.as_ref()?.committed(id),
                (failure, _) => Committed { failure, ..Committed::default() },
            };
            Some((uid.to_owned(), found))
        };
        Ok(uids.iter().filter_map(committed).collect())
    }

    async fn mark(&self, run: &Run, version: Version) -> Result<()> {
        match self.start(run, None).await {
            Err(RetryableFailure::Fenced) => Ok(()),
            Err(failure) => Err(failure),
            Ok(()) => self.finish(run, |_| Mark::first(version)).await,
        }
    }

    async fn begin(&self, change: &Change<'_>, _: &[(&Delivery, SchemaRef)]) -> Result<()> {
        self.start(change.run, Some(change.from)).await
    }

    async fn stage(&self, source: &PageRows<'_>, batches: &[Rows<'_>]) -> Result<Vec<u64>> {
        let (Transaction { mut producer, before, is_own }, mut digests) = (self.take_transaction(), Vec::new());
        let encoding = Vec::from_iter(batches.iter().map(|&rows| source.encode(rows).boxed()));
        let mut encoded = stream::iter(encoding).buffered(READ_AHEAD);
        while let Some(pieces) = encoded.next().await {
            let (rows, mut pieces, mut digest) = (batches[digests.len()], pieces?, 0);
            while let Some((piece, rest)) = pieces.next().await? {
                (pieces, digest) = (rest, digest ^ messages::digest(&piece));
                let topic = source.run.sinks[rows.sink].table.clone();
                let sending = blocking(move || producer.send(&topic, messages::in_piece(&piece)).map(|()| producer));
                producer = source.writer.write(source.run, rows.version, sending).await?;
            }
            digests.push(digest);
        }
        *self.transaction.lock() = Some(Transaction { producer, before, is_own });
        Ok(digests)
    }

    async fn commit(&self, change: &Change<'_>, receipt: &Receipt) -> Result<()> {
        self.finish(change.run, |before| before.after(change, receipt)).await
    }

    /// To search a topic would mean to read all of it.
    async fn traces(&self, _: &Run) -> Result<Traces> {
        Ok(Traces::Hidden)
    }

    async fn kept_receipts(&self, run: &Run, _: Version) -> Result<Vec<Receipt>> {
        let mark = self.brokers.runs.lock().get(&run.uid).and_then(|known| known.mark.clone()?.1);
        Ok(mark.unwrap_or_default().kept)
    }

    /// With an id of its own, so that it ends no transaction.
    async fn try_writing(&self, run: &Run) -> Result<()> {
        self.brokers.check_roots(run)?;
        self.brokers.open(run, marks::name("trial", self.brokers.worker.name())).await.map(drop)
    }
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T, ProducerError> + Send + 'static) -> Result<T> {
    Ok(tokio::task::spawn_blocking(work).await.expect("a producer does not panic")?)
}

impl From<ProducerError> for RetryableFailure {
    fn from(error: ProducerError) -> Self {
        Self::Other(match error {
            ProducerError::Fenced => {
                "the brokers have ended a transaction: another worker delivers, or it took over transaction.timeout.ms"
                    .into()
            }
            ProducerError::Other(cause) => cause,
        })
    }
}
