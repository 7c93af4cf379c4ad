//! A window whose rows do not fit in memory, as when one partition has a large part of all. See journal/hot-keys.md.
//!
//! The rows are sorted and spilled in **chunks**. Only where partitions and peers begin stays in memory, as two bits a row. Each
//! chunk's frames are then found as numbers among all rows, and its results are made from the few chunks that have their edges.

mod aggregate;
mod calls;
mod marks;

use std::{cell::RefCell, ops::Range, sync::Arc};

use arrow::array::BooleanBufferBuilder;
use baton_columns::{Batch, Column, Evaluator, Iteration};
use baton_plan::{EvalError, WindowFunction};

use self::{calls::Call, marks::Marks};
use super::WindowSpec;
use crate::{
    Block, Result, Spill,
    lane::Downstream,
    order::{Direction, ExternalSort, Presorted, splitting_zeros},
};

const MOST_CHUNK_ROWS: usize = 16 << 10;
/// A chunk takes at most this part of the operator's room.
const CHUNK_PART: usize = 32;
/// A chunk itself, and those with the two edges of its frames.
const LOADED_CHUNKS: usize = 5;

/// The rows so far, each followed by the keys of its partition and of its order.
pub(super) struct Spilled {
    sort: ExternalSort,
    spill: Arc<dyn Spill>,
    width: usize,
}

/// All rows in order.
struct Chunks<'a> {
    spec: &'a WindowSpec,
    width: usize,
    blocks: Vec<Box<dyn Block>>,
    /// The first row of each, and then the number of rows.
    starts: Vec<u32>,
    partitions: Marks,
    peers: Marks,
    /// The latest last.
    loaded: RefCell<Vec<(usize, Batch)>>,
}

impl WindowSpec {
    /// The others must see all of a frame's values at once. A window that is not cut into range buckets has no `Continued`.
    pub(super) fn can_spill(&self) -> bool {
        self.window.calls.iter().all(|call| match &call.function {
            WindowFunction::Aggregate(of) | WindowFunction::Guarded { call: of, .. } => {
                !of.distinct || of.function.ignores_duplicates() || aggregate::counts_peers(&self.window, call)
            }
            function => !matches!(function, WindowFunction::Continued { .. }),
        })
    }

    /// For rows of this `width`, with their keys after them: what orders the partitions, the peers, and the rows among those.
    fn keys(&self, width: usize) -> [Vec<(usize, Direction)>; 3] {
        let window = &self.window;
        let ties = window.tie_breakers.iter().map(|&at| (at, Direction::ASCENDING));
        [
            (width..).zip(window.partition_by.iter().map(|_| Direction::ASCENDING)).collect(),
            (width + window.partition_by.len()..).zip(window.order_by.iter().map(Direction::of)).collect(),
            ties.collect(),
        ]
    }
}

impl Spilled {
    /// Adds rows to `spilled`, which it makes if they are the first.
    pub fn add(spilled: &mut Option<Self>, spec: &WindowSpec, rows: &Batch, next: &Downstream) -> Result<()> {
        spec.keys.each_piece(rows, next.iteration, |rows, key| {
            let (width, rows) =
                (rows.columns().len(), Batch::new([rows.columns(), key.columns()].concat(), key.rows()));
            let new = || {
                let (keys, spill) =
                    (spec.keys(width).concat(), next.spill().expect("the lane has found no room").clone());
                let keys = splitting_zeros(keys.clone(), keys.iter().map(|key| key.0), &rows);
                Self { sort: ExternalSort::new(keys, spill.clone(), spec.kernels), spill, width }
            };
            spilled.get_or_insert_with(new).sort.add(rows)
        })
    }

    pub fn held_bytes(&self) -> usize {
        self.sort.held_bytes()
    }

