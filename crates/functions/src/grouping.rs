//! Which group each row of a batch belongs to, and the loops that take rows to their groups.

use std::{borrow::Cow, ops::Range, sync::Arc};

use arrow::buffer::BooleanBuffer;
use baton_columns::{Int, Ints, Selection, simd, with_ints};

type Id = u32;

/// The group of each row of a batch, in whichever form was cheapest to find.
#[allow(missing_docs)]
pub enum Grouping {
    /// Stretches of rows: the group of each, and where each starts, and then the number of rows.
    Runs { groups: Vec<Id>, starts: Vec<u32> },
    /// The group of each row.
    Ids(Vec<Id>),
    /// The code of each row, and for each code its group and its number of rows.
    Coded { codes: Ints, groups: Vec<Id>, tally: Arc<[u32]> },
}

impl Grouping {
    /// The group of each row.
    pub fn ids(&self) -> Cow<'_, [Id]> {
        match self {
            Self::Runs { groups, starts } => {
                runs(groups, starts).flat_map(|(group, rows)| rows.map(move |_| group as Id)).collect()
            }
            Self::Ids(ids) => ids.into(),
            Self::Coded { codes, groups, .. } => {
                with_ints!(codes, |codes| codes.iter().map(|code| groups[code.wide() as usize]).collect())
            }
        }
    }

    /// The same for some of the rows, ascending.
    pub fn take(&self, rows: &Selection) -> Self {
        let positions = rows.positions().to_buffer::<i32>();
        match self {
            Self::Runs { groups, starts } => {
                let before = |&start: &u32| positions.partition_point(|&row| (row as u32) < start) as u32;
                Self::Runs { groups: groups.clone(), starts: starts.iter().map(before).collect() }
            }
            Self::Ids(ids) => Self::Ids(positions.iter().map(|&row| ids[row as usize]).collect()),
            Self::Coded { codes, groups, .. } => Self::Ids(with_ints!(codes, |codes| {
                positions.iter().map(|&row| groups[codes[row as usize].wide() as usize]).collect()
            })),
        }
    }

    /// Calls `step` for each row, with its group's slot and its value.
    #[inline(always)]
    pub fn each<S, V>(&self, slots: &mut [S], values: impl IntoIterator<Item = V>, mut step: impl FnMut(&mut S, V)) {
        match self {
            Self::Runs { groups, starts } => {
                let mut values = values.into_iter();
                for (group, rows) in runs(groups, starts) {
                    values.by_ref().take(rows.len()).for_each(|value| step(&mut slots[group], value));
                }
            }
            Self::Ids(ids) => ids.iter().zip(values).for_each(|(&id, value)| step(&mut slots[id as usize], value)),
            Self::Coded { codes, groups, .. } => with_ints!(codes, |codes| {
                let groups = codes.iter().map(|code| groups[code.wide() as usize]);
                groups.zip(values).for_each(|(group, value)| step(&mut slots[group as usize], value));
            }),
        }
    }

    /// As [`Self::each`], for an operation on integers whose order does not matter, so that it can be vectorised.
    #[inline(always)]
    pub fn reduce(&self, slots: &mut [i64], values: &Ints, step: impl Fn(i64, i64) -> i64 + Copy) {
        with_ints!(values, |values| match self {
            Self::Runs { groups, starts } => simd::vectorised(
                #[inline(always)]
                |_| {
                    for (group, rows) in runs(groups, starts) {
                        let mut slot = slots[group];
                        for value in &values[rows] {
                            slot = step(slot, value.wide());
                        }
                        slots[group] = slot;
                    }
                },
            ),
            _ => self.each(slots, values, |slot, value| *slot = step(*slot, value.wide())),
        })
    }

    /// Adds each row's term to its group's sum. No sum may overflow.
    pub fn add(&self, sums: &mut [i64], terms: &Ints) {
        if let Self::Runs { groups, starts } = self
            && !self.has_long_runs()
        {
            // The difference of two running totals is a run's sum, without a branch that its length decides.
            let mut totals = Vec::with_capacity(terms.len() + 1);
            let mut total = 0;
            totals.push(total);
            with_ints!(terms, |terms| totals.extend(terms.iter().map(|term| {
                total += term.wide();
                total
            })));
            return runs(groups, starts).for_each(|(group, rows)| sums[group] += totals[rows.end] - totals[rows.start]);
        }
        match self.few_nonzero(terms) {
            Some(mask) => {
                let rows = Selection::from_mask(&mask);
                let positions = rows.positions().to_buffer::<i32>();
                with_ints!(terms, |terms| {
                    self.take(&rows).each(sums, &positions, |sum, &row| *sum += terms[row as usize].wide());
                })
            }
            None => self.reduce(sums, terms, |sum, term| sum + term),
        }
    }

    /// Whether a vectorised loop for each run pays.
    pub fn has_long_runs(&self) -> bool {
        matches!(self, Self::Runs { groups, starts } if starts[groups.len()] as usize >= 64 * groups.len())
    }

    /// A conditional sum has mostly zeros, and finding the other terms is far cheaper than adding them all.
    fn few_nonzero(&self, terms: &Ints) -> Option<BooleanBuffer> {
        const SAMPLE_ROWS: usize = 256;
        if matches!(self, Self::Runs { .. }) || terms.len() < 4 * SAMPLE_ROWS {
            return None;
        }
        with_ints!(terms, |terms| {
            let in_sample = terms[..SAMPLE_ROWS].iter().filter(|term| term.wide() != 0).count();
            (in_sample <= SAMPLE_ROWS / 4).then(|| simd::bits(terms, |term| term.wide() != 0))
        })
    }

    /// Calls `step` with slots and numbers of rows, so that all the rows of each group are counted once.
    #[inline(always)]
    pub fn count<S>(&self, slots: &mut [S], step: impl Fn(&mut S, i64)) {
        match self {
            Self::Runs { groups, starts } => {
                runs(groups, starts).for_each(|(group, rows)| step(&mut slots[group], rows.len() as i64))
            }
            Self::Ids(ids) => ids.iter().for_each(|&id| step(&mut slots[id as usize], 1)),
            Self::Coded { groups, tally, .. } => {
                let used = groups.iter().zip(tally.iter()).filter(|(_, rows)| **rows > 0);
                used.for_each(|(&group, &rows)| step(&mut slots[group as usize], rows.into()));
            }
        }
    }
}

/// Each run's group and rows.
#[inline(always)]
pub(crate) fn runs<'a>(groups: &'a [Id], starts: &'a [u32]) -> impl Iterator<Item = (usize, Range<usize>)> + 'a {
    groups.iter().zip(starts.windows(2)).map(|(&group, ends)| (group as usize, ends[0] as usize..ends[1] as usize))
}
