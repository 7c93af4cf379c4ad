//! Scores only the rows that could reach the threshold.
//!
//! Rules mostly change a little at a time, and few rows come anywhere near the cutoff. So once in a while a batch is
//! scored by an **envelope**: the rules of the day, with room for their bounds to move. Its few **likely** rows are
//! copied. The others are **cleared**, and only the greatest of their scores is kept. Each version works out from its
//! own rules how high a cleared row could now score. If that is not below the threshold, the batch is sieved again.

mod envelope;
mod split;

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_expr::{EvalError, Exception, Expr, Sieving, columns_of};
use datafusion_common::ScalarValue;
use hashbrown::HashMap;
use parking_lot::Mutex;

use self::{
    envelope::{Envelope, Excess, Movements},
    split::{Split, numbers},
};
use crate::{Batch, Column, Evaluator, Iteration, Kernels, column::Serial, eval::RuleSite, rules::RuleSet};

/// With fewer rows, a second batch costs more than it saves.
const LEAST_ROWS: usize = 4096;
/// Sieving a batch takes as long as scoring it about three times. A split that is used for fewer versions than this has
/// hardly paid, so the next attempt waits; each time for so many times longer.
const PAYING_VERSIONS: u64 = 5;
const BACKOFF_FACTOR: u64 = 3;

/// One score of a plan. What it learns is kept with the run, so several runs can share it.
#[derive(Debug)]
pub struct Sieve {
    sieving: Arc<Sieving>,
    site: RuleSite,
    /// The column of each argument.
    arguments: Vec<usize>,
    /// Those, and the columns that the bonuses and the exceptions read.
    read: Vec<usize>,
    bonuses: Evaluator,
    signs: Vec<f64>,
    /// Each says whether its rows must be scored.
    exceptions: Vec<(Evaluator, bool)>,
    is_float: bool,
}

/// What one run knows of one sieve.
#[derive(Debug, Default)]
pub(super) struct Findings {
    movements: Movements,
    /// By the columns that the score reads.
    batches: HashMap<Vec<Serial>, Finding>,
}

#[derive(Clone, Debug, Default)]
struct Finding {
    split: Option<Arc<Split>>,
    /// When it was last sieved, or that was tried.
    version: u64,
    /// For how many versions to do without, once that has failed.
    backoff: u64,
}

/// A sieve in one lane of one version.
pub struct Sifter {
    sieve: Arc<Sieve>,
    rules: Arc<RuleSet>,
    findings: Arc<Mutex<Findings>>,
    threshold: f64,
    /// Of this version's rules over each envelope that the lane has met.
    excesses: Vec<(Arc<Envelope>, Option<Excess>)>,
}

/// The rows of a batch, in two.
pub struct Sifted {
    /// They must be scored.
    pub likely: Batch,
    /// None of these can reach the threshold, and scoring them could not fail.
    pub cleared: Batch,
    /// For each of those, a score that does not reach it either.
    pub low_scores: Column,
}

impl Sieve {
    /// Compiles it.
    pub fn new(sieving: &Sieving) -> Self {
        let (bonuses, signs): (Vec<_>, _) = sieving
            .bonuses
            .iter()
            .map(|(bonus, is_subtracted)| (bonus.clone(), if *is_subtracted { -1.0 } else { 1.0 }))
            .unzip();
        let arguments = || sieving.call.arguments.iter().flatten();
        let conditions = sieving.exceptions.iter().map(|exception| &exception.condition);
        let read = Vec::from_iter(columns_of(arguments().chain(&bonuses).chain(conditions)));
        let compile = |exception: &Exception| {
            (Evaluator::with_kernels(std::slice::from_ref(&exception.condition), Kernels::Fast), exception.needs_score)
        };
        Self {
            sieving: Arc::new(sieving.clone()),
            site: RuleSite::new(&sieving.call),
            arguments: arguments().filter_map(Expr::as_column).collect(),
            read,
            bonuses: Evaluator::with_kernels(&bonuses, Kernels::Fast),
            signs,
            exceptions: sieving.exceptions.iter().map(compile).collect(),
            is_float: sieving.score_type == DataType::Float64,
        }
    }

    /// For a lane that compares the score with nothing but the values in `thresholds`. `None` if there is no use in it.
    pub fn sifter(self: &Arc<Self>, thresholds: &[Column], iteration: &Iteration) -> Result<Option<Sifter>, EvalError> {
        let (rules, findings) =
            (iteration.rule_set(&self.site)?, iteration.cache().memory_of::<Mutex<Findings>>(&self.sieving));
        findings.lock().movements.note(iteration.version(), &rules);
        // Nothing reaches a NULL or a NaN, and `min` skips them.
        let least = |least: f64, threshold: &Column| Some(numbers(threshold)?.into_iter().fold(least, f64::min));
        let threshold = thresholds.iter().try_fold(f64::INFINITY, least).filter(|threshold| threshold.is_finite());
        Ok(threshold.map(|threshold| Sifter { sieve: self.clone(), rules, findings, threshold, excesses: Vec::new() }))
    }
}

impl Sifter {
    /// `None` if all its rows must be scored.
    pub fn sift(&mut self, batch: &Batch, iteration: &Iteration) -> Option<Sifted> {
        let version = iteration.version();
        if batch.rows() < LEAST_ROWS || self.sieve.read.is_empty() {
            return None;
        }
        // All of them must be asked, as that is how a column comes to be known.
        let serials: Vec<_> = batch.columns().iter().map(|column| column.serial(version)).collect();
        let key = self.sieve.read.iter().map(|&column| serials[column]).collect::<Option<Vec<_>>>()?;
        let found = self.findings.lock().batches.get(&key).cloned().unwrap_or_default();
        if let Some(sifted) = found.split.as_ref().and_then(|split| self.apply(split, batch, &serials)) {
            return Some(sifted);
        }

        let split = match found.split {
            None if version < found.version + found.backoff => return None,
            // A later version has overtaken this one.
            Some(_) if version <= found.version => return None,
            Some(_) if version < found.version + PAYING_VERSIONS => None,
            _ => {
                let envelope = self.findings.lock().movements.envelope(version, &self.rules)?;
                Split::new(&self.sieve, envelope, batch, &serials, self.threshold, iteration).map(Arc::new)
            }
        };
        let sifted = split.as_ref().and_then(|split| self.apply(split, batch, &serials));
        let backoff = if split.is_some() { found.backoff } else { PAYING_VERSIONS.max(found.backoff * BACKOFF_FACTOR) };
        self.findings.lock().batches.insert(key, Finding { split, version, backoff });
        sifted
    }

    /// `None` if a cleared row might reach the threshold.
    fn apply(&mut self, split: &Split, batch: &Batch, serials: &[Option<Serial>]) -> Option<Sifted> {
        let known = self.excesses.iter().position(|(envelope, _)| Arc::ptr_eq(envelope, &split.envelope));
        let known = known.unwrap_or_else(|| {
            self.excesses.push((split.envelope.clone(), split.envelope.excess_of(&self.rules)));
            self.excesses.len() - 1
        });
        let most = self.excesses[known].1.as_ref()?.most_score(split.ceiling, split.least_bonus);
        (most < self.threshold).then(|| {
            let (likely, cleared) = split.parts(batch, serials);
            let low: ScalarValue = if self.sieve.is_float { most.into() } else { (most.floor() as i64).into() };
            Sifted { likely, low_scores: Column::constant(low, cleared.rows()), cleared }
        })
    }
}
