//! This worker's place in the grid, for the edges: whom it hands its quiet channels to, and what it passes on for
//! others.

use std::{collections::BTreeMap, sync::Arc};

use baton_columns::Iteration;
use baton_operators::RelayTopK;
use baton_plan::{EdgeId, FUNNEL_FACTOR, Route, Scope};
use baton_protocol::{
    Digest, Rank, Version,
    frame::Data,
    grid::Grid,
    ledger::SPARE_UNFINISHED_VERSIONS,
    relay::{Closing, Merged, Relay},
};
use baton_submission::Tuning;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Executor, inlet::Rows, topology::Topology};
use crate::message::{Body, Fault};

/// A channel that is used once has its connection to pay for too, so it stays quiet with so many times as much.
const ONCE_FACTOR: usize = 2;
/// Less than [`Tuning::quiet_bytes`] divided by this is not worth the way to a compute thread.
const THINNING_DIVISOR: usize = 4;

/// An edge that goes through the grid.
pub(super) struct Relayed {
    grid: Grid,
    rank: Rank,
    ends_on_coordinator: bool,
    is_broadcast: bool,
    /// A channel that has more than this in a version is direct.
    pub quiet_bytes: usize,
    /// Those that this worker's channels go through.
    relays: Vec<Rank>,
    relay: Mutex<Relay<Bytes>>,
    top_k: Option<RelayTopK>,
}

/// The most that a quiet channel of this edge carries in a version. It is 0 if the edge is not [`Relayed`].
pub(super) fn quiet_bytes(topology: &Topology, tuning: &Tuning, edge: EdgeId) -> usize {
    let Some((senders, receivers)) = topology.grid.map(|_| topology.ends(edge)) else { return 0 };
    let factor = match topology.scope(edge) {
        _ if senders.len() == 1 && receivers.len() == 1 => return 0,
        _ if receivers.len() == 1 || topology.plan.edges[edge].route == Route::Broadcast => FUNNEL_FACTOR,
        Scope::Once => ONCE_FACTOR,
        _ => 1,
    };
    tuning.quiet_bytes.saturating_mul(factor).min(room_bytes(topology, edge) / senders.len())
}

impl Relayed {
    /// None if the worker group has no grid, or the edge never leaves a worker.
    pub fn new(topology: &Topology, tuning: &Tuning, edge: EdgeId) -> Option<Self> {
        let (grid, rank, route) = (topology.grid?, topology.rank, &topology.plan.edges[edge].route);
        let (senders, receivers) = topology.ends(edge);
        if senders.len() == 1 && receivers.len() == 1 {
            return None;
        }
        let ends_on_coordinator = receivers.len() == 1;
        let is_broadcast = *route == Route::Broadcast && !ends_on_coordinator;
        let quiet_bytes = quiet_bytes(topology, tuning, edge);

        let via = |from, to| via(&grid, ends_on_coordinator, from, to);
        let mut relays: Vec<_> = topology.receivers(edge).into_iter().map(|to| via(rank, to)).collect();
        relays.sort_unstable();
        relays.dedup();
        let served: Vec<_> = receivers.into_iter().filter(|&to| via(rank, to) == rank).collect();
        let senders = served.first().map_or(0, |&to| senders.iter().filter(|&&from| via(from, to) == rank).count());
        let relay = Mutex::new(Relay::new(senders, served));
        let top_k = RelayTopK::of(&topology.plan, edge);
        Some(Self { grid, rank, ends_on_coordinator, is_broadcast, quiet_bytes, relays, relay, top_k })
    }

