//! A sink writer's transactions at the brokers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use baton_connectors::{GroupReader, Message, Producer, ProducerError, hear_of_brokers, known_brokers};
use baton_frontend::Worker;
use baton_protocol::{
    Version,
    delivery::{Delivery, Wanted, operators_name, topic_place},
};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    IDLE_TIME, blocking,
    marks::{self, Mark},
    messages,
    readings::Readings,
    witnesses::{self, Ends, Witnesses, committed_ends, topics_of},
};
use crate::{
    Writable,
    sink::{
        Change, Committed, Legacy, Proviso, Receipt, Result, RetryableFailure, Rows, Run, Seats, Session, Sink, Traces,
    },
    transaction::PageRows,
};

/// A group shows a transaction's offset only some time after the commit.
const SETTLING_TIME: Duration = Duration::from_secs(10);
/// No more producers are kept for their runs' next versions.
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
    readings: Arc<Readings>,
    /// By the run's uid, each with when it was last used.
    idle: Mutex<BTreeMap<String, (Instant, Clients)>>,
    /// The same: what a topic has refused of the transaction up to that version. Aborted messages take room in a topic as others do,
    /// so no others are sent until it takes these.
    refused: Mutex<BTreeMap<String, Refused>>,
}

type Refused = (Version, Arc<[Message]>);

struct TopicSession {
    brokers: Arc<Shared>,
    opened_at: Instant,
    /// Those with an open transaction.
    clients: Mutex<Option<Clients>>,
}

/// What moves one run's mark.
struct Clients {
    producer: Producer,
    reader: Option<GroupReader>,
    /// The operator's name for it.
    connection: String,
    group: String,
    /// The first has the mark.
    topics: Vec<String>,
    /// As the brokers have last given it.
    mark: Option<Mark>,
    witnesses: Arc<Witnesses>,
    /// Those that go with the mark.
    ends: Ends,
    /// Those before the transaction's first message.
    began_with: Ends,
    /// The version to which the transaction moves it.
    to: Version,
}

impl Brokers {
    pub fn new(worker: Worker, writable: Arc<Writable>, connection: String) -> Self {
        let (readings, (idle, refused)) = (Readings::new(connection.clone()), Default::default());
        Self(Arc::new(Shared { worker, writable, connection, readings, idle, refused }))
    }
}

#[async_trait]
impl Sink for Brokers {
    async fn connect(&self, _: Option<&Seats>) -> Result<Box<dyn Session>> {
        Ok(Box::new(TopicSession { brokers: self.0.clone(), opened_at: Instant::now(), clients: Mutex::default() }))
    }

    fn directions(&self) -> Option<String> {
        known_brokers(operators_name(&self.0.connection))
    }

    fn take_directions(&self, directions: &str) {
        hear_of_brokers(operators_name(&self.0.connection), directions);
    }
}

impl Shared {
    /// Without any `uids`, the runs are listed all the same.
    async fn learn_of(&self, uids: &[&str]) -> Result<()> {
        if uids.is_empty() || !self.readings.knows(uids) {
            self.readings.set_runs(self.worker.runs_to_deliver().await?);
            self.refused.lock().retain(|uid, _| self.readings.knows(&[uid]));
        }
        Ok(())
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
        opening
            .await
            .map_err(|error| RetryableFailure::Unread(RetryableFailure::from(error).to_string(), Wanted::Writing))
    }

    /// Begins a transaction, unless the run's progress is other than `from`.
    async fn start(&self, run: &Run, from: Option<Version>, to: Version) -> Result<Clients> {
        self.check_roots(run)?;
        for sink in &run.sinks {
            self.worker.may_write(&run.id, &run.uid, &topic_place(&run.connection, &sink.table)).await?;
        }
        let idle = self.idle.lock().remove(&run.uid).filter(|(_, clients)| clients.version() == from);
        let mut clients = match idle {
            Some((_, clients)) => blocking(move || Clients { to, ..clients }.vouched()).await?,
            None => {
                let (group, topics) = (marks::name(&run.uid, &run.connection), topics_of(&run.sinks));
                let (producer, asked_at) = (self.open(run, group.clone()).await?, Instant::now());
                let (connection, witnesses) =
                    (operators_name(&run.connection).to_owned(), self.readings.witnesses.clone());
                let reading = blocking(move || {
                    let reader = GroupReader::settled(&connection, &group)?;
                    let (mark, began_with) = (reader.offset(&topics[0])?.map(Mark::read), Ends::new());
                    let ends = committed_ends(&reader, &topics, &mark.clone().unwrap_or_default())?;
                    Clients { producer, reader: None, connection, group, topics, mark, witnesses, ends, began_with, to }
                        .vouched()
                });
                let clients = reading.await?;
                self.readings.note(&run.uid, asked_at, Ok(clients.mark.clone()));
                clients
            }
        };
        if clients.version() != from {
            self.readings.distrust(&run.uid);
            return Err(RetryableFailure::Fenced);
        }
        Ok(blocking(move || clients.producer.begin().map(|()| clients)).await?)
    }

