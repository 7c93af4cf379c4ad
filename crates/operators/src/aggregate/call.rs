//! One aggregate call for all groups. It handles NULLs, `DISTINCT` and counts, and its function's accumulator does the
//! rest.

use std::borrow::Cow;

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_columns::{
    Column, Ints, Kernels, Selection,
    simd::{self, Side},
};
use baton_functions::{Accumulator, FloatSums, Grouping, Signature};
use baton_plan::AggregateCall;
use baton_sandbox::check_memory;

use super::Condensed;
use crate::{
    Result,
    keys::{KeyTable, first_rows},
};

/// Its state is that of its accumulator, and then its count. The first column is NULL for a group that has seen
/// nothing.
///
/// An accumulator may hold far more than [`Self::held_bytes`] guesses, and an aggregate may have hundreds of calls. So
/// each step of a call begins with a check of the memory that the run really has.
pub(crate) struct Call {
    groups: usize,
    signature: Signature,
    needed_arguments: usize,
    accumulator: Box<dyn Accumulator>,
    /// How many rows each group has seen, if the accumulator needs to know.
    counts: Option<Vec<i64>>,
    is_counted_later: bool,
    /// Which groups have seen a row. `None` while all have, as they do until the first NULL comes.
    has_seen: Option<Vec<bool>>,
    /// For `DISTINCT`, the combinations of arguments and group so far.
    known: Option<KeyTable>,
}

/// The rows in which any of these is NULL.
pub(crate) fn any_nulls(arguments: &[Column]) -> Option<NullBuffer> {
    arguments.iter().fold(None, |nulls, argument| NullBuffer::union(nulls.as_ref(), argument.nulls()))
}

fn take(columns: &[Column], rows: &Selection) -> Vec<Column> {
    columns.iter().map(|column| column.take(rows)).collect()
}

impl Call {
    /// A call whose first `groups` groups exist without any row.
    pub fn new(call: &AggregateCall, groups: usize, kernels: Kernels) -> Self {
        let signature = call.signature();
        let accumulator = call.function.accumulator(&signature, kernels);
        let notices_repeats = call.distinct && !call.function.ignores_duplicates();
        let mut new = Self {
            groups: 0,
            is_counted_later: false,
            has_seen: (groups > 0 && accumulator.width() > 0).then(Vec::new),
            counts: accumulator.needs_counts().then(Vec::new),
            known: notices_repeats
                .then(|| KeyTable::new(signature.arguments.iter().chain([&DataType::Int32]), kernels)),
            signature,
            needed_arguments: call.function.needed_arguments(),
            accumulator,
        };
        new.resize(groups, false);
        new
    }

    /// How many columns its state has.
    pub fn width(&self) -> usize {
        self.accumulator.width() + usize::from(self.counts.is_some())
    }

    /// About how much memory it takes.
    pub fn held_bytes(&self) -> usize {
        8 * self.width() * self.groups + self.known.as_ref().map_or(0, |known| super::KEY_BYTES * known.len())
    }

    /// Allocates for this many groups.
    pub fn expect(&mut self, groups: usize) {
        self.counts.iter_mut().for_each(|counts| counts.reserve(groups));
        self.accumulator.reserve(groups);
    }

