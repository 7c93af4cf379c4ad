//! The way of a few rows through an all-to-all exchange of the loop, in a grid.
//!
//! ```text
//! lane ──one bundle──► a bundle for each relay ══► relay: joins its row's, and cuts them by receiver ══► inlet
//! ```
//!
//! So a worker makes about `2 * sqrt(n)` batches, and not `n`. See [`baton_operators::bundle`].

use std::collections::BTreeMap;

use baton_columns::Batch;
use baton_operators::{Output, bundle};
use baton_plan::{EdgeId, Route, Scope};
use baton_protocol::{Rank, grid::Way};

use super::{condense::full_batches, topology::Topology};
use crate::message::Fault;

/// A worker's bundles for one column of the grid may have so many times as much as one of its quiet channels. With more, there are
/// enough rows for each receiver to be worth a batch.
const BUNDLE_FACTOR: usize = 8;

impl Topology {
    /// Whether the edge's rows may travel in bundles. This is the same on every worker.
    pub fn has_bundles(&self, edge: EdgeId) -> bool {
        let (route, to) = (&self.plan.edges[edge].route, self.plan.edges[edge].to);
        self.grid.is_some()
            && self.scope(edge) == Scope::EachVersion
            && matches!(route, Route::Hash(_) | Route::Ask(_) | Route::Answer)
            && self.placement(to) != baton_plan::Placement::Coordinator
    }

    /// The most that one lane may leave in a bundle, for all relays together.
    pub fn bundle_bytes(&self, edge: EdgeId) -> usize {
        let relays = self.grid.filter(|_| self.has_bundles(edge)).map_or(0, |grid| grid.width());
        relays * BUNDLE_FACTOR * self.lane_quiet_bytes(edge, 1)
    }

    /// Cuts a lane's bundle into one for each relay. Bundles take no credit, so any that would bring a receiver more than
    /// a quiet channel may is cut into ordinary batches. Any other output is left as it is.
    pub fn split_bundle(&self, output: Output, way: impl FnOnce() -> Way) -> Vec<Output> {
        let Output { edge, shard: None, batch } = &output else { return vec![output] };
        let Some(way) = self.has_bundles(*edge).then(way) else { return vec![output] };
        let (edge, quiet_bytes) = (*edge, self.lane_quiet_bytes(*edge, way.columns_each()));
        let destinations = |bundle: &Batch| self.destinations_in(edge, bundle).expect("a lane has made it");
        let receiver = |&destination: &u32| self.place(edge, destination as usize).0;
        let relay_of = Vec::from_iter((0..self.workers).map(|to| way.relay(self.rank, to)));
        let (mut rows_of, mut relays) = (vec![0; self.workers], Vec::with_capacity(batch.rows()));
        let mut most_rows_by = vec![0; self.workers];
        for to in destinations(batch).iter().map(receiver) {
            let relay = relay_of[to];
            rows_of[to] += 1;
            most_rows_by[relay] = most_rows_by[relay].max(rows_of[to]);
            relays.push(relay as u32);
        }
        let (mut outputs, most_bytes) = (Vec::new(), BUNDLE_FACTOR * quiet_bytes * way.columns_each());
        for (relay, batch) in bundle::split(batch, &relays) {
            // The relay joins it to others, after which each row may have its own copy of a text.
            let bytes = batch.written_bytes();
            if bytes <= most_bytes && bytes * most_rows_by[relay] <= quiet_bytes * batch.rows() {
                outputs.push(Output { edge, shard: None, batch });
            } else {
                let pieces = bundle::split(&bundle::contents(&batch), &destinations(&batch));
                outputs.extend(pieces.into_iter().map(|(shard, batch)| Output { edge, shard: Some(shard), batch }));
            }
        }
        outputs
    }

    /// The relay that one of those bundles goes to.
    pub fn relay_of(&self, edge: EdgeId, way: Way, bundle: &Batch) -> Rank {
        let first = self.destinations_in(edge, &bundle.slice(0, 1)).expect("a lane has made it")[0];
        way.relay(self.rank, self.place(edge, first as usize).0)
    }

    /// On the first of two relays: the rows of these bundles, in bundles for the relays that come `next`.
    pub fn rebundle(
        &self,
        edge: EdgeId,
        bundles: Vec<Batch>,
        next: impl Fn(Rank) -> Rank,
    ) -> Result<Vec<(Rank, Batch)>, Fault> {
        let relay = |&destination: &u32| next(self.place(edge, destination as usize).0) as u32;
        let cut = |(all, to): (Batch, Vec<u32>)| bundle::split(&all, &Vec::from_iter(to.iter().map(relay)));
        Ok(self.open_bundles(edge, bundles)?.into_iter().flat_map(cut).collect())
    }

    /// On the last relay: the rows of these bundles, by receiver and part.
    pub fn unbundle(&self, edge: EdgeId, bundles: Vec<Batch>) -> Result<BTreeMap<(Rank, usize), Vec<Batch>>, Fault> {
        let mut pieces = BTreeMap::<_, Vec<_>>::new();
        for (all, destinations) in self.open_bundles(edge, bundles)? {
            for (destination, batch) in bundle::split(&bundle::contents(&all), &destinations) {
                pieces.entry(self.place(edge, destination)).or_default().extend(full_batches(batch));
            }
        }
        Ok(pieces)
    }

    /// Gives each row's destination.
    fn open_bundles(&self, edge: EdgeId, bundles: Vec<Batch>) -> Result<Vec<(Batch, Vec<u32>)>, Fault> {
        let open = |all: Batch| self.destinations_in(edge, &all).map(|destinations| (all, destinations));
        bundles.into_iter().map(open).collect::<Option<_>>().ok_or_else(|| Fault::garbled("a bundle is damaged"))
    }

    fn destinations_in(&self, edge: EdgeId, bundle: &Batch) -> Option<Vec<u32>> {
        bundle::destinations(bundle, self.destination_count(edge))
    }
}
