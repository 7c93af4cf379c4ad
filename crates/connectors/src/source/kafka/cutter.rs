//! Follows a topic, and finds where each of its batches ends.
//!
//! It looks at every record. The brokers' index of times would also find aborted ones, and be of no use after one that is
//! dated years ahead.
//!
//! Slices follow each other without a gap. The only records in none are those before the first batch that are also dated before it.

use std::{
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use baton_protocol::{
    Version,
    cuts::{Slice, TopicCut},
};
use baton_types::Topic;
use parking_lot::Mutex;
use rdkafka::{Offset, error::RDKafkaErrorCode as Code};
use tokio::sync::mpsc;

use super::{
    PinnedTopic,
    ahead::{HOUR_MS, is_dated_ahead},
    connection::{Client, Isolation},
    continuity::{Approach, landmark},
    gaps::{Gaps, has_gap},
    native::{Cursor, GLANCE, Record},
    now_ms,
    retries::PATIENCE,
};
use crate::{InputError, error::Result, parallel};

/// So many offsets before the first batch are read, to find a landmark for it.
const LEAD_OFFSETS: i64 = 64;
const CUTS_AHEAD: usize = 4;
/// So many records of a batch are worth another thread. A few keep up with the library's one thread for each broker.
const RECORDS_PER_THREAD: u64 = 4096;
const MOST_THREADS: u64 = 4;

/// Where a [`Cutter`] begins.
pub struct Cutting {
    /// The input's name.
    pub input: String,
    /// What its workflow says of it.
    pub topic: Topic,
    /// What its submission has fixed.
    pub pinned: PinnedTopic,
    /// When that was, in milliseconds since 1970.
    pub submitted_at_ms: i64,
    /// The first version to cut a batch for.
    pub version: Version,
    /// The cut of the version before, if that had the input.
    pub previous: Option<TopicCut>,
}

/// Gives the cuts of one version after another. It has a thread, which ends soon after it is dropped.
pub struct Cutter(mpsc::Receiver<Result<TopicCut>>);

impl Cutter {
    /// This does not wait.
    pub fn start(cutting: Cutting) -> Result<Self> {
        let ((sender, cuts), path) = (mpsc::channel(CUTS_AHEAD), cutting.topic.to_string());
        let work = move || {
            if let Err(error) = Following::begin(cutting, &sender).and_then(Following::run) {
                let _ = sender.blocking_send(Err(error));
            }
        };
        thread::Builder::new()
            .name("baton-cutter".into())
            .spawn(work)
            .map_err(|it| InputError::unsettled(&path, it))?;
        Ok(Self(cuts))
    }

    /// Waits for the next batch to end. Nothing follows an error.
    pub async fn next(&mut self) -> Result<TopicCut> {
        self.0.recv().await.expect("a cutter ends only with an error")
    }
}

struct Following<'a> {
    cutting: Cutting,
    cuts: &'a mpsc::Sender<Result<TopicCut>>,
    cursors: Vec<Mutex<Partition>>,
    /// How many the last batch had.
    records: u64,
    fetcher: Arc<Client>,
    /// A question on the fetcher's connection would wait behind a fetch.
    inquirer: Client,
    gaps: Gaps,
    /// When the inquirer last found it to be the same topic.
    described_ms: i64,
    /// Where the partitions ended, at that time or later.
    ends: Mutex<(i64, Result<Vec<i64>>)>,
}

struct Partition {
    cursor: Cursor,
    /// The beginning of its next slice.
    next: Slice,
}

impl<'a> Following<'a> {
    fn begin(cutting: Cutting, cuts: &'a mpsc::Sender<Result<TopicCut>>) -> Result<Self> {
        let (topic, pinned) = (&cutting.topic, &cutting.pinned);
        let inquirer = Client::inquirer(topic)?;
        let partitions = inquirer.partitions_of(&pinned.id)?;
        let fetcher = Arc::new(Client::follower(topic, partitions, Isolation::Committed)?);
        let starts = match &cutting.previous {
            Some(cut) => cut.partitions.iter().map(Slice::next).collect(),
            None => first_slices(&fetcher, &cutting, partitions)?,
        };
        let (cursors, ends) = (Vec::new(), Mutex::new((-1, Ok(Vec::new()))));
        let mut this = Self {
            cutting,
            cuts,
            cursors,
            records: 0,
            fetcher,
            inquirer,
            gaps: Gaps::default(),
            described_ms: -1,
            ends,
        };
        this.follow(starts)?;
        if this.cutting.previous.is_none() {
            this.cut(this.cutting.version - 1)?;
        }
        Ok(this)
    }

