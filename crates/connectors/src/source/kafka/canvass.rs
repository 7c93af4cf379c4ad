//! Hears enough brokers to know who leads each partition.
//!
//! A leader that is cut off from the other brokers goes on answering, with a log that ends too soon. Only its successor is sure
//! to know better, so each replica in sync must be heard. The library keeps the latest leader that it has heard of.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rdkafka::error::RDKafkaErrorCode as Code;

use super::{native::Handle, retries::is_passing};

/// What a client remembers from one canvass to the next.
#[derive(Default)]
pub(super) struct Canvass {
    /// They are asked at once, as the broker that the library chooses may be out of reach.
    last_heard: Mutex<BTreeSet<i32>>,
    silent: Mutex<Option<i32>>,
}

impl Canvass {
    /// The topic's id, and how many partitions it has.
    pub fn run(&self, handle: &Handle, limit: Duration) -> Result<(String, usize), Code> {
        let (mut inquiry, began) = (handle.inquire()?, Instant::now());
        *self.silent.lock() = None;
        let rest = || limit.saturating_sub(began.elapsed());
        inquiry.ask(self.last_heard())?;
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
            *partitions = topic.partitions.max(*partitions);
            inquiry.ask(topic.in_sync.iter().copied())?;
            let Some(broker) = topic.broker else { continue };
            heard.insert(broker);
            *self.silent.lock() = topic.in_sync.difference(&heard).next().copied();
            if topic.in_sync.is_subset(&heard) {
                *self.last_heard.lock() = heard;
                return Ok((topic.id, *partitions));
            }
        }
        Err(if is_denied && found.is_none() { Code::UnknownTopicOrPartition } else { Code::OperationTimedOut })
    }

    /// The replicas that were in sync at the last canvass that was complete.
    pub fn last_heard(&self) -> BTreeSet<i32> {
        self.last_heard.lock().clone()
    }

    /// A broker for whose answer the last canvass has waited in vain, though others gave theirs.
    pub fn silent(&self) -> Option<i32> {
        *self.silent.lock()
    }
}
