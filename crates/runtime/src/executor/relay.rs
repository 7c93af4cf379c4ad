//! This worker's place in the grid, for the edges: whom it hands its quiet channels to, and what it passes on for
//! others.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_columns::{Batch, Iteration};
use baton_operators::RelayTopK;
use baton_plan::{EdgeId, FUNNEL_FACTOR, Route, Scope};
use baton_protocol::{
    Digest, Rank, Version,
    frame::Data,
    grid::Grid,
    ledger::SPARE_UNFINISHED_VERSIONS,
    relay::{Closing, Complete, Merged, Relay},
};
use baton_submission::Tuning;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Executor, allowance::contain, inlet::Rows, topology::Topology};
use crate::message::{Body, Fault};

/// A channel that is used once has its connection to pay for too, so it stays quiet with so many times as much.
const ONCE_FACTOR: usize = 2;
/// Less than [`Tuning::quiet_bytes`] divided by this, for one receiver, is not worth a partial top-k.
const THINNING_DIVISOR: usize = 4;
/// Rows that a top-k has joined may each have their own copy of a text that they shared. If they would then take so
/// many times what came, they go on as they came. Up to that, they may only have been unpacked.
const GROWTH_FACTOR: usize = 8;
/// Smaller bundles are cut on the spot, which is quicker than the way to a compute thread and back. The messages of
/// several edges to one receiver then also share a packet.
const INLINE_BYTES: usize = 64 << 10;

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
        let relay = Mutex::new(Relay::new(senders, served, topology.has_bundles(edge)));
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
        bundles: Vec<(Rank, Bytes)>,
    ) -> BTreeMap<Rank, Closing<Bytes>> {
        let empty = Closing { version, state, direct: Vec::new(), rows: Vec::new(), bundles: Vec::new() };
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
        for (relay, bundle) in bundles {
            closings.get_mut(&relay).expect("a bundle goes to a relay").bundles.push(bundle);
        }
        closings
    }
}

/// From how many relays this worker may get the rows of bundles. Each counts as one more channel of the edge.
pub(super) fn bundling_relays(topology: &Topology, edge: EdgeId) -> usize {
    let Some(grid) = topology.grid.filter(|_| topology.has_bundles(edge)) else { return 0 };
    BTreeSet::from_iter(topology.senders(edge).into_iter().map(|from| grid.relay(from, topology.rank))).len()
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
        let version = closing.version;
        let Some(complete) = relayed.relay.lock().accept(closing).map_err(Fault::garbled)? else { return Ok(()) };
        let bundled_bytes: usize = complete.bundles.iter().map(Bytes::len).sum();
        let most_bytes = complete.merged.iter().map(|(_, merged)| bytes_of(merged)).max().unwrap_or(0);
        let is_thinned = relayed.top_k.is_some() && self.is_worth_thinning(most_bytes + bundled_bytes);
        if bundled_bytes < INLINE_BYTES && !is_thinned {
            let merged = contain(|| self.finish_relaying(edge, version, complete))?;
            merged.into_iter().for_each(|(to, merged)| self.send(to, Body::Merged(edge, merged)));
            return Ok(());
        }
        // A later version may overtake this, which does no harm: each `Merged` is whole, and names its version.
        let this = self.clone();
        self.spawn(async move {
            let executor = this.clone();
            match this.compute(version, None, move || executor.finish_relaying(edge, version, complete)).await {
                Ok(merged) => merged.into_iter().for_each(|(to, merged)| this.send(to, Body::Merged(edge, merged))),
                Err(fault) => this.report(version, fault),
            }
        });
        Ok(())
    }

    fn is_worth_thinning(&self, bytes: usize) -> bool {
        bytes > self.start.tuning.quiet_bytes / THINNING_DIVISOR
    }

    /// Gives each receiver its rows of the bundles, and applies the edge's partial top-k again, if it has one.
    fn finish_relaying(
        &self,
        edge: EdgeId,
        version: Version,
        Complete { mut merged, bundles }: Complete<Bytes>,
    ) -> Result<Vec<(Rank, Merged<Bytes>)>, Fault> {
        let mut unbundled = self.topology.unbundle(edge, bundles)?;
        let top_k = self.relayed[edge].as_ref().and_then(|relayed| relayed.top_k.as_ref());
        for (to, merged) in &mut merged {
            let own = unbundled.extract_if((*to, 0)..=(*to, usize::MAX), |_, _| true);
            let mut by_part = BTreeMap::from_iter(own.map(|((_, part), batches)| (part, batches)));
            let bytes = bytes_of(merged) + by_part.values().flatten().map(Batch::bytes).sum::<usize>();
            if let Some(top_k) = top_k.filter(|_| self.is_worth_thinning(bytes)) {
                let mut thinned = by_part.clone();
                for data in &merged.rows {
                    thinned.entry(data.part).or_default().push(Rows::Encoded(data.rows.clone()).decode()?);
                }
                let stateless = Iteration::new(version, false, Vec::new(), self.rules.clone());
                for batches in thinned.values_mut() {
                    *batches = top_k.apply(std::mem::take(batches), &stateless)?;
                }
                if thinned.values().flatten().map(Batch::written_bytes).sum::<usize>() <= GROWTH_FACTOR * bytes {
                    (by_part, merged.rows) = (thinned, Vec::new());
                }
            }
            for (part, batches) in by_part {
                let encoded = batches.iter().map(|batch| self.topology.encode(batch));
                merged.rows.extend(encoded.map(|rows| Data { part, bytes: rows.len(), rows }));
            }
        }
        if unbundled.is_empty() { Ok(merged) } else { Err(Fault::garbled("a bundle has gone astray")) }
    }
}

fn bytes_of(merged: &Merged<Bytes>) -> usize {
    merged.rows.iter().map(|data| data.bytes).sum()
}
