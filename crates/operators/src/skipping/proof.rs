//! Finds the rows of one batch that a box settles, by taking their bounds through the stage's operators.
//!
//! No row is moved on the way: a filter or a join only narrows the [`Reach`]. So one mask says which rows are in doubt.

use std::{collections::BTreeMap, sync::Arc};

use baton_columns::{Batch, Bounds, BoundsContext, BoundsEvaluator, Iteration, Mask};
use baton_plan::Aggregation;
use baton_sandbox::ensure_memory;

use super::{
    SkipSpec,
    ranking::Ranking,
    spec::{Action, Step},
    state::StateBox,
};
use crate::Part;

/// If fewer than one row in so many gets past an operator, running those costs less than bounding all rows.
const SPARSE_GAP: usize = 256;
/// A join's readers are visited once for each match, over the whole batch, and a chain of joins multiplies that. So a
/// proof makes at most so many more visits than there are operators, and holds at most so many bytes for each row.
/// Beyond either limit, the rows that get to an operator are in doubt.
const MOST_EXTRA_VISITS: usize = 256;
const MOST_BYTES_PER_ROW: usize = 1024;

/// What all proofs for one box have in common.
pub(super) struct Premises {
    pub spec: Arc<SkipSpec>,
    pub state: Arc<StateBox>,
    /// A version in the box, and its tables.
    pub iteration: Arc<Iteration>,
    pub lookups: Vec<Arc<Part>>,
    /// The aggregates that have turned out to have too many groups to keep.
    pub crowded: Vec<usize>,
}

/// The rows that get to an operator in some state, and those that do in all.
#[derive(Clone)]
pub(super) struct Reach {
    pub maybe: Mask,
    pub surely: Mask,
}

/// What rows give to an aggregate, if they are not in doubt.
pub(super) struct Contribution<'a> {
    pub position: usize,
    pub aggregation: &'a Arc<Aggregation>,
    /// The keys and then the arguments, of all rows.
    pub values: Batch,
    pub rows: Mask,
}

/// What the proofs of one lane's batches pass on to the next, by the position of each partial top-k.
pub(super) struct Rankings {
    /// The share of the rows that the lane stands for. A sample has only so much of each limit.
    share: f64,
    of: BTreeMap<usize, Ranking>,
}

impl Rankings {
    pub fn new(share: f64) -> Self {
        Self { share, of: BTreeMap::new() }
    }
}

pub(super) struct Proof<'a> {
    pub premises: &'a Premises,
    rankings: &'a mut Rankings,
    pub rows: usize,
    pub doubt: Mask,
    /// Those of them whose bounds may be wrong: they may fail, or it is not known what they are joined with.
    unreliable: Mask,
    pub contributions: Vec<Contribution<'a>>,
    /// The rows that go into an operator, and those that come out of one, by its position.
    pub entering: Vec<(usize, Mask)>,
    pub leaving: Vec<(usize, Mask)>,
    /// How many rows each operator was the first to put in doubt.
    pub doubted: Vec<usize>,
    /// What the contributions take.
    bytes: usize,
}

impl Reach {
    /// Those of which a condition holds.
    pub fn passing(&self, condition: &Bounds) -> Self {
        Self { maybe: self.maybe.and(&condition.maybe_true()), surely: self.surely.and(&condition.surely_true()) }
    }

    pub fn among(&self, rows: &Mask) -> Self {
        Self { maybe: self.maybe.and(rows), surely: self.surely.and(rows) }
    }
}

impl<'a> Proof<'a> {
    pub fn new(premises: &'a Premises, rankings: &'a mut Rankings, batch: &Batch) -> Self {
        let mut proof = Self {
            premises,
            rankings,
            rows: batch.rows(),
            doubt: Mask::uniform(batch.is_too_wide()),
            unreliable: Mask::None,
            contributions: Vec::new(),
            entering: Vec::new(),
            leaving: Vec::new(),
            doubted: vec![0; premises.spec.operators],
            bytes: 0,
        };
        let columns = Vec::from_iter(batch.columns().iter().cloned().map(Bounds::exact));
        let all = Reach { maybe: Mask::All, surely: Mask::All };
        premises.spec.steps.iter().for_each(|step| proof.visit(step, &columns, &all));
        proof
    }