    fn run(mut self) -> Result<()> {
        while self.cuts.blocking_send(Ok(self.cut(self.cutting.version)?)).is_ok() {
            self.cutting.version += 1;
        }
        Ok(())
    }

    /// Adds the next partitions, which go on with these slices.
    fn follow(&mut self, slices: Vec<Slice>) -> Result<()> {
        let approach = |(partition, slice)| Approach::new(&self.fetcher, partition, slice);
        let approaches: Vec<_> = (self.cursors.len()..).zip(&slices).map(approach).collect::<Result<_>>()?;
        for (approach, slice) in approaches.into_iter().zip(slices) {
            let cursor = approach.finish(&self.cutting.pinned.id)?;
            self.cursors.push(Partition { cursor, next: slice }.into());
        }
        Ok(())
    }

    fn cut(&mut self, version: Version) -> Result<TopicCut> {
        let until_ms = self.cutting.topic.until_ms(version);
        let (due_ms, mut partitions) = (until_ms.saturating_add(self.cutting.topic.grace_ms), Vec::<Slice>::new());
        while partitions.len() < self.cursors.len() {
            let rest = Vec::from_iter(partitions.len()..self.cursors.len());
            let threads = rest.len().min((self.records / RECORDS_PER_THREAD).min(MOST_THREADS) as usize);
            // After one partition has failed, the others are not waited for.
            let failure = OnceLock::new();
            let slice = |&partition: &usize| match failure.get() {
                Some(_) => None,
                None => self.slice(partition, until_ms, due_ms).map_err(|error| drop(failure.set(error))).ok(),
            };
            partitions.extend(parallel::map_on(threads, &rest, slice).into_iter().flatten());
            failure.into_inner().map_or(Ok(()), Err)?;
            // Asked afterwards, this vouches for all that has been fetched, and misses no partition that came in time.
            if self.described_ms < due_ms || partitions.iter().any(|slice| slice.end > slice.start) {
                self.described_ms = now_ms();
                let added = self.inquirer.partitions_of(&self.cutting.pinned.id)?.saturating_sub(self.cursors.len());
                self.follow(vec![Slice::default(); added])?;
            }
        }
        self.records = partitions.iter().map(|slice| slice.records).sum();
        if partitions.iter().any(has_gap) {
            self.inquirer.check_uncompacted()?;
        }
        self.gaps.check(&self.cutting, &partitions)?;
        let (input, topic_id) = (self.cutting.input.clone(), self.cutting.pinned.id.clone());
        Ok(TopicCut { input, version, topic_id, until_ms, at_ms: now_ms(), partitions })
    }

    /// Up to the first record of a later batch, or else up to where the partition ended once the batch was due. The brokers
    /// must say where that is: silence is not taken for an idle partition. A transaction that is open before that end is waited for.
    fn slice(&self, partition: usize, until_ms: i64, due_ms: i64) -> Result<Slice> {
        let Partition { cursor, next } = &mut *self.cursors[partition].lock();
        let Cutting { ref topic, submitted_at_ms, version, .. } = self.cutting;
        // The search for where the first batch begins leaves that batch all that is dated ahead.
        let is_search = until_ms < topic.until_ms(version);
        let take = |slice: &mut Slice, record: &Record| {
            let is_later = record.timestamp_ms >= until_ms;
            if is_later && !is_dated_ahead(record.timestamp_ms, until_ms.max(submitted_at_ms), now_ms()) {
                return false;
            } else if is_search && !is_later {
                pass_over(slice, record, topic, until_ms);
            } else {
                add(slice, record, topic.until_ms(version));
            }
            true
        };
        let mut slice = *next;
        let mut moved_ms = now_ms();
        while !self.cuts.is_closed() {
            let now_ms = now_ms();
            let end = if now_ms < due_ms { i64::MAX } else { self.end_since(due_ms, partition)? };
            let wait =
                if now_ms < due_ms { GLANCE.min(Duration::from_millis(due_ms.abs_diff(now_ms))) } else { GLANCE };
            let before = cursor.position;
            let code = match extend(cursor, end, wait, |record| take(&mut slice, record)) {
                Ok(Stop::End) => {
                    slice.end = cursor.position;
                    *next = if is_search && slice.records > 0 { slice } else { slice.next() };
                    return Ok(slice);
                }
                Ok(Stop::Pause) if cursor.position > before || now_ms < due_ms => {
                    moved_ms = now_ms;
                    continue;
                }
                Ok(Stop::Pause) if now_ms - moved_ms < PATIENCE.as_millis() as i64 => continue,
                Ok(Stop::Pause) if self.awaits_transaction(partition, cursor.position, end)? => {
                    moved_ms = now_ms;
                    continue;
                }
                Ok(Stop::Pause) => Code::OperationTimedOut,
                Err(code) => code,
            };
            return Err(self.inquirer.explain_fetch(code, &self.cutting.pinned.id, (partition, cursor.position)));
        }
        Err(InputError::unsettled(&self.inquirer.path, "its cuts are no longer wanted"))
    }

