//! The way of a few rows through an all-to-all exchange of the loop, in a grid.
//!
//! ```text
//! lane ──one bundle──► a bundle for each relay ══► relay: joins its row's, and cuts them by receiver ══► inlet
//! ```
//!
//! So a worker makes about `2 * sqrt(n)` batches, and not `n`. See [`baton_operators::bundle`].

use std::collections::BTreeMap;

use baton_columns::{BATCH_ROWS, Batch, Column};
use baton_operators::{Output, bundle};
use baton_plan::{EdgeId, Route, Scope};
use baton_protocol::Rank;

use super::{inlet::Rows, topology::Topology};
use crate::message::Fault;

/// A worker's bundles for one relay may have so many times as much as one of its quiet channels. With more, there are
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
        relays * BUNDLE_FACTOR * self.lane_quiet_bytes(edge)
    }

    /// Cuts a lane's bundle into one for each relay. Bundles take no credit, so any that would bring a receiver more than
    /// a quiet channel may is cut into ordinary batches. Any other output is left as it is.
    pub fn split_bundle(&self, output: Output) -> Vec<Output> {
        let Output { edge, shard: None, batch } = &output else { return vec![output] };
        let Some(grid) = self.grid.filter(|_| self.has_bundles(*edge)) else { return vec![output] };
        let (edge, quiet_bytes) = (*edge, self.lane_quiet_bytes(*edge));
        let destinations = |bundle: &Batch| self.destinations_in(edge, bundle).expect("a lane has made it");
        let receiver = |&destination: &u32| self.place(edge, destination as usize).0;
        let (mut rows_of, mut columns) = (vec![0; self.workers], Vec::with_capacity(batch.rows()));
        let mut most_rows_in = vec![0; grid.width()];
        for to in destinations(batch).iter().map(receiver) {
            let column = to % grid.width();
            rows_of[to] += 1;
            most_rows_in[column] = most_rows_in[column].max(rows_of[to]);
            columns.push(column as u32);
        }
        let mut outputs = Vec::new();
        for (column, batch) in bundle::split(batch, &columns) {
            // The relay joins it to others, after which each row may have its own copy of a text.
            let bytes = batch.written_bytes();
            if bytes <= BUNDLE_FACTOR * quiet_bytes && bytes * most_rows_in[column] <= quiet_bytes * batch.rows() {
                outputs.push(Output { edge, shard: None, batch });
            } else {
                let pieces = bundle::split(&bundle::contents(&batch), &destinations(&batch));
                outputs.extend(pieces.into_iter().map(|(shard, batch)| Output { edge, shard: Some(shard), batch }));
            }
        }
        outputs
    }

    /// The relay that one of those bundles goes to.
    pub fn relay_of(&self, edge: EdgeId, bundle: &Batch) -> Rank {
        let first = self.destinations_in(edge, &bundle.slice(0, 1)).expect("a lane has made it")[0];
        self.grid.expect("only a grid has bundles").relay(self.rank, self.place(edge, first as usize).0)
    }

    /// On a relay: the rows of these bundles, by receiver and part.
    pub fn unbundle(
        &self,
        edge: EdgeId,
        bundles: Vec<bytes::Bytes>,
    ) -> Result<BTreeMap<(Rank, usize), Vec<Batch>>, Fault> {
        let bundles = bundles.into_iter().map(|it| Rows::Encoded(it).decode()).collect::<Result<Vec<_>, _>>()?;
        let mut pieces = BTreeMap::<_, Vec<_>>::new();
        for alike in bundles.chunk_by(|a, b| types(a).eq(types(b))) {
            let all = Batch::concat(alike);
            let destinations = self.destinations_in(edge, &all).ok_or_else(|| Fault::garbled("a bundle is damaged"))?;
            for (destination, batch) in bundle::split(&bundle::contents(&all), &destinations) {
                let slice = |first| batch.slice(first, BATCH_ROWS.min(batch.rows() - first));
                let slices = (0..batch.rows()).step_by(BATCH_ROWS).map(slice);
                pieces.entry(self.place(edge, destination)).or_default().extend(slices);
            }
        }
        Ok(pieces)
    }

    fn destinations_in(&self, edge: EdgeId, bundle: &Batch) -> Option<Vec<u32>> {
        bundle::destinations(bundle, self.destination_count(edge))
    }
}

/// The state of a partial aggregate need not have the same columns in every batch.
fn types(batch: &Batch) -> impl Iterator<Item = &arrow::datatypes::DataType> {
    batch.columns().iter().map(Column::data_type)
}
