//! Reads one split before the loop, through the cache: each column comes from memory, from the local disk, or else from
//! the source. What has not come from memory is kept once the split has been read to its end.
//!
//! A source gives the rows of a split in the same order each time, so columns of different reads line up. It need not
//! give them in the same batches.

use std::{collections::VecDeque, sync::Arc};

use arrow::datatypes::Schema;
use baton_columns::{BATCH_ROWS, Batch, Column};
use baton_connectors::Split;
use baton_plan::{EdgeId, Source, StageId};
use baton_protocol::explanation::{Amount, Scanned};
use bytes::Bytes;

use super::{Executor, lane::Feed, stage::read_split};
use crate::{
    memory::{Key, SpillBuffer, SplitKey, Stored},
    message::{Fault, Piece},
};

/// Batches of the source are joined only up to this size, and a larger one is not worth keeping.
const MOST_JOINED_BYTES: usize = 8 << 20;
const MOST_KEPT_BYTES: usize = 32 << 20;

/// One split that is being read.
struct Scan {
    executor: Arc<Executor>,
    stage: StageId,
    input: usize,
    /// In the order of the stage's source.
    columns: Vec<Scanning>,
    /// It gives the columns that are not cached.
    source: Option<std::iter::Peekable<Feed>>,
}

struct Scanning {
    /// Its position in the input.
    position: usize,
    key: Key,
    origin: Origin,
    /// What is left of it, if it is cached.
    rest: VecDeque<Column>,
    /// Its batches so far, for as long as it is to be kept.
    recorded: Option<Vec<Arc<SpillBuffer>>>,
    amount: Amount,
}

enum Origin {
    /// No operator that runs reads it, so NULLs stand in for it.
    Unread,
    Memory,
    /// The file, until it is decoded.
    Disk(Bytes),
    Source,
}

/// The rows of a split, for a lane that has left out the operators which lead only to `unwanted` edges.
pub(super) async fn open(executor: &Arc<Executor>, stage: StageId, piece: Piece, unwanted: &[EdgeId]) -> Feed {
    let (plan, cache) = (&executor.plan, &executor.memory.cache);
    let (Source::Inputs { columns: positions, checked, .. }, Piece::Split(input, split)) =
        (&plan.stages[stage].source, piece)
    else {
        return Box::new(std::iter::empty());
    };
    let (read, split_key) = (executor.program.read_without(stage, unwanted), SplitKey::of(plan, input, &split));
    let is_on = cache.columns.is_on() && executor.may_use_cache;
    let mut columns = Vec::new();
    for (at, &position) in positions.iter().enumerate() {
        let (key, mut rest) = (Key::column(plan, input, split_key, position), VecDeque::new());
        let origin = if !checked.contains(&position) && read.as_ref().is_some_and(|read| !read.contains(&at)) {
            Origin::Unread
        } else if !is_on {
            Origin::Source
        } else if let Some(parts) = cache.get(key) {
            let batches = parts[0].spill_buffers.iter().map(|buffer| buffer.batch().expect("a column is not spilled"));
            rest.extend(batches.map(|batch| batch.column(0).clone()));
            Origin::Memory
        } else {
            cache.files.read(key).await.map_or(Origin::Source, Origin::Disk)
        };
        let is_recorded = is_on && matches!(origin, Origin::Source | Origin::Disk(_));
        let recorded = is_recorded.then(Vec::new);
        columns.push(Scanning { position, key, origin, rest, recorded, amount: Amount::default() });
    }
    let scan = Scan { executor: executor.clone(), stage, input, columns, source: None };
    let has_files = scan.columns.iter().any(|column| matches!(column.origin, Origin::Disk(_)));
    let rows = move || {
        let mut scan = Some(scan.begin(split));
        std::iter::from_fn(move || match scan.as_mut()?.next_batch() {
            Ok(Some(batch)) => Some(Ok(batch)),
            Ok(None) => scan.take().and_then(|scan| scan.end().err()).map(Err),
            Err(fault) => scan.take().map(|_| Err(fault)),
        })
    };
    // Files are decoded on the lane's compute thread. Without any, a bucket is asked now, ahead of the lane's turn.
    if has_files { Box::new(std::iter::once_with(rows).flatten()) } else { Box::new(rows()) }
}

impl Scan {
    /// A file that fails its check is a miss.
    fn begin(mut self, split: Split) -> Self {
        for column in &mut self.columns {
            let Origin::Disk(file) = &mut column.origin else { continue };
            match self.executor.memory.cache.files.decode(column.key, &std::mem::take(file)) {
                Some(batches) => column.rest.extend(batches.iter().map(|batch| batch.column(0).clone())),
                None => column.origin = Origin::Source,
            }
        }
        let missing = self.columns.iter().filter(|column| matches!(column.origin, Origin::Source));
        let missing = Vec::from_iter(missing.map(|column| column.position));
        // Without any column, only the source can tell how many rows there are.
        if !missing.is_empty() || self.columns.iter().all(|column| matches!(column.origin, Origin::Unread)) {
            self.source = Some(read_split(&self.executor, Piece::Split(self.input, split), &missing).peekable());
        }
        self
    }