    pub fn finish(self, spec: &WindowSpec, next: &mut Downstream) -> Result<()> {
        let chunks = self.into_chunks(spec, next)?;
        let calls = spec.window.calls.iter().zip(&spec.arguments);
        let calls = calls.map(|(call, arguments)| Call::new(&chunks, call, arguments, next));
        let mut calls = calls.collect::<Result<Vec<_>>>()?;
        for chunk in 0..chunks.blocks.len() {
            let rows = chunks.load(chunk)?;
            let mut columns = rows.columns()[..chunks.width].to_vec();
            for call in &mut calls {
                columns.push(call.results(chunk, next.iteration)?);
            }
            next.emit(Batch::new(columns, rows.rows()))?;
        }
        Ok(())
    }

    fn into_chunks<'a>(self, spec: &'a WindowSpec, next: &mut Downstream) -> Result<Chunks<'a>> {
        let Self { sort, spill, width } = self;
        let (mut blocks, mut starts, mut last) = (Vec::new(), vec![0u32], None);
        let mut marks = [(); 2].map(|()| BooleanBufferBuilder::new(0));
        marks.iter_mut().for_each(|marks| marks.append(true));
        sort.finish(|sorted| {
            let row_bytes = sorted.bytes().div_ceil(sorted.rows()).max(1);
            for rows in sorted.cut((spill.room_bytes() / CHUNK_PART / row_bytes).clamp(1, MOST_CHUNK_ROWS), Batch::rows)
            {
                next.reserve(0)?;
                let (rows, too_many) = (rows.compact(), || EvalError::NoRoom("its window has too many rows".into()));
                let with_last = last.replace(rows.slice(rows.rows() - 1, 1)).into_iter().chain([rows.clone()]);
                spec.mark(&Batch::concat(&Vec::from_iter(with_last)), width, &mut marks)?;
                starts.push(starts[blocks.len()].checked_add(rows.rows() as u32).ok_or_else(too_many)?);
                blocks.push(spill.put(rows)?);
            }
            Ok(())
        })?;
        let [partitions, peers] = marks.map(Marks::new);
        Ok(Chunks { spec, width, blocks, starts, partitions, peers, loaded: RefCell::default() })
    }
}

impl WindowSpec {
    /// For each of some sorted `rows` but the first, appends whether it begins a partition, and a group of peers.
    fn mark(&self, rows: &Batch, width: usize, marks: &mut [BooleanBufferBuilder; 2]) -> Result<()> {
        let mut order = Presorted::by_ids(&vec![0; rows.rows()], 1, self.kernels);
        for (at, keys) in self.keys(width).into_iter().enumerate().take(2 + usize::from(self.window.pruned.is_some())) {
            order.refine(keys.into_iter().map(|(at, direction)| (rows.column(at).clone(), direction)))?;
            marks.get_mut(at).into_iter().for_each(|marks| marks.append_buffer(&order.changes()));
        }
        match &self.window.pruned {
            Some(column) if self.breaks_ties() && order.has_ties() => Err(EvalError::UnbrokenTie(column.clone())),
            _ => Ok(()),
        }
    }
}

impl Chunks<'_> {
    fn rows_of(&self, chunk: usize) -> Range<u32> {
        self.starts[chunk]..self.starts[chunk + 1]
    }

    /// The last chunk for a row past the end.
    fn chunk_of(&self, row: u32) -> usize {
        self.starts.partition_point(|&start| start <= row).min(self.blocks.len()) - 1
    }

    fn load(&self, chunk: usize) -> Result<Batch> {
        let mut loaded = self.loaded.borrow_mut();
        let known = loaded.iter().position(|(known, _)| *known == chunk).map(|at| loaded.remove(at).1);
        let rows = known.map_or_else(|| self.blocks[chunk].load(), Ok)?;
        if loaded.len() == LOADED_CHUNKS {
            loaded.remove(0);
        }
        loaded.push((chunk, rows.clone()));
        Ok(rows)
    }

    fn evaluate(&self, values: &Evaluator, chunk: usize, iteration: &Iteration) -> Result<Vec<Column>> {
        values.evaluate(&self.load(chunk)?, iteration)
    }
}
