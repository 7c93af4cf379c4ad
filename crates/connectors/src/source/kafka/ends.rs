//! Where a topic's partitions end, and whether they still have all that they once had.
//!
//! A partition can go back, by an unclean election or with an old disk, and other messages then get the same offsets. But each new
//! leader has a higher epoch, and the brokers know at which offset each epoch has ended.

use std::{
    collections::BTreeSet,
    mem::ManuallyDrop,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rdkafka::{
    Offset, TopicPartitionList, bindings::rd_kafka_topic_partition_get_leader_epoch, consumer::Consumer,
    error::RDKafkaErrorCode as Code,
};
use serde::{Deserialize, Serialize};

use super::{
    connection::{Client, variable_of},
    native::{Cursor, GLANCE, check, code_of},
    producer::{ProducerError, explain},
    retries::is_passing,
};

const PATIENCE: Duration = Duration::from_secs(5);

/// The end of one partition, at some moment.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct End {
    topic_id: String,
    /// That of the next message.
    pub offset: i64,
    /// The leader's.
    epoch: i32,
}

impl End {
    /// If so, no message can have been lost between the two moments.
    pub fn has_leader_of(&self, other: &Self) -> bool {
        (&self.topic_id, self.epoch) == (&other.topic_id, other.epoch)
    }
}

/// A client of one topic. Its calls block.
pub struct TopicEnds {
    client: ManuallyDrop<Arc<Client>>,
    topic: String,
    variable: String,
    made_at: Instant,
    /// Each is a partition, an end's offset and epoch, and a later epoch that has kept it. The lock also allows for one cursor only.
    kept: Mutex<BTreeSet<(usize, i64, i32, i32)>>,
}

impl TopicEnds {
    /// It asks nothing yet.
    pub fn new(connection: &str, topic: &str) -> Result<Self, ProducerError> {
        let (variable, made_at) = (variable_of(connection), Instant::now());
        let client = ManuallyDrop::new(Arc::new(Client::of_sink(&variable, topic).map_err(ProducerError::Other)?));
        Ok(Self { client, topic: topic.into(), variable, made_at, kept: Mutex::default() })
    }

    /// By partition. The messages of open transactions count.
    pub fn read(&self) -> Result<Vec<End>, ProducerError> {
        self.ask(|limit| {
            let (topic_id, partitions) = self.client.canvass.run(&self.client.handle, limit)?;
            let ends = self.edges(0..partitions, Offset::End, limit)?.into_iter();
            Ok(ends.map(|(offset, epoch)| End { topic_id: topic_id.clone(), offset, epoch }).collect())
        })
    }

    /// Whether a partition that ends as it does `now` has lost messages that it had `before`. Those that have expired are not lost,
    /// and nor are those of another topic with its name.
    pub fn has_lost(&self, partition: usize, before: &End, now: &End) -> Result<bool, ProducerError> {
        if before.topic_id != now.topic_id {
            return Ok(false);
        } else if now.offset < before.offset || before.has_leader_of(now) {
            return Ok(now.offset < before.offset);
        }
        let (mut kept, question) = (self.kept.lock(), (partition, before.offset, before.epoch, now.epoch));
        if !kept.contains(&question) && self.ask(|limit| self.is_truncated(partition, before, limit))? {
            return Ok(true);
        }
        kept.insert(question);
        Ok(false)
    }

    fn is_truncated(&self, partition: usize, before: &End, limit: Duration) -> Result<bool, Code> {
        let has_expired = || Ok(self.edges(partition..partition + 1, Offset::Beginning, limit)?[0].0 >= before.offset);
        if has_expired()? {
            return Ok(false);
        }
        let (mut cursor, began) = (Cursor::open(&self.client, partition, before.offset)?, Instant::now());
        cursor.seek(before.offset, before.epoch, limit)?;
        // The end of the partition moves the position too.
        cursor.position = -1;
        while cursor.position < 0 && began.elapsed() < limit {
            match cursor.peek(GLANCE) {
                Err(Code::AutoOffsetReset | Code::LogTruncation) => return has_expired().map(|has| !has),
                outcome => _ = outcome?,
            }
        }
        if cursor.position < 0 { Err(Code::OperationTimedOut) } else { Ok(false) }
    }

    /// Each with its leader's epoch.
    fn edges(&self, of: std::ops::Range<usize>, edge: Offset, limit: Duration) -> Result<Vec<(i64, i32)>, Code> {
        let mut asked = TopicPartitionList::new();
        asked.add_partition_range(&self.topic, of.start as i32, of.end as i32 - 1);
        asked.set_all_offsets(edge).map_err(code_of)?;
        let found = self.client.handle.consumer.offsets_for_times(asked, limit).map_err(code_of)?;
        // SAFETY: the entries belong to `found`, which has them in the order of the question.
        let edges = (0..found.count()).map(|at| unsafe {
            let entry = &*(*found.ptr()).elems.add(at);
            check(entry.err)?;
            let edge = (entry.offset, rd_kafka_topic_partition_get_leader_epoch(entry));
            if entry.offset < 0 { Err(Code::LeaderNotAvailable) } else { Ok(edge) }
        });
        edges.collect()
    }

    fn ask<T>(&self, question: impl Fn(Duration) -> Result<T, Code>) -> Result<T, ProducerError> {
        let began = Instant::now();
        loop {
            match question(PATIENCE) {
                Err(code) if is_passing(code) && began.elapsed() < PATIENCE => std::thread::sleep(GLANCE),
                Err(Code::UnknownTopicOrPartition | Code::UnknownTopic) => {
                    return Err(ProducerError::no_topic(&self.topic));
                }
                outcome => return outcome.map_err(|code| explain(&self.variable, self.made_at, code)),
            }
        }
    }
}

impl Drop for TopicEnds {
    fn drop(&mut self) {
        // SAFETY: the field is not used again.
        let client = unsafe { ManuallyDrop::take(&mut self.client) };
        _ = std::thread::Builder::new().name("kafka-close".into()).spawn(move || drop(client));
    }
}
