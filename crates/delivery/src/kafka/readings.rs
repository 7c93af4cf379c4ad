//! What the brokers have said of each run's mark, and when. Nothing else is ever noted here.
//!
//! Each group needs a reader of its own, with a login. So a sink writer's rounds read the marks in turn, and a question about many
//! runs gets an answer for those that there was time for.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_connectors::{GroupReader, ProducerError};
use baton_protocol::{delivery::operators_name, view::RunStatus};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    IDLE_TIME, blocking,
    marks::{self, Mark},
    witnesses::{Witnesses, committed_ends, topics_of},
};
use crate::sink::{Committed, Result, RetryableFailure};

/// Up to so many readers are kept. One session's rounds read so many marks again.
const MOST_READERS: usize = 8;
const READS_AT_ONCE: usize = 16;
/// One question begins no reading after this time, as others wait behind it.
const ASKING_TIME: Duration = Duration::from_millis(1500);

/// Those of one connection.
pub struct Readings {
    /// As destinations have it.
    connection: String,
    pub witnesses: Arc<Witnesses>,
    /// By the run's uid.
    runs: Mutex<BTreeMap<String, Known>>,
    /// The same, each with when it was made. A deposed coordinator goes on answering, so none is kept for over [`IDLE_TIME`].
    readers: Mutex<BTreeMap<String, (Instant, GroupReader)>>,
    /// When a mark was last found to have gone back. Whatever did that may have hit the others.
    loss_at: Mutex<Option<Instant>>,
    /// When the brokers have last answered, if only with a refusal.
    answered_at: Mutex<Option<Instant>>,
}

/// When a run's mark was last read, its uid, and its topics.
type Due = (Option<Instant>, String, Arc<[String]>);

struct Known {
    id: String,
    /// The first has its mark.
    topics: Arc<[String]>,
    /// With when it was asked for.
    reading: Option<(Instant, Result<Option<Mark>, String>)>,
}

impl Readings {
    pub fn new(connection: String) -> Arc<Self> {
        let (runs, readers, loss_at, answered_at) = Default::default();
        Arc::new(Self { witnesses: Witnesses::new(&connection), connection, runs, readers, loss_at, answered_at })
    }

    pub fn knows(&self, uids: &[&str]) -> bool {
        let runs = self.runs.lock();
        uids.iter().all(|&uid| runs.contains_key(uid))
    }

    /// Learns the ids of new runs, and forgets those that are deleted.
    pub fn set_runs(&self, listed: Vec<RunStatus>) {
        let mut runs = self.runs.lock();
        let now = listed.into_iter().filter_map(|run| {
            let topics = topics_of(run.deliveries.iter().filter(|it| it.connection == self.connection));
            let topics = Some(topics).filter(|it| !it.is_empty())?.into();
            let reading = runs.remove(&run.uid).and_then(|known| known.reading);
            Some((run.uid, Known { id: run.id, topics, reading }))
        });
        *runs = now.collect();
    }

    /// The marks as of a moment `after` this one.
    pub async fn fresh(self: &Arc<Self>, uids: &[&str], after: Instant) -> Result<BTreeMap<String, Committed>> {
        let stale = self.by_age(uids).into_iter().filter(|(at, ..)| *at <= Some(after));
        self.read(stale.collect(), after).await?;
        Ok(self.committed(uids, Some(after)))
    }

    /// The same for the marks whose turn it is, and the last readings of the others.
    pub async fn in_turn(self: &Arc<Self>, uids: &[&str], after: Instant) -> Result<BTreeMap<String, Committed>> {
        let (mut due, loss_at) = (self.by_age(uids), *self.loss_at.lock());
        let count_until = |moment| due.partition_point(|(at, ..)| *at <= moment);
        let stale = count_until(Some(after));
        due.truncate(MOST_READERS.saturating_sub(due.len() - stale).max(1).min(stale).max(count_until(loss_at)));
        self.read(due, after).await?;
        Ok(self.committed(uids, None))
    }

    /// Fails unless the brokers answer.
    pub async fn try_reading(self: &Arc<Self>) -> Result<()> {
        let any = self.runs.lock().values().next().map(|known| (None, "trial".into(), known.topics.clone()));
        self.read(Vec::from_iter(any), Instant::now()).await
    }

    /// As it was last read.
    pub fn mark(&self, uid: &str) -> Option<Mark> {
        self.runs.lock().get(uid)?.reading.as_ref()?.1.clone().ok()?
    }

