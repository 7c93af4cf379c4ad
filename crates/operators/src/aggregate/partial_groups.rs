//! The partial groups of an aggregate outside any lane, as those of settled rows are.

use std::sync::Arc;

use baton_columns::{Batch, Column, Kernels};
use baton_plan::Aggregation;
use baton_sandbox::check_memory;

use super::{call::Call, grouping::find_groups, radix_partitions::Groups};
use crate::{Result, keys::KeyTable};

/// What some groups' rows have come to, for one call.
pub(crate) struct Condensed {
    /// For each of its terms: values that have the same sum, least or greatest as the rows, and the group of each.
    pub terms: Vec<(Column, Vec<u32>)>,
    /// For each group, how many of its rows were not NULL.
    pub counts: Vec<i64>,
}

pub(crate) struct PartialGroups {
    aggregation: Arc<Aggregation>,
    groups: KeyTable,
    calls: Vec<Call>,
}

impl PartialGroups {
    /// No call of the aggregation may be `DISTINCT`.
    pub fn new(aggregation: &Arc<Aggregation>) -> Self {
        let groups = KeyTable::new(aggregation.keys.iter().map(|key| &key.data_type), Kernels::Fast);
        let calls = aggregation.calls.iter().map(|call| Call::new(call, groups.len(), Kernels::Fast)).collect();
        Self { aggregation: aggregation.clone(), groups, calls }
    }

    pub fn len(&self) -> usize {
        self.groups.len()
    }

    /// Takes rows, given their keys and then the arguments of each call.
    pub fn update(&mut self, values: &Batch) -> Result<()> {
        let (keys, mut arguments) = values.columns().split_at(self.aggregation.keys.len());
        // Each group may keep its own copy of a text that the rows share.
        check_memory(values.excessive_text_bytes().unwrap_or(0))?;
        let grouping = find_groups(&mut self.groups, keys, values.rows(), Kernels::Fast)?;
        self.calls.iter_mut().zip(&self.aggregation.calls).try_for_each(|(call, planned)| {
            let own = arguments.split_off(..planned.arguments.len()).expect("each call has its arguments");
            check_memory(0)?;
            call.update(&grouping, self.groups.len(), own)
        })
    }

    /// The partial groups of some condensed ones, which have these `keys`.
    pub fn of_condensed(aggregation: &Arc<Aggregation>, keys: &Batch, calls: &[Condensed]) -> Result<Batch> {
        let mut all = Self::new(aggregation);
        let grouping = find_groups(&mut all.groups, keys.columns(), keys.rows(), Kernels::Fast)?;
        let (ids, groups) = (grouping.ids(), all.groups.len());
        all.calls
            .iter_mut()
            .zip(calls)
            .try_for_each(|(call, condensed)| call.add_condensed(&ids, groups, condensed))?;
        all.into_partials()
    }

    /// Takes what [`Self::into_partials`] has given.
    pub fn merge(&mut self, partials: &Batch) -> Result<()> {
        let (keys, states) = partials.columns().split_at(self.aggregation.keys.len());
        let grouping = find_groups(&mut self.groups, keys, partials.rows(), Kernels::Fast)?;
        check_memory(partials.bytes())?;
        Call::merge_all(&mut self.calls, &grouping, self.groups.len(), states)
    }

    /// The keys of each group, and then its states.
    pub fn into_partials(self) -> Result<Batch> {
        check_memory(self.calls.iter().map(Call::held_bytes).sum())?;
        Groups { count: self.groups.len(), keys: self.groups.into_keys()?, calls: self.calls }.into_partials()
    }
}
