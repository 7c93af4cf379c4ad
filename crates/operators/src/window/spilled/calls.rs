//! One call of a spilled window, a chunk at a time. Rows are numbered among all chunks.

use std::ops::Range;

use arrow::{array::BooleanBufferBuilder, datatypes::DataType};
use baton_columns::{Column, Evaluator, Ints, Iteration, Selection};
use baton_plan::{WindowCall, WindowFunction};
use datafusion_expr::{WindowFrameBound, WindowFrameUnits};

use super::{Chunks, aggregate::Totals, marks::Marks};
use crate::{
    Result,
    lane::Downstream,
    window::{
        frame::{self, Frames, Side},
        layout::{Layout, zip},
        typed,
    },
};

pub(super) struct Call<'a> {
    chunks: &'a Chunks<'a>,
    call: &'a WindowCall,
    arguments: &'a Evaluator,
    /// With `IGNORE NULLS`, the rows that have a value.
    valid: Option<Marks>,
    totals: Option<Totals<'a>>,
    /// For each side of a `RANGE` frame, the chunk that had the latest edge.
    latest: [usize; 2],
}

impl<'a> Call<'a> {
    pub fn new(
        chunks: &'a Chunks,
        call: &'a WindowCall,
        arguments: &'a Evaluator,
        next: &mut Downstream,
    ) -> Result<Self> {
        use WindowFunction::*;
        let mut new = Self { chunks, call, arguments, valid: None, totals: None, latest: [0; 2] };
        match &call.function {
            Shift { ignores_nulls: true, .. } | NthValue { ignores_nulls: true, .. } => {
                let mut valid = BooleanBufferBuilder::new(0);
                for chunk in 0..chunks.blocks.len() {
                    next.reserve(0)?;
                    let values = chunks.evaluate(arguments, chunk, next.iteration)?.remove(0);
                    match values.nulls() {
                        Some(nulls) => valid.append_buffer(nulls.inner()),
                        None => valid.append_n(values.rows(), true),
                    }
                }
                new.valid = Some(Marks::new(valid));
            }
            Aggregate(of) | Guarded { call: of, .. } => new.totals = Some(Totals::new(chunks, of, arguments, next)?),
            _ => {}
        }
        Ok(new)
    }

    /// It is asked for each chunk in turn.
    pub fn results(&mut self, chunk: usize, iteration: &Iteration) -> Result<Column> {
        use WindowFunction::*;
        let (chunks, rows) = (self.chunks, self.chunks.rows_of(chunk));
        let [firsts, ends] = [0, 1].map(|steps| chunks.partitions.bounds(rows.clone(), steps));
        let own = Vec::from_iter(rows.clone().map(i64::from));
        let ahead_of = |edges: &[i64]| zip(edges, &firsts, |edge, first| edge - first);
        let (peers, sizes) = (|steps| ahead_of(&chunks.peers.bounds(rows.clone(), steps)), ahead_of(&ends));
        let counted = |ahead: Vec<i64>| {
            Column::from_ints(DataType::Int64, Ints::new(Vec::from_iter(ahead.into_iter().map(|it| it + 1))), None)
        };
        let results = match &self.call.function {
            RowNumber => counted(ahead_of(&own)),
            Rank => counted(peers(0)),
            DenseRank => {
                counted(zip(&own, &firsts, |row, first| chunks.peers.before(row + 1) - chunks.peers.before(first + 1)))
            }
            PercentRank => {
                Column::from_floats(zip(&peers(0), &sizes, |ahead, size| ahead as f64 / (size - 1).max(1) as f64), None)
            }
            CumeDist => Column::from_floats(zip(&peers(1), &sizes, |through, size| through as f64 / size as f64), None),
            Ntile(tiles) => counted(zip(&ahead_of(&own), &sizes, |ahead, size| {
                let tiles = (*tiles).clamp(1, size as u64) as i64;
                let (small, large_tiles) = (size / tiles, size % tiles);
                (ahead / (small + 1)).max((ahead - large_tiles) / small)
            })),
            Shift { offset, .. } => {
                let sources = (0..own.len()).map(|at| self.step(own[at], *offset, firsts[at]..ends[at]));
                let defaults = chunks.evaluate(self.arguments, chunk, iteration)?.remove(1);
                self.pick(&Vec::from_iter(sources), defaults, iteration)?
            }
            NthValue { position, value, .. } => {
                let frames = self.frames(chunk, [&firsts, &ends])?;
                let sources = frames.starts.iter().zip(&frames.ends).map(|(&start, &end)| {
                    let frame = i64::from(start)..i64::from(end);
                    self.step(if *position > 0 { frame.start - 1 } else { frame.end }, *position, frame)
                });
                self.pick(&Vec::from_iter(sources), Column::null(&value.data_type, own.len()), iteration)?
            }
            function => {
                let mut frames = self.frames(chunk, [&firsts, &ends])?;
                if let Guarded { least_rows, .. } = function {
                    let condition = chunks.evaluate(self.arguments, chunk, iteration)?.pop().expect("it comes last");
                    frames = frames.guarded(*least_rows, &condition.true_rows());
                }
                self.totals.as_ref().expect("it is an aggregate").over(&frames, iteration)?
            }
        };
        typed(results, self.call)
    }

