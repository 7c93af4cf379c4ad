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

use super::{
    differences::{self, Incoming, Outgoing, ReceivedBases, SentBases, Varying},
    topology::Topology,
    version::Opened,
};
use crate::{
    memory::{Counted, Memory},
    message::Fault,
};

/// Begins a frame that has an [`Envelope`]. No encoded batch begins so, as this is a count with a needless byte.
const TAG: [u8; 2] = [0x80, 0];
/// All senders together may use this part of a receiver's memory for tables, the edges within its machine as much again; and each as much for [`differences`].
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
    others: Varying,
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
    /// By edge, first receiver and digest: the first version that has sent them, and the values that were beside them.
    versions: HashMap<(EdgeId, Rank, u128), (Version, SentBases)>,
    bytes: HashMap<Rank, [usize; 4]>,
    bases: u64,
}

/// A receiver has a budget for the edges between machines, and one for those within. Then come the same two for [`differences`].
const BASES_POOLS: usize = 2;

impl Sent {
    /// Takes so many bytes of one pool of each of the `receivers`, unless that would use more than the `most`.
    fn charge(&mut self, receivers: &[Rank], (pool, most): (usize, usize), bytes: usize) -> bool {
        let fits = receivers.iter().all(|to| self.bytes.get(to).map_or(0, |used| used[pool]) + bytes <= most);
        receivers.iter().filter(|_| fits).for_each(|&to| self.bytes.entry(to).or_default()[pool] += bytes);
        fits
    }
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
        // A channel keeps its order. But on an edge with relays, one version may go through one and the next directly.
        let version = opened.version;
        let is_relayed = opened.executor.relayed[edge].is_some();
        let arrived_through = if is_relayed { opened.work.complete_through } else { version.saturating_sub(1) };
        let (digest, fixed) = (lineage.digest(), Batch::new(lineage.bases().to_vec(), lineage.base_rows()));
        let (name, fixed_bytes) = ((edge, receivers[0], digest), fixed.bytes() + ENTRY_BYTES);
        let (executor, is_near) = (&opened.executor, opened.executor.plan.edges[edge].route.is_within_machine());
        let others = batch.project(&Vec::from_iter((0..batch.columns().len()).filter(|at| !positions.contains(at))));
        // On one host a byte costs too little to keep values for, unless so many workers share it that they are a grid.
        let is_fleet = !executor.plan.sizing.is_loopback || executor.has_grid();
        let base = is_fleet.then(|| differences::as_base(&others)).flatten();

        let (mut sent, pool) = (self.sent.lock(), usize::from(is_near));
        if !sent.versions.contains_key(&name)
            && !sent.charge(receivers, (pool, self.most_bytes_each[pool]), fixed_bytes)
        {
            return None;
        }
        let (first, mut bases) = sent.versions.remove(&name).unwrap_or((version, SentBases::default()));
        let (first, released) = (first.min(version), bases.release(arrived_through));
        let freed: usize = released.iter().map(|base| base.bytes() + ENTRY_BYTES).sum();
        receivers.iter().for_each(|&to| sent.bytes.entry(to).or_default()[BASES_POOLS + pool] -= freed);
        let has_room = |base: &&Batch| {
            bases.has_room()
                && sent.charge(receivers, (BASES_POOLS + pool, self.most_bytes_each[pool]), base.bytes() + ENTRY_BYTES)
        };
        let kept = base.as_ref().filter(has_room).map(|base| {
            sent.bases += 1;
            bases.keep((version, (executor.topology.rank as u64) << 48 | sent.bases), base, &executor.memory)
        });
        sent.versions.insert(name, (first, bases));
        drop(sent);
        let envelope = Envelope {
            digest,
            positions: positions.clone(),
            fixed_bytes,
            fixed: (first == version || first > arrived_through).then(|| encode(&fixed)),
            mask: lineage.mask().map(|mask| encode(&Batch::new(vec![Column::from_bools(mask, None)], fixed.rows()))),
            others: Outgoing { rows: base.unwrap_or(others), released, kept }.encode(&encode),
        };
        Some([&TAG[..], &codec::encode(&envelope)].concat().into())
    }
}

/// What a worker has been sent in this epoch, by digest.
pub(super) struct ReceivedColumns {
    memory: Arc<Memory>,
    received: Mutex<(HashMap<u128, Arc<Received>>, ReceivedBases)>,
}

/// They are decoded on a compute thread, when they are first needed.
struct Received {
    encoded: Mutex<Option<Bytes>>,
    decoded: OnceLock<Option<Batch>>,
    _counted: Counted,
}

/// A frame, and the fixed columns that it names.
pub(super) struct FixedRows {
    positions: Vec<usize>,
    mask: Option<Bytes>,
    fixed: Arc<Received>,
    others: Arc<Incoming>,
}

impl ReceivedColumns {
    pub fn new(memory: Arc<Memory>) -> Self {
        Self { memory, received: Mutex::default() }
    }

    /// Must be called for each frame as it arrives. `None` if it is no sound envelope, and then it is decoded as a batch,
    /// which fails unless it is one.
    pub fn open(&self, frame: &Bytes) -> Option<FixedRows> {
        let Envelope { digest, positions, fixed_bytes, fixed, mask, others } =
            codec::decode(frame.strip_prefix(&TAG)?).ok()?;
        let (received, bases) = &mut *self.received.lock();
        if let Some(fixed) = fixed {
            received.entry(digest).or_insert_with(|| {
                let _counted = self.memory.count(fixed_bytes);
                Arc::new(Received { encoded: Mutex::new(Some(fixed)), decoded: OnceLock::new(), _counted })
            });
        }
        Some(FixedRows {
            positions,
            mask,
            fixed: received.get(&digest)?.clone(),
            others: bases.open(others, &self.memory),
        })
    }
}

impl FixedRows {
    pub fn decode(self) -> Result<Batch, Fault> {
        self.try_decode().ok_or_else(|| Fault::garbled("a batch with fixed columns is damaged"))
    }

    fn try_decode(self) -> Option<Batch> {
        let Self { positions, mask, fixed: received, others } = self;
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
        let others = others.decode().filter(|others| others.rows() == fixed.rows())?;
        let mut columns = others.columns().to_vec();
        for (&position, column) in positions.iter().zip(fixed.columns()) {
            (position <= columns.len()).then(|| columns.insert(position, column.clone()))?;
        }
        Some(Batch::new(columns, fixed.rows()))
    }
}
