//! What a relay does to spare a receiver work: it drops rows that a top-k cannot want, and joins small batches.

use std::collections::BTreeMap;

use baton_columns::{BATCH_ROWS, Batch, Column, Iteration};
use baton_operators::RelayTopK;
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
pub(super) const SMALL_BYTES: usize = 4 << 10;

impl Executor {
    /// Joins bundles, and drops the rows that a top-k cannot want before anything is cut or sent on.
    pub(super) fn join_bundles(
        &self,
        relayed: &Relayed,
        version: Version,
        bundles: Vec<Bytes>,
    ) -> Result<Vec<Batch>, Fault> {
        let bytes: usize = bundles.iter().map(Bytes::len).sum();
        let bundles = bundles.into_iter().map(|it| Rows::Encoded(it).decode()).collect::<Result<Vec<_>, _>>()?;
        let Some(top_k) = self.thinning(relayed, bytes) else {
            return Ok(concat_alike(&bundles).collect());
        };
        // The top-k knows its columns by their positions, so the destinations go behind them meanwhile.
        let rotated = |rows: &Batch, rotate: fn(&mut [Column], usize)| {
            let mut columns = rows.columns().to_vec();
            rotate(&mut columns, rows.columns().len().min(1));
            Batch::new(columns, rows.rows())
        };
        let rows = concat_alike(&bundles).flat_map(full_batches).map(|rows| rotated(&rows, <[_]>::rotate_left));
        let kept = top_k.apply(rows.collect(), &Iteration::new(version, false, Vec::new(), self.rules.clone()))?;
        Ok(kept.iter().map(|rows| rotated(rows, <[_]>::rotate_right)).collect())
    }

    /// The edge's top-k, if it has one and so many bytes are worth it.
    fn thinning<'a>(&self, relayed: &'a Relayed, bytes: usize) -> Option<&'a RelayTopK> {
        relayed.top_k.as_ref().filter(|_| bytes > self.start.tuning.quiet_bytes / THINNING_DIVISOR)
    }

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
        // Bundles alone have been thinned already.
        if let Some(top_k) = self.thinning(relayed, bytes).filter(|_| !rows.is_empty()) {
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
