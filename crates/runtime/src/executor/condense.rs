//! What a relay does to spare a receiver work: it drops rows that a top-k cannot want, and joins small batches.

use std::collections::BTreeMap;

use baton_columns::{BATCH_ROWS, Batch, Column, Iteration};
use baton_protocol::{Version, frame::Data};
use bytes::Bytes;

use super::{Executor, fixed_columns::is_envelope, inlet::Rows, relay::Relayed, topology::Topology};
use crate::message::Fault;

/// Less than [`baton_submission::Tuning::quiet_bytes`] divided by this, for one receiver, is not worth a partial top-k.
const THINNING_DIVISOR: usize = 4;
/// Rows that a top-k has joined may each have their own copy of a text that they shared. If they would then take so
/// many times what came, they go on as they came. Up to that, they may only have been unpacked.
const GROWTH_FACTOR: usize = 8;
/// Up to this size, a batch costs its receiver more for being a batch than for its rows.
const SMALL_BYTES: usize = 4 << 10;

impl Executor {
    /// All that one receiver gets: the `rows` that were addressed to it, and those of bundles, by part.
    pub(super) fn condense(
        &self,
        relayed: &Relayed,
        version: Version,
        mut rows: Vec<Data<Bytes>>,
        mut by_part: BTreeMap<usize, Vec<Batch>>,
    ) -> Result<Vec<Data<Bytes>>, Fault> {
        let sizes = rows.iter().map(|data| data.bytes).chain(by_part.values().flatten().map(Batch::bytes));
        let bytes: usize = sizes.sum();
        if let Some(top_k) = relayed.top_k.as_ref().filter(|_| bytes > self.start.tuning.quiet_bytes / THINNING_DIVISOR)
        {
            let mut thinned = by_part.clone();
            for data in &rows {
                thinned.entry(data.part).or_default().push(Rows::Encoded(data.rows.clone()).decode()?);
            }
            let stateless = Iteration::new(version, false, Vec::new(), self.rules.clone());
            for batches in thinned.values_mut() {
                *batches = top_k.apply(std::mem::take(batches), &stateless)?;
            }
            if thinned.values().flatten().map(Batch::written_bytes).sum::<usize>() <= GROWTH_FACTOR * bytes {
                (by_part, rows) = (thinned, Vec::new());
            }
        }
        let (mut addressed, mut condensed) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        rows.into_iter().for_each(|data| addressed.entry(data.part).or_default().push(data.rows));
        let mut add = |part, rows: Bytes| condensed.push(Data { part, bytes: rows.len(), rows });
        for (part, frames) in addressed {
            self.topology.join(frames)?.into_iter().for_each(|rows| add(part, rows));
        }
        for (part, batches) in by_part {
            batches.iter().for_each(|batch| add(part, self.topology.encode(batch)));
        }
        Ok(condensed)
    }
}

impl Topology {
    /// The same rows, with the small batches among them joined.
    pub fn join(&self, frames: Vec<Bytes>) -> Result<Vec<Bytes>, Fault> {
        if frames.len() < 2 {
            return Ok(frames);
        }
        let (mut joined, mut small) = (Vec::new(), Vec::new());
        for frame in frames {
            let may_be_small = frame.len() <= SMALL_BYTES && !is_envelope(&frame);
            match may_be_small.then(|| Rows::Encoded(frame.clone()).decode()).transpose()? {
                Some(batch) if batch.written_bytes() <= GROWTH_FACTOR * frame.len() => small.push(batch),
                _ => joined.push(frame),
            }
        }
        joined.extend(concat_alike(&small).flat_map(full_batches).map(|batch| self.encode(&batch)));
        Ok(joined)
    }
}

/// The state of a partial aggregate need not have the same columns in every batch.
pub(super) fn concat_alike(batches: &[Batch]) -> impl Iterator<Item = Batch> {
    let is_alike =
        |a: &Batch, b: &Batch| a.columns().iter().map(Column::data_type).eq(b.columns().iter().map(Column::data_type));
    batches.chunk_by(is_alike).map(Batch::concat)
}

/// The rows, in batches that operators can take.
pub(super) fn full_batches(rows: Batch) -> impl Iterator<Item = Batch> {
    (0..rows.rows()).step_by(BATCH_ROWS).map(move |first| rows.slice(first, BATCH_ROWS.min(rows.rows() - first)))
}
