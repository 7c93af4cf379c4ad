//! Any aggregate over frames that may span many chunks, by merging states, which is exact.
//!
//! The edges of one chunk's frames cut all rows into a few stretches. Each gets a state, a whole chunk's being known. A frame is
//! then a run of those, and is put together from the nodes of a binary tree over them.

use baton_columns::{Column, Evaluator, Iteration, Selection};
use baton_functions::Grouping;
use baton_plan::{AggregateCall, Window, WindowCall, WindowFunction};
use datafusion_expr::WindowFrameUnits;

use super::Chunks;
use crate::{Result, aggregate::Call, lane::Downstream, window::frame::Frames};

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
        for run in frames.starts.iter().map(place).zip(frames.ends.iter().map(place)) {
            runs.extend(Some(run).filter(|run| runs.last() != Some(run)));
            run_of_row.push(runs.len() as u32 - 1);
        }
        let (mut results, mut nodes) = (self.groups(runs.len()), self.stretches(&edges, iteration)?);
        loop {
            let mut ends = Vec::new();
            for ((start, end), run) in runs.iter_mut().zip(0..).filter(|((start, end), _)| start < end) {
                ends.extend([(*start % 2 == 1).then_some((run, *start)), (*end % 2 == 1).then(|| (run, *end - 1))]);
                (*start, *end) = (start.div_ceil(2), *end / 2);
            }
            merge(&mut results, runs.len(), ends.into_iter().flatten(), &nodes)?;
            if runs.iter().all(|(start, end)| start >= end) {
                return Ok(results.into_results()?.take(&Selection::new(run_of_row)));
            }
            let count = nodes[0].rows().div_ceil(2);
            let mut parents = self.groups(count);
            merge(&mut parents, count, (0..nodes[0].rows() as u32).map(|node| (node / 2, node)), &nodes)?;
            nodes = parents.into_state()?;
        }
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
        merge(&mut states, count, whole.into_iter(), &self.states)?;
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

/// Adds to some of so many `groups` one of the `states` each.
fn merge(call: &mut Call, groups: usize, pairs: impl Iterator<Item = (u32, u32)>, states: &[Column]) -> Result<()> {
    let (ids, rows): (Vec<_>, Vec<_>) = pairs.unzip();
    if ids.is_empty() {
        return Ok(());
    }
    let rows = Selection::new(rows);
    call.merge(&Grouping::Ids(ids), groups, &Vec::from_iter(states.iter().map(|column| column.take(&rows))))
}