    /// Gives each call its arguments, after which there are `groups` groups. The sums of floats share one pass.
    pub fn update_all<'a>(
        calls: &'a mut [Self],
        grouping: &Grouping,
        groups: usize,
        arguments: impl Iterator<Item = &'a [Column]>,
    ) -> Result<()> {
        let (mut sums, mut all_terms) = (Vec::new(), Vec::new());
        for (call, arguments) in calls.iter_mut().zip(arguments) {
            let has_nulls = |terms: &Column| terms.nulls().is_some();
            // Within a run, zeros are added more quickly than the other terms could be picked.
            let takes_zeros = |terms: &Column| grouping.has_long_runs() && terms.data_type() == &DataType::Float64;
            let is_sum = call.known.is_none() && call.accumulator.as_float_sums().is_some();
            let Some(terms) = arguments.first().filter(|terms| is_sum && (!has_nulls(terms) || takes_zeros(terms)))
            else {
                call.update(grouping, groups, arguments)?;
                continue;
            };
            check_memory(0)?;
            call.resize(groups, has_nulls(terms));
            match terms.nulls() {
                None => call.count(grouping),
                Some(valid) => call.count(&grouping.take(&Selection::from_mask(valid.inner()))),
            }
            sums.extend(call.accumulator.as_float_sums());
            all_terms.push(if has_nulls(terms) { Cow::Owned(terms.or_zero()) } else { Cow::Borrowed(terms) });
        }
        FloatSums::update_together(grouping, sums.into_iter().zip(all_terms.iter().map(|terms| &**terms)))
    }

    /// Takes rows, after which there are `groups` groups.
    pub fn update(&mut self, grouping: &Grouping, groups: usize, arguments: &[Column]) -> Result<()> {
        check_memory(0)?;
        let nulls = self.skipped(arguments);
        self.resize(groups, nulls.is_some());
        match nulls {
            None => self.update_valid(grouping, arguments),
            Some(nulls) if nulls.null_count() == nulls.len() => Ok(()),
            Some(nulls) => {
                let valid = Selection::from_mask(nulls.inner());
                self.update_valid(&grouping.take(&valid), &take(arguments, &valid))
            }
        }
    }

    /// Takes condensed groups, which are these among its own. After that there are `groups` groups.
    pub fn add_condensed(&mut self, ids: &[u32], groups: usize, condensed: &Condensed) -> Result<()> {
        self.resize(groups, true);
        for (&id, &rows) in ids.iter().zip(&condensed.counts) {
            self.has_seen.iter_mut().for_each(|has_seen| has_seen[id as usize] |= rows > 0);
            self.counts.iter_mut().for_each(|counts| counts[id as usize] += rows);
        }
        let mut terms = condensed.terms.iter().enumerate().filter(|(_, (values, _))| values.rows() > 0);
        terms.try_for_each(|(position, (values, groups))| {
            let grouping = Grouping::Ids(groups.iter().map(|&group| ids[group as usize]).collect());
            self.accumulator.add_terms(position, &grouping, values)
        })
    }

    fn update_valid(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        let Some(known) = &mut self.known else { return self.accumulate(grouping, arguments) };
        let (ids, before) = (grouping.ids(), known.len());
        let groups = Ints::new(ids.iter().map(|&id| id as i32).collect::<Vec<_>>());
        let key = [arguments, &[Column::from_ints(DataType::Int32, groups, None)]].concat();
        let firsts = first_rows(&known.insert(&key, ids.len())?, before);
        if firsts.is_empty() {
            return Ok(());
        }
        let grouping = Grouping::Ids(firsts.iter().map(|&row| ids[row as usize]).collect());
        self.accumulate(&grouping, &take(arguments, &Selection::new(firsts)))
    }

    fn accumulate(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        self.count(grouping);
        self.accumulator.update(grouping, arguments)
    }

    fn count(&mut self, grouping: &Grouping) {
        self.note_seen(grouping);
        if let Some(counts) = self.counts.as_mut().filter(|_| !self.is_counted_later) {
            grouping.count(counts, |count, rows| *count += rows);
        }
    }

    /// Whether it counts each row that has no NULL.
    pub fn counts_every_row(&self) -> bool {
        self.counts.is_some() && self.known.is_none()
    }

    /// Says whether such a call leaves the next rows to [`Self::catch_up_counting`].
    pub fn put_off_counting(&mut self, is_put_off: bool) {
        self.is_counted_later = is_put_off && self.counts_every_row();
    }

    /// Takes the number of those rows in each group.
    pub fn catch_up_counting(&mut self, rows: &[i64]) {
        if self.counts_every_row()
            && let Some(counts) = &mut self.counts
        {
            counts.iter_mut().zip(rows).for_each(|(count, rows)| *count += rows);
        }
    }

    /// Gives each call its states of partial groups, after which there are `groups` groups.
    pub fn merge_all(calls: &mut [Self], grouping: &Grouping, groups: usize, mut states: &[Column]) -> Result<()> {
        calls.iter_mut().try_for_each(|call| {
            call.merge(grouping, groups, states.split_off(..call.width()).expect("each call has its state"))
        })
    }

    /// Takes states of partial groups, after which there are `groups` groups.
    pub fn merge(&mut self, grouping: &Grouping, groups: usize, state: &[Column]) -> Result<()> {
        check_memory(0)?;
        self.resize(groups, state[0].nulls().is_some());
        match state[0].nulls() {
            None => self.merge_valid(grouping, state),
            Some(nulls) if nulls.null_count() == nulls.len() => Ok(()),
            Some(nulls) => {
                let valid = Selection::from_mask(nulls.inner());
                self.merge_valid(&grouping.take(&valid), &take(state, &valid))
            }
        }
    }

    fn merge_valid(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.note_seen(grouping);
        if let Some(counts) = &mut self.counts {
            let more = state.last().and_then(Column::ints).expect("the last column of the state is the count");
            grouping.add(counts, more);
        }
        self.accumulator.merge(grouping, &state[..self.accumulator.width()])
    }

    /// A call takes it that each of its groups has had a row, until it meets a NULL. Where groups are there ahead of
    /// their rows, this says whether it must be told more by [`Self::track`] before it takes these values.
    pub fn must_track(&self, values: &[Column]) -> bool {
        self.has_seen.is_none() && self.accumulator.width() > 0 && values.iter().any(|value| value.nulls().is_some())
    }

    /// Says which groups have had a row so far.
    pub fn track(&mut self, has_seen: Vec<bool>) {
        self.has_seen = Some(has_seen);
    }

    /// The call with exactly so many groups. If rows have reached only some of them, `seen` says which.
    pub fn with_groups(mut self, groups: usize, seen: Option<&BooleanBuffer>) -> Self {
        if let Some(seen) = seen.filter(|_| self.has_seen.is_none() && self.accumulator.width() > 0) {
            self.track(simd::blend(seen, Side::Constant(true), Side::Constant(false)));
        }
        self.resize(groups, false);
        self
    }

    /// The state of each group.
    pub fn into_state(self) -> Result<Vec<Column>> {
        check_memory(0)?;
        let nulls = self.nulls();
        let mut state = self.accumulator.into_state(nulls)?;
        state.extend(self.counts.map(|counts| Column::from_ints(DataType::Int64, Ints::new(counts), None)));
        Ok(state)
    }

    /// The state that each row would have as a group of its own.
    pub fn state_of_rows(&self, arguments: &[Column], rows: usize) -> Result<Vec<Column>> {
        check_memory(0)?;
        let (nulls, mut arguments) = (self.skipped(arguments), arguments.to_vec());
        if let [first, _, ..] = &mut arguments[..] {
            *first = first.take(&Selection::with_nulls((0..rows as u32).collect(), nulls.clone()));
        }
        let mut state = self.accumulator.state_of_rows(&arguments)?;
        state.extend(self.counts.as_ref().map(|_| match nulls {
            Some(nulls) => Column::from_ints(DataType::Int64, Ints::repeat(1, rows), Some(nulls)),
            None => Column::constant(1i64.into(), rows),
        }));
        Ok(state)
    }

    /// The result for each group.
    pub fn into_results(self) -> Result<Column> {
        check_memory(0)?;
        let nulls = self.nulls();
        self.accumulator.into_results(&self.signature, self.counts, nulls)
    }

    fn skipped(&self, arguments: &[Column]) -> Option<NullBuffer> {
        any_nulls(&arguments[..self.needed_arguments.min(arguments.len())])
    }

    fn nulls(&self) -> Option<NullBuffer> {
        self.has_seen.as_ref().map(|has_seen| NullBuffer::new(simd::bits(has_seen, |has_seen| has_seen)))
    }

    fn note_seen(&mut self, grouping: &Grouping) {
        if let Some(has_seen) = &mut self.has_seen {
            grouping.count(has_seen, |has_seen, rows| *has_seen |= rows > 0);
        }
    }

    fn resize(&mut self, groups: usize, meets_nulls: bool) {
        if meets_nulls && self.accumulator.width() > 0 && self.has_seen.is_none() {
            self.has_seen = Some(vec![true; self.groups]);
        }
        self.groups = groups;
        self.has_seen.iter_mut().for_each(|has_seen| has_seen.resize(groups, false));
        self.counts.iter_mut().for_each(|counts| counts.resize(groups, 0));
        self.accumulator.resize(groups);
    }
}