    /// Whether the brokers have the records from `position` to `end`, and may not give any of them yet.
    fn awaits_transaction(&self, partition: usize, position: i64, end: i64) -> Result<bool> {
        let end_for = |client: &Client| client.edges(partition + 1, Offset::End).map(|ends| ends[partition]);
        Ok(end_for(&self.fetcher)? <= position && end_for(&self.inquirer)? >= end)
    }

    fn end_since(&self, due_ms: i64, partition: usize) -> Result<i64> {
        let (asked_ms, ends) = &mut *self.ends.lock();
        if *asked_ms < due_ms || ends.as_ref().is_ok_and(|ends| ends.len() <= partition) {
            (*asked_ms, *ends) = (now_ms(), self.inquirer.edges(self.cursors.len(), Offset::End));
        }
        ends.as_ref().map(|ends| ends[partition]).map_err(InputError::clone)
    }
}

/// Where to look for the end of the batch before the first, if no cut says where that is.
fn first_slices(
    client: &Client,
    Cutting { topic, pinned, version, .. }: &Cutting,
    partitions: usize,
) -> Result<Vec<Slice>> {
    let ends = client.edges(partitions, Offset::End)?;
    let found = client.offsets(partitions, Offset::Offset(topic.until_ms(version - 1)))?;
    let oldest = client.edges(partitions, Offset::Beginning)?;
    // What has expired since the submission is missed, unless `from` has yet to come. An old date behind it may be a late record's.
    let begins_as_pinned = *version == 1 && topic.from_ms < now_ms();
    let slice = |partition: usize| {
        let mut first = found[partition].unwrap_or(ends[partition]);
        if begins_as_pinned {
            first = first.min(pinned.first.get(partition).copied().unwrap_or(0));
        }
        Slice::empty(first.min(oldest[partition].max(first - LEAD_OFFSETS)), None)
    };
    Ok((0..partitions).map(slice).collect())
}

/// Why [`extend`] has stopped.
enum Stop {
    End,
    /// There may be more.
    Pause,
}

/// Offers some records before `end` to `take`, until it declines one.
fn extend(
    cursor: &mut Cursor,
    end: i64,
    mut wait: Duration,
    mut take: impl FnMut(&Record) -> bool,
) -> Result<Stop, Code> {
    for _ in 0..crate::BATCH_ROWS {
        if cursor.position >= end {
            return Ok(Stop::End);
        }
        let Some(record) = cursor.peek(std::mem::take(&mut wait))? else { break };
        if record.offset >= end || !take(&record) {
            return Ok(Stop::End);
        }
        cursor.advance();
    }
    Ok(Stop::Pause)
}

/// Leaves a record out of the first batch, which begins at `from_ms`.
fn pass_over(slice: &mut Slice, record: &Record, topic: &Topic, from_ms: i64) {
    let passed = Some(landmark(record));
    // A false date in the distant past would otherwise fail every run, for as long as the brokers keep it.
    let is_distant = !topic.has_rejects && record.timestamp_ms < from_ms - HOUR_MS;
    *slice = match slice.records == 0 || is_distant {
        true => Slice::empty(record.offset + 1, passed),
        false => Slice { after: passed, last: passed, ..*slice },
    };
}

/// Counts a record of a batch that ends at `until_ms`.
pub(super) fn add(slice: &mut Slice, record: &Record, until_ms: i64) {
    let added = landmark(record);
    slice.last = slice.last.max(Some(added));
    slice.digest = slice.digest.then(added.digest);
    slice.records += 1;
    slice.dated_ahead += u64::from(record.timestamp_ms >= until_ms);
    slice.bytes += record.value.unwrap_or_default().len() as u64;
}
