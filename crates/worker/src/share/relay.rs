//! This worker's place in the grid, for the edges: whom it hands its quiet channels to, and what it passes on for others.

use std::{collections::BTreeMap, sync::Arc};

use baton_plan::{EdgeId, Route, Scope};
use baton_protocol::{
    Digest, Rank, Version,
    frame::Data,
    grid::Grid,
    ledger::SPARE_UNFINISHED_VERSIONS,
    relay::{Closing, Relay},
};
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Share, inlet::Rows, topology::Topology};
use crate::{
    message::{Body, Fault},
    node::trace,
};

/// Rows of a quiet channel need no credit. Instead, all its unfinished versions together hold at most so many windows.
const QUIET_WINDOWS: usize = 4;
/// A relayed byte crosses the network twice. From about this many on, that costs more than a packet of their own.
const BREAK_EVEN_BYTES: usize = 8 << 10;
/// The same where a channel is used once, and so has its connection to pay for too.
const BREAK_EVEN_ONCE_BYTES: usize = 32 << 10;
/// In a broadcast or on the way to the lead, a relay always saves the busiest worker some work. But it has to wait for
/// all of a version's rows, which then no longer flow while they are being made.
const MAX_QUIET_BYTES: usize = 256 << 10;

/// An edge that goes through the grid.
pub(super) struct Relayed {
    grid: Grid,
    rank: Rank,
    ends_on_lead: bool,
    is_broadcast: bool,
    /// A channel that has more than this in a version is direct.
    pub quiet_bytes: usize,
    /// Those that this worker's channels go through.
    relays: Vec<Rank>,
    relay: Mutex<Relay<Bytes>>,
}

impl Relayed {
    /// None if the crew has no grid, or the edge never leaves a worker.
    pub fn new(topology: &Topology, edge: EdgeId) -> Option<Self> {
        let (grid, rank, route) = (topology.grid?, topology.rank, &topology.plan.edges[edge].route);
        let (senders, receivers) = topology.ends(edge);
        if senders.len() == 1 && receivers.len() == 1 {
            return None;
        }
        let ends_on_lead = receivers.len() == 1;
        let is_broadcast = *route == Route::Broadcast && !ends_on_lead;
        let is_once = topology.scope(edge) == Scope::Once;
        let versions = if is_once { 1 } else { topology.plan.graph.in_flight + SPARE_UNFINISHED_VERSIONS };
        let worth_relaying_bytes = match () {
            () if is_broadcast || ends_on_lead => MAX_QUIET_BYTES,
            () if is_once => BREAK_EVEN_ONCE_BYTES,
            () => BREAK_EVEN_BYTES,
        };
        let room_bytes = topology.window_bytes(edge).saturating_mul(QUIET_WINDOWS) / versions as usize;
        let quiet_bytes = room_bytes.min(worth_relaying_bytes);

        let via = |from, to| via(&grid, ends_on_lead, from, to);
        let mut relays: Vec<_> = topology.receivers(edge).into_iter().map(|to| via(rank, to)).collect();
        relays.sort_unstable();
        relays.dedup();
        let served: Vec<_> = receivers.into_iter().filter(|&to| via(rank, to) == rank).collect();
        let senders = served.first().map_or(0, |&to| senders.iter().filter(|&&from| via(from, to) == rank).count());
        let relay = Mutex::new(Relay::new(senders, served));
        Some(Self { grid, rank, ends_on_lead, is_broadcast, quiet_bytes, relays, relay })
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
            let relay = via(&self.grid, self.ends_on_lead, self.rank, to);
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

fn via(grid: &Grid, ends_on_lead: bool, from: Rank, to: Rank) -> Rank {
    if ends_on_lead { grid.hub(from) } else { grid.relay(from, to) }
}

impl Share {
    pub(super) fn send_closings(self: &Arc<Self>, edge: EdgeId, closings: BTreeMap<Rank, Closing<Bytes>>) {
        for (relay, closing) in closings {
            let version = closing.version;
            let (run, epoch, to) = (&self.start.run.id, self.start.epoch, &self.start.crew[relay].name);
            trace!(self.node, event = "marker_sent", run, epoch, version, marker = "closing", edge, to);
            self.send(relay, Body::Closing(edge, closing));
        }
    }

    /// A sender in this worker's row has closed a version. This needs neither that version's task nor a compute thread.
    pub(super) fn relay(self: &Arc<Self>, edge: EdgeId, closing: Closing<Bytes>) -> Result<(), Fault> {
        let relayed = self.relayed.get(edge).and_then(Option::as_ref);
        let mut relay = relayed.ok_or_else(|| Fault::garbled("an edge that has no relays was relayed"))?.relay.lock();
        for (to, merged) in relay.accept(closing).map_err(Fault::garbled)? {
            self.send(to, Body::Merged(edge, merged));
        }
        Ok(())
    }
}
