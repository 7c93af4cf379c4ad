//! The rows of a query are not saved. They stay at rest on the workers that have them, until the coordinator fetches them.

use std::{ops::Range, sync::Arc};

use baton_columns::Batch;
use baton_plan::Answer;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Sort, size_of_rows};
use crate::{
    executor::{Executor, topology::check_savable},
    memory::SpillBuffer,
    message::{Fault, Held, Reply, Request, RetryableFailure},
};

/// About so much is fetched at a time.
const PIECE_BYTES: usize = 2 << 20;
/// A batch takes no more than this in its reader, unless it is one row.
const MOST_ARROW_BYTES: usize = 16 << 20;

/// Consecutive rows of an answer.
type Piece = Vec<(Arc<SpillBuffer>, Range<usize>)>;

/// What one worker has of an answer.
#[derive(Default)]
pub(super) struct Answering {
    pieces: Mutex<Vec<Piece>>,
    /// On the coordinator, once all workers have reported: where the pieces are, in order.
    pub list: Mutex<Vec<Held>>,
}

impl Sort {
    /// Set if the sink has the rows of a query.
    pub(super) fn answer(&self) -> Option<&Answer> {
        self.executor.plan.graph.sinks[self.sink].answer.as_ref()
    }

    /// Whether many rows can stay where they are.
    pub(super) fn needs_no_order(&self) -> bool {
        self.answer().is_some_and(|answer| answer.directions.is_empty())
    }

    /// Keeps these rows, in this order, until the epoch ends.
    pub(super) fn hold(&self, buffers: &[Arc<SpillBuffer>]) -> Vec<Held> {
        let stretches = buffers.iter().flat_map(|buffer| {
            let bytes = size_of_rows(buffer);
            let step = buffer.rows.div_ceil(bytes.div_ceil(PIECE_BYTES).max(1)).max(1);
            let ranges = (0..buffer.rows).step_by(step).map(move |first| first..buffer.rows.min(first + step));
            ranges.map(move |range| (bytes / buffer.rows * range.len(), (buffer.clone(), range)))
        });
        let packed = baton_protocol::checkpoint::pack(stretches.collect(), PIECE_BYTES, |(bytes, _)| *bytes);
        let mut pieces = self.sinks().answering.pieces.lock();
        let hold = |stretches: Vec<(usize, _)>| {
            let (bytes, piece): (Vec<usize>, Piece) = stretches.into_iter().unzip();
            let (rows, bytes) = (piece.iter().map(|it| it.1.len() as u64).sum(), bytes.iter().sum::<usize>() as u64);
            pieces.push(piece);
            Held { holder: self.executor.topology.rank, piece: pieces.len() - 1, rows, bytes }
        };
        packed.into_iter().map(hold).collect()
    }
}

impl Executor {
    /// On the coordinator of a query whose version is complete: the pieces of its answer, in order.
    pub fn answer(&self) -> Vec<Held> {
        self.sinks.answering.list.lock().clone()
    }

    /// The batches of one of those, in their wire form. A fault is its holder's.
    pub async fn fetch_answer(&self, Held { holder, piece, .. }: Held) -> Result<Vec<Bytes>, Fault> {
        if holder == self.topology.rank {
            return self.piece_of_answer(piece).await;
        }
        let request = Request::Answer { fence: self.start.fence, piece };
        let lost = match self.fleet.call(&self.start.worker_group[holder], &request).await {
            Ok(Reply::Answer(batches)) => return batches,
            Ok(_) => RetryableFailure::Lost { worker: holder, is_dead: false, cause: "it left the epoch".into() },
            Err(error) => RetryableFailure::lost(holder, &error),
        };
        Err(Fault::RetryableFailure(lost))
    }

    pub(crate) async fn piece_of_answer(&self, piece: usize) -> Result<Vec<Bytes>, Fault> {
        let piece = self.sinks.answering.pieces.lock().get(piece).cloned();
        let answer = self.plan.graph.sinks.first().and_then(|sink| sink.answer.as_ref());
        let (piece, answer) = piece.zip(answer).ok_or_else(|| Fault::garbled("the answer has no such piece"))?;
        let (columns, bytes) = (Vec::from_iter(0..answer.columns), super::least_bytes(&[piece[0].0.clone()]));
        let bytes = bytes.saturating_mul(piece.len());
        let encode = move || {
            let load = |(buffer, rows): &(Arc<SpillBuffer>, Range<usize>)| {
                Ok(buffer.load()?.project(&columns).slice(rows.start, rows.len()))
            };
            let rows = Batch::concat(&piece.iter().map(load).collect::<Result<Vec<_>, Fault>>()?);
            let encode = |batch: Batch| {
                let encoded = batch.scrubbed().encode();
                check_savable("a row of the answer", encoded.len())?;
                Ok(encoded)
            };
            rows.cut(MOST_ARROW_BYTES, Batch::arrow_bytes).map(encode).collect()
        };
        self.compute_unless_quick(self.start.first, bytes, encode).await
    }
}
