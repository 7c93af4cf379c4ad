//! Sends the fixed columns of a channel's rows only in the first versions. Later frames name them by their digest.
//!
//! A frame then has a bit for each fixed row if a filter has dropped some, and the values of the other columns. The
//! receiver keeps what it has been sent until the epoch ends, and never refuses. So it is the sender that keeps within
//! the receiver's budget, and it sends plain rows once its part of that is used up.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use baton_columns::{Batch, Column, Lineage};
use baton_plan::{EdgeId, Operator};
use baton_protocol::{Rank, Version, codec};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{topology::Topology, version::Opened};
use crate::{
    memory::{Counted, Memory},
    message::Fault,
};

/// Begins a frame that has an [`Envelope`]. No encoded batch begins so, as this is a count with a needless byte.
const TAG: [u8; 2] = [0x80, 0];
/// All senders together may use this part of a receiver's memory for tables, and the edges within its machine as much again.
const BUDGET_DIVISOR: usize = 8;
/// What keeping one set of columns costs beside their values.
const ENTRY_BYTES: usize = 512;

/// A batch, with its fixed columns apart from the others.
#[derive(Serialize, Deserialize)]
struct Envelope {
    digest: u128,
    /// The positions of the fixed columns, ascending.
    positions: Vec<usize>,
    /// What they take in memory.
    fixed_bytes: usize,
    /// The encoded columns, unless the receiver has them.
    fixed: Option<Bytes>,
    /// An encoded column that says which of their rows the batch has, unless it has all.
    mask: Option<Bytes>,
    others: Bytes,
}

/// Whether a frame has its fixed columns apart, so that only its receiver can decode it.
pub(super) fn is_envelope(frame: &[u8]) -> bool {
    frame.starts_with(&TAG)
}

/// What a worker has sent in this epoch.
pub(super) struct SentColumns {
    /// By edge, whether its rows may have fixed columns.
    has_fixed: Vec<bool>,
    /// What one sender may use of a receiver: on other edges, and on those within their machine.
    most_bytes_each: [usize; 2],
    sent: Mutex<Sent>,
}

#[derive(Default)]
struct Sent {
    /// By edge, first receiver and digest: the first version that has sent them.
    versions: HashMap<(EdgeId, Rank, u128), Version>,
    bytes: HashMap<Rank, [usize; 2]>,
}

impl SentColumns {
    pub fn new(topology: &Topology, workers: usize) -> Self {
        let plan = &topology.plan;
        let mut has_fixed = vec![false; plan.edges.len()];
        for pipe in plan.stages.iter().flat_map(|stage| stage.operators()) {
            if let Operator::Send(edge) = pipe.operator {
                has_fixed[edge] = pipe.reuse.has_fixed_keys;
            }
        }
        let most_bytes_each = [workers, topology.machines.most_neighbours()]
            .map(|senders| plan.sizing.table_bytes as usize / BUDGET_DIVISOR / senders);
        Self { has_fixed, most_bytes_each, sent: Mutex::default() }
    }

    /// The positions of the fixed columns of a batch on `edge`, and their lineage.
    pub fn fixed_in(&self, edge: EdgeId, batch: &Batch) -> Option<(Vec<usize>, Lineage)> {
        let fixed = self.has_fixed[edge].then(|| Lineage::among(batch.columns()))?;
        fixed.filter(|(_, lineage)| lineage.is_filter() && lineage.is_dense())
    }

