//! Fan-in: the receiving ends of all channels that end in one stage or table.
//!
//! Rows wait here, in a slot for their version, until that version's task takes them. Only then is their credit given
//! back, so what waits is bounded by the channels' windows.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use baton_columns::Batch;
use baton_host::Shared;
use baton_plan::{EdgeId, Scope, Target};
use baton_protocol::{
    BEFORE_LOOP, Digest, Rank, Version,
    align::Aligner,
    credit::Receiver,
    frame::{Data, Frame},
    relay::Merged,
};
use bytes::Bytes;

use super::{
    Executor,
    fixed_columns::{FixedRows, ReceivedColumns},
    topology::Topology,
};
use crate::{
    memory::{Memory, SpillBuffer},
    message::{Body, Fault},
};

/// A lane takes about this much at a time, so that the other lanes of a scattered stage get some too.
const TAKE_BYTES: usize = 512 << 10;

/// Rows, as they came.
pub(super) enum Rows {
    Batch(Batch),
    /// Already at rest, on their way into a table of the same worker.
    Buffered(Arc<SpillBuffer>),
    Encoded(Bytes),
    /// Encoded, on their way to a relay: see [`super::bundles`].
    Bundle(Bytes),
    /// Encoded, and joined on arrival with the fixed columns that they name.
    Fixed(Box<FixedRows>),
}

impl Rows {
    pub fn encode(self) -> Bytes {
        match self {
            Self::Batch(batch) => batch.encode(),
            Self::Encoded(bytes) | Self::Bundle(bytes) => bytes,
            Self::Buffered(_) | Self::Fixed(_) => unreachable!("these rows stay on their worker"),
        }
    }

    pub fn decode(self) -> Result<Batch, Fault> {
        match self {
            Self::Batch(batch) => Ok(batch),
            Self::Buffered(spill_buffer) => spill_buffer.load(),
            Self::Fixed(rows) => rows.decode(),
            Self::Encoded(bytes) | Self::Bundle(bytes) => Batch::decode(bytes).map_err(Fault::garbled),
        }
    }
}

/// Rows of one version.
pub(super) struct Taken {
    pub rows: Vec<Data<Rows>>,
    /// Whether the version has no more.
    pub is_last: bool,
    /// The wave of each of `rows`.
    pub waves: Vec<usize>,
    /// Of so many waves, the queue has now given all rows.
    pub whole_waves: usize,
}

pub(super) struct Inlets {
    stages: Vec<Inlet>,
    tables: Vec<Inlet>,
    columns: ReceivedColumns,
    /// What waits in all of them.
    held_bytes: AtomicUsize,
    most_held_bytes: AtomicUsize,
}

struct Inlet {
    /// In order.
    channels: Vec<(EdgeId, Rank)>,
    /// One for each shard of a sharded stage, and else one.
    queues: usize,
    /// A queue is worth a trip to a compute thread from this size on. A sender that has stopped has more than half a
    /// window waiting, so some queue has reached it.
    wake_bytes: usize,
    state: Shared<State>,
}

struct State {
    aligner: Aligner,
    receivers: Vec<Receiver>,
    slots: BTreeMap<(Version, usize), Queue>,
    /// How many waves each channel has ended, and the least of those.
    ended_waves: Vec<usize>,
    whole_waves: usize,
    /// By queue: [`Taken::whole_waves`], as it was last given.
    given_waves: Vec<usize>,
}

#[derive(Default)]
struct Queue {
    /// Each with its channel, unless it came through a relay and so took no credit; and with its wave.
    rows: VecDeque<(Option<usize>, usize, Data<Rows>)>,
    bytes: usize,
}

impl Inlets {
    pub fn new(topology: &Topology, memory: Arc<Memory>, first: Version) -> Self {
        let plan = &topology.plan;
        let inlet =
            |target, scope| Inlet::new(topology, target, if scope == Scope::Once { BEFORE_LOOP } else { first });
        Self {
            stages: plan.stages.iter().enumerate().map(|(id, stage)| inlet(Target::Stage(id), stage.scope)).collect(),
            tables: plan.tables.iter().enumerate().map(|(id, table)| inlet(Target::Table(id), table.scope)).collect(),
            columns: ReceivedColumns::new(memory),
            held_bytes: AtomicUsize::new(0),
            most_held_bytes: AtomicUsize::new(0),
        }
    }

