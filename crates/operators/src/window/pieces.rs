//! Holds a window's rows, and gives them back a few whole partitions at a time, so that the many passes over them stay
//! in the cache.

use arrow::datatypes::DataType;
use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Ints, Iteration, Kernels, Selection, simd};

use super::layout::look_up;
use crate::{
    Result,
    keys::{Id, KeyTable},
    order::{Buckets, changes_if_sorted},
};

/// A piece has at most so many rows, unless it is one partition.
const PIECE_ROWS: usize = BATCH_ROWS / 2;
/// Wide rows fill a piece sooner, as its rows are copied. No more than this is dealt out at a time either.
const PIECE_BYTES: usize = 16 << 20;
/// Rows are dealt out only when each piece will get about this many, because every slice has a fixed cost.
const SLICE_ROWS: usize = 512;

pub(super) struct Held {
    partitions: KeyTable,
    /// Materialised. The last column of each has the ids of the partitions.
    batches: Vec<Batch>,
    /// Whether each partition's rows have come together, as from a clustered table.
    is_clustered: bool,
    rows: usize,
    bytes: usize,
    kernels: Kernels,
}

/// Whole partitions, in any order.
pub(super) struct Piece {
    pub rows: Batch,
    /// For each row, the number of its partition, which is less than `partitions`.
    pub ids: Vec<Id>,
    pub partitions: usize,
}

impl Held {
    pub fn new<'a>(key_types: impl IntoIterator<Item = &'a DataType>, kernels: Kernels) -> Self {
        let partitions = KeyTable::new(key_types, kernels);
        Self { partitions, batches: Vec::new(), is_clustered: true, rows: 0, bytes: 0, kernels }
    }

    /// `key` gives each row's partition.
    pub fn add(&mut self, batch: &Batch, key: &[Column]) -> Result<()> {
        let known = self.partitions.len();
        let ids = self.partitions.insert(key, batch.rows())?;
        self.is_clustered &= ids[0] as usize + 1 >= known && ids.is_sorted();
        let ids = Ints::new(simd::map(&ids, |id| id as i32)).narrowed();
        let ids = Column::from_ints(DataType::Int32, ids, None);
        let batch = Batch::new([batch.materialise().columns(), &[ids]].concat(), batch.rows());
        self.rows += batch.rows();
        self.bytes += batch.bytes();
        self.batches.push(batch);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    pub fn is_worth_a_piece(&self) -> bool {
        self.rows >= PIECE_ROWS / 4
    }

    /// What it takes to sort them, should all be one partition.
    pub fn sorting_bytes(&self) -> usize {
        2 * self.bytes + 32 * self.rows
    }

    /// The rows as they came.
    pub fn into_batches(self) -> impl Iterator<Item = Batch> {
        self.batches.into_iter().map(|batch| without_ids(&batch))
    }

    /// The same; the partition of each row, one batch after the other; and how many there are.
    pub fn numbered(&self) -> (Vec<Batch>, Vec<Id>, usize) {
        let mut ids = Vec::with_capacity(self.rows);
        self.batches.iter().for_each(|batch| ids.extend(ids_of(batch).to_buffer::<i32>().iter().map(|&id| id as Id)));
        (self.batches.iter().map(without_ids).collect(), ids, self.partitions.len())
    }

    /// Gives every row to `take`, once.
    pub fn into_pieces(self, mut take: impl FnMut(Piece) -> Result<()>) -> Result<()> {
        let Self { partitions, batches, is_clustered, rows, bytes, kernels } = self;
        let piece_rows = (PIECE_BYTES / (bytes / rows.max(1)).max(1)).clamp(1, PIECE_ROWS);
        let count = partitions.len();
        drop(partitions);
        let pieces = match () {
            () if rows <= piece_rows || (is_clustered && batches.len() == 1) || kernels == Kernels::Plain => {
                vec![batches]
            }
            () if is_clustered => cut(batches),
            () => deal(batches, count, piece_rows),
        };
        pieces.into_iter().filter(|parts| !parts.is_empty()).try_for_each(|parts| take(Piece::of(parts)))
    }
}

impl Piece {
    fn of(parts: Vec<Batch>) -> Self {
        let all = if let [only] = &parts[..] { only.clone() } else { Batch::concat(&parts) };
        drop(parts);
        let ids = ids_of(&all).narrowed();
        let (first, partitions) = (ids.min() as i32, (ids.max() - ids.min()) as usize + 1);
        let rows = Batch::new(all.columns()[..all.columns().len() - 1].to_vec(), all.rows());
        Self { rows, ids: simd::map(&ids.to_buffer::<i32>(), move |id| (id - first) as Id), partitions }
    }

