//! Any aggregate over frames that may span many chunks, by merging states, which is exact.
//!
//! The edges of one chunk's frames cut all rows into a few stretches. Each gets a state, a whole chunk's being known. A frame is
//! then a run of those.

use baton_columns::{Column, Evaluator, Iteration, Selection};
use baton_functions::Grouping;
use baton_plan::{AggregateCall, Window, WindowCall, WindowFunction};
use datafusion_expr::WindowFrameUnits;

use super::Chunks;
use crate::{
    Result,
    aggregate::{Call, Cover, StateTree},
    lane::Downstream,
    window::frame::Frames,
};

pub(super) struct Totals<'a> {
    chunks: &'a Chunks<'a>,
    /// Never `DISTINCT`.
    call: AggregateCall,
    arguments: &'a Evaluator,
    /// Whether only the first row of each group of peers counts.
    counts_peers: bool,
    /// The state of each chunk.
    states: Vec<Column>,
}

/// Whether the call counts the distinct values that the window is ordered by, as a quantile of distinct values does.
pub(super) fn counts_peers(window: &Window, WindowCall { function, frame, .. }: &WindowCall) -> bool {
    let (WindowFunction::Aggregate(call), [key]) = (function, &window.order_by[..]) else { return false };
    let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    call.function.ignores_values()
        && call.arguments == [key.value.clone()]
        && (is_whole || frame.units != WindowFrameUnits::Rows)
}

impl<'a> Totals<'a> {
    pub fn new(
        chunks: &'a Chunks,
        call: &AggregateCall,
        arguments: &'a Evaluator,
        next: &mut Downstream,
    ) -> Result<Self> {
        let counts_peers = call.distinct && !call.function.ignores_duplicates();
        let call = AggregateCall { distinct: false, ..call.clone() };
        let totals = Self { chunks, call, arguments, counts_peers, states: Vec::new() };
        let count = chunks.blocks.len();
        let mut states = totals.groups(count);
        for chunk in 0..count {
            next.reserve(0)?;
            let grouping = Grouping::Ids(vec![chunk as u32; chunks.rows_of(chunk).len()]);
            states.update(&grouping, count, &totals.values(chunk, next.iteration)?)?;
        }
        Ok(Self { states: states.into_state()?, ..totals })
    }

    pub fn over(&self, frames: &Frames, iteration: &Iteration) -> Result<Column> {
        let mut edges = [&frames.starts[..], &frames.ends].concat();
        edges.sort_unstable();
        edges.dedup();
        let place = |edge: &u32| edges.partition_point(|other| other < edge) as u32;
        let (mut runs, mut run_of_row) = (Vec::new(), Vec::new());
        for run in frames.starts.iter().zip(&frames.ends).map(|(start, end)| place(start)..place(end)) {
            runs.extend(Some(run).filter(|run| runs.last() != Some(run)));
            run_of_row.push(runs.len() as u32 - 1);
        }
        let tree = StateTree::new(&self.call, self.stretches(&edges, iteration)?, self.chunks.spec.kernels)?;
        Ok(tree.merged(&Cover::new(&runs))?.into_results()?.take(&Selection::new(run_of_row)))
    }

    /// The state of the rows from each of the `edges` to the next. Those from the last on, and before the first, count as one.
    fn stretches(&self, edges: &[u32], iteration: &Iteration) -> Result<Vec<Column>> {
        let (chunks, count) = (self.chunks, edges.len());
        let (mut states, mut whole) = (self.groups(count), Vec::new());
        let stretch_of = |row: u32| (edges.partition_point(|&edge| edge <= row) + count - 1) as u32 % count as u32;
        for chunk in chunks.chunk_of(edges[0])..=chunks.chunk_of(edges[count - 1]) {
            let rows = chunks.rows_of(chunk);
            if rows.start >= edges[0] && stretch_of(rows.start) == stretch_of(rows.end - 1) {
                whole.push((stretch_of(rows.start), chunk as u32));
            } else {
                states.update(
                    &Grouping::Ids(rows.map(stretch_of).collect()),
                    count,
                    &self.values(chunk, iteration)?,
                )?;
            }
        }
        if !whole.is_empty() {
            let (ids, whole) = whole.into_iter().unzip();
            let whole = Selection::new(whole);
            states.merge(&Grouping::Ids(ids), count, &Vec::from_iter(self.states.iter().map(|it| it.take(&whole))))?;
        }
        states.into_state()
    }

    fn groups(&self, count: usize) -> Call {
        Call::new(&self.call, count, self.chunks.spec.kernels)
    }

    fn values(&self, chunk: usize, iteration: &Iteration) -> Result<Vec<Column>> {
        let mut values = self.chunks.evaluate(self.arguments, chunk, iteration)?;
        values.truncate(self.call.arguments.len());
        if self.counts_peers {
            let firsts = self.chunks.peers.slice(self.chunks.rows_of(chunk));
            values[0] = values[0].take(&Selection::with_nulls((0..firsts.len() as u32).collect(), Some(firsts.into())));
        }
        Ok(values)
    }
}
