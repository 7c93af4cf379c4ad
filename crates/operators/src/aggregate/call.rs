//! One aggregate call for all groups: its NULLs, its `DISTINCT`, its count, and the fold that does the rest.

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_columns::{Column, Ints, Kernels, Selection, is_stored_as_ints};
use baton_plan::{AggregateCall, AggregateFunction};

use super::{
    extreme::{EncodedExtremes, OrdinalExtremes},
    fold::Fold,
    grouping::Grouping,
    int_sum::{IntSums, int64_column},
    sums::{FloatSums, WideSums},
    text_extreme::TextExtremes,
};
use crate::{
    Result,
    keys::{KeyTable, first_rows},
};

/// Its state is that of its fold, and then its count. The first column is NULL for a group that has seen nothing.
pub(super) struct Call {
    groups: usize,
    /// `None` for a `count`.
    fold: Option<Box<dyn Fold>>,
    /// How many values each group has seen, for a `count` or an `avg`.
    counts: Option<Vec<i64>>,
    /// Which groups have seen a value. `None` while all have, as they do until the first NULL comes.
    has_seen: Option<Vec<bool>>,
    /// For `DISTINCT`, the pairs of a group and a value so far.
    known: Option<KeyTable>,
}

impl Call {
    /// A call whose first `groups` groups exist without any row.
    pub fn new(call: &AggregateCall, groups: usize, kernels: Kernels) -> Self {
        use AggregateFunction::*;
        let argument = call.argument.as_ref().map_or(&DataType::Null, |argument| &argument.data_type);
        let is_int = kernels == Kernels::Fast && is_stored_as_ints(argument);
        let has_ordinals =
            is_int || (kernels == Kernels::Fast && matches!(argument, DataType::Float64 | DataType::Boolean));
        let is_max = matches!(call.function, Max | BoolOr);
        let fold: Option<Box<dyn Fold>> = match call.function {
            Count => None,
            Sum | Avg if is_int => Some(Box::<IntSums>::default()),
            Sum | Avg if argument.is_floating() => Some(Box::new(FloatSums::new(kernels))),
            Sum | Avg => Some(Box::<WideSums>::default()),
            _ if kernels == Kernels::Fast && argument == &DataType::Utf8 => Some(Box::new(TextExtremes::new(is_max))),
            _ if has_ordinals => Some(Box::new(OrdinalExtremes::new(argument, is_max))),
            _ => Some(Box::new(EncodedExtremes::new(argument, is_max))),
        };
        let notices_repeats = call.distinct && matches!(call.function, Count | Sum | Avg);
        let mut new = Self {
            groups: 0,
            has_seen: (groups > 0 && fold.is_some()).then(Vec::new),
            fold,
            counts: matches!(call.function, Count | Avg).then(Vec::new),
            known: notices_repeats.then(|| KeyTable::new([argument, &DataType::Int32], kernels)),
        };
        new.resize(groups, false);
        new
    }

    /// How many columns its state has.
    pub fn width(&self) -> usize {
        self.fold.as_ref().map_or(0, |fold| fold.width()) + usize::from(self.counts.is_some())
    }

    /// About how much memory it takes.
    pub fn held_bytes(&self) -> usize {
        8 * self.width() * self.groups + self.known.as_ref().map_or(0, |known| super::KEY_BYTES * known.len())
    }

    /// Allocates for this many groups.
    pub fn expect(&mut self, groups: usize) {
        self.counts.iter_mut().for_each(|counts| counts.reserve(groups));
        self.fold.iter_mut().for_each(|fold| fold.reserve(groups));
    }

    /// Takes rows, after which there are `groups` groups. `count(*)` has no argument.
    pub fn update(&mut self, grouping: &Grouping, groups: usize, argument: Option<&Column>) -> Result<()> {
        let nulls = argument.and_then(Column::nulls);
        self.resize(groups, nulls.is_some());
        match nulls.zip(argument) {
            None => self.update_valid(grouping, argument),
            Some((nulls, _)) if nulls.null_count() == nulls.len() => Ok(()),
            Some((nulls, argument)) => {
                let valid = Selection::from_mask(nulls.inner());
                self.update_valid(&grouping.take(&valid), Some(&argument.take(&valid)))
            }
        }
    }