    /// The most that has been waiting at once since this was last asked.
    pub fn take_most_held_bytes(&self) -> usize {
        self.most_held_bytes.swap(self.held_bytes.load(Relaxed), Relaxed)
    }

    /// Tells an inlet which state this worker applies to `version`. Every sender's `Open` must name the same.
    pub fn expect(&self, target: Target, version: Version, state: Digest) -> Result<(), Fault> {
        self.of(target).state.update(|inlet| inlet.aligner.expect_state(version, state)).map_err(Fault::garbled)
    }

    /// Waits for `Checkpoint(version)` on every channel, after the version's rows have been taken.
    pub async fn pass_checkpoint(&self, target: Target, version: Version) {
        self.of(target).state.wait(|inlet| inlet.aligner.retire(version).then_some(())).await;
    }

    fn hold(&self, state: &mut State, slot: (Version, usize), channel: Option<usize>, mut data: Data<Rows>) {
        if let Rows::Encoded(frame) = &data.rows
            && let Some(rows) = self.columns.open(frame)
        {
            data.rows = Rows::Fixed(Box::new(rows));
        }
        let held_bytes = self.held_bytes.fetch_add(data.bytes, Relaxed) + data.bytes;
        self.most_held_bytes.fetch_max(held_bytes, Relaxed);
        let wave = channel.map_or(0, |channel| state.ended_waves[channel]);
        let queue = state.slots.entry(slot).or_default();
        queue.bytes += data.bytes;
        queue.rows.push_back((channel, wave, data));
    }

    fn of(&self, target: Target) -> &Inlet {
        match target {
            Target::Stage(stage) => &self.stages[stage],
            Target::Table(table) => &self.tables[table],
        }
    }
}

impl Inlet {
    fn new(topology: &Topology, target: Target, first: Version) -> Self {
        let edges = (0..topology.plan.edges.len()).filter(|&edge| topology.plan.edges[edge].to == target);
        let channels_of = |edge| topology.senders(edge).into_iter().map(move |from| (edge, from));
        let channels: Vec<_> = edges.flat_map(channels_of).collect();
        let bundling = channels.iter().filter(|(edge, _)| topology.has_bundles(*edge)).count();
        let queues = if matches!(target, Target::Stage(_)) { topology.parts(target) } else { 1 };
        let smallest_window = channels.iter().map(|&(edge, from)| topology.window_bytes(edge, from)).min().unwrap_or(0);
        let aligner = if topology.grid.is_some() { Aligner::with_relays } else { Aligner::new };
        let state = State {
            aligner: aligner(channels.len() + bundling, first),
            receivers: channels.iter().map(|&(edge, from)| Receiver::new(topology.window_bytes(edge, from))).collect(),
            slots: BTreeMap::new(),
            ended_waves: vec![0; channels.len()],
            whole_waves: 0,
            given_waves: vec![0; queues],
        };
        let wake_bytes = (smallest_window / 2 / queues).clamp(1, TAKE_BYTES / 2);
        Self { channels, queues, wake_bytes, state: Shared::new(state) }
    }
}

impl Executor {
    /// The next frames of one channel have arrived.
    pub(super) fn deliver(
        &self,
        edge: EdgeId,
        from: Rank,
        frames: impl IntoIterator<Item = Frame<Rows>>,
    ) -> Result<(), Fault> {
        let unknown = || Fault::garbled("frames came on a channel that does not exist");
        let inlet = self.inlets.of(self.plan.edges.get(edge).ok_or_else(unknown)?.to);
        let channel = inlet.channels.binary_search(&(edge, from)).map_err(|_| unknown())?;
        inlet.state.update(|state| {
            for frame in frames {
                let version = state.aligner.accept(channel, &frame).map_err(Fault::garbled)?;
                if let Some((marker, _)) = frame.marker() {
                    let (run, epoch, from) =
                        (&self.start.run.id, self.start.epoch, &self.start.worker_group[from].name);
                    trace!(self, event = "marker_received", run, epoch, version, marker, edge, from);
                }
                match frame {
                    Frame::Data(data) => {
                        self.inlets.hold(state, (version, data.part % inlet.queues), Some(channel), data)
                    }
                    Frame::EndOfWave => {
                        state.ended_waves[channel] += 1;
                        state.whole_waves = state.ended_waves.iter().copied().min().unwrap_or(0);
                    }
                    _ => {}
                }
            }
            Ok(())
        })
    }