    /// A frame with a batch that has these fixed columns, unless its receivers have no room for them.
    pub fn encode(
        &self,
        (edge, receivers, opened): (EdgeId, &[Rank], &Opened),
        batch: &Batch,
        (positions, lineage): &(Vec<usize>, Lineage),
        encode: impl Fn(&Batch) -> Bytes,
    ) -> Option<Bytes> {
        // A channel keeps its order. But in a grid one version may go through a relay and the next one directly.
        let version = opened.version;
        let arrived_through =
            if opened.executor.has_grid() { opened.work.complete_through } else { version.saturating_sub(1) };
        let (digest, fixed) = (lineage.digest(), Batch::new(lineage.bases().to_vec(), lineage.base_rows()));
        let (name, fixed_bytes) = ((edge, receivers[0], digest), fixed.bytes() + ENTRY_BYTES);
        let mut sent = self.sent.lock();
        if !sent.versions.contains_key(&name) {
            let pool = usize::from(opened.executor.plan.edges[edge].route.is_within_machine());
            let used = |to| sent.bytes.get(to).map_or(0, |bytes| bytes[pool]);
            if receivers.iter().any(|to| used(to) + fixed_bytes > self.most_bytes_each[pool]) {
                return None;
            }
            receivers.iter().for_each(|&to| sent.bytes.entry(to).or_default()[pool] += fixed_bytes);
        }
        let first = *sent.versions.entry(name).and_modify(|first| *first = version.min(*first)).or_insert(version);
        drop(sent);
        let others: Vec<usize> = (0..batch.columns().len()).filter(|at| !positions.contains(at)).collect();
        let envelope = Envelope {
            digest,
            positions: positions.clone(),
            fixed_bytes,
            fixed: (first == version || first > arrived_through).then(|| encode(&fixed)),
            mask: lineage.mask().map(|mask| encode(&Batch::new(vec![Column::from_bools(mask, None)], fixed.rows()))),
            others: encode(&batch.project(&others)),
        };
        Some([&TAG[..], &codec::encode(&envelope)].concat().into())
    }
}

/// What a worker has been sent in this epoch, by digest.
pub(super) struct ReceivedColumns {
    memory: Arc<Memory>,
    received: Mutex<HashMap<u128, Arc<Received>>>,
}

/// They are decoded on a compute thread, when they are first needed.
struct Received {
    encoded: Mutex<Option<Bytes>>,
    decoded: OnceLock<Option<Batch>>,
    _counted: Counted,
}

/// A frame, and the fixed columns that it names.
pub(super) struct FixedRows(Envelope, Arc<Received>);

impl ReceivedColumns {
    pub fn new(memory: Arc<Memory>) -> Self {
        Self { memory, received: Mutex::default() }
    }

    /// Must be called for each frame as it arrives. `None` if it is no sound envelope, and then it is decoded as a batch,
    /// which fails unless it is one.
    pub fn open(&self, frame: &Bytes) -> Option<FixedRows> {
        let mut envelope: Envelope = codec::decode(frame.strip_prefix(&TAG)?).ok()?;
        let mut received = self.received.lock();
        if let Some(fixed) = envelope.fixed.take() {
            received.entry(envelope.digest).or_insert_with(|| {
                let _counted = self.memory.count(envelope.fixed_bytes);
                Arc::new(Received { encoded: Mutex::new(Some(fixed)), decoded: OnceLock::new(), _counted })
            });
        }
        let columns = received.get(&envelope.digest)?.clone();
        Some(FixedRows(envelope, columns))
    }
}

impl FixedRows {
    pub fn decode(self) -> Result<Batch, Fault> {
        self.try_decode().ok_or_else(|| Fault::garbled("a batch with fixed columns is damaged"))
    }

    fn try_decode(self) -> Option<Batch> {
        let Self(Envelope { positions, mask, others, .. }, received) = self;
        let decode = || {
            let batch = Batch::decode(received.encoded.lock().take()?).ok()?;
            batch.columns().iter().for_each(Column::fix);
            Some(batch)
        };
        let mut fixed = received.decoded.get_or_init(decode).clone()?;
        if let Some(mask) = mask {
            let mask = Batch::decode(mask).ok().filter(|mask| mask.rows() == fixed.rows())?;
            fixed = fixed.filter(mask.columns().first()?.bools()?);
        }
        let others = Batch::decode(others).ok().filter(|others| others.rows() == fixed.rows())?;
        let mut columns = others.columns().to_vec();
        for (&position, column) in positions.iter().zip(fixed.columns()) {
            (position <= columns.len()).then(|| columns.insert(position, column.clone()))?;
        }
        Some(Batch::new(columns, fixed.rows()))
    }
}
