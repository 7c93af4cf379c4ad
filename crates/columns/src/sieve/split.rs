//! One batch, sieved: which rows are cleared, and a copy of the others.

use std::{
    cell::LazyCell,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_expr::RuleFunction;
use parking_lot::Mutex;

use super::{Sieve, envelope::Envelope};
use crate::{Batch, Column, Int, Iteration, Kernels, Selection, column::Serial, eval::Rules, simd, with_ints};

/// One row in so many is likely: the first of these that leaves the others well below the threshold.
const LIKELY_GAPS: [usize; 3] = [16, 8, 4];
/// That is, by this part of the way from the threshold to the middle row.
const LEAST_MARGIN: f64 = 0.25;
/// Rows that need no score are not made likely if they are more than one in so many.
const EXCEPTION_GAP: usize = 32;
/// Those shares are found from every so-manieth row. Odd, so as not to fall in step with the data.
const SAMPLE_GAP: usize = 23;
/// Larger bonuses could cancel each other, and leave more of a rounding error than is allowed for.
const LARGEST_BONUS: f64 = 1e8;

#[derive(Debug)]
pub(super) struct Split {
    pub envelope: Arc<Envelope>,
    /// No cleared row has a higher score by the envelope, with its bonuses.
    pub ceiling: f64,
    pub least_bonus: f64,
    is_cleared: BooleanBuffer,
    /// Of each column that lasts.
    copies: Vec<Option<Copies>>,
    /// What it has taken from the run's room, and gives back.
    bytes: AtomicUsize,
    room: Arc<AtomicUsize>,
}

#[derive(Debug)]
struct Copies {
    of: Serial,
    likely: Column,
    cleared: Mutex<Cleared>,
}

/// Whether the cleared rows of a column are read shows in the first version that uses the split.
#[derive(Debug)]
enum Cleared {
    Untried,
    Tried(Column),
    Kept(Column),
    Unwanted,
}

impl Split {
    /// `None` if too many rows are near the threshold, if the run has no room, or if a row fails. Whether that row
    /// fails by the true rules too is found when it is scored.
    pub fn new(
        sieve: &Sieve,
        envelope: Arc<Envelope>,
        batch: &Batch,
        serials: &[Option<Serial>],
        threshold: f64,
        iteration: &Iteration,
    ) -> Option<Self> {
        let room = iteration.cache().room().clone();
        if room.load(Relaxed) < batch.bytes() / LIKELY_GAPS[0] {
            return None;
        }
        let argument = |&column: &usize| sieve.arguments[sieve.site.argument(column).expect("it is bound")];
        let scope = batch.project(&Vec::from_iter(envelope.rules.columns().iter().map(argument)));
        let mut scores = numbers(&envelope.rules.apply(RuleFunction::Score, &scope, iteration, Kernels::Fast).ok()?)?;
        let mut bonuses = vec![0.0; batch.rows()];
        for (bonus, sign) in sieve.bonuses.evaluate(batch, iteration).ok()?.iter().zip(&sieve.signs) {
            // A row with a NULL, or with a number that is too large to reason about, gets a NaN. That is below no
            // threshold.
            let add =
                |(sum, term): (&mut f64, f64)| *sum += if term.abs() <= LARGEST_BONUS { sign * term } else { f64::NAN };
            bonuses.iter_mut().zip(numbers(bonus)?).for_each(add);
        }
        scores.iter_mut().zip(&bonuses).for_each(|(score, bonus)| *score += bonus);

        let ceiling = ceiling(&scores, threshold)?;
        let mut is_cleared = simd::bits(&scores, |score| score <= ceiling);
        for (condition, needs_score) in &sieve.exceptions {
            let rows = condition.evaluate(batch, iteration).ok()?[0].true_rows();
            if *needs_score || simd::count_set(&rows) <= batch.rows() / EXCEPTION_GAP {
                is_cleared = simd::and(&is_cleared, &simd::not(&rows));
            }
        }
        let least_bonus = bonuses.into_iter().fold(ceiling, f64::min);
        let likely =
            Some(Selection::from_mask(&simd::not(&is_cleared))).filter(|likely| likely.rows() <= batch.rows() / 2)?;
        let copy = |(column, serial): (&Column, &Option<Serial>)| {
            let is_narrow = column.bytes() < 2 * column.rows();
            let cleared = Mutex::new(if is_narrow { Cleared::Untried } else { Cleared::Unwanted });
            Some(Copies { of: (*serial)?, likely: column.take(&likely).materialise(), cleared })
        };
        let copies: Vec<_> = batch.columns().iter().zip(serials).map(copy).collect();
        let bytes = batch.rows() / 8 + copies.iter().flatten().map(|copies| copies.likely.bytes()).sum::<usize>();
        let split = Self { envelope, ceiling, least_bonus, is_cleared, copies, bytes: AtomicUsize::new(0), room };
        split.take_room(bytes).then_some(split)
    }

    /// The likely rows and the cleared ones. The batch may have other columns now, but for those that the score reads.
    pub fn parts(&self, batch: &Batch, serials: &[Option<Serial>]) -> (Batch, Batch) {
        let likely = LazyCell::new(|| Selection::from_mask(&simd::not(&self.is_cleared)));
        let cleared = Selection::from_mask(&self.is_cleared);
        let both = |((column, serial), copy): ((&Column, &Option<Serial>), &Option<Copies>)| match copy {
            Some(copies) if *serial == Some(copies.of) => {
                (copies.likely.clone(), self.cleared(column, &cleared, copies))
            }
            _ => (column.take(&likely), column.take(&cleared)),
        };
        let (of_likely, of_cleared) = batch.columns().iter().zip(serials).zip(&self.copies).map(both).unzip();
        (Batch::new(of_likely, batch.rows() - cleared.rows()), Batch::new(of_cleared, cleared.rows()))
    }

    /// Cleared rows are mostly just counted, by some category. Such a column is kept, and with it its tally.
    fn cleared(&self, column: &Column, rows: &Selection, copies: &Copies) -> Column {
        let mut cleared = copies.cleared.lock();
        match &*cleared {
            Cleared::Kept(kept) => return kept.clone(),
            Cleared::Unwanted => {}
            Cleared::Untried => {
                let taken = column.take(rows);
                *cleared = Cleared::Tried(taken.clone());
                return taken;
            }
            Cleared::Tried(taken) if taken.as_unread_take().is_none() && self.take_room(taken.bytes()) => {
                *cleared = Cleared::Kept(taken.materialise());
            }
            Cleared::Tried(_) => *cleared = Cleared::Unwanted,
        }
        column.take(rows)
    }

    fn take_room(&self, bytes: usize) -> bool {
        let has_room = self.room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).is_ok();
        self.bytes.fetch_add(if has_room { bytes } else { 0 }, Relaxed);
        has_room
    }
}