    /// A whole version of several quiet channels has arrived, from their relay.
    pub(super) fn deliver_merged(&self, edge: EdgeId, relay: Rank, merged: Merged<Bytes>) -> Result<(), Fault> {
        let unknown = || Fault::garbled("markers came on an edge that does not exist");
        let inlet = self.inlets.of(self.plan.edges.get(edge).ok_or_else(unknown)?.to);
        let Merged { version, state: digest, channels, sent_bytes, rows } = merged;
        self.relayed[edge].iter().for_each(|relayed| relayed.note_sent(version, sent_bytes));
        let (run, epoch, from) = (&self.start.run.id, self.start.epoch, &self.start.worker_group[relay].name);
        trace!(self, event = "marker_received", run, epoch, version, marker = "merged", edge, from, channels);
        inlet.state.update(|state| {
            state.aligner.accept_merged(version, digest, channels).map_err(Fault::garbled)?;
            for data in rows {
                self.inlets.hold(state, (version, data.part % inlet.queues), None, data.map(Rows::Encoded));
            }
            Ok(())
        })
    }

    /// Passes the markers of all the edge's channels into this worker, but for its own. They are known to have no rows.
    pub(super) fn pass_silent_channels(&self, edge: EdgeId, version: Version, state: Digest) -> Result<(), Fault> {
        let inlet = self.inlets.of(self.plan.edges[edge].to);
        let senders = inlet.channels.iter().filter(|(of, _)| *of == edge).count();
        let channels = senders - 1 + if self.topology.has_bundles(edge) { senders } else { 0 };
        let (run, epoch) = (&self.start.run.id, self.start.epoch);
        trace!(self, event = "marker_implied", run, epoch, version, edge, channels);
        inlet.state.update(|inlet| inlet.aligner.accept_merged(version, state, channels)).map_err(Fault::garbled)
    }

    /// Waits for rows of `version` in one queue, and gives their senders credit.
    pub(super) async fn take(self: &Arc<Self>, target: Target, version: Version, queue: usize) -> Taken {
        let inlet = self.inlets.of(target);
        let mut credits = Vec::new();
        let attempt = |state: &mut State| {
            let is_closed = state.aligner.is_closed(version);
            // A stage makes something smaller of a version's rows, so it may take them early. A table would only hoard.
            let may_take = matches!(target, Target::Stage(_)) || state.aligner.has_reached(version);
            // A whole wave is taken however few its rows are, as it is kept only then.
            let (mut whole_waves, given_waves) = (state.whole_waves, &mut state.given_waves[queue]);
            let is_due = is_closed || whole_waves > *given_waves;
            let Some(waiting) = state.slots.get_mut(&(version, queue)) else {
                *given_waves = whole_waves;
                return is_due.then(|| Taken { rows: Vec::new(), is_last: is_closed, waves: Vec::new(), whole_waves });
            };
            if !is_due && (!may_take || waiting.bytes < inlet.wake_bytes) {
                return None;
            }
            let (mut rows, mut waves, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some((channel, wave, data)) = waiting.rows.pop_front_if(|_| bytes < TAKE_BYTES) {
                credits.extend(channel.and_then(|channel| Some((channel, state.receivers[channel].used(data.bytes)?))));
                bytes += data.bytes;
                rows.push(data);
                waves.push(wave);
            }
            if whole_waves > 0 {
                whole_waves = waiting.rows.iter().map(|(_, wave, _)| *wave).fold(whole_waves, usize::min);
            }
            *given_waves = whole_waves;
            waiting.bytes -= bytes;
            self.inlets.held_bytes.fetch_sub(bytes, Relaxed);
            let is_drained = waiting.rows.is_empty() && state.slots.remove(&(version, queue)).is_some();
            Some(Taken { rows, is_last: is_closed && is_drained, waves, whole_waves })
        };
        let taken = inlet.state.wait(attempt).await;
        for (channel, bytes) in credits {
            match inlet.channels[channel] {
                (edge, from) if from == self.topology.rank => drop(self.credit(edge, from, bytes)),
                (edge, from) => self.send(from, Body::Credit(edge, bytes)),
            }
        }
        taken
    }
}
