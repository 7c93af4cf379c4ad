//! Reads a consumer group's offset, without joining the group.
//!
//! One client could ask about any group, by `ListConsumerGroupOffsets`. But the library crashes in that: in a client without a group if
//! the coordinator moves, and in any if it is found too late.

use std::{
    mem::ManuallyDrop,
    time::{Duration, Instant},
};

use rdkafka::{
    Offset, TopicPartitionList,
    bindings::rd_kafka_outq_len,
    consumer::{BaseConsumer, Consumer},
    error::RDKafkaErrorCode as Code,
};

use super::{
    connection::variable_of,
    native::{GLANCE, code_of},
    overheard::Overheard,
    producer::{GroupOffset, ProducerError, blame_brokers, client, explain},
    retries::is_passing,
};

const PATIENCE: Duration = Duration::from_secs(10);
/// Between two attempts it looks for a refused login.
const ATTEMPT: Duration = Duration::from_secs(2);

/// A client of one group. Its calls block.
pub struct GroupReader {
    client: ManuallyDrop<BaseConsumer<Overheard>>,
    variable: String,
    made_at: Instant,
}

impl GroupReader {
    /// It does not wait for open transactions, as only their next writer may end them.
    pub fn new(connection: &str, group: &str) -> Result<Self, ProducerError> {
        Self::with(connection, group, None)
    }

    /// It gives an offset once no transaction has another pending. Some brokers show a new one only a while after its commit has ended.
    pub fn settled(connection: &str, group: &str) -> Result<Self, ProducerError> {
        Self::with(connection, group, Some(("isolation.level", "read_committed")))
    }

    /// The offset as this `broker` has it, and no other. It fails unless that is soon named as the coordinator. The reader that is `kept`
    /// from the last call is tried first.
    pub fn offset_at(
        kept: &mut Option<Self>,
        (connection, group, topic): (&str, &str, &str),
        broker: i32,
    ) -> Result<Option<GroupOffset>, ProducerError> {
        let (began, is_there) =
            (Instant::now(), |it: &Self| it.client.context().notes().coordinators == [broker].into());
        while began.elapsed() < PATIENCE {
            let reader = kept
                .take()
                .filter(is_there)
                .map_or_else(|| Self::with(connection, group, Some(("debug", "cgrp"))), Ok)?;
            let found = reader.offset(topic)?;
            if is_there(kept.insert(reader)) {
                return Ok(found);
            }
            std::thread::sleep(5 * GLANCE);
        }
        Err(ProducerError::Other(blame_brokers(&variable_of(connection), began, "disagree on a group's coordinator")))
    }

    fn with(connection: &str, group: &str, setting: Option<(&str, &str)>) -> Result<Self, ProducerError> {
        let (variable, made_at) = (variable_of(connection), Instant::now());
        let fixed = [("group.id", group), ("isolation.level", "read_uncommitted"), ("enable.auto.commit", "false")];
        let fixed = Vec::from_iter(fixed.into_iter().chain(setting));
        Ok(Self { client: ManuallyDrop::new(client(&variable, &[], &fixed)?), variable, made_at })
    }

    /// What is committed for the topic's first partition. A coordinator that has been replaced gives what it last had.
    pub fn offset(&self, topic: &str) -> Result<Option<GroupOffset>, ProducerError> {
        Ok(self.offsets(&[(topic, 0)])?.pop().flatten())
    }

    /// The same for each of these topics and partitions.
    pub fn offsets(&self, places: &[(&str, usize)]) -> Result<Vec<Option<GroupOffset>>, ProducerError> {
        if places.is_empty() {
            return Ok(Vec::new());
        }
        let began = Instant::now();
        loop {
            let mut asked = TopicPartitionList::new();
            places.iter().for_each(|&(topic, partition)| _ = asked.add_partition(topic, partition as i32));
            let answer = self.client.committed_offsets(asked, ATTEMPT).and_then(|found| {
                let offset = |&(topic, partition): &(&str, usize)| {
                    let Some(entry) = found.find_partition(topic, partition as i32) else { return Ok(None) };
                    let Offset::Offset(offset) = entry.error().map(|()| entry.offset())? else { return Ok(None) };
                    Ok(Some(GroupOffset { offset: offset as u64, metadata: entry.metadata().into() }))
                };
                places.iter().map(offset).collect()
            });
            // SAFETY: the client is alive.
            for _ in 0..unsafe { rd_kafka_outq_len(self.client.client().native_ptr()) } {
                self.client.poll(Duration::ZERO);
            }
            let code = match answer.map_err(code_of) {
                Ok(found) => return Ok(found),
                Err(Code::UnknownTopicOrPartition | Code::UnknownTopicId | Code::GroupIdNotFound) => {
                    return Ok(places.iter().map(|_| None).collect());
                }
                Err(code) => self.client.context().notes().failure.unwrap_or(code),
            };
            let is_moving = matches!(
                code,
                Code::NotCoordinator
                    | Code::CoordinatorNotAvailable
                    | Code::CoordinatorLoadInProgress
                    | Code::WaitingForCoordinator
                    | Code::UnstableOffsetCommit
            );
            if !(is_moving || is_passing(code)) || began.elapsed() > PATIENCE {
                return Err(explain(&self.variable, self.made_at, code));
            }
            std::thread::sleep(GLANCE);
        }
    }
}

impl Drop for GroupReader {
    fn drop(&mut self) {
        // SAFETY: the field is not used again.
        let client = unsafe { ManuallyDrop::take(&mut self.client) };
        _ = std::thread::Builder::new().name("kafka-close".into()).spawn(move || drop(client));
    }
}
