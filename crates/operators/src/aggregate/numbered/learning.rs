//! The version in which a lane numbers its groups. It numbers all their keys at once, and holds its rows back until then.
//!
//! Computed arguments take several times the memory of the table that they come from. So where the plain aggregate finds the groups
//! quickly, it gets the rows of that version, and only their keys are held.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use baton_columns::{BATCH_ROWS, Batch, Column, Iteration, Lineage};

use super::{
    NumberedSpec,
    numbering::Numbering,
    totals::{Rows, Totals},
};
use crate::{
    Result,
    aggregate::STREAMED_GROUPS,
    key_cache::{Entries, Reservation},
    keys::{possible_values, run_starts},
    lane::Downstream,
    send::PIECE_ROWS,
};

/// About what numbering takes for a row, for each of the first two columns of its key. One column seldom needs a sort.
const ROW_BYTES: usize = 8;
/// A streaming aggregate numbers so many rows at a time, however few groups they have.
const MOST_STREAMED_ROWS: usize = 32 * BATCH_ROWS;

/// The plain aggregate finds the group of a key with so few possible values in an array that stays in the cache.
const MOST_QUICK_KEYS: usize = 64 << 10;

/// What a lane has learned. A streaming aggregate has a numbering for each stretch of its shard.
pub(super) struct Learned {
    /// By the digest of each batch that they number. Empty if the lane gave up.
    pub numberings: HashMap<u128, Arc<Numbering>>,
    /// For how many versions in a row many rows that could have had numbers have had none.
    pub misses: AtomicU32,
    /// How often the lane had learned before.
    attempts: u32,
}

impl Learned {
    /// Whether the lane should learn again. Each time, it waits twice as long.
    pub fn is_outdated(&self) -> bool {
        self.misses.load(Relaxed) >> self.attempts.min(16) >= 2
    }
}

pub(super) struct Learning {
    spec: Arc<NumberedSpec>,
    entries: Entries,
    attempts: u32,
    held: Held,
    numberings: HashMap<u128, Arc<Numbering>>,
    /// For those.
    reservations: Vec<Reservation>,
    /// Set once the memory has run out or a key has failed. Nothing is kept then.
    has_given_up: bool,
    /// Whether it holds only keys. The first batch decides.
    passes_rows: Option<bool>,
}

#[derive(Default)]
struct Held {
    rows: Vec<Rows>,
    /// The keys of all the fixed rows behind those, with their digests.
    keys: Vec<(u128, Batch)>,
    digests: HashSet<u128>,
    /// How many runs those have.
    most_groups: usize,
    reservations: Vec<Reservation>,
}

impl Learning {
    /// It replaces what the lane has learned before, if anything.
    pub fn new(spec: Arc<NumberedSpec>, entries: Entries, old: Option<&Learned>) -> Self {
        let (attempts, held) = (old.map_or(0, |old| old.attempts + 1), Held::default());
        Self {
            spec,
            entries,
            attempts,
            held,
            numberings: HashMap::new(),
            reservations: Vec::new(),
            has_given_up: false,
            passes_rows: None,
        }
    }

    /// Holds the keys of a batch with this lineage, unless they will get no numbers. Gives whether it holds its rows too.
    pub fn hold(&mut self, batch: &Batch, lineage: Lineage, iteration: &Iteration) -> Result<bool> {
        if self.has_given_up || !lineage.is_dense() {
            return Ok(false);
        }
        let (digest, base_rows) = (lineage.digest(), lineage.base_rows());
        let key = self.spec.key.of_bases(&lineage, iteration).map(|key| Batch::new(key, base_rows));
        let passes_rows =
            *self.passes_rows.get_or_insert_with(|| key.as_ref().is_some_and(|key| is_quick(&self.spec, key)));
        let mut rows = (!passes_rows).then(|| Rows::of(&self.spec, batch, lineage, iteration)).transpose()?;
        rows.iter_mut().for_each(|rows| rows.varying = rows.varying.iter().map(Column::compact).collect());
        let computed = |column: &&Column| !column.is_fixed();
        let arguments = rows.iter().flat_map(|rows| rows.fixed.columns().iter().chain(&rows.varying));
        let columns = key.iter().flat_map(Batch::columns).chain(arguments);
        let bytes = ROW_BYTES * self.spec.plain.aggregation.keys.len().min(2) * base_rows
            + columns.filter(computed).map(Column::bytes).sum::<usize>();
        let Some((key, reservation)) = key.filter(|key| !key.is_too_wide()).zip(self.entries.reserve(bytes)) else {
            self.has_given_up = true;
            return Ok(false);
        };
        if self.held.digests.insert(digest) {
            let runs = self.spec.plain.is_streaming.then(|| run_starts(key.columns(), base_rows)).flatten();
            self.held.most_groups += runs.map_or(base_rows, |starts| starts.len());
            self.held.keys.push((digest, key));
        }
        self.held.rows.extend(rows);
        self.held.reservations.push(reservation);
        Ok(!passes_rows)
    }