    /// Does blocking `work` in the run's transaction, and remembers what a topic refuses.
    async fn work<T: Send + 'static>(
        self: &Arc<Self>,
        run: &Run,
        mut clients: Clients,
        work: impl FnOnce(&mut Clients) -> Result<T, ProducerError> + Send + 'static,
    ) -> Result<(Clients, T)> {
        let (brokers, uid) = (self.clone(), run.uid.clone());
        let working = blocking(move || match work(&mut clients) {
            Ok(outcome) => Ok((clients, outcome)),
            Err(error) => {
                if let ProducerError::Refused(_) = error {
                    let refused = clients.producer.refused();
                    let mut all = brokers.refused.lock();
                    if !refused.is_empty() {
                        all.insert(uid, (clients.to, refused.into()));
                    }
                }
                Err(error)
            }
        });
        Ok(working.await.inspect_err(|_| self.readings.distrust(&run.uid))?)
    }

    /// Fails while a topic still refuses what it has refused before. Nothing is committed.
    async fn try_refused(self: &Arc<Self>, &Change { run, from, to, .. }: &Change<'_>) -> Result<()> {
        let refused = self.refused.lock().get(&run.uid).filter(|(at, _)| *at == to).cloned();
        if let Some((_, refused)) = refused {
            let trial = move |clients: &mut Clients| {
                clients.producer.send_again(&refused)?;
                clients.propose(&clients.mark.clone().unwrap_or_default())
            };
            self.work(run, self.start(run, Some(from), to).await?, trial).await?;
        }
        self.refused.lock().remove(&run.uid);
        Ok(())
    }

    async fn finish(self: &Arc<Self>, run: &Run, clients: Clients, next: Mark) -> Result<()> {
        let (clients, (asked_at, is_committed)) = self.work(run, clients, move |clients| clients.commit(next)).await?;
        self.readings.note(&run.uid, asked_at, Ok(clients.mark.clone()));
        if !is_committed {
            self.readings.distrust(&run.uid);
            return Err(RetryableFailure::Other(
                "the run's mark has changed during a transaction, or a broker has given an outdated one".into(),
            ));
        }
        let reusable = blocking(move || Ok(Some(clients).filter(|it| it.producer.is_reusable()))).await?;
        let (mut idle, brokers) = (self.idle.lock(), self.clone());
        if let Some(clients) = reusable.filter(|_| idle.len() < MOST_IDLE) {
            idle.insert(run.uid.clone(), (Instant::now(), clients));
            tokio::spawn(async move {
                sleep(IDLE_TIME).await;
                brokers.idle.lock().retain(|_, (used_at, _)| used_at.elapsed() < IDLE_TIME);
            });
        }
        Ok(())
    }
}

impl Clients {
    fn version(&self) -> Option<Version> {
        self.mark.as_ref().map(|mark| mark.version)
    }

    /// Comes before each transaction. It fails if the topics have lost what the mark counts.
    fn vouched(mut self) -> Result<Self, ProducerError> {
        self.began_with = self.witnesses.read(&self.topics)?;
        self.witnesses.vouch((&self.group, &self.topics[0]), &self.ends, &self.began_with).map(|()| self)
    }

    /// Moves the ends of the topics that the transaction has sent to. A leader that has come meanwhile may lack its messages.
    fn move_ends(&mut self) -> Result<(), ProducerError> {
        self.producer.flush()?;
        let now = self.witnesses.read(self.topics.iter().filter(|topic| self.producer.has_sent_to(topic)))?;
        if !now.iter().all(|(place, end)| self.began_with.get(place).is_none_or(|began| began.has_leader_of(end))) {
            return Err(ProducerError::Other("a partition has got another leader during a transaction".into()));
        }
        self.ends.extend(now);
        Ok(())
    }

    /// Adds the mark to the transaction, and gives the broker that has taken it.
    fn propose(&self, next: &Mark) -> Result<i32, ProducerError> {
        /// A broker writes the offsets of one request as one batch, whose size has a limit.
        const OFFSETS_AT_ONCE: usize = 256;
        let offsets = witnesses::offsets(&self.topics, next, &self.ends);
        // The mark comes last.
        offsets.chunks(OFFSETS_AT_ONCE).try_fold(0, |_, some| self.producer.send_offsets(&self.group, some))
    }

    /// Commits unless the mark has changed since it was read, and then reads it until it shows that. Gives when it was last asked for,
    /// and whether it is the `next`.
    fn commit(&mut self, next: Mark) -> Result<(Instant, bool), ProducerError> {
        self.move_ends()?;
        let next = &next.with_ends(&self.topics, &self.ends);
        // A deposed coordinator of the group goes on giving old offsets, but takes no new one.
        let (before, taker) = (self.mark.clone(), self.propose(next)?);
        let asked_at = self.read_at(taker)?;
        if self.mark != before {
            return Ok((asked_at, false));
        }
        self.producer.commit()?;
        let committed_at = Instant::now();
        loop {
            let asked_at = self.read_at(taker)?;
            if self.mark != before || self.mark.as_ref() == Some(next) || committed_at.elapsed() > SETTLING_TIME {
                return Ok((asked_at, self.mark.as_ref() == Some(next)));
            }
            std::thread::sleep(committed_at.elapsed() / 4);
        }
    }

