//! The coordinator's part: it chooses the ranges, and lists the sorted batches in order.

use std::collections::BTreeMap;

use baton_columns::Batch;
use baton_plan::Placement;
use baton_protocol::Rank;

use super::{Buffers, ROW_BYTES, Reports, Sort, least_bytes, size_of_rows};
use crate::{
    memory::Keeping,
    message::{Fault, Offer, SinkStep, Sorted, Splitters},
};

/// What the offers call for.
enum Decision {
    /// The sink is one range, all of it was here, and it is sorted already.
    Sorted(Sorted),
    /// These senders must ship their rows. The coordinator is one if it has any, which are these.
    Split(Vec<Rank>, Splitters, Buffers),
}

impl Sort {
    /// Returns once all rows of the sink are sorted, and durable unless they are inline.
    pub async fn lead(self, buffers: Buffers) -> Result<Sorted, Fault> {
        let offers = self.await_offers().await;
        // Sorting takes several times as long as anything else that is done to rows.
        let bytes = 4 * (least_bytes(&buffers) + offers.iter().map(Offer::bytes).sum::<usize>());
        let mut sorted = match self.compute_unless_quick(bytes, |sort| sort.decide(buffers, offers)).await? {
            Decision::Sorted(sorted) => sorted,
            Decision::Split(senders, splitters, buffers) => {
                let owners = splitters.assignment.owners.len();
                self.announce(senders, &splitters);
                if !buffers.is_empty() {
                    self.ship(buffers).await?;
                }
                self.await_owners(owners).await
            }
        };
        *self.sinks().answering.list.lock() = std::mem::take(&mut sorted.held);
        sorted.batches.iter_mut().fold(0, |offset, batch| {
            batch.offset = offset;
            offset + batch.rows
        });
        Ok(sorted)
    }

    async fn await_offers(&self) -> Vec<Offer> {
        let others = self.sinks().sizes.workers - 1;
        if others == 0 || self.placement() == Placement::Coordinator {
            return Vec::new();
        }
        let key = self.key();
        self.sinks()
            .offers
            .wait(|all| if all.get(&key)?.workers == others { all.remove(&key) } else { None })
            .await
            .offers
    }

    fn decide(&self, mut buffers: Buffers, offers: Vec<Offer>) -> Result<Decision, Fault> {
        let (executor, sizes) = (&self.executor, self.sinks().sizes);
        let mut samples = Vec::new();
        for offer in offers {
            match offer {
                Offer::Rows(rows) => {
                    buffers
                        .push(executor.memory.buffer(Batch::decode(rows).map_err(Fault::garbled)?, Keeping::PASSING));
                }
                sample => samples.push(sample),
            }
        }
        let own_bytes = buffers.iter().map(|buffer| size_of_rows(buffer) as u64).sum();
        if samples.is_empty() && sizes.is_inline(own_bytes) {
            return self.sort_range(&buffers).map(Decision::Sorted);
        }
        if self.needs_no_order() {
            let others = samples.into_iter().flat_map(|it| if let Offer::Held(held) = it { held } else { Vec::new() });
            let mut held = Vec::from_iter(self.hold(&buffers).into_iter().chain(others));
            // So that all holders are at work while the rows are fetched.
            held.sort_by_key(|held| held.piece);
            return Ok(Decision::Sorted(Sorted { held, ..Sorted::default() }));
        } else if !buffers.is_empty() {
            samples.push(self.sample(&buffers, own_bytes)?);
        }

        let (mut senders, mut all_bytes, mut batches, mut weights) = (Vec::new(), 0, Vec::new(), Vec::new());
        for offer in samples {
            let Offer::Sample { sender, rows, bytes, sample } = offer else { continue };
            let sample = Batch::decode(sample).map_err(Fault::garbled)?;
            let rows_each = rows as f64 / sample.rows() as f64;
            weights.extend((0..sample.rows()).map(|row| rows_each * self.weight(&sample, row)));
            senders.push(sender);
            all_bytes += bytes;
            batches.push(sample);
        }
        let _claim = executor.claim(batches.iter().map(|sample| 2 * sample.bytes() + 32 * sample.rows()).sum())?;
        let assignment =
            sizes.assign(all_bytes, executor.start.coordinator, &self.sinks().rota, self.version + self.sink as u64);
        let choose =
            |order: &[u32]| assignment.splitters(&Vec::from_iter(order.iter().map(|&row| weights[row as usize])));
        let rows = self.order().splitters(&Batch::concat(&batches), choose)?.encode();
        let splitters = Splitters { assignment, rows, senders: senders.len() };
        Ok(Decision::Split(senders, splitters, buffers))
    }

    /// Ranges have about as many rows each. But wide rows may sort together, so the last resort of a run that lacks room
    /// gives them about as many bytes.
    fn weight(&self, sample: &Batch, row: usize) -> f64 {
        if self.executor.start.is_piecemeal { (sample.slice(row, 1).arrow_bytes() + ROW_BYTES) as f64 } else { 1.0 }
    }

    /// In a grid the splitters leave the coordinator once for each row.
    fn announce(&self, senders: Vec<Rank>, splitters: &Splitters) {
        let executor = &self.executor;
        let mut by_first_hop = BTreeMap::<_, Vec<_>>::new();
        for sender in senders {
            let is_relayed = executor.has_grid() && sender != executor.start.coordinator;
            by_first_hop.entry(if is_relayed { executor.hub_of(sender) } else { sender }).or_default().push(sender);
        }
        by_first_hop
            .into_iter()
            .for_each(|(to, senders)| self.send(to, SinkStep::Splitters { senders, splitters: splitters.clone() }));
    }

    async fn await_owners(&self, owners: usize) -> Sorted {
        let key = self.key();
        let attempt =
            |all: &mut BTreeMap<_, Reports>| if all.get(&key)?.owners == owners { all.remove(&key) } else { None };
        let mut sorted = Sorted::default();
        self.sinks().reports.wait(attempt).await.ranges.into_values().for_each(|range| sorted.append(range));
        sorted
    }
}