    fn update_valid(&mut self, grouping: &Grouping, values: Option<&Column>) -> Result<()> {
        let (Some(known), Some(values)) = (&mut self.known, values) else { return self.fold_in(grouping, values) };
        let (ids, before) = (grouping.ids(), known.len());
        let groups = Ints::new(ids.iter().map(|&id| id as i32).collect::<Vec<_>>());
        let pairs = known.insert(&[values.clone(), Column::from_ints(DataType::Int32, groups, None)], ids.len())?;
        let firsts = first_rows(&pairs, before);
        if firsts.is_empty() {
            return Ok(());
        }
        let grouping = Grouping::Ids(firsts.iter().map(|&row| ids[row as usize]).collect());
        self.fold_in(&grouping, Some(&values.take(&Selection::new(firsts))))
    }

    fn fold_in(&mut self, grouping: &Grouping, values: Option<&Column>) -> Result<()> {
        self.note_seen(grouping);
        self.counts.iter_mut().for_each(|counts| grouping.count(counts, |count, rows| *count += rows));
        self.fold.as_mut().zip(values).map_or(Ok(()), |(fold, values)| fold.update(grouping, values))
    }

    /// Gives each call its states of partial groups, after which there are `groups` groups.
    pub fn merge_all(calls: &mut [Self], grouping: &Grouping, groups: usize, mut states: &[Column]) -> Result<()> {
        calls.iter_mut().try_for_each(|call| {
            call.merge(grouping, groups, states.split_off(..call.width()).expect("each call has its state"))
        })
    }

    fn merge(&mut self, grouping: &Grouping, groups: usize, state: &[Column]) -> Result<()> {
        self.resize(groups, state[0].nulls().is_some());
        match state[0].nulls() {
            None => self.merge_valid(grouping, state),
            Some(nulls) if nulls.null_count() == nulls.len() => Ok(()),
            Some(nulls) => {
                let valid = Selection::from_mask(nulls.inner());
                let state: Vec<Column> = state.iter().map(|column| column.take(&valid)).collect();
                self.merge_valid(&grouping.take(&valid), &state)
            }
        }
    }

    fn merge_valid(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.note_seen(grouping);
        if let Some(counts) = &mut self.counts {
            let more = state.last().and_then(Column::ints).expect("the last column of the state is the count");
            grouping.add(counts, more);
        }
        self.fold.as_mut().map_or(Ok(()), |fold| fold.merge(grouping, state))
    }

    /// The state of each group.
    pub fn into_state(self) -> Result<Vec<Column>> {
        let nulls = self.nulls();
        let mut state = self.fold.map_or(Ok(Vec::new()), |fold| fold.into_state(nulls))?;
        state.extend(self.counts.map(|counts| int64_column(counts, None)));
        Ok(state)
    }

    /// The state that each row would have as a group of its own.
    pub fn state_of_rows(&self, argument: Option<&Column>, rows: usize) -> Result<Vec<Column>> {
        let mut state =
            self.fold.as_ref().zip(argument).map_or(Ok(Vec::new()), |(fold, values)| fold.state_of_rows(values))?;
        state.extend(self.counts.as_ref().map(|_| match argument.and_then(Column::nulls) {
            Some(nulls) => Column::from_ints(DataType::Int64, Ints::repeat(1, rows), Some(nulls.clone())),
            None => Column::constant(1i64.into(), rows),
        }));
        Ok(state)
    }

    /// The result for each group.
    pub fn into_results(self, call: &AggregateCall) -> Result<Column> {
        let nulls = self.nulls();
        match self.fold {
            Some(fold) => fold.into_results(call, self.counts.as_deref(), nulls),
            None => Ok(int64_column(self.counts.unwrap_or_default(), None)),
        }
    }

    fn nulls(&self) -> Option<NullBuffer> {
        self.has_seen.as_ref().map(|has_seen| NullBuffer::new(BooleanBuffer::from(&has_seen[..])))
    }

    fn note_seen(&mut self, grouping: &Grouping) {
        if let Some(has_seen) = &mut self.has_seen {
            grouping.count(has_seen, |has_seen, rows| *has_seen |= rows > 0);
        }
    }

    fn resize(&mut self, groups: usize, meets_nulls: bool) {
        if meets_nulls && self.fold.is_some() && self.has_seen.is_none() {
            self.has_seen = Some(vec![true; self.groups]);
        }
        self.groups = groups;
        self.has_seen.iter_mut().for_each(|has_seen| has_seen.resize(groups, false));
        self.counts.iter_mut().for_each(|counts| counts.resize(groups, 0));
        self.fold.iter_mut().for_each(|fold| fold.resize(groups));
    }
}