    /// Whether a streaming aggregate should finish its groups at a punctuation.
    pub fn is_worth_numbering(&self) -> bool {
        let Held { keys, most_groups, .. } = &self.held;
        self.has_given_up || *most_groups >= STREAMED_GROUPS || keys.len() * BATCH_ROWS >= MOST_STREAMED_ROWS
    }

    /// Numbers the keys that it holds, and adds up the rows, if it holds any.
    pub fn number(&mut self, next: &mut Downstream) -> Result<Option<Totals>> {
        let (Held { rows, keys, reservations, .. }, spec) = (std::mem::take(&mut self.held), &self.spec);
        if keys.is_empty() {
            return Ok(None);
        }
        let numbering = Arc::new(Numbering::new(keys, |keys| {
            let routing = spec.routing.as_ref()?;
            // Only a sender gains from batches that are too small for other operators.
            let are_many = keys.rows() >= PIECE_ROWS * routing.destinations(next);
            let are_sent_apart = spec.plain.phase.gives_states() && !routing.has_bundles(next);
            let batches =
                (0..keys.rows()).step_by(BATCH_ROWS).map(|at| keys.slice(at, BATCH_ROWS.min(keys.rows() - at)));
            (are_sent_apart || are_many).then(|| {
                let mut targets = Vec::with_capacity(keys.rows());
                batches.for_each(|keys| targets.extend(routing.targets(&keys, next)));
                targets
            })
        })?);
        let mut totals = (!rows.is_empty()).then(|| Totals::new(spec.clone(), numbering.clone(), next)).transpose()?;
        if let Some(totals) = &mut totals {
            rows.into_iter().try_for_each(|rows| totals.add(rows, next.iteration))?;
        }
        drop(reservations);
        let reservation = self.entries.reserve(numbering.bytes(spec.fixed_bytes));
        self.has_given_up |= reservation.is_none();
        if self.has_given_up {
            (self.numberings, self.reservations) = Default::default();
        } else {
            self.reservations.extend(reservation);
            self.numberings.extend(numbering.batches.keys().map(|digest| (*digest, numbering.clone())));
        }
        Ok(totals)
    }

    /// Leaves the numberings for the lanes of later versions, unless another lane has been quicker.
    pub fn publish(&mut self) {
        let (mut numberings, mut reservations) =
            (std::mem::take(&mut self.numberings), std::mem::take(&mut self.reservations));
        if self.has_given_up {
            (numberings, reservations) = Default::default();
        }
        let learned = Learned { numberings, misses: AtomicU32::new(0), attempts: self.attempts };
        self.entries
            .put(self.entries.lane as u128, learned, Box::new(reservations), |old| old.attempts < self.attempts);
    }
}

/// Whether the rows are better given to the plain aggregate than held.
fn is_quick(NumberedSpec { plain, varying, .. }: &NumberedSpec, key: &Batch) -> bool {
    let values = key.columns().iter().try_fold(1usize, |values, column| values.checked_mul(possible_values(column)?));
    !plain.phase.takes_states()
        && !plain.is_streaming
        && !varying.positions.is_empty()
        && values.is_some_and(|values| values <= MOST_QUICK_KEYS)
}