    /// What each relay is told when this worker closes a version. `used` has the receivers that got rows in it: with
    /// those rows if the channel has stayed quiet.
    pub fn closings(
        &self,
        version: Version,
        state: Digest,
        used: Vec<(Rank, Option<Vec<Data<Rows>>>)>,
    ) -> BTreeMap<Rank, Closing<Bytes>> {
        let empty = Closing { version, state, direct: Vec::new(), rows: Vec::new() };
        let mut closings: BTreeMap<_, _> = self.relays.iter().map(|&relay| (relay, empty.clone())).collect();
        for (to, rows) in used {
            let relay = via(&self.grid, self.ends_on_coordinator, self.rank, to);
            let closing = closings.get_mut(&relay).expect("every receiver has a relay");
            match rows {
                None => closing.direct.push(to),
                // All channels of a broadcast have the same rows, and the relay copies them.
                Some(_) if self.is_broadcast && !closing.rows.is_empty() => {}
                Some(rows) => {
                    let to = (!self.is_broadcast).then_some(to);
                    closing.rows.extend(rows.into_iter().map(|data| (to, data.map(Rows::encode))));
                }
            }
        }
        closings
    }
}

/// How much the edge's quiet channels may bring one worker in one version.
fn room_bytes(topology: &Topology, edge: EdgeId) -> usize {
    let (plan, scope) = (&topology.plan, topology.scope(edge));
    let is_rival = |&other: &EdgeId| topology.scope(other) == scope && plan.edges[other].route != Route::Local;
    let rivals = (0..plan.edges.len()).filter(is_rival).count();
    let versions = if scope == Scope::Once { 1 } else { plan.graph.in_flight + SPARE_UNFINISHED_VERSIONS };
    plan.sizing.quiet_room_bytes(rivals, versions)
}

fn via(grid: &Grid, ends_on_coordinator: bool, from: Rank, to: Rank) -> Rank {
    if ends_on_coordinator { grid.hub(from) } else { grid.relay(from, to) }
}

impl Executor {
    pub(super) fn send_closings(self: &Arc<Self>, edge: EdgeId, closings: BTreeMap<Rank, Closing<Bytes>>) {
        for (relay, closing) in closings {
            let version = closing.version;
            let (run, epoch, to) = (&self.start.run.id, self.start.epoch, &self.start.worker_group[relay].name);
            trace!(self, event = "marker_sent", run, epoch, version, marker = "closing", edge, to);
            self.send(relay, Body::Closing(edge, closing));
        }
    }

    /// A sender in this worker's row has closed a version. That version need not be open here.
    pub(super) fn relay(self: &Arc<Self>, edge: EdgeId, closing: Closing<Bytes>) -> Result<(), Fault> {
        let relayed = self.relayed.get(edge).and_then(Option::as_ref);
        let relayed = relayed.ok_or_else(|| Fault::garbled("an edge that has no relays was relayed"))?;
        let complete = relayed.relay.lock().accept(closing).map_err(Fault::garbled)?;
        for (to, merged) in complete {
            let bytes: usize = merged.rows.iter().map(|data| data.bytes).sum();
            match relayed.top_k.clone().filter(|_| bytes > self.start.tuning.quiet_bytes / THINNING_DIVISOR) {
                Some(top_k) => self.spawn(self.clone().send_top_k(edge, to, merged, top_k)),
                None => self.send(to, Body::Merged(edge, merged)),
            }
        }
        Ok(())
    }

    /// A later version may overtake this, which does no harm: each `Merged` is whole, and names its version.
    async fn send_top_k(self: Arc<Self>, edge: EdgeId, to: Rank, mut merged: Merged<Bytes>, top_k: RelayTopK) {
        let (version, rows) = (merged.version, std::mem::take(&mut merged.rows));
        let stateless = Iteration::new(version, false, Vec::new(), self.rules.clone());
        let thin = move || {
            let mut by_part = BTreeMap::<_, Vec<_>>::new();
            for data in rows {
                by_part.entry(data.part).or_default().push(Rows::Encoded(data.rows).decode()?);
            }
            let mut thinned = Vec::new();
            for (part, batches) in by_part {
                let encoded = top_k.apply(batches, &stateless)?.into_iter().map(|batch| batch.encode());
                thinned.extend(encoded.map(|rows| Data { part, bytes: rows.len(), rows }));
            }
            Ok::<_, Fault>(thinned)
        };
        match self.compute(version, None, thin).await {
            Ok(rows) => self.send(to, Body::Merged(edge, Merged { rows, ..merged })),
            Err(fault) => self.report(version, fault),
        }
    }
}
