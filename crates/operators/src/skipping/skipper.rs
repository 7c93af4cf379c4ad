//! Keeps the nested remainders of one stage from version to version, and decides when to make another.

mod reuse;

use std::sync::Arc;

use baton_columns::{Batch, Iteration, Selection};
use baton_sandbox::Supervisor;

pub use self::reuse::SharedBoxes;
use super::{
    Pass, PassLane, Remainder, SkipSpec,
    cost::{self, MOST_LEVELS, PASS_COST},
    pass::Outcome,
    proof::{Premises, Proof, Rankings},
    state::{StateBox, Tracker},
};
use crate::Part;

/// With fewer rows, starting the kernels costs more than running them.
const LEAST_ROWS: usize = 4096;
/// Copies may take this part of what the table takes.
const TABLE_PART: usize = 7;
/// A sample has one row in so many, within these bounds, from at most so many batches.
const SAMPLE_GAP: usize = 2048;
const FEWEST_SAMPLE_ROWS: usize = 2048;
const MOST_SAMPLE_ROWS: usize = 16384;
const SAMPLE_PIECES: usize = 16;
/// When no box would pay, the question is put again after so many versions, and then after twice as many each time.
const FIRST_WAIT: u64 = 4;
/// The state is read for so many versions before that, to see how it moves.
const WATCHED_VERSIONS: u64 = 3;
/// After a box that the state has left too soon, the next has so many times more room.
const CAUTION_FACTOR: f64 = 1.5;

/// The skipping of one stage on one worker, or in one shard.
pub struct Skipper {
    spec: Arc<SkipSpec>,
    tracker: Tracker,
    table: Arc<Remainder>,
    row_bytes: f64,
    /// For all copies.
    room_bytes: usize,
    /// For the retired boxes, with their remainders.
    most_bytes: usize,
    /// Each was made from the one before, so it serves only if all their boxes hold the state.
    levels: Vec<Level>,
    /// For each depth, when to try a level there.
    attempts: [Attempts; MOST_LEVELS],
    crowded: Vec<usize>,
    newest: u64,
    /// Widest levels that the state has left. A later run is likely to pass through the same states.
    retired: Vec<Level>,
    keeps_retired: bool,
    shared: Arc<SharedBoxes>,
    /// The rows that the table has gained since the skipper was made.
    gained_rows: usize,
}

#[derive(Clone)]
struct Level {
    state: Arc<StateBox>,
    remainder: Arc<Remainder>,
    made_in: u64,
    /// Whether it was there already, and so has cost no pass.
    is_reused: bool,
}

#[derive(Clone, Copy)]
struct Attempts {
    not_before: u64,
    wait: u64,
    caution: f64,
}

/// What to do next for a version.
pub enum Decision {
    /// Run the lanes over these rows, or else over the whole table.
    Run(Option<Arc<Remainder>>),
    /// Make this pass, and give its lanes to [`Skipper::finish`].
    Settle(Arc<Pass>),
}

impl Attempts {
    const FIRST: Self = Self { not_before: 0, wait: FIRST_WAIT, caution: 1.0 };

    fn back_off(&mut self, version: u64, wait: u64) {
        (self.not_before, self.wait) = (version + wait, 2 * self.wait);
    }
}

impl Skipper {
    /// For a table of these rows, which stay in memory. `None` if they are too few.
    pub(crate) fn new(spec: Arc<SkipSpec>, batches: &[Batch], most_bytes: usize) -> Option<Self> {
        let table = Some(Remainder::whole(batches, spec.operators)).filter(|table| table.rows >= LEAST_ROWS)?;
        let bytes: usize = batches.iter().map(Batch::bytes).sum();
        Some(Self {
            tracker: Tracker::new(spec.clone(), table.rows),
            row_bytes: bytes as f64 / table.rows as f64,
            room_bytes: most_bytes.min(bytes / TABLE_PART),
            most_bytes,
            table: Arc::new(table),
            levels: Vec::new(),
            attempts: [Attempts::FIRST; MOST_LEVELS],
            crowded: Vec::new(),
            newest: 0,
            retired: Vec::new(),
            keeps_retired: false,
            shared: Arc::default(),
            gained_rows: 0,
            spec,
        })
    }

    /// Whether this version is to run over the whole table, and need not even be shown to [`Self::begin`].
    pub fn is_resting(&self, version: u64) -> bool {
        self.levels.is_empty() && version + WATCHED_VERSIONS < self.attempts[0].not_before
    }

    /// Looks at a version's state. Versions may come out of order.
    pub fn begin(&mut self, iteration: &Arc<Iteration>, lookups: &[Arc<Part>]) -> Decision {
        let point = self.tracker.read(iteration, lookups);
        // Once an epoch has ended every evaluation fails. That says nothing of the state, and the next epoch wants the boxes.
        if Supervisor::is_cancelled() {
            return Decision::Run(None);
        }
        let holding = self.levels.iter().take_while(|level| level.state.contains(&point)).count();
        if point.version <= self.newest {
            return Decision::Run(self.levels[..holding].last().map(|level| level.remainder.clone()));
        }
        self.newest = point.version;
        if holding < self.levels.len() {
            if !self.levels[holding].is_reused {
                self.judge(holding);
            }
            self.leave_boxes(holding);
        }
        self.reuse_box(&point);
        self.tracker.note(point);
        self.decide(iteration, lookups)
    }

    /// Only notes how the state has moved, in a version that is not to be run.
    pub fn watch(&mut self, iteration: &Arc<Iteration>, lookups: &[Arc<Part>]) {
        let point = self.tracker.read(iteration, lookups);
        if point.version > self.newest && !Supervisor::is_cancelled() {
            self.newest = point.version;
            self.tracker.note(point);
        }
    }