    /// The row that is `count` steps from another, if it is `within` these.
    fn step(&self, from: i64, count: i64, within: Range<i64>) -> Option<u32> {
        let count = count.clamp(-i64::from(u32::MAX), u32::MAX.into());
        let row = match &self.valid {
            Some(valid) if count > 0 => valid.row_of(valid.before(from + 1) - 1 + count),
            Some(valid) if count < 0 => valid.row_of(valid.before(from) + count),
            _ => from + count,
        };
        within.contains(&row).then_some(row as u32)
    }

    /// The first argument of each of these rows, and the default in that place where there is none.
    fn pick(&self, sources: &[Option<u32>], defaults: Column, iteration: &Iteration) -> Result<Column> {
        let mut known = Vec::from_iter(sources.iter().flatten().copied());
        let mut places = sources.len() as u32..;
        let positions = sources.iter().zip(0..).map(|(source, own)| source.and_then(|_| places.next()).unwrap_or(own));
        let mut parts = vec![defaults];
        while let Some(&first) = known.first() {
            let chunk = self.chunks.chunk_of(first);
            let rows = self.chunks.rows_of(chunk);
            let here = known.drain(..known.iter().position(|row| !rows.contains(row)).unwrap_or(known.len()));
            let here = Selection::new(here.map(|row| row - rows.start).collect());
            parts.push(self.chunks.evaluate(self.arguments, chunk, iteration)?[0].take(&here).compact());
        }
        Ok(Column::concat(&parts).take(&Selection::new(positions.collect())))
    }

    /// `partitions` are the first and the end of each row's.
    fn frames(&mut self, chunk: usize, partitions: [&[i64]; 2]) -> Result<Frames> {
        let (frame, rows) = (&self.call.frame, self.chunks.rows_of(chunk));
        let mut edges = |bound: &WindowFrameBound, side: Side| {
            let Some(steps) = frame::steps(frame.units, bound)? else { return self.measured(chunk, bound, side) };
            let edges = match frame.units {
                WindowFrameUnits::Rows => rows.clone().map(|row| i64::from(row) + steps + side as i64).collect(),
                _ => self.chunks.peers.bounds(rows.clone(), steps + side as i64),
            };
            Ok((0..edges.len()).map(|at| edges[at].clamp(partitions[0][at], partitions[1][at]) as u32).collect())
        };
        let (starts, ends) = (edges(&frame.start_bound, Side::Start)?, edges(&frame.end_bound, Side::End)?);
        Ok(Frames { ends: zip(&ends, &starts, u32::max), starts })
    }

    /// The edges of a `RANGE` frame with an offset. They are looked for from the chunk that had the latest.
    fn measured(&mut self, chunk: usize, bound: &WindowFrameBound, side: Side) -> Result<Vec<u32>> {
        let (chunks, mut other) = (self.chunks, self.latest[side as usize]);
        let mut before = self.rows_before_edges(chunk, other, bound, side)?;
        // Adding months to a time can overtake an earlier one.
        while other > 0 && before.contains(&0) {
            other -= 1;
            before = self.rows_before_edges(chunk, other, bound, side)?;
        }
        let mut edges = vec![chunks.starts[other]; before.len()];
        loop {
            edges = zip(&edges, &before, |edge, more| edge + more);
            if other + 1 == chunks.blocks.len() || !before.contains(&(chunks.rows_of(other).len() as u32)) {
                self.latest[side as usize] = other;
                return Ok(edges);
            }
            other += 1;
            before = self.rows_before_edges(chunk, other, bound, side)?;
        }
    }

    /// For each row of `chunk`, how many of the `other` come before its edge. That shows with the two side by side.
    fn rows_before_edges(&self, chunk: usize, other: usize, bound: &WindowFrameBound, side: Side) -> Result<Vec<u32>> {
        let Chunks { spec, width, partitions, peers, .. } = self.chunks;
        let both = if chunk == other { vec![chunk] } else { vec![chunk.min(other), chunk.max(other)] };
        let rows = Vec::from_iter(both.iter().map(|&chunk| self.chunks.rows_of(chunk)));
        let changes = |marks: &Marks| {
            let mut changes = BooleanBufferBuilder::new(0);
            changes.append_buffer(&marks.slice(rows[0].start + 1..rows[0].end));
            if let [first, second] = &rows[..] {
                changes.append(marks.before(i64::from(second.start) + 1) > marks.before(first.end.into()));
                changes.append_buffer(&marks.slice(second.start + 1..second.end));
            }
            changes.finish()
        };
        let key = |&chunk: &usize| Ok(self.chunks.load(chunk)?.column(width + spec.window.partition_by.len()).clone());
        let key = spec.range_key(&Column::concat(&both.iter().map(key).collect::<Result<Vec<_>>>()?))?;
        let edges = frame::measured(&key, bound, side, &Layout::new(changes(partitions), changes(peers)))?;
        let place = |of: usize| if of == both[0] { 0 } else { rows[0].len() };
        let (first, count) = (place(other) as u32, self.chunks.rows_of(other).len() as u32);
        let own = &edges[place(chunk)..][..self.chunks.rows_of(chunk).len()];
        Ok(own.iter().map(|edge| edge.saturating_sub(first).min(count)).collect())
    }
}