impl Drop for Split {
    fn drop(&mut self) {
        self.room.fetch_add(*self.bytes.get_mut(), Relaxed);
    }
}

fn ceiling(scores: &[f64], threshold: f64) -> Option<f64> {
    let high_if_nan = |score: &f64| if score.is_nan() { f64::INFINITY } else { *score };
    let mut sample: Vec<f64> = scores.iter().step_by(SAMPLE_GAP).map(high_if_nan).collect();
    sample.sort_unstable_by(|a, b| b.total_cmp(a));
    let most = threshold - LEAST_MARGIN * (threshold - sample[sample.len() / 2]);
    LIKELY_GAPS.iter().map(|gap| sample[sample.len() / gap]).find(|ceiling| *ceiling < most.min(threshold))
}

/// The values of a column of numbers, with NaN for NULL.
pub(super) fn numbers(column: &Column) -> Option<Vec<f64>> {
    let mut numbers = match column.data_type() {
        DataType::Float64 => column.floats()?.to_vec(),
        DataType::Int64 => with_ints!(column.ints()?, |ints| simd::map(ints, |int| int.wide() as f64)),
        _ => return None,
    };
    if let Some(valid) = column.nulls() {
        simd::not(valid.inner()).set_indices().for_each(|row| numbers[row] = f64::NAN);
    }
    Some(numbers)
}