    /// Takes the lanes of the pass that it last asked for, once none has work left; or none, if one has failed.
    pub fn finish(&mut self, pass: &Pass, lanes: Option<Vec<PassLane>>) -> Decision {
        let (depth, Premises { state, iteration, lookups, .. }) = (self.levels.len(), &pass.premises);
        match lanes.and_then(|lanes| pass.finish(lanes).ok()) {
            Some(Outcome::Done(remainder)) => {
                self.levels.push(Level {
                    state: state.clone(),
                    remainder: Arc::new(remainder),
                    made_in: self.newest,
                    is_reused: false,
                });
                self.shared.add(&self.levels[0]);
                self.attempts[depth + 1..]
                    .iter_mut()
                    .for_each(|inner| (inner.not_before, inner.wait) = (0, FIRST_WAIT));
            }
            Some(Outcome::Crowded(aggregates)) => self.crowded.extend(aggregates),
            None if Supervisor::is_cancelled() => {}
            None => self.attempts[depth].not_before = u64::MAX,
        }
        self.decide(iteration, lookups)
    }

    /// The state has left the box at this depth. If that came too soon to repay the pass, the next attempt is warier.
    fn judge(&mut self, depth: usize) {
        let (level, input) = (&self.levels[depth], self.input(depth));
        // A box around the first state has served all versions that have it, whichever of them came first.
        let since = if level.made_in <= self.spec.in_flight { 1 } else { level.made_in };
        let saved = (self.newest - since) as f64 * (1.0 - level.remainder.rows as f64 / input.rows as f64);
        let attempts = &mut self.attempts[depth];
        if saved > PASS_COST {
            *attempts =
                Attempts { not_before: 0, wait: FIRST_WAIT, caution: (attempts.caution / CAUTION_FACTOR).max(1.0) };
        } else {
            attempts.back_off(self.newest, attempts.wait - FIRST_WAIT);
            attempts.caution *= CAUTION_FACTOR;
        }
    }

    fn input(&self, depth: usize) -> &Arc<Remainder> {
        self.levels[..depth].last().map_or(&self.table, |level| &level.remainder)
    }

    fn decide(&mut self, iteration: &Arc<Iteration>, lookups: &[Arc<Part>]) -> Decision {
        let (depth, version) = (self.levels.len(), self.newest);
        let is_due = self.attempts.get(depth).is_some_and(|attempts| version >= attempts.not_before);
        if is_due && self.input(depth).rows >= LEAST_ROWS && self.tracker.has_steps(version) && !iteration.is_last() {
            if let Some(pass) = self.best_pass(iteration, lookups) {
                return Decision::Settle(pass);
            }
            match self.spec.in_flight {
                _ if Supervisor::is_cancelled() => {}
                // The first state says nothing of how later ones move.
                last_alike if version <= last_alike => self.attempts[depth].not_before = last_alike + 1,
                _ => self.attempts[depth].back_off(version, self.attempts[depth].wait),
            }
        }
        Decision::Run(self.levels.last().map(|level| level.remainder.clone()))
    }

    /// Tries boxes of several sizes on a sample of the rows that are still in doubt.
    fn best_pass(&self, iteration: &Arc<Iteration>, lookups: &[Arc<Part>]) -> Option<Arc<Pass>> {
        let (depth, outer) = (self.levels.len(), self.levels.last().map(|level| &*level.state));
        // To leave the widest box just before the end takes a pass over all rows, which nothing is left to repay.
        let is_final = |horizon| depth == 0 && self.newest + horizon > self.spec.iterations;
        let caution = |horizon| self.attempts[depth].caution * if is_final(horizon) { CAUTION_FACTOR } else { 1.0 };
        let premises = |horizon| Premises {
            spec: self.spec.clone(),
            state: Arc::new(self.tracker.surround(iteration, horizon, caution(horizon), outer)),
            iteration: iteration.clone(),
            lookups: lookups.to_vec(),
            crowded: self.crowded.clone(),
        };
        let (input, mut sample) = (self.input(depth), None);
        let doubt_for = |horizon| {
            let sample = sample.get_or_insert_with(|| sample_of(input));
            let mut rankings = Rankings::new(sample.rows() as f64 / input.rows as f64);
            Proof::new(&premises(horizon), &mut rankings, sample).doubt.count(sample.rows()) as f64
                / sample.rows() as f64
        };
        let candidates = cost::candidates(self.tracker.longest_life(self.newest), doubt_for);
        let room = self.room_bytes - self.levels.iter().map(|level| level.remainder.bytes).sum::<usize>();
        let share = room as f64 / (self.row_bytes * input.rows as f64);
        let (best, is_copied) = cost::choose(&candidates, share, depth)?;
        Some(Pass::new(premises(best.horizon), input.clone(), if is_copied { room } else { 0 }))
    }
}

/// Rows at even steps, from batches at even steps.
fn sample_of(rows: &Remainder) -> Batch {
    let pieces = Vec::from_iter(rows.pieces.iter().step_by(rows.pieces.len().div_ceil(SAMPLE_PIECES)));
    let wanted = (rows.rows / SAMPLE_GAP).clamp(FEWEST_SAMPLE_ROWS, MOST_SAMPLE_ROWS);
    let from_each = wanted.min(rows.rows / 8) / pieces.len();
    let take = |batch: Batch| {
        // An odd step does not fall in step with data that repeats every two, four or ten rows.
        let positions = (0..batch.rows() as u32).step_by((batch.rows() / from_each) | 1).take(from_each);
        batch.take(&Selection::new(positions.collect()))
    };
    Batch::concat(&Vec::from_iter(pieces.iter().map(|piece| take(piece.rows()))))
}
