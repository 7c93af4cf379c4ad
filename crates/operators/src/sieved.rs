//! A projection or a filter that scores only the rows which could reach the threshold. See [`baton_columns::Sieve`].

use std::sync::Arc;

use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Iteration, Kernels, Sieve, Sifted, Sifter};
use baton_plan::{Operator, Sieving};

use crate::{
    Part, Result,
    lane::{Downstream, Operation},
};

/// Every lane reads all its thresholds, so they must be few beside its rows.
const MOST_THRESHOLDS: usize = 64 << 10;
/// Wider rows hold prose, which is not worth copying.
const MOST_JOINED_ROW_BYTES: usize = 128;

pub(crate) struct SievedSpec {
    sieve: Arc<Sieve>,
    /// Each with its place among the stage's lookups.
    thresholds: Vec<(Option<usize>, Evaluator)>,
    scoring: Evaluator,
    given_score: Evaluator,
    is_filter: bool,
}

pub(crate) struct Sieved {
    spec: Arc<SievedSpec>,
    lookups: Vec<Arc<Part>>,
    /// Made with the first batch.
    sifter: Option<Option<Sifter>>,
    /// Likely rows wait for more, as the operators would spend most of their time on starting kernels for so few.
    likely: Vec<Batch>,
    likely_rows: usize,
}

impl SievedSpec {
    pub fn new(operator: &Operator, sieving: &Sieving) -> Self {
        let compile = |exprs| Evaluator::with_kernels(exprs, Kernels::Fast);
        let (exprs, is_filter) = match operator {
            Operator::Project(exprs) => (&exprs[..], false),
            Operator::Filter(condition) => (std::slice::from_ref(condition), true),
            _ => unreachable!("no other operator is sieved"),
        };
        Self {
            sieve: Arc::new(Sieve::new(sieving)),
            thresholds: sieving
                .thresholds
                .iter()
                .map(|threshold| (threshold.lookup, compile(std::slice::from_ref(&threshold.value))))
                .collect(),
            scoring: compile(exprs),
            given_score: compile(&sieving.given_score),
            is_filter,
        }
    }

    fn score(&self, rows: Batch, next: &mut Downstream) -> Result<()> {
        let values = self.scoring.evaluate(&rows, next.iteration)?;
        self.emit(rows, values, next)
    }

    /// `values` are those of the operator's expressions for `rows`.
    fn emit(&self, rows: Batch, values: Vec<Column>, next: &mut Downstream) -> Result<()> {
        next.emit(if self.is_filter { rows.filter(&values[0].true_rows()) } else { Batch::new(values, rows.rows()) })
    }
}

impl Sieved {
    pub fn new(spec: Arc<SievedSpec>, lookups: &[Arc<Part>]) -> Self {
        Self { spec, lookups: lookups.to_vec(), sifter: None, likely: Vec::new(), likely_rows: 0 }
    }

    /// `None` if there are too many, or if one fails. That is an error only if a row meets it.
    fn thresholds(&self, iteration: &Iteration) -> Option<Vec<Column>> {
        let (mut thresholds, one_row) = (Vec::new(), [Batch::new(Vec::new(), 1)]);
        for (lookup, value) in &self.spec.thresholds {
            let table = lookup.map(|lookup| &self.lookups[lookup]);
            if table.is_some_and(|table| table.rows() > MOST_THRESHOLDS) {
                return None;
            }
            for batch in table.map_or(&one_row[..], |table| table.batches()) {
                thresholds.extend(value.evaluate(batch, iteration).ok()?);
            }
        }
        Some(thresholds)
    }
}

impl Operation for Sieved {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.scoring.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        let (spec, iteration) = (&self.spec, next.iteration);
        if self.sifter.is_none() {
            self.sifter = Some(
                self.thresholds(iteration).map_or(Ok(None), |thresholds| spec.sieve.sifter(&thresholds, iteration))?,
            );
        }
        let sifter = self.sifter.as_mut().and_then(Option::as_mut);
        let Some(Sifted { likely, cleared, low_scores }) = sifter.and_then(|sifter| sifter.sift(&batch, iteration))
        else {
            return spec.score(batch, next);
        };
        let given = Batch::new([cleared.columns(), &[low_scores]].concat(), cleared.rows());
        spec.emit(cleared, spec.given_score.evaluate(&given, iteration)?, next)?;
        if likely.bytes() >= likely.rows() * MOST_JOINED_ROW_BYTES {
            return spec.score(likely, next);
        }
        if self.likely_rows + likely.rows() > BATCH_ROWS {
            self.finish(next)?;
        }
        self.likely_rows += likely.rows();
        self.likely.push(likely);
        Ok(())
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.likely_rows = 0;
        match &std::mem::take(&mut self.likely)[..] {
            [] => Ok(()),
            [only] => self.spec.score(only.clone(), next),
            several => self.spec.score(Batch::concat(several), next),
        }
    }
}
