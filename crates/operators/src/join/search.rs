//! Narrows each left row's matches by the join's [`Ranges`], with binary searches that a whole batch makes in step.
//!
//! It only leaves out pairs that are sure to be dropped, without an error. The rest are tested as in any join.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use baton_columns::{BATCH_ROWS, Batch, Column, Evaluator, Iteration, Selection, simd, simd::Side};
use baton_functions::{look_up, zip};
use baton_plan::{Bound, Ranges};

use super::{
    Index, Matcher, Stretch,
    sorted::{FAN_OUT, Sorted, is_finite, unless_failing},
    totals::Totals,
};
use crate::{Result, keys::Id, lane::Downstream};

/// With fewer matches for a row, to try them all is as quick.
const LEAST_MATCHES: usize = 20;
/// One end of a range is first looked for so near the other.
const LIKELY_ROWS: u32 = 32;

pub(super) struct Search {
    ranges: Ranges,
    /// For each of [`Ranges::bounds`].
    tests: Vec<Test>,
    totals: Option<Totals>,
}

struct Test {
    given: Evaluator,
    test: Evaluator,
    can_fail: bool,
    is_operand: bool,
}

/// The right rows that each left row may still match.
struct Spans {
    starts: Vec<u32>,
    ends: Vec<u32>,
}

impl Search {
    pub fn new(ranges: Ranges) -> Self {
        let test = |bound: &Bound| Test {
            given: Evaluator::new(&bound.given),
            test: Evaluator::new(std::slice::from_ref(&bound.test)),
            can_fail: bound.test.can_fail(),
            is_operand: bound.value.is_operand,
        };
        Self { tests: ranges.bounds().map(test).collect(), totals: ranges.totals.as_ref().map(Totals::new), ranges }
    }

    /// The sorted rows, and what each test is given. `None` if a search would not pay, or
    /// might pass over an error.
    fn prepare(
        &self,
        left: &Batch,
        index: &Index,
        spans: &Spans,
        iteration: &Iteration,
    ) -> Result<Option<(Arc<Sorted>, Vec<Batch>)>> {
        let lengths = || spans.starts.iter().zip(&spans.ends).map(|(start, end)| (end - start) as usize);
        let pairs: usize = lengths().sum();
        let pays = pairs >= LEAST_MATCHES * left.rows();
        let Some(sorted) =
            pays.then(|| index.sortings.get(index, &self.ranges, pairs, iteration)).transpose()?.flatten()
        else {
            return Ok(None);
        };
        let mut givens = Vec::new();
        for (at, test) in self.tests.iter().enumerate() {
            let extremes = if at < self.ranges.sorted.len() { &sorted.extremes } else { &sorted.reach().extremes };
            let Some(given) = unless_failing(test.check(left, extremes, iteration))?.flatten() else { return Ok(None) };
            givens.push(given);
        }
        Ok(Some((sorted, givens)))
    }
}

impl Matcher {
    /// As [`Self::try_pairs`], for all rows of `index` that have the key with each left row's id.
    pub(super) fn try_matches(
        &mut self,
        left: &Batch,
        index: &Index,
        ids: &[Id],
        left_matched: &mut [bool],
        next: &mut Downstream,
    ) -> Result<()> {
        let (spec, iteration) = (self.spec.clone(), next.iteration);
        let Some(search) = &spec.search else {
            let matches = ids.iter().map(|&id| index.keys.rows_of(id));
            return self.try_pairs(left, (&index.rows, None), matches.zip(0..), left_matched, next);
        };
        let (starts, ends) = ids.iter().map(|&id| index.keys.rows_of(id)).map(|rows| (rows.start, rows.end)).unzip();
        let mut spans = Spans { starts, ends };
        let Some((sorted, givens)) = search.prepare(left, index, &spans, iteration)? else {
            return self.try_pairs(left, (&index.rows, None), spans.stretches(), left_matched, next);
        };
        let mut tests = search.tests.iter().zip(&givens);
        for (bound, (test, given)) in search.ranges.sorted.iter().zip(&mut tests) {
            let passes_first = bound.value.is_upper == search.ranges.sorted[0].value.is_upper;
            test.narrow(&mut spans, &sorted.values, given, passes_first, iteration)?;
        }
        let reach = tests.next();
        if let Some((test, given)) = reach {
            test.narrow(&mut spans, &sorted.reach().so_far, given, false, iteration)?;
        }
        let (right, loose) =
            ((&sorted.rows, sorted.order.as_deref()), reach.filter(|_| !sorted.reach().blocks.is_empty()));
        if let Some(totals) = search.totals.as_ref().filter(|_| loose.is_none())
            && totals.add(left, &sorted, &Vec::from_iter(spans.stretches().map(|(rows, _)| rows)), next)?
        {
            spans.stretches().for_each(|(rows, row)| left_matched[row as usize] |= !rows.is_empty());
            return Ok(());
        }
        // The first row of each span passes, which is all that a search for any match needs.
        let Some((test, given)) = loose.filter(|_| spec.gives_pairs()) else {
            return self.try_pairs(left, right, spans.stretches(), left_matched, next);
        };
        let longest = spans.stretches().map(|(rows, _)| rows.len()).max().unwrap_or(0);
        let levels = &sorted.reach().blocks;
        let levels = &levels[..levels.len().min((longest / FAN_OUT).checked_ilog(FAN_OUT).unwrap_or(0) as usize)];
        test.prune(&Vec::from_iter(spans.stretches()), levels, given, iteration, &mut |stretches| {
            self.try_pairs(left, right, stretches.iter().cloned(), left_matched, next)
        })
    }
}

