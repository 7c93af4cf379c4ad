//! This worker's place in the grid, for the edges: whom it hands its quiet channels to, and what it passes on for
//! others.

use std::{collections::BTreeMap, sync::Arc};

use baton_operators::RelayTopK;
use baton_plan::{EdgeId, FUNNEL_FACTOR, Route, Scope};
use baton_protocol::{
    Rank, Version,
    frame::Data,
    grid::columns_for,
    ledger::most_unfinished,
    relay::{Closing, Relay},
};
use baton_submission::Tuning;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Executor, allowance::contain, inlet::Rows, topology::Topology, version::Opened};
use crate::message::{Body, Fault, Topic};

/// A channel that is used once has its connection to pay for too, so it stays quiet with so many times as much.
const ONCE_FACTOR: usize = 2;
/// Until an edge of the loop has first brought something, it takes this part of the columns. A dozen versions may open before
/// that, and most edges are small. A large one sends its rows directly anyway.
const UNKNOWN_DIVISOR: usize = 4;
/// Fewer rows are passed on on the spot, which is quicker than the way to a compute thread and back.
const INLINE_BYTES: usize = 64 << 10;

/// An edge that goes through the grid.
pub(super) struct Relayed {
    senders: usize,
    /// In order.
    receivers: Vec<Rank>,
    relay: Mutex<Relay<Bytes>>,
    pub top_k: Option<RelayTopK>,
    /// The newest version that has arrived, and about how much a sender has sent in it and in those just before.
    usual_bytes: Mutex<Option<(Version, usize)>>,
}

/// What a sender has left of one version, when it closes that.
#[derive(Default)]
pub(super) struct Unsent {
    pub sent_bytes: usize,
    pub direct: Vec<Rank>,
    pub rows: Vec<(Rank, Data<Rows>)>,
    /// Each with its relay.
    pub bundles: Vec<(Rank, Bytes)>,
}

/// The most that a quiet channel of one edge carries in a version.
#[derive(Default)]
pub(super) struct QuietLimit {
    /// With more, packets of its own are cheaper.
    worthwhile_bytes: usize,
    /// Its part of a receiver's room.
    room_bytes: usize,
    /// How many edges share that room.
    rivals: usize,
}

impl QuietLimit {
    /// It is 0 if the edge is not [`Relayed`].
    pub fn new(topology: &Topology, tuning: &Tuning, edge: EdgeId) -> Self {
        let (plan, scope) = (&topology.plan, topology.scope(edge));
        let Some((_, senders, receivers)) = topology.relayed_ends(edge) else { return Self::default() };
        let factor = match scope {
            _ if receivers.len() == 1 || plan.edges[edge].route == Route::Broadcast => FUNNEL_FACTOR,
            Scope::Once => ONCE_FACTOR,
            _ => 1,
        };
        let is_rival = |&other: &EdgeId| topology.scope(other) == scope && plan.edges[other].route.is_all_to_all();
        let rivals = (0..plan.edges.len()).filter(is_rival).count();
        let versions = if scope == Scope::Once { 1 } else { most_unfinished(plan.graph.in_flight) };
        let room_bytes = plan.sizing.quiet_room_bytes(rivals, versions) / senders.len();
        Self { worthwhile_bytes: tuning.quiet_bytes.saturating_mul(factor), room_bytes, rivals }
    }

    /// Where each relay holds the rows of so many receivers. It is then the relay of only some of the edges.
    pub fn bytes(&self, receivers_each: usize) -> usize {
        self.worthwhile_bytes.min(self.room_bytes / receivers_each.div_ceil(self.rivals.max(1)))
    }
}

impl Relayed {
    /// See [`Topology::relayed_ends`].
    pub fn new(topology: &Topology, edge: EdgeId) -> Option<Self> {
        let (grid, senders, receivers) = topology.relayed_ends(edge)?;
        let in_row = grid.row_of(topology.rank).filter(|from| senders.binary_search(from).is_ok()).count();
        Some(Self {
            relay: Mutex::new(Relay::new(in_row, senders.len())),
            top_k: RelayTopK::of(&topology.plan, edge),
            usual_bytes: Mutex::default(),
            senders: senders.len(),
            receivers,
        })
    }

    /// Some senders have each sent so much in this version. More counts at once, and less only by and by.
    pub fn note_sent(&self, version: Version, bytes: usize) {
        let mut usual = self.usual_bytes.lock();
        let (newest, usual_bytes) = usual.unwrap_or_default();
        let faded_bytes = if version > newest { usual_bytes / 4 * 3 } else { usual_bytes };
        *usual = Some((version.max(newest), bytes.max(faded_bytes)));
    }
}

impl Executor {
    /// On the coordinator, which is a receiver of every edge: how many columns are to relay each in the next version.
    pub(super) fn choose_columns(&self, complete_through: Version) -> Vec<usize> {
        let Some(grid) = self.topology.grid else { return Vec::new() };
        let columns = |edge: EdgeId| {
            let relayed = self.relayed[edge].as_ref().filter(|_| self.topology.scope(edge) != Scope::Once)?;
            let Some((_, sent_bytes)) = *relayed.usual_bytes.lock() else {
                return Some(grid.width().div_ceil(UNKNOWN_DIVISOR)).filter(|_| complete_through < self.start.first);
            };
            let columns =
                columns_for(sent_bytes * relayed.senders / self.topology.workers, self.start.tuning.quiet_bytes);
            // All columns together save a hop.
            Some(columns).filter(|columns| 2 * columns <= grid.width())
        };
        (0..self.relayed.len()).map(|edge| columns(edge).unwrap_or(grid.width())).collect()
    }