    fn read_at(&mut self, broker: i32) -> Result<Instant, ProducerError> {
        let (asked_at, place) = (Instant::now(), (&*self.connection, &*self.group, &*self.topics[0]));
        self.mark = GroupReader::offset_at(&mut self.reader, place, broker)?.map(Mark::read);
        Ok(asked_at)
    }
}

impl TopicSession {
    fn take_clients(&self) -> Clients {
        self.clients.lock().take().expect("a transaction has begun, and has not failed")
    }
}

#[async_trait]
impl Session for TopicSession {
    async fn progress(&self, _: &str, uids: &[&str]) -> Result<BTreeMap<String, Committed>> {
        self.brokers.learn_of(uids).await?;
        // Without a run, the caller wants to know whether the brokers answer.
        if uids.is_empty() {
            self.brokers.readings.try_reading().await?;
        }
        self.brokers.readings.fresh(uids, self.opened_at).await
    }

    async fn survey(&self, _: &str, uids: &[&str]) -> Result<BTreeMap<String, Committed>> {
        self.brokers.learn_of(uids).await?;
        self.brokers.readings.in_turn(uids, self.opened_at).await
    }

    async fn mark(&self, run: &Run, version: Version, heir_of: Option<&str>, proviso: Proviso<'_>) -> Result<()> {
        let mut clients = self.brokers.start(run, None, version).await?;
        if let Some(parent) = heir_of {
            let (group, uid) = (marks::heirs_name(parent, &run.connection), run.uid.clone());
            let enter = move |Clients { producer, connection, topics, .. }: &mut Clients| {
                let heirs = marks::heirs_in(GroupReader::settled(connection, &group)?.offset(&topics[0])?);
                producer.send_offsets(&group, &[((&topics[0], 0), marks::heirs_with(heirs, &uid))])
            };
            (clients, _) = self.brokers.work(run, clients, enter).await?;
        }
        proviso().await?;
        self.brokers.finish(run, clients, Mark::first(version)).await
    }

    async fn legacy(&self, run: &Run, uid: &str) -> Result<Legacy> {
        let (connection, topic) = (operators_name(&run.connection).to_owned(), run.sinks[0].table.clone());
        let (own, heirs) = (marks::name(uid, &run.connection), marks::heirs_name(uid, &run.connection));
        let reading = blocking(move || {
            let read = |group: &str| GroupReader::settled(&connection, group)?.offset(&topic);
            Ok(Legacy { version: read(&own)?.map_or(0, |it| it.offset), heirs: marks::heirs_in(read(&heirs)?) })
        });
        Ok(reading.await?)
    }

    async fn begin(&self, change: &Change<'_>, _: &[(&Delivery, SchemaRef)]) -> Result<()> {
        self.brokers.try_refused(change).await?;
        *self.clients.lock() = Some(self.brokers.start(change.run, Some(change.from), change.to).await?);
        Ok(())
    }

    async fn stage(&self, source: &PageRows<'_>, batches: &[Rows<'_>]) -> Result<Vec<u64>> {
        let (mut clients, mut digests) = (self.take_clients(), Vec::new());
        let encoding = Vec::from_iter(batches.iter().map(|&rows| source.encode(rows).boxed()));
        let mut encoded = stream::iter(encoding).buffered(READ_AHEAD);
        while let Some(pieces) = encoded.next().await {
            let (rows, mut pieces, mut digest) = (batches[digests.len()], pieces?, 0);
            while let Some((piece, rest)) = pieces.next().await? {
                (pieces, digest) = (rest, digest ^ messages::digest(&piece));
                let topic = source.run.sinks[rows.sink].table.clone();
                let send = move |clients: &mut Clients| clients.producer.send(&topic, messages::in_piece(&piece));
                (clients, ()) =
                    source.writer.write(source.run, rows.version, self.brokers.work(source.run, clients, send)).await?;
            }
            digests.push(digest);
        }
        *self.clients.lock() = Some(clients);
        Ok(digests)
    }

    async fn commit(&self, change: &Change<'_>, receipt: &Receipt) -> Result<()> {
        let clients = self.take_clients();
        let next = clients.mark.clone().unwrap_or_default().after(change, receipt);
        self.brokers.finish(change.run, clients, next).await
    }

    /// To search a topic would mean to read all of it.
    async fn traces(&self, _: &Run) -> Result<Traces> {
        Ok(Traces::Hidden)
    }

    async fn kept_receipts(&self, run: &Run, _: Version) -> Result<Vec<Receipt>> {
        Ok(self.brokers.readings.mark(&run.uid).unwrap_or_default().kept)
    }

    /// With an id of its own, so that it ends no transaction.
    async fn try_writing(&self, run: &Run) -> Result<()> {
        self.brokers.check_roots(run)?;
        self.brokers.open(run, marks::name("trial", self.brokers.worker.name())).await.map(drop)
    }
}