    fn next_batch(&mut self) -> Result<Option<Batch>, Fault> {
        let fresh = self.read_source()?;
        let cached = self.columns.iter().find_map(|column| column.rest.front()).filter(|_| self.source.is_none());
        let Some(rows) = fresh.as_ref().map(Batch::rows).or(cached.map(Column::rows)) else { return Ok(None) };
        let is_too_large = fresh.as_ref().is_some_and(|batch| batch.is_too_wide() || batch.bytes() > MOST_KEPT_BYTES);
        let mut fresh = fresh.iter().flat_map(Batch::columns).cloned();
        let (memory, schema) = (&self.executor.memory, &self.executor.plan.graph.inputs[self.input].schema);
        let mut columns = Vec::new();
        for column in &mut self.columns {
            let values = match column.origin {
                Origin::Unread => Some(Column::null(schema.field(column.position).data_type(), rows)),
                Origin::Memory | Origin::Disk(_) => take_rows(&mut column.rest, rows),
                Origin::Source => fresh.next(),
            };
            let Some(mut values) = values else { return Err(self.misaligned()) };
            if let Some(recorded) = &mut column.recorded {
                match (!is_too_large).then(|| memory.cache_column(&values)).flatten() {
                    Some((compact, spill_buffer)) => {
                        values = compact;
                        recorded.push(spill_buffer);
                    }
                    None => column.recorded = None,
                }
            }
            column.amount.values += rows as u64;
            column.amount.bytes += values.bytes() as u64;
            columns.push(values);
        }
        Ok(Some(Batch::new(columns, rows)))
    }

    /// What is to be kept is joined into batches as large as a prepared table's, which can then share them.
    fn read_source(&mut self) -> Result<Option<Batch>, Fault> {
        let Some(source) = &mut self.source else { return Ok(None) };
        let Some(first) = source.next().transpose()? else { return Ok(None) };
        if self.columns.iter().all(|column| column.recorded.is_none() && column.rest.is_empty()) {
            return Ok(Some(first));
        }
        let (mut rows, mut bytes, mut batches) = (first.rows(), first.bytes(), vec![first]);
        while rows < BATCH_ROWS
            && bytes < MOST_JOINED_BYTES / 2
            && !batches[0].is_too_wide()
            && let Some(Ok(next)) = source.next_if(|next| {
                next.as_ref().is_ok_and(|next| {
                    rows + next.rows() <= BATCH_ROWS && bytes + next.bytes() <= MOST_JOINED_BYTES && !next.is_too_wide()
                })
            })
        {
            (rows, bytes) = (rows + next.rows(), bytes + next.bytes());
            batches.push(next);
        }
        Ok(if batches.len() == 1 { batches.pop() } else { Some(Batch::concat(&batches)) })
    }

    fn end(self) -> Result<(), Fault> {
        if self.columns.iter().any(|column| !column.rest.is_empty()) {
            return Err(self.misaligned());
        }
        let (cache, schema) = (&self.executor.memory.cache, &self.executor.plan.graph.inputs[self.input].schema);
        let mut scanned = Scanned::default();
        for Scanning { position, key, origin, recorded, amount, .. } in self.columns {
            let total = match origin {
                Origin::Unread => continue,
                Origin::Memory => &mut scanned.memory,
                Origin::Disk(_) => &mut scanned.disk,
                Origin::Source => &mut scanned.source,
            };
            total.add(&Amount { columns: 1, ..amount });
            if let Some(recorded) = recorded {
                let schema = Arc::new(Schema::new([schema.fields()[position].clone()]));
                cache.keep(key, vec![Stored::new(schema, recorded)]);
            }
        }
        cache.columns.count(&scanned);
        self.executor.meter.add_scan(self.stage, &scanned);
        Ok(())
    }

    /// Pinned contents cannot give this. But if a store has broken its word, the next epoch must not meet it again.
    fn misaligned(&self) -> Fault {
        self.columns.iter().for_each(|column| self.executor.memory.cache.discard(column.key));
        Fault::garbled("the cached columns of a split have other rows than the source")
    }
}

/// The next rows of a column, if it has so many. Mostly they are its next batch.
fn take_rows(rest: &mut VecDeque<Column>, rows: usize) -> Option<Column> {
    let (mut pieces, mut lacking) = (Vec::new(), rows);
    while lacking > 0 {
        let next = rest.pop_front()?;
        let taken = next.rows().min(lacking);
        if taken < next.rows() {
            rest.push_front(next.slice(taken, next.rows() - taken));
        }
        pieces.push(next.slice(0, taken));
        lacking -= taken;
    }
    if pieces.len() == 1 { pieces.pop() } else { Some(Column::concat(&pieces)) }
}

#[test]
fn columns_line_up_whatever_their_batches() {
    let batch = |values: &[f64]| Column::from_floats(values.to_vec(), None);
    let mut rest = VecDeque::from([batch(&[0.0, 1.0, 2.0]), batch(&[3.0]), batch(&[4.0, 5.0])]);
    let mut take = |rows| take_rows(&mut rest, rows).map(|column| column.floats().unwrap().to_vec());
    assert_eq!([take(2), take(3), take(2)], [Some(vec![0.0, 1.0]), Some(vec![2.0, 3.0, 4.0]), None]);
}
