//! An owner's source, cut into lots; and its answers to the helpers that copy those.
//!
//! A piece is one batch. Its name is given once, and no other rows get it. So a copy is right for as long as anyone has
//! it, and a later epoch or run that has the same batches finds their copies.

use std::sync::Arc;

use baton_columns::Batch;
use baton_operators::Remainder;
use baton_plan::{Source, StageId};
use baton_protocol::{BEFORE_LOOP, Digest, Version, sharing::Balance};
use bytes::Bytes;

use crate::{
    executor::Executor,
    memory::SpillBuffer,
    message::{Fault, LotOffer},
};

/// About so much is copied at a time for each thread, up to so many. A lane may have to wait for that on both workers.
const CHUNK_BYTES: usize = 1 << 20;
const MOST_CHUNK_THREADS: usize = 4;
/// A larger batch is not copied.
const MOST_PIECE_BYTES: usize = 8 << 20;

/// What a stage runs in one version.
#[derive(Default)]
pub(super) enum Rows {
    /// Rows that no other worker may run.
    #[default]
    Unshared,
    Table,
    InDoubt(Arc<Remainder>),
}

/// The source of the newest version that a stage has begun.
#[derive(Default)]
pub(super) struct Newest {
    /// The first version that has had it, which is its name.
    pub source: Version,
    version: Version,
    rows: Rows,
    lots: Option<Arc<Lots>>,
}

/// The pieces of one source.
pub(super) struct Lots {
    pub source: Version,
    /// By lot.
    pub pieces: Vec<Vec<(u128, Piece)>>,
    /// With all of them owned, and none run.
    pub balance: Balance,
}

#[derive(Clone)]
pub(super) enum Piece {
    AtRest(Arc<SpillBuffer>),
    InDoubt(Arc<Remainder>, usize),
}

impl Piece {
    pub fn load(&self) -> Result<Batch, Fault> {
        match self {
            Self::AtRest(buffer) => buffer.load(),
            Self::InDoubt(remainder, position) => Ok(remainder.batch(*position)),
        }
    }
}

impl Newest {
    /// A version begins with these rows. Gives whether they are the newest source: versions may begin in any order.
    pub fn note(&mut self, version: Version, rows: Rows) -> bool {
        let is_same = match (&self.rows, &rows) {
            (Rows::Unshared, Rows::Unshared) | (Rows::Table, Rows::Table) => true,
            (Rows::InDoubt(old), Rows::InDoubt(new)) => Arc::ptr_eq(old, new),
            _ => false,
        };
        if version < self.version {
            return is_same;
        } else if !is_same {
            (self.source, self.rows, self.lots) = (version, rows, None);
        }
        self.version = version;
        true
    }

    /// Whether a helper may know of it.
    pub fn has_lots(&self) -> bool {
        self.lots.is_some()
    }

    /// They are made when they are first wanted.
    pub fn lots(&mut self, executor: &Executor, stage: StageId) -> Option<Arc<Lots>> {
        if self.lots.is_none() {
            let pieces = match (&self.rows, &executor.plan.stages[stage].source) {
                (Rows::Table, Source::Table(table)) => {
                    let parts = executor.tables.peek(*table, self.version);
                    parts.iter().flat_map(|part| &part.spill_buffers).cloned().map(Piece::AtRest).collect()
                }
                (Rows::InDoubt(rows), _) => {
                    (0..rows.batch_count()).map(|at| Piece::InDoubt(rows.clone(), at)).collect()
                }
                _ => return None,
            };
            self.lots = Some(Arc::new(Lots::new(executor, stage, self.source, pieces)));
        }
        self.lots.clone()
    }
}

impl Lots {
    /// A name ends in the position that its piece had when it was given, and that decides its lot.
    fn new(executor: &Executor, stage: StageId, source: Version, all: Vec<Piece>) -> Self {
        let (count, mut balance) = (executor.sharing.partners.helpers.len(), Balance::default());
        let mut pieces = vec![Vec::new(); count];
        for (position, piece) in all.into_iter().enumerate() {
            let unique = (executor.start.fence, executor.topology.rank, stage, source, position);
            let new_name = || Digest::of_value(unique).0 << 32 | u128::from(position as u32);
            let name = if let Piece::AtRest(buffer) = &piece { *buffer.name.get_or_init(new_name) } else { new_name() };
            balance.own(name);
            pieces[name as u32 as usize % count].push((name, piece));
        }
        // A later epoch has the table's parts in another order.
        pieces.iter_mut().for_each(|lot| lot.sort_by_key(|(name, _)| (*name as u32, *name)));
        Self { source, pieces, balance }
    }
}

impl Executor {
    /// What a lot has at present, unless it may not be shared.
    pub(crate) fn offer_lot(&self, id: StageId, lot: usize) -> Option<LotOffer> {
        let stage = &mut *self.sharing.stage(id)?.lock();
        let lots = stage.newest.lots(self, id)?;
        let names = lots.pieces.get(lot)?.iter().map(|(name, _)| Digest(*name)).collect();
        Some(LotOffer { source: lots.source, is_remainder: matches!(stage.newest.rows, Rows::InDoubt(_)), names })
    }

    pub(super) fn chunk_bytes(&self) -> usize {
        CHUNK_BYTES * self.host.runtime.threads().min(MOST_CHUNK_THREADS)
    }

    /// The first few of the pieces at these positions. That goes ahead of the loop's work, or the worker that most needs
    /// help, which is never idle, would never get to it.
    pub(crate) async fn encode_pieces(
        &self,
        (stage, lot, source): (StageId, usize, Version),
        positions: Vec<usize>,
    ) -> Option<Vec<Bytes>> {
        let lots = self.sharing.stage(stage)?.lock().newest.lots.clone().filter(|lots| lots.source == source)?;
        let chunk_bytes = self.chunk_bytes();
        let encode = move || {
            let (mut encoded, mut all_bytes) = (Vec::new(), 0);
            for (_, piece) in positions.into_iter().map_while(|position| lots.pieces.get(lot)?.get(position)) {
                let batch = piece.load()?;
                let bytes = if let Piece::AtRest(buffer) = piece { buffer.bytes } else { batch.bytes() };
                if bytes > MOST_PIECE_BYTES || all_bytes >= chunk_bytes {
                    break;
                }
                all_bytes += bytes;
                encoded.push(batch.encode_sized(bytes));
            }
            Ok::<_, Fault>(encoded)
        };
        self.compute(BEFORE_LOOP, None, encode).await.ok()
    }
}