    /// Hands the end of a version to this worker's relays.
    pub(super) fn send_closings(self: &Arc<Self>, opened: &Opened, edge: EdgeId, relayed: &Relayed, unsent: Unsent) {
        let Unsent { sent_bytes, direct, mut rows, bundles } = unsent;
        let (version, rank, way) = (opened.version, self.topology.rank, opened.way(edge));
        // All channels of a broadcast have the same rows, and the relays copy them.
        let broadcast = if self.topology.is_relayed_broadcast(edge) { std::mem::take(&mut rows) } else { Vec::new() };
        let shared = Vec::from_iter(broadcast.into_iter().filter(|(to, _)| *to == rank).map(|it| it.1.rows.encode()));
        let closing = Closing {
            version,
            state: opened.digest,
            columns: way.columns(),
            is_relayed: false,
            senders: 1,
            sent_bytes,
            direct,
            rows: rows.into_iter().map(|(to, data)| (to, data.map(Rows::encode))).collect(),
            shared: Vec::new(),
        };
        let mut closings = closing.cut(&relayed.receivers, |to| way.relay(rank, to)).expect("the channels exist");
        for (relay, bundle) in bundles {
            closings.get_mut(&relay).expect("a bundle goes to a relay").shared.push(bundle);
        }
        for (relay, mut closing) in closings {
            let (run, epoch, to) = (&self.start.run.id, self.start.epoch, &self.start.worker_group[relay].name);
            trace!(self, event = "marker_sent", run, epoch, version, marker = "closing", edge, to);
            closing.shared.extend_from_slice(&shared);
            match relayed.senders {
                1 => self.send(relay, Body::Closing(edge, closing)),
                _ => self.send_in_convoy(relay, (Topic::Closing(edge), version), Body::Closing(edge, closing)),
            }
        }
    }

    /// Some senders have closed a version. That version need not be open here.
    pub(super) fn relay(self: &Arc<Self>, edge: EdgeId, closing: Closing<Bytes>) -> Result<(), Fault> {
        let relayed = self.relayed.get(edge).and_then(Option::as_ref);
        let relayed = relayed.ok_or_else(|| Fault::garbled("an edge that has no relays was relayed"))?;
        let Some(whole) = relayed.relay.lock().accept(closing).map_err(Fault::garbled)? else { return Ok(()) };
        let sizes = whole.shared.iter().chain(whole.rows.iter().map(|(_, data)| &data.rows)).map(Bytes::len);
        if sizes.sum::<usize>() < INLINE_BYTES {
            self.send_by_machine(contain(|| self.pass_on(edge, whole))?);
            return Ok(());
        }
        // A later version may overtake this, which does no harm: each message is whole, and names its version.
        let (this, version) = (self.clone(), whole.version);
        self.spawn_for(version, async move {
            let executor = this.clone();
            let messages = this.compute(version, None, move || executor.pass_on(edge, whole)).await?;
            this.send_by_machine(messages);
            Ok(())
        });
        Ok(())
    }

    /// What to send to whom, once all of this relay's senders have closed a version.
    fn pass_on(&self, edge: EdgeId, mut whole: Closing<Bytes>) -> Result<Vec<(Rank, Body)>, Fault> {
        let (topology, relayed) = (&self.topology, self.relayed[edge].as_ref().expect("it has been relayed"));
        let (way, rank, version) = (topology.way(edge, whole.version, whole.columns), topology.rank, whole.version);
        let is_last = whole.is_relayed || !way.has_second_relay() || relayed.receivers.len() == 1;
        let is_served = |&to: &Rank| way.relay(if whole.is_relayed { to } else { rank }, to) == rank;
        let served = Vec::from_iter(relayed.receivers.iter().copied().filter(is_served));
        let next = |to| if is_last { to } else { way.relay(to, to) };

        let (shared, has_bundles) = (std::mem::take(&mut whole.shared), topology.has_bundles(edge));
        let (bundles, broadcast) =
            if has_bundles { (shared, Vec::new()) } else { (Vec::new(), topology.join(shared)?) };
        let bundles = self.join_bundles(relayed, version, bundles)?;
        let mut pieces = whole.cut(&served, next).map_err(Fault::garbled)?;
        let astray = || Fault::garbled("a bundle has gone astray");
        if !is_last {
            for (relay, bundle) in topology.rebundle(edge, bundles, next)? {
                pieces.get_mut(&relay).ok_or_else(astray)?.shared.push(topology.encode(&bundle));
            }
            let message = |(relay, mut piece): (Rank, Closing<Bytes>)| {
                piece.shared.extend_from_slice(&broadcast);
                (relay, Body::Closing(edge, Closing { is_relayed: true, ..piece }))
            };
            return Ok(pieces.into_iter().map(message).collect());
        }

        let (mut unbundled, mut messages) = (topology.unbundle(edge, bundles)?, Vec::new());
        for (to, piece) in pieces {
            let Some(mut merged) = piece.merged(has_bundles) else { continue };
            let own = unbundled.extract_if((to, 0)..=(to, usize::MAX), |_, _| true);
            let by_part = BTreeMap::from_iter(own.map(|((_, part), batches)| (part, batches)));
            merged.rows = self.condense(relayed, version, merged.rows, by_part)?;
            merged.rows.extend(broadcast.iter().map(|rows| Data { part: 0, bytes: rows.len(), rows: rows.clone() }));
            messages.push((to, Body::Merged(edge, merged)));
        }
        if unbundled.is_empty() { Ok(messages) } else { Err(astray()) }
    }
}
