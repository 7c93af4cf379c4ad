//! One pass over a stage's rows with a box: it aggregates the rows that are settled, and keeps the others.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use arrow::buffer::BooleanBuffer;
use baton_columns::{BATCH_ROWS, Batch, Mask};
use baton_sandbox::check_memory;

use super::proof::{Premises, Proof, Rankings};
use crate::{OperatorStats, Result, aggregate::PartialGroups, long_batches};

/// An aggregate's settled groups are merged in every version, so it may have at most one for so many rows.
const ROWS_PER_GROUP: usize = 8;
/// A lane gives up its thread after so many batches.
const STEP_BATCHES: usize = 8;

/// Some rows of a stage's source.
#[derive(Clone)]
pub(super) struct Piece {
    pub batch: Batch,
    /// If there was no room to copy them, which rows of the batch they are.
    pub mask: Option<BooleanBuffer>,
}

/// What is left of a stage's work in the versions whose state is in some box.
#[derive(Default)]
pub struct Remainder {
    pub(super) pieces: Vec<Piece>,
    pub(super) rows: usize,
    /// What its copies of rows take.
    pub(super) bytes: usize,
    /// By the position of each aggregate, its partial groups of all settled rows.
    pub(crate) groups: BTreeMap<usize, Batch>,
    /// For each operator, what it would have counted of the settled rows, and how many rows it put in doubt.
    pub(crate) stats: Vec<OperatorStats>,
}

/// Shared by the lanes that make the pass.
pub struct Pass {
    pub(super) premises: Premises,
    /// The rows of the table, or those that a wider box has left.
    pub(super) input: Arc<Remainder>,
    /// The same. A proof holds several values for each row, so it takes no long batch.
    pieces: Vec<Piece>,
    next_piece: AtomicUsize,
    /// The bytes that may still be spent on copies.
    room: AtomicUsize,
    /// Set once an aggregate has too many groups.
    is_abandoned: AtomicBool,
}

/// One thread's part of a pass.
pub struct PassLane {
    pass: Arc<Pass>,
    found: Remainder,
    /// Copies that wait for more, as a few rows are not worth a batch of their own.
    waiting: Vec<Batch>,
    groups: BTreeMap<usize, PartialGroups>,
    rankings: Rankings,
    nanoseconds: u64,
}

/// How a pass has ended.
pub(super) enum Outcome {
    Done(Remainder),
    /// The aggregates at these positions have too many groups.
    Crowded(Vec<usize>),
}

impl Piece {
    pub fn rows(&self) -> Batch {
        self.mask.as_ref().map_or_else(|| self.batch.clone(), |mask| self.batch.filter(mask))
    }

    /// The same rows, in batches of the usual length.
    fn short(&self) -> impl Iterator<Item = Self> {
        (0..self.batch.rows()).step_by(BATCH_ROWS).map(|first| {
            let rows = BATCH_ROWS.min(self.batch.rows() - first);
            Self { batch: self.batch.slice(first, rows), mask: self.mask.as_ref().map(|mask| mask.slice(first, rows)) }
        })
    }
}

impl Remainder {
    /// All rows of a table.
    pub(super) fn whole(batches: &[Batch], operators: usize) -> Self {
        let pieces = |batch: &Batch| Vec::from_iter(Piece { batch: batch.clone(), mask: None }.short());
        Self {
            pieces: batches.iter().flat_map(pieces).collect(),
            rows: batches.iter().map(Batch::rows).sum(),
            stats: vec![OperatorStats::default(); operators],
            ..Self::default()
        }
    }

    /// How many rows are in doubt.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Those rows.
    pub fn batches(self: Arc<Self>) -> impl Iterator<Item = Batch> + Send + 'static {
        (0..self.pieces.len()).map(move |piece| self.pieces[piece].rows())
    }
}

impl Pass {
    pub(super) fn new(premises: Premises, input: Arc<Remainder>, room: usize) -> Arc<Self> {
        let pieces = input.pieces.iter().flat_map(Piece::short).collect();
        Arc::new(Self { premises, input, pieces, next_piece: 0.into(), room: room.into(), is_abandoned: false.into() })
    }

    /// How many rows it reads.
    pub fn rows(&self) -> usize {
        self.input.rows
    }

    /// One of any number of lanes, which share the rows between them.
    pub fn lane(self: &Arc<Self>) -> PassLane {
        let found = Remainder::whole(&[], self.premises.spec.operators);
        PassLane {
            pass: self.clone(),
            found,
            waiting: Vec::new(),
            groups: BTreeMap::new(),
            rankings: Rankings::new(1.0),
            nanoseconds: 0,
        }
    }

    fn crowded(&self, groups: &BTreeMap<usize, PartialGroups>) -> Vec<usize> {
        let is_crowded = |groups: &PartialGroups| groups.len() > self.input.rows.max(BATCH_ROWS) / ROWS_PER_GROUP;
        groups.iter().filter(|(_, groups)| is_crowded(groups)).map(|(&position, _)| position).collect()
    }

