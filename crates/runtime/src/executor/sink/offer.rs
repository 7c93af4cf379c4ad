//! The first step: each worker tells the coordinator what it has.

use std::sync::Arc;

use baton_columns::{Batch, Selection, hash_int};

use super::{Buffers, ROW_BYTES, Sort, check::refuse_rows, least_bytes, size_of_rows};
use crate::{
    executor::{Executor, allowance::Claim, topology::check_savable},
    message::{Body, Fault, Offer, Offers, SinkStep, Topic},
};

/// A table may outgrow its limit so many times by repeating its texts, which take little room until they are saved.
const REPETITION_FACTOR: u64 = 4;

impl Sort {
    /// All that a worker other than the coordinator does with its rows.
    pub async fn offer(self, buffers: Buffers) -> Result<(), Fault> {
        let rows = buffers.clone();
        let offer = self.compute_unless_quick(least_bytes(&buffers), move |sort| sort.make_offer(&rows)).await?;
        let is_sender = matches!(offer, Some(Offer::Sample { .. }));
        self.count_sent(offer.as_ref().map_or(0, Offer::bytes));
        let hub = self.executor.hub_of(self.executor.topology.rank);
        let ((version, sink), offers) = (self.key(), Offers { workers: 1, offers: Vec::from_iter(offer) });
        let body = Body::Sink { version, sink, step: SinkStep::Offers(offers) };
        self.executor.send_in_convoy(hub, (Topic::Offers(sink), version), body);
        if is_sender { self.ship(buffers).await } else { Ok(()) }
    }

    fn make_offer(&self, buffers: &Buffers) -> Result<Option<Offer>, Fault> {
        match buffers.iter().map(|buffer| size_of_rows(buffer) as u64).sum() {
            0 => Ok(None),
            bytes if bytes <= self.sinks().few_bytes => {
                Ok(Some(Offer::Rows(self.executor.topology.encode(&concat(buffers)?))))
            }
            _ if self.needs_no_order() => Ok(Some(Offer::Held(self.hold(buffers)))),
            bytes => self.sample(buffers, bytes).map(Some),
        }
    }

    /// Takes one row at random from each stretch of equal length. That is at least as good as independent draws, and
    /// much better if the rows are in some order already.
    pub(super) fn sample(&self, buffers: &Buffers, bytes: u64) -> Result<Offer, Fault> {
        let sink = &self.executor.plan.graph.sinks[self.sink];
        // A check need not have many rows sorted, for which there may be no room.
        if let Some(rows) = buffers.iter().find(|rows| sink.check.is_some() && rows.rows > 0) {
            refuse_rows(sink, &rows.load()?)?;
        }
        self.executor.check_table(bytes / REPETITION_FACTOR)?;
        let rows = buffers.iter().map(|buffer| buffer.rows as u64).sum();
        let count = self.sinks().sizes.sampled_rows(rows, bytes);
        let draw = |stretch: u64| {
            let (first, end) = (stretch * rows / count, (stretch + 1) * rows / count);
            first + hash_int(self.seed(stretch as usize) as i64) % (end - first)
        };
        let (mut drawn, mut first, mut pieces) = ((0..count).map(draw).peekable(), 0, Vec::new());
        for buffer in buffers {
            let end = first + buffer.rows as u64;
            let positions = std::iter::from_fn(|| drawn.next_if(|&row| row < end)).map(|row| (row - first) as u32);
            let positions = Selection::new(positions.collect());
            if positions.rows() > 0 {
                pieces.push(buffer.load()?.take(&positions).compact());
            }
            first = end;
        }
        let sample = Batch::concat(&pieces).encode();
        check_savable("a sample of a sink's rows", sample.len())?;
        Ok(Offer::Sample { sender: self.executor.topology.rank, rows, bytes, sample })
    }

    /// The coordinator keeps offers until all have come. A hub passes them on once it has those of its row.
    pub(super) fn accept_offers(&self, offers: Offers) {
        let executor = &self.executor;
        let row = executor.loop_end.is_none().then(|| executor.called().len() + 1);
        let complete = self.sinks().offers.update(|all| {
            let merged = all.entry(self.key()).or_default();
            merged.merge(offers);
            if Some(merged.workers) == row { all.remove(&self.key()) } else { None }
        });
        complete.into_iter().for_each(|offers| self.send(executor.start.coordinator, SinkStep::Offers(offers)));
    }
}

/// All the rows, with a claim for putting them in another order and encoding them. A text that they share is not copied
/// by that, so it counts once.
pub(super) fn claim_and_concat(executor: &Arc<Executor>, buffers: &Buffers) -> Result<(Claim, Batch), Fault> {
    let working_bytes = |bytes: usize, rows: usize| 3 * (bytes + ROW_BYTES * rows);
    let mut claim = executor.claim(buffers.iter().map(|buffer| working_bytes(buffer.bytes, buffer.rows)).sum())?;
    let batch = concat(buffers)?;
    claim.resize(working_bytes(batch.bytes(), batch.rows()))?;
    Ok((claim, batch))
}

/// What that claim lacks for one encoded slice of the rows, which has its own copy of the texts that they share.
pub(super) fn repeated_bytes(slice: &Batch, encoded: &[u8]) -> usize {
    encoded.len().saturating_sub(slice.unshared_bytes())
}

/// All the rows, of which there are some.
fn concat(buffers: &Buffers) -> Result<Batch, Fault> {
    Ok(Batch::concat(&buffers.iter().map(|buffer| buffer.load()).collect::<Result<Vec<_>, _>>()?))
}