    /// The brokers have given this `reading` to a question from that moment.
    pub fn note(&self, uid: &str, asked_at: Instant, reading: Result<Option<Mark>, String>) {
        let mut runs = self.runs.lock();
        let Some(known) = runs.get_mut(uid).filter(|it| it.reading.as_ref().is_none_or(|(at, _)| *at <= asked_at))
        else {
            return;
        };
        if let (Some((_, Ok(Some(before)))), Ok(now)) = (&known.reading, &reading)
            && now.as_ref().is_none_or(|now| now.version < before.version)
        {
            *self.loss_at.lock() = Some(asked_at);
        }
        if reading.is_ok() {
            *self.answered_at.lock() = Some(Instant::now());
        }
        known.reading = Some((asked_at, reading));
    }

    /// Its reader may be with a deposed coordinator.
    pub fn distrust(&self, uid: &str) {
        self.readers.lock().remove(uid);
    }

    fn by_age(&self, uids: &[&str]) -> Vec<Due> {
        let runs = self.runs.lock();
        let mut all = Vec::from_iter(uids.iter().filter_map(|&uid| {
            let Known { topics, reading, .. } = runs.get(uid)?;
            Some((reading.as_ref().map(|(at, _)| *at), uid.to_owned(), topics.clone()))
        }));
        all.sort();
        all
    }

    /// It fails only if the brokers have answered nobody `since` that moment. What they refuse of one run is that run's failure.
    async fn read(self: &Arc<Self>, due: Vec<Due>, since: Instant) -> Result<()> {
        let began = Instant::now();
        let reads = due.into_iter().map(|(_, uid, topics)| {
            async move { if began.elapsed() < ASKING_TIME { self.read_one(uid, topics).await } else { None } }.boxed()
        });
        let failures: Vec<_> = stream::iter(Vec::from_iter(reads)).buffer_unordered(READS_AT_ONCE).collect().await;
        let failure = failures.into_iter().flatten().next();
        failure.filter(|_| *self.answered_at.lock() <= Some(since)).map_or(Ok(()), Err)
    }

    /// Gives the failure, if there was no answer.
    async fn read_one(self: &Arc<Self>, uid: String, topics: Arc<[String]>) -> Option<RetryableFailure> {
        let (kept, group) = (self.readers.lock().remove(&uid), marks::name(&uid, &self.connection));
        let (connection, asked_at) = (operators_name(&self.connection).to_owned(), Instant::now());
        let made_at = kept.as_ref().map_or(asked_at, |(made_at, _)| *made_at);
        let witnesses = self.witnesses.clone();
        let reading = blocking(move || {
            let reader = kept.map_or_else(|| GroupReader::new(&connection, &group), |(_, reader)| Ok(reader))?;
            let Some(mark) = reader.offset(&topics[0])?.map(Mark::read) else { return Ok((reader, Ok(None))) };
            let ends = committed_ends(&reader, &topics, &mark)?;
            let now = witnesses.read(topics.iter().filter(|topic| ends.keys().any(|it| it.0 == **topic)));
            let vouched = now.and_then(|now| witnesses.vouch((&group, &topics[0]), &ends, &now));
            Ok((reader, vouched.map(|()| Some(mark)).map_err(|error| RetryableFailure::from(error).to_string())))
        });
        match reading.await {
            Ok((reader, mark)) => {
                self.note(&uid, asked_at, mark);
                self.keep(uid, made_at, reader);
            }
            Err(ProducerError::Refused(cause)) => self.note(&uid, asked_at, Err(cause)),
            Err(error) => {
                let failure = RetryableFailure::from(error);
                self.note(&uid, asked_at, Err(failure.to_string()));
                return Some(failure);
            }
        }
        *self.answered_at.lock() = Some(Instant::now());
        None
    }

    fn keep(self: &Arc<Self>, uid: String, made_at: Instant, reader: GroupReader) {
        let (mut readers, readings) = (self.readers.lock(), self.clone());
        readers.insert(uid, (made_at, reader));
        let oldest = readers.values().map(|(made_at, _)| *made_at).min().filter(|_| readers.len() > MOST_READERS);
        readers.retain(|_, (made_at, _)| Some(*made_at) != oldest);
        tokio::spawn(async move {
            sleep(IDLE_TIME).await;
            readings.readers.lock().retain(|_, (made_at, _)| made_at.elapsed() < IDLE_TIME);
        });
    }

    /// A reading counts only if it is from `after` that moment.
    fn committed(&self, uids: &[&str], after: Option<Instant>) -> BTreeMap<String, Committed> {
        let runs = self.runs.lock();
        let committed = |&uid: &&str| {
            let Known { id, reading, .. } = runs.get(uid)?;
            let found = match reading.as_ref().filter(|(at, _)| Some(*at) > after) {
                Some((_, Ok(mark))) => mark.as_ref()?.committed(id),
                Some((_, Err(failure))) => Committed::unknown(failure.clone()),
                None => Committed::unknown("the brokers are slow to confirm so many runs at once".into()),
            };
            Some((uid.to_owned(), found))
        };
        uids.iter().filter_map(committed).collect()
    }
}
