//! An owner's part: it collects the rows of its ranges, sorts each, and makes them durable.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use baton_columns::{Batch, hash_rows};
use baton_protocol::{
    Rank,
    checkpoint::{Place, SinkBatch},
    origin::Kind,
};
use futures::future::{join_all, try_join_all};

use super::{
    Arrived, Buffers, Sort,
    check::refuse_rows,
    nul::refuse_nul,
    offer::{claim_and_concat, repeated_bytes},
    size_of_rows,
};
use crate::{
    executor::{inlet::Rows, topology::check_savable},
    memory::Keeping,
    message::{Fault, Shipment, SinkStep, Sorted},
};

/// A reader turns a saved batch into Arrow in one piece. That may take this many times the usual size of a file.
const READING_FACTOR: usize = 2;

impl Sort {
    /// The first shipment of a version starts the owner's task. That version need not be open here.
    pub(super) fn accept_shipment(&self, from: Rank, shipment: Shipment<Rows>) {
        let (senders, is_inline) = (shipment.senders, shipment.is_inline);
        let is_first = self.sinks().shipments.update(|all| {
            let is_first = !all.contains_key(&self.key());
            all.entry(self.key()).or_default().push_back((from, shipment));
            is_first
        });
        if is_first {
            self.executor.spawn_for(self.version, self.clone().own(senders, is_inline));
        }
    }

    async fn own(self, senders: usize, is_inline: bool) -> Result<(), Fault> {
        let (numbers, ranges): (Vec<_>, Vec<_>) = self.collect(senders).await?.into_iter().unzip();
        let sorted =
            try_join_all(Vec::from_iter(ranges.into_iter().map(|rows| self.finish_range(rows, is_inline)))).await?;
        self.send(self.executor.start.coordinator, SinkStep::Sorted(numbers.into_iter().zip(sorted).collect()));
        Ok(())
    }

    /// Puts the shipments to rest, by range, until every sender has sent its last.
    async fn collect(&self, mut senders: usize) -> Result<BTreeMap<usize, Buffers>, Fault> {
        let (executor, mut ranges) = (&self.executor, BTreeMap::<_, Buffers>::new());
        while senders > 0 {
            let take = |all: &mut BTreeMap<_, Arrived>| {
                all.get_mut(&self.key()).filter(|waiting| !waiting.is_empty()).map(std::mem::take)
            };
            let (mut pieces, mut credits) = (Vec::new(), Vec::new());
            for (from, shipment) in self.sinks().shipments.wait(take).await {
                senders = senders.saturating_sub(shipment.is_last.into());
                credits.push((from, shipment.credit));
                pieces.extend(shipment.pieces);
            }
            if !pieces.is_empty() {
                let memory = executor.memory.clone();
                let buffer =
                    move |(range, rows): (_, Rows)| Ok((range, memory.buffer(rows.decode()?, Keeping::PASSING)));
                let buffer_all = |_: &Self| pieces.into_iter().map(buffer).collect::<Result<Vec<_>, Fault>>();
                let buffered = self.compute(buffer_all).await?;
                buffered.into_iter().for_each(|(range, rows)| ranges.entry(range).or_default().push(rows));
            }
            credits.retain(|&(_, bytes)| bytes > 0);
            credits.into_iter().for_each(|(from, bytes)| self.send(from, SinkStep::Credit(bytes)));
        }
        self.sinks().shipments.update(|all| all.remove(&self.key()));
        Ok(ranges)
    }

    async fn finish_range(&self, buffers: Buffers, is_inline: bool) -> Result<Sorted, Fault> {
        let _turn = self.sinks().sorting.acquire().await;
        let mut sorted = self.compute(move |sort| sort.sort_range(&buffers)).await?;
        let store = async |batch: &mut SinkBatch| {
            if let (Place::Inline(rows), false) = (&batch.place, is_inline) {
                let file = self.executor.store(Kind::Sink, self.version, rows.clone()).await;
                batch.place = Place::Stored(file, rows.len() as u64);
            }
        };
        join_all(sorted.batches.iter_mut().map(store).collect::<Vec<_>>()).await;
        Ok(sorted)
    }

    /// Sorts and encodes the rows of one range. They are cut into batches that each fit a file and a reader, and are
    /// left inline.
    pub(super) fn sort_range(&self, buffers: &Buffers) -> Result<Sorted, Fault> {
        let (executor, bytes) = (&self.executor, buffers.iter().map(|buffer| size_of_rows(buffer)).sum::<usize>());
        if bytes == 0 {
            return Ok(Sorted::default());
        }
        let (mut claim, unsorted) = claim_and_concat(executor, buffers)?;
        let sorted = self.order().sort(&unsorted)?;
        drop(unsorted);
        refuse_rows(&executor.plan.graph.sinks[self.sink], &sorted)?;
        executor.executors.sorted_sink_rows.fetch_add(sorted.rows() as u64, Relaxed);
        executor.meter.add_sorted_rows(sorted.rows());
        if self.answer().is_some() {
            let held = self.hold(&[executor.memory.buffer(sorted, Keeping::PASSING)]);
            return Ok(Sorted { held, ..Sorted::default() });
        }
        let (rows, file_bytes) = (sorted.rows(), executor.start.tuning.file_bytes);
        let step = rows.div_ceil(bytes.div_ceil(file_bytes));
        let even = (0..rows).step_by(step).map(|first| sorted.slice(first, step.min(rows - first)));
        let mut result = Sorted::default();
        for batch in even.flat_map(|batch| batch.cut(READING_FACTOR * file_bytes, Batch::arrow_bytes)) {
            refuse_nul(&executor.plan.graph.sinks[self.sink], &batch)?;
            result.hash_sum += hash_rows(batch.columns(), batch.rows()).into_iter().map(u128::from).sum::<u128>();
            let encoded = batch.scrubbed().encode_packed();
            check_savable("a row of a sink", encoded.len())?;
            claim.grow(repeated_bytes(&batch, &encoded))?;
            result.batches.push(SinkBatch { offset: 0, rows: batch.rows() as u64, place: Place::Inline(encoded) });
        }
        Ok(result)
    }
}
