//! Holds a window's rows, and gives them back a few whole partitions at a time, so that the many passes over them stay
//! in the cache.

use arrow::datatypes::DataType;
use baton_columns::{BATCH_ROWS, Batch, Column, Ints, Kernels, Selection, simd};

use super::layout::look_up;
use crate::{
    Result,
    keys::{Id, KeyTable},
    order::Buckets,
};

/// A piece has at most so many rows, unless it is one partition.
const PIECE_ROWS: usize = BATCH_ROWS / 2;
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

    pub fn is_worth_a_piece(&self) -> bool {
        self.rows >= PIECE_ROWS / 4
    }

    /// What it takes to sort them, should all be one partition.
    pub fn sorting_bytes(&self) -> usize {
        2 * self.bytes + 32 * self.rows
    }

    /// Gives every row to `take`, once.
    pub fn into_pieces(self, mut take: impl FnMut(Piece) -> Result<()>) -> Result<()> {
        let Self { partitions, batches, is_clustered, rows, kernels, .. } = self;
        let count = partitions.len();
        drop(partitions);
        let pieces = match () {
            () if rows <= PIECE_ROWS || (is_clustered && batches.len() == 1) || kernels == Kernels::Plain => {
                vec![batches]
            }
            () if is_clustered => cut(batches),
            () => deal(batches, count),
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
fn deal(batches: Vec<Batch>, partitions: usize) -> Vec<Vec<Batch>> {
    let piece_of = assign_pieces(&batches, partitions);
    let count = piece_of[partitions - 1] as usize + 1;
    if count == 1 {
        return vec![batches];
    }
    let (mut pieces, mut waiting, mut waiting_rows) = (vec![Vec::new(); count], Vec::new(), 0);
    let mut batches = batches.into_iter();
    while let Some(batch) = batches.next() {
        waiting_rows += batch.rows();
        waiting.push(batch);
        if waiting_rows < SLICE_ROWS * count && batches.len() > 0 {
            continue;
        }
        let all = Batch::concat(&std::mem::take(&mut waiting));
        let ids = simd::map(&ids_of(&all).to_buffer::<i32>(), |id| id as Id);
        let Buckets { rows, starts } = Buckets::new(&look_up(&piece_of, &ids), count);
        let sorted = all.take(&Selection::new(rows)).materialise();
        for (piece, ends) in pieces.iter_mut().zip(starts.windows(2)).filter(|(_, ends)| ends[0] < ends[1]) {
            piece.push(sorted.slice(ends[0] as usize, (ends[1] - ends[0]) as usize));
        }
        waiting_rows = 0;
    }
    pieces
}

/// The piece of each partition. They ascend.
fn assign_pieces(batches: &[Batch], partitions: usize) -> Vec<u32> {
    let mut sizes = vec![0u32; partitions];
    batches.iter().for_each(|batch| ids_of(batch).to_buffer::<i32>().iter().for_each(|&id| sizes[id as usize] += 1));
    let (mut piece, mut piece_rows) = (0, 0);
    for size in &mut sizes {
        if piece_rows > 0 && piece_rows + *size as usize > PIECE_ROWS {
            (piece, piece_rows) = (piece + 1, 0);
        }
        piece_rows += std::mem::replace(size, piece) as usize;
    }
    sizes
}