    /// These rows, if they are enough for a piece, and ascend by the key of their partitions.
    pub fn if_sorted(rows: &Batch, key: &[Column]) -> Option<Self> {
        let begins = (rows.rows() >= PIECE_ROWS / 4).then(|| changes_if_sorted(key, rows.rows()))??;
        let ids = simd::run_numbers(&begins.slice(1, rows.rows() - 1));
        Some(Self { rows: rows.clone(), partitions: ids[ids.len() - 1] as usize + 1, ids })
    }

    pub fn can_be_halved(&self) -> bool {
        self.partitions > 1
    }

    /// Its earlier partitions, and its later ones. Both have rows, as the first and the last number are in use.
    pub fn into_halves(self) -> [Self; 2] {
        let middle = (self.partitions / 2) as Id;
        let is_early = simd::bits(&self.ids, move |id| id < middle);
        [is_early.clone(), !&is_early].map(|mask| {
            let ids = Vec::from_iter(mask.set_indices().map(|row| self.ids[row]));
            let (first, last) = ids.iter().fold((Id::MAX, 0), |(first, last), &id| (first.min(id), last.max(id)));
            let partitions = (last - first) as usize + 1;
            Self { rows: self.rows.filter(&mask), ids: simd::map(&ids, move |id| id - first), partitions }
        })
    }

    /// The values of `rows`, which are its own in some order. Only a single partition gets room for wide ones.
    pub fn evaluate(&self, values: &Evaluator, rows: &Batch, iteration: &Iteration) -> Result<Vec<Column>> {
        if self.can_be_halved() {
            values.evaluate_unless_wide(rows, iteration)
        } else {
            values.evaluate(rows, iteration)
        }
    }
}

fn without_ids(batch: &Batch) -> Batch {
    batch.project(&Vec::from_iter(0..batch.columns().len() - 1))
}

fn ids_of(batch: &Batch) -> &Ints {
    batch.columns().last().and_then(Column::ints).expect("the ids come last")
}

/// The parts of each piece, from batches whose ids ascend. Each batch is cut where its last partition begins.
fn cut(batches: Vec<Batch>) -> Vec<Vec<Batch>> {
    let mut pieces = vec![Vec::new()];
    let mut open_id = 0;
    for batch in batches {
        let ids = ids_of(&batch).to_buffer::<i32>();
        let last_id = ids[ids.len() - 1];
        let start = ids.partition_point(|&id| id < last_id);
        if last_id != open_id {
            pieces.last_mut().expect("there is a first").extend((start > 0).then(|| batch.slice(0, start)));
            pieces.push(Vec::new());
        }
        pieces.last_mut().expect("there is a first").push(batch.slice(start, batch.rows() - start));
        open_id = last_id;
    }
    pieces
}

/// The parts of each piece, from rows in any order. A few batches at a time are sorted by piece, within the cache.
fn deal(batches: Vec<Batch>, partitions: usize, most_rows: usize) -> Vec<Vec<Batch>> {
    let piece_of = assign_pieces(&batches, partitions, most_rows);
    let count = piece_of[partitions - 1] as usize + 1;
    if count == 1 {
        return vec![batches];
    }
    let (mut pieces, mut waiting) = (vec![Vec::new(); count], Vec::new());
    let (mut waiting_rows, mut waiting_bytes) = (0, 0);
    let mut batches = batches.into_iter();
    while let Some(batch) = batches.next() {
        waiting_rows += batch.rows();
        waiting_bytes += batch.bytes();
        waiting.push(batch);
        if waiting_rows < SLICE_ROWS * count && waiting_bytes < PIECE_BYTES && batches.len() > 0 {
            continue;
        }
        let all = Batch::concat(&std::mem::take(&mut waiting));
        let ids = simd::map(&ids_of(&all).to_buffer::<i32>(), |id| id as Id);
        let Buckets { rows, starts } = Buckets::new(&look_up(&piece_of, &ids), count);
        let sorted = all.take(&Selection::new(rows)).materialise();
        for (piece, ends) in pieces.iter_mut().zip(starts.windows(2)).filter(|(_, ends)| ends[0] < ends[1]) {
            piece.push(sorted.slice(ends[0] as usize, (ends[1] - ends[0]) as usize));
        }
        (waiting_rows, waiting_bytes) = (0, 0);
    }
    pieces
}

/// The piece of each partition. They ascend.
fn assign_pieces(batches: &[Batch], partitions: usize, most_rows: usize) -> Vec<u32> {
    let mut sizes = vec![0u32; partitions];
    batches.iter().for_each(|batch| ids_of(batch).to_buffer::<i32>().iter().for_each(|&id| sizes[id as usize] += 1));
    let (mut piece, mut piece_rows) = (0, 0);
    for size in &mut sizes {
        if piece_rows > 0 && piece_rows + *size as usize > most_rows {
            (piece, piece_rows) = (piece + 1, 0);
        }
        piece_rows += std::mem::replace(size, piece) as usize;
    }
    sizes
}
