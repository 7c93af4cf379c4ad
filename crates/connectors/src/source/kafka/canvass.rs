//! Hears enough brokers to know who leads each partition.
//!
//! A leader that is cut off from the other brokers goes on answering, with a log that ends too soon. Only its successor, and
//! those who follow that, are sure to know better. The library keeps the latest leader that it has heard of.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rdkafka::error::RDKafkaErrorCode as Code;

use super::{
    native::{Handle, Replicas},
    retries::is_passing,
};

/// What a client remembers from one canvass to the next.
#[derive(Default)]
pub(super) struct Canvass {
    /// They are asked at once, as the broker that the library chooses may be out of reach.
    last_heard: Mutex<BTreeSet<i32>>,
    /// The topic's `min.insync.replicas`.
    least_in_sync: Mutex<Option<usize>>,
}

impl Canvass {
    /// The topic's id, and how many partitions it has.
    pub fn run(&self, handle: &Handle, limit: Duration) -> Result<(String, usize), Code> {
        let (mut inquiry, began) = (handle.inquire()?, Instant::now());
        let rest = || limit.saturating_sub(began.elapsed());
        inquiry.ask(self.last_heard.lock().clone())?;
        let (mut heard, mut found, mut is_denied) = (BTreeSet::new(), None, false);
        while let Some(answer) = inquiry.next(rest()) {
            let topic = match answer {
                Ok(topic) => topic,
                // A broker that is cut off knows no newer topic either.
                Err(Code::UnknownTopicOrPartition) => {
                    if !std::mem::replace(&mut is_denied, true) {
                        inquiry.ask(handle.brokers(rest())?)?;
                    }
                    continue;
                }
                Err(code) if is_passing(code) => continue,
                Err(code) => return Err(code),
            };
            let (id, partitions) = found.get_or_insert((topic.id.clone(), 0));
            if *id != topic.id {
                break;
            }
            *partitions = topic.partitions.len().max(*partitions);
            inquiry.ask(topic.partitions.iter().flat_map(|it| it.in_sync.clone()))?;
            let Some(broker) = topic.broker else { continue };
            heard.insert(broker);
            let are_known = |least| topic.partitions.iter().all(|it| is_leader_known(it, &heard, least));
            if are_known(1) || are_known(self.least_in_sync(handle, broker, rest())?) {
                *self.last_heard.lock() = heard;
                return Ok((topic.id, *partitions));
            }
        }
        Err(if is_denied && found.is_none() { Code::UnknownTopicOrPartition } else { Code::OperationTimedOut })
    }

    fn least_in_sync(&self, handle: &Handle, broker: i32, limit: Duration) -> Result<usize, Code> {
        let mut least = self.least_in_sync.lock();
        if least.is_none() {
            *least = handle.settings(Some(broker), limit)?.get("min.insync.replicas").and_then(|it| it.parse().ok());
        }
        Ok(*least.get_or_insert(1))
    }
}

/// Whether the replicas that have not been `heard` could not have confirmed a record by themselves.
fn is_leader_known(Replicas { all, in_sync }: &Replicas, heard: &BTreeSet<i32>, least_in_sync: usize) -> bool {
    in_sync.is_subset(heard) || all.difference(heard).count() < least_in_sync.min(all.len())
}

#[test]
fn a_silent_follower_is_waited_for_only_if_it_could_confirm_records() {
    let known = |in_sync: &[i32], heard: &[i32], least| {
        let replicas = Replicas { all: [1, 2, 3].into(), in_sync: in_sync.iter().copied().collect() };
        is_leader_known(&replicas, &heard.iter().copied().collect(), least)
    };
    assert!(known(&[1, 2, 3], &[1, 2], 2) && known(&[1, 2], &[1, 2], 1));
    assert!(!known(&[1, 2, 3], &[1, 2], 1) && !known(&[1, 2], &[1], 2) && !known(&[1], &[], 4));
}