    /// Puts together what all lanes have found, and what the wider boxes had settled.
    pub(super) fn finish(&self, lanes: Vec<PassLane>) -> Result<Outcome> {
        if self.is_abandoned.load(Relaxed) {
            return Ok(Outcome::Crowded(lanes.iter().flat_map(|lane| self.crowded(&lane.groups)).collect()));
        }
        let inherited = self.input.stats.iter().map(|stats| OperatorStats { rows_in_doubt: 0, ..*stats });
        let mut all = Remainder { stats: inherited.collect(), ..Remainder::default() };
        let (mut groups, mut waiting) = (BTreeMap::<usize, PartialGroups>::new(), Vec::new());
        for lane in lanes {
            all.pieces.extend(lane.found.pieces);
            (all.rows, all.bytes) = (all.rows + lane.found.rows, all.bytes + lane.found.bytes);
            all.stats.iter_mut().zip(&lane.found.stats).for_each(|(all, own)| all.add(own));
            lane.waiting.into_iter().for_each(|copy| gather(&mut waiting, copy, &mut all.pieces));
            for (position, own) in lane.groups {
                match groups.get_mut(&position) {
                    Some(groups) => groups.merge(&own.into_partials()?)?,
                    None => _ = groups.insert(position, own),
                }
            }
        }
        flush(&mut waiting, &mut all.pieces);
        if let crowded @ [_, ..] = &self.crowded(&groups)[..] {
            return Ok(Outcome::Crowded(crowded.to_vec()));
        }
        all.groups = self.input.groups.clone();
        for (position, mut groups) in groups {
            all.groups.get(&position).map_or(Ok(()), |earlier| groups.merge(earlier))?;
            all.groups.insert(position, groups.into_partials()?.materialise());
        }
        Ok(Outcome::Done(all))
    }
}

impl PassLane {
    /// Does some of the work, and says whether any is left.
    pub fn step(&mut self) -> Result<bool> {
        let (pass, began) = (self.pass.clone(), Instant::now());
        let next = || pass.pieces.get(pass.next_piece.fetch_add(1, Relaxed));
        let pieces = std::iter::from_fn(|| next().filter(|_| !pass.is_abandoned.load(Relaxed)));
        let done = pieces.take(STEP_BATCHES).try_fold(0, |done, piece| self.take(&pass, piece).map(|()| done + 1))?;
        self.nanoseconds += began.elapsed().as_nanos() as u64;
        Ok(done == STEP_BATCHES)
    }

    /// The time that it has taken.
    pub fn nanoseconds(&self) -> u64 {
        self.nanoseconds
    }

    fn take(&mut self, pass: &Pass, piece: &Piece) -> Result<()> {
        let batch = piece.rows();
        let proof = Proof::new(&pass.premises, &mut self.rankings, &batch);
        // A proof that lacks room only puts rows in doubt.
        check_memory(0)?;
        let (rows, settled) = (batch.rows(), proof.doubt.complement());
        for given in &proof.contributions {
            let values = match given.rows.and(&settled) {
                Mask::None => continue,
                Mask::All => given.values.clone(),
                Mask::Some(mask) => given.values.filter(&mask),
            };
            self.groups
                .entry(given.position)
                .or_insert_with(|| PartialGroups::new(given.aggregation))
                .update(&values)?;
        }
        let doubt = proof.doubt.clone();
        if !pass.crowded(&self.groups).is_empty() {
            pass.is_abandoned.store(true, Relaxed);
        }
        let (stats, count) = (&mut self.found.stats, |mask: &Mask| mask.and(&settled).count(rows) as u64);
        proof.entering.iter().for_each(|(position, mask)| stats[*position].rows_in += count(mask));
        proof.leaving.iter().for_each(|(position, mask)| stats[*position].rows_out += count(mask));
        stats.iter_mut().zip(&proof.doubted).for_each(|(stats, &rows)| stats.rows_in_doubt += rows as u64);
        self.keep(pass, piece, &batch, &doubt);
        Ok(())
    }

    /// Keeps the rows in `doubt` of `batch`, which has the rows of `piece`.
    fn keep(&mut self, pass: &Pass, piece: &Piece, batch: &Batch, doubt: &Mask) {
        self.found.rows += doubt.count(batch.rows());
        let Mask::Some(doubt) = doubt else {
            flush_if(doubt.is_full(), &mut self.waiting, &mut self.found.pieces);
            return self.found.pieces.extend(doubt.is_full().then(|| piece.clone()));
        };
        let rows = batch.filter(doubt);
        let bytes = rows.bytes();
        if pass.room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).is_ok() {
            self.found.bytes += bytes;
            return gather(&mut self.waiting, rows.materialise(), &mut self.found.pieces);
        }
        flush(&mut self.waiting, &mut self.found.pieces);
        let mask = piece.mask.as_ref().map_or_else(|| doubt.clone(), |outer| spread(doubt, outer));
        self.found.pieces.push(Piece { batch: piece.batch.clone(), mask: Some(mask) });
    }
}

/// Adds a copy to those that wait, and makes a piece of those before it if it would not fit in one batch with them.
///
/// The first piece is not a long one, as a top-k or a join must look at all of it to learn what it can pass over.
fn gather(waiting: &mut Vec<Batch>, copy: Batch, pieces: &mut Vec<Piece>) {
    let most_rows = if pieces.is_empty() { BATCH_ROWS } else { long_batches::rows_like(&copy) };
    flush_if(waiting.iter().map(Batch::rows).sum::<usize>() + copy.rows() > most_rows, waiting, pieces);
    waiting.push(copy);
}

fn flush_if(condition: bool, waiting: &mut Vec<Batch>, pieces: &mut Vec<Piece>) {
    if condition {
        flush(waiting, pieces);
    }
}

fn flush(waiting: &mut Vec<Batch>, pieces: &mut Vec<Piece>) {
    if !waiting.is_empty() {
        pieces.push(Piece { batch: Batch::concat(&std::mem::take(waiting)), mask: None });
    }
}

/// `inner` has a bit for each row that is set in `outer`. Gives the same rows among all those of `outer`.
fn spread(inner: &BooleanBuffer, outer: &BooleanBuffer) -> BooleanBuffer {
    let mut bits = arrow::array::BooleanBufferBuilder::new(outer.len());
    bits.append_n(outer.len(), false);
    outer.set_indices().zip(inner).for_each(|(row, is_set)| bits.set_bit(row, is_set));
    bits.finish()
}