impl Spans {
    fn stretches(&self) -> impl Iterator<Item = Stretch> {
        self.starts.iter().zip(&self.ends).map(|(&start, &end)| start..end).zip(0..)
    }
}

impl Test {
    /// What it is given of `left`. What is monotone, and has a result for both `extremes`, has one for all values between.
    fn check(&self, left: &Batch, extremes: &Column, iteration: &Iteration) -> Result<Option<Batch>> {
        let given = Batch::new(self.given.evaluate(left, iteration)?, left.rows());
        if self.is_operand && !given.columns().iter().all(|column| is_finite(column, true)) {
            return Ok(None);
        }
        for extreme in (0..extremes.rows()).filter(|_| self.can_fail) {
            self.passes(extremes.repeat(extreme, left.rows()), &given, iteration)?;
        }
        Ok(Some(given))
    }

    fn passes(&self, values: Column, given: &Batch, iteration: &Iteration) -> Result<BooleanBuffer> {
        let pairs = Batch::new([&[values], given.columns()].concat(), given.rows());
        Ok(self.test.evaluate(&pairs, iteration)?[0].true_rows())
    }

    /// Leaves of each span the `values` that pass. Those are its first if `passes_first`, and else its last.
    fn narrow(
        &self,
        spans: &mut Spans,
        values: &Column,
        given: &Batch,
        passes_first: bool,
        iteration: &Iteration,
    ) -> Result<()> {
        let mut open = Open {
            rows: (0..given.rows() as u32).collect(),
            firsts: spans.starts.clone(),
            lengths: zip(&spans.ends, &spans.starts, |end, start| end - start),
            given: given.clone(),
        };
        let turns = if passes_first { &mut spans.ends } else { &mut spans.starts };
        let (last, mut near) = (values.rows() as u32 - 1, if passes_first { u32::MAX } else { LIKELY_ROWS });
        while open.settle(turns) {
            let steps = simd::map(&open.lengths, move |length| length.saturating_sub(near).max(length / 2));
            let middles = zip(&open.firsts, &steps, move |first, step| (first + step).min(last));
            let passes = self.passes(values.take(&Selection::new(middles)), &open.given, iteration)?;
            let (passed, failed) = if passes_first { (u32::MAX, 0) } else { (0, u32::MAX) };
            open.advance(&steps, &simd::blend(&passes, Side::Constant(passed), Side::Constant(failed)));
            near = u32::MAX;
        }
        Ok(())
    }

    /// Gives `take` what is left of the `stretches` without the blocks whose best value fails, from the last of the `levels`
    /// down. So one long interval costs a search no more than a short one.
    fn prune(
        &self,
        stretches: &[Stretch],
        levels: &[Column],
        given: &Batch,
        iteration: &Iteration,
        take: &mut dyn FnMut(&[Stretch]) -> Result<()>,
    ) -> Result<()> {
        let Some((best, lower)) = levels.split_last() else { return take(stretches) };
        let bits = FAN_OUT.ilog2() * levels.len() as u32;
        let cut = |(rows, row): Stretch| {
            let blocks = rows.start >> bits..=(rows.end - 1) >> bits;
            blocks
                .map(move |it| (rows.start.max(it << bits)..rows.end.min((it << bits).saturating_add(1 << bits)), row))
        };
        let mut pieces = stretches.iter().filter(|(rows, _)| !rows.is_empty()).cloned().flat_map(cut).peekable();
        while pieces.peek().is_some() {
            let some = Vec::from_iter(pieces.by_ref().take(BATCH_ROWS));
            let (blocks, rows) = some.iter().map(|(rows, row)| (rows.start >> bits, *row)).unzip();
            let given_each = given.take(&Selection::new(rows));
            let passes = self.passes(best.take(&Selection::new(blocks)), &given_each, iteration)?;
            let kept = Vec::from_iter(passes.set_indices().map(|at| some[at].clone()));
            self.prune(&kept, lower, given, iteration, take)?;
        }
        Ok(())
    }
}

/// The left rows whose searches go on. Each test turns in the `lengths` rows from `firsts`, or just after them.
struct Open {
    rows: Vec<u32>,
    firsts: Vec<u32>,
    lengths: Vec<u32>,
    given: Batch,
}

impl Open {
    /// Once half have ended, notes where their tests turn, and drops them. Gives whether any are left.
    fn settle(&mut self, turns: &mut [u32]) -> bool {
        let goes_on = simd::bits(&self.lengths, |length| length > 0);
        let count = simd::count_set(&goes_on);
        if 2 * count <= self.rows.len() {
            self.rows.iter().zip(&self.firsts).for_each(|(&row, &first)| turns[row as usize] = first);
            let kept = Vec::from_iter(goes_on.set_indices_u32());
            for list in [&mut self.rows, &mut self.firsts, &mut self.lengths] {
                *list = look_up(list, &kept);
            }
            self.given = self.given.filter(&goes_on);
        }
        count > 0
    }

    /// Each has tried the row so many `steps` on. `is_early` has all bits set where its test turns after that.
    fn advance(&mut self, steps: &[u32], is_early: &[u32]) {
        simd::vectorised(
            #[inline(always)]
            |_| {
                for ((first, length), (&step, &is_early)) in
                    self.firsts.iter_mut().zip(&mut self.lengths).zip(steps.iter().zip(is_early))
                {
                    let passed = (step + 1).min(*length) & is_early;
                    (*first, *length) = (*first + passed, ((*length - passed) & is_early) | (step & !is_early));
                }
            },
        );
    }
}
