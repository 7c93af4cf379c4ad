//! The messages by which an epoch's workers sort one version of a sink.

use baton_protocol::{Rank, checkpoint::SinkBatch, ranges::Assignment};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The steps, in order. A small sink needs only the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SinkStep {
    /// From every worker to the coordinator, or to the hub on the way.
    Offers(Offers),
    /// From the coordinator to these senders. The receiver is one of them, or their hub.
    Splitters { senders: Vec<Rank>, splitters: Splitters },
    /// From a sender to an owner.
    Shipment(Shipment<Bytes>),
    /// From the owner back: it has put a shipment of so many bytes to rest.
    Credit(usize),
    /// From an owner to the coordinator: each of its ranges that has rows, with the range's number.
    Sorted(Vec<(usize, Sorted)>),
}

/// What some workers have of the sink.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Offers {
    /// How many workers this stands for.
    pub workers: usize,
    /// One for each of them that has rows.
    pub offers: Vec<Offer>,
}

/// What one worker has of the sink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Offer {
    /// Few rows, which it hands over.
    Rows(Bytes),
    /// Many rows, which it keeps until it is told where they go. That makes it a *sender*.
    Sample {
        /// The worker.
        sender: Rank,
        /// How many rows it keeps.
        rows: u64,
        /// Their size.
        bytes: u64,
        /// Some of them, drawn at random.
        sample: Bytes,
    },
    /// Many rows of a query that asks for no order. They stay where they are.
    Held(Vec<Held>),
}

/// Consecutive rows of the answer to a query, which a worker keeps until the epoch ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Held {
    /// The worker.
    pub holder: Rank,
    /// Its number for them.
    pub piece: usize,
    /// How many they are.
    pub rows: u64,
    /// About their size.
    pub bytes: u64,
}

/// Where the rows go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Splitters {
    /// Who owns which range.
    pub assignment: Assignment,
    /// The rows between the ranges.
    pub rows: Bytes,
    /// How many senders there are.
    pub senders: usize,
}

/// Rows for one owner. It learns from its first shipment that it is one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shipment<R> {
    /// Each with the number of its range.
    pub pieces: Vec<(usize, R)>,
    /// Whether the sender has no more for this owner.
    pub is_last: bool,
    /// How many senders there are.
    pub senders: usize,
    /// Whether the sink is one range, which is saved with the state.
    pub is_inline: bool,
    /// The credit that the sender has spent on this, and wants back.
    pub credit: usize,
}

/// The result of sorting one range, or some neighbouring ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sorted {
    /// In order, and durable unless they are inline. Only the coordinator can tell their offsets.
    pub batches: Vec<SinkBatch>,
    /// The sum of the rows' hashes. Unlike a digest of their sequence, it does not depend on the ranges.
    pub hash_sum: u128,
    /// A query has these in place of both.
    #[serde(default)]
    pub held: Vec<Held>,
}

impl Offer {
    /// The size of the rows in it.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Rows(rows) | Self::Sample { sample: rows, .. } => rows.len(),
            Self::Held(_) => 0,
        }
    }
}

impl Offers {
    /// Adds those of other workers.
    pub fn merge(&mut self, other: Self) {
        self.workers += other.workers;
        self.offers.extend(other.offers);
    }
}

impl Sorted {
    /// Adds the ranges that follow.
    pub fn append(&mut self, next: Self) {
        self.batches.extend(next.batches);
        self.held.extend(next.held);
        self.hash_sum = self.hash_sum.wrapping_add(next.hash_sum);
    }
}