    pub fn context(&self) -> BoundsContext<'a> {
        self.premises.state.context(&self.premises.iteration)
    }

    /// These rows are in doubt, and nothing may be concluded from their bounds about other rows.
    pub fn give_up(&mut self, step: &Step, rows: &Mask) {
        self.unreliable = self.unreliable.or(rows);
        self.put_in_doubt(step, rows);
    }

    fn put_in_doubt(&mut self, step: &Step, rows: &Mask) {
        let new = rows.without(&self.doubt);
        self.doubted[step.position] += new.count(self.rows);
        self.doubt = self.doubt.or(&new);
    }

    /// A row that gets here, and for which an expression may fail, is in doubt.
    pub fn evaluate(&mut self, step: &Step, exprs: &BoundsEvaluator, columns: &[Bounds], reach: &Reach) -> Vec<Bounds> {
        let (values, fails) = exprs.evaluate(columns, self.rows, self.context());
        self.give_up(step, &reach.maybe.and(&fails));
        values
    }

    /// Gives rows of `step` to its readers.
    pub fn emit(&mut self, step: &'a Step, columns: &[Bounds], reach: &Reach) {
        self.leaving.push((step.position, reach.surely.clone()));
        step.readers.iter().for_each(|reader| self.visit(reader, columns, reach));
    }

    fn visit(&mut self, step: &'a Step, columns: &[Bounds], reach: &Reach) {
        ensure_memory(0);
        let open = reach.maybe.without(&self.doubt);
        let is_exhausted = self.entering.len() >= self.doubted.len() + MOST_EXTRA_VISITS
            || self.bytes > self.rows * MOST_BYTES_PER_ROW;
        if is_exhausted || open.count(self.rows) <= self.rows / SPARSE_GAP {
            return self.put_in_doubt(step, &open);
        }
        self.entering.push((step.position, reach.surely.clone()));
        match &step.action {
            Action::Project(exprs) => {
                let values = self.evaluate(step, exprs, columns, reach);
                self.emit(step, &values, reach);
            }
            Action::Filter(condition) => {
                let kept = reach.passing(&self.evaluate(step, condition, columns, reach)[0]);
                self.emit(step, columns, &kept);
            }
            Action::Join(lookup) => self.join(step, lookup, columns, reach),
            Action::Total(exprs, aggregation) if !self.premises.crowded.contains(&step.position) => {
                let values = self.evaluate(step, exprs, columns, reach);
                let varying = values.iter().fold(reach.surely.complement(), |all, it| all.or(&it.varying_rows()));
                self.put_in_doubt(step, &open.and(&varying));
                let values = Batch::new(values.iter().map(|value| value.values().clone()).collect(), self.rows);
                self.bytes += values.bytes();
                let (position, rows) = (step.position, reach.surely.clone());
                self.contributions.push(Contribution { position, aggregation, values, rows });
            }
            Action::Rank(exprs, keys, direction, limit) => {
                let values = self.evaluate(step, exprs, columns, reach);
                let (key, first) = (&values[..*keys], &values[*keys]);
                let astray = key.iter().fold(Mask::None, |all, part| all.or(&part.varying_rows()));
                let key = Vec::from_iter(key.iter().map(|part| part.values().clone()));
                let limit = (*limit as f64 * self.rankings.share).ceil() as usize;
                let ranking = self.rankings.of.entry(step.position).or_insert_with(|| Ranking::new(&key, limit));
                let certain = reach.surely.without(&astray).without(&self.unreliable);
                let contenders = ranking.contenders(&key, first, *direction, &certain).unwrap_or(Mask::All);
                self.put_in_doubt(step, &open.and(&contenders.or(&astray)));
            }
            Action::PassOn => self.emit(step, columns, reach),
            Action::Total(..) | Action::Doubt => self.put_in_doubt(step, &open),
        }
    }
}
