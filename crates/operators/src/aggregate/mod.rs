//! `GROUP BY`: in one lane, or in two halves with a shuffle between them.

mod call;
mod distinct;
mod grouping;
mod numbered;
mod partial_groups;
mod radix_partitions;
mod sorted;
mod spec;
mod state_tree;
mod trial;

use std::sync::Arc;

use baton_columns::{BATCH_ROWS, Batch, Column, Iteration};
use baton_functions::{Grouping, ordering::canonical};

pub(crate) use self::{
    call::{Call, any_nulls},
    numbered::{Change, FixedAggregate, NumberedSpec, RunningTotals},
    partial_groups::{Condensed, PartialGroups},
    spec::{AggregateSpec, Phase},
    state_tree::{Cover, StateTree},
};
use self::{
    distinct::Distinct,
    grouping::find_groups,
    radix_partitions::{Groups, RadixPartitions},
    trial::Trials,
};
use crate::{
    Result,
    keys::KeyTable,
    lane::{Downstream, Operation},
    layers::Layers,
};

/// A guess at one column of one key, with its slots in a hash table that is being doubled.
const KEY_BYTES: usize = 64;

/// If it has taken so many rows to make each group, most rows go to a few, as words do. Those stay in the cache.
const SKEWED_ROWS_PER_GROUP: usize = 8;

/// A streaming aggregate lets punctuations go by until it has so many groups, which are worth a batch.
const STREAMED_GROUPS: usize = BATCH_ROWS / 8;

/// The operator for one lane.
pub(crate) fn start(spec: Arc<AggregateSpec>) -> Box<dyn Operation> {
    let passing_rows = spec.lane_trials().map_or(0, Trials::begin_lane);
    match spec.is_distinct() && !spec.starts_partitioned() && passing_rows == 0 {
        true => Box::new(Distinct::new(spec)),
        false => Box::new(Aggregate { passing_rows, is_whole_lane: passing_rows == 0, ..Aggregate::new(spec) }),
    }
}

struct Aggregate {
    spec: Arc<AggregateSpec>,
    groups: KeyTable,
    calls: Vec<Call>,
    /// Once these exist they hold all groups, and the table and the calls hold none.
    partitions: Option<RadixPartitions>,
    /// Whether the latest rows met the table in no order.
    is_scattered: bool,
    /// How many rows went into these groups.
    rows: usize,
    /// How many more rows a partial aggregate will pass on as they are.
    passing_rows: usize,
    /// Whether all rows of the lane so far went into these groups.
    is_whole_lane: bool,
    /// About how much text, and how many lists, the groups in the table have kept.
    long_bytes: usize,
    /// A streaming aggregate's first batch of values, which needs no table if a punctuation comes next.
    first: Option<Batch>,
}

impl Aggregate {
    fn new(spec: Arc<AggregateSpec>) -> Self {
        let groups = KeyTable::new(spec.aggregation.keys.iter().map(|key| &key.data_type), spec.kernels);
        let partitions =
            spec.starts_partitioned().then(|| RadixPartitions::new(&spec, spec.latest_groups().max(BATCH_ROWS)));
        Self {
            calls: spec.calls(groups.len()),
            spec,
            groups,
            partitions,
            is_scattered: false,
            rows: 0,
            passing_rows: 0,
            is_whole_lane: false,
            long_bytes: 0,
            first: None,
        }
    }

    /// Each row as a partial group of its own, given its keys and then its arguments or states.
    fn partials(&self, values: Batch) -> Result<Batch> {
        if self.spec.phase.takes_states() {
            return Ok(values);
        }
        let (keys, arguments) = values.columns().split_at(self.spec.aggregation.keys.len());
        let mut columns = keys.to_vec();
        for (call, arguments) in self.calls.iter().zip(self.spec.arguments(arguments)) {
            columns.extend(call.state_of_rows(arguments, values.rows())?);
        }
        Ok(Batch::new(columns, values.rows()))
    }

    /// Takes each row to its group in the table.
    fn update(&mut self, values: &Batch) -> Result<()> {
        let (keys, rest) = values.columns().split_at(self.spec.aggregation.keys.len());
        let expected = self.spec.latest_groups();
        // Only a lane that is given a large batch is likely to be given more.
        if self.rows == 0 && values.rows() >= BATCH_ROWS / 8 && expected > 0 {
            self.groups.expect(expected + expected / 8);
            self.calls.iter_mut().for_each(|call| call.expect(expected + expected / 8));
        }
        let groups_before = self.groups.len();
        let grouping = find_groups(&mut self.groups, keys, values.rows(), self.spec.kernels)?;
        self.long_bytes += long_bytes(values.columns(), self.groups.len() - groups_before);
        // Without a new group, as when there is no key, `max` may still keep one of the arguments.
        self.long_bytes = self.long_bytes.max(long_bytes(rest, 1));
        if self.spec.phase.takes_states() {
            Call::merge_all(&mut self.calls, &grouping, self.groups.len(), rest)?;
        } else {
            Call::update_all(&mut self.calls, &grouping, self.groups.len(), self.spec.arguments(rest))?;
        }
        self.is_scattered = matches!(grouping, Grouping::Ids(_)) && !self.groups.is_in_order();
        Ok(())
    }

    /// Takes rows, given their keys and then their arguments or states.
    fn add(&mut self, values: Batch, next: &mut Downstream) -> Result<()> {
        let rows = values.rows();
        // Each call keeps its own copy of a text, so the arguments can be far wider than the rows that they came from.
        if values.is_too_wide() {
            self.add(values.slice(0, rows / 2), next)?;
            next.reserve(self.held_bytes())?;
            return self.add(values.slice(rows / 2, rows - rows / 2), next);
        }
        next.reserve_for_row(&values)?;
        if self.passing_rows > 0 {
            self.passing_rows = self.passing_rows.saturating_sub(rows);
            return next.emit(self.partials(values)?);
        }
        let groups = match self.partitions.take() {
            Some(mut partitions) => {
                partitions.add(&self.partials(values)?)?;
                self.partitions.insert(partitions).settle(&self.spec)?
            }
            None => {
                self.update(&values)?;
                Some(self.groups.len())
            }
        };
        self.rows += rows;
        self.adapt(groups, next)
    }

    /// Flushes or partitions its groups if they have become many, where their number is known.
    fn adapt(&mut self, groups: Option<usize>, next: &mut Downstream) -> Result<()> {
        let Some(groups) = groups else { return Ok(()) };
        self.is_scattered &= self.rows < SKEWED_ROWS_PER_GROUP * groups;
        if let Some(passing_rows) = self.spec.verdict(groups, self.rows, self.held_bytes()) {
            self.flush(next)?;
            (self.passing_rows, self.is_whole_lane) = (passing_rows, false);
        } else if self.partitions.is_none() && self.is_scattered && self.spec.suits_partitioning(groups) {
            let mut partitions = RadixPartitions::new(&self.spec, groups);
            partitions.add(&self.take_groups()?.into_partials()?)?;
            self.partitions = Some(partitions);
        }
        Ok(())
    }

    /// The result, if `values` are all rows of their groups and come in layers.
    fn of_layers(&self, values: &Batch) -> Result<Option<Batch>> {
        let (key, arguments) = values.columns().split_at(self.spec.aggregation.keys.len());
        let Some(layers) = Layers::of(key).and_then(|_| Layers::by_key(key, values.rows())) else { return Ok(None) };
        let mut columns = layers.of_groups(key).expect("the layers are those of the key");
        // Equal floats may differ in their bits, and a group's key has one form.
        for (column, key) in columns.iter_mut().zip(&self.spec.aggregation.keys) {
            if !key.groups_exactly() {
                *column = Column::from_arrow(&canonical(&column.to_arrow()?));
            }
        }
        for (call, arguments) in self.spec.aggregation.calls.iter().zip(self.spec.arguments(arguments)) {
            columns.push(layers.total(call, arguments)?);
        }
        Ok(Some(Batch::new(columns, layers.groups)))
    }

    fn add_first(&mut self, next: &mut Downstream) -> Result<()> {
        self.first.take().map_or(Ok(()), |first| self.add(first, next))
    }

    /// Empties the table.
    fn take_groups(&mut self) -> Result<Groups> {
        let empty = Self::new(self.spec.clone());
        self.long_bytes = 0;
        let (table, calls) =
            (std::mem::replace(&mut self.groups, empty.groups), std::mem::replace(&mut self.calls, empty.calls));
        Ok(Groups { count: table.len(), keys: table.into_keys()?, calls })
    }

    /// Gives the groups so far, and forgets them.
    fn flush(&mut self, next: &mut Downstream) -> Result<()> {
        let (spec, rows) = (self.spec.clone(), std::mem::take(&mut self.rows));
        let Some(partitions) = self.partitions.take() else {
            spec.remember(self.groups.len(), rows, self.is_scattered);
            return give(&spec, self.take_groups()?, next);
        };
        let mut count = 0;
        for groups in partitions.into_groups(&spec)? {
            let groups = groups?;
            count += groups.count;
            give(&spec, groups, next)?;
        }
        spec.remember(count, rows, true);
        Ok(())
    }
}

fn give(spec: &AggregateSpec, groups: Groups, next: &mut Downstream) -> Result<()> {
    if spec.phase.gives_states() {
        return next.emit(groups.into_partials()?);
    }
    let results = groups.calls.into_iter().map(Call::into_results);
    let columns = groups.keys.into_iter().map(Ok).chain(results).collect::<Result<Vec<Column>>>()?;
    next.emit(Batch::new(columns, groups.count))
}

/// The text and the lists in so many average rows of `values`.
fn long_bytes(values: &[Column], rows: usize) -> usize {
    let is_long = |column: &&Column| rows > 0 && (column.data_type().is_string() || column.data_type().is_nested());
    values.iter().filter(is_long).map(|column| column.bytes() / column.rows() * rows).sum()
}

impl Operation for Aggregate {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.values.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        let (spec, rows, held_bytes) = (self.spec.clone(), batch.rows(), self.held_bytes());
        spec.each_piece(batch, next.iteration, |values| {
            if values.rows() < rows {
                next.reserve(self.held_bytes().saturating_sub(held_bytes))?;
            }
            if spec.is_streaming && self.rows == 0 && self.first.is_none() && !values.is_too_wide() {
                return next.reserve_for_row(self.first.insert(values));
            }
            self.add_first(next)?;
            self.add(values, next)
        })
    }

    fn punctuate(&mut self, next: &mut Downstream) -> Result<bool> {
        if let Some(results) = self.first.as_ref().map(|first| self.of_layers(first)).transpose()?.flatten() {
            self.first = None;
            return next.emit(results).map(|()| true);
        }
        if let Some(groups) = self.first.as_ref().map(|first| sorted::group(&self.spec, first)).transpose()?.flatten() {
            self.first = None;
            return give(&self.spec, groups, next).map(|()| true);
        }
        self.add_first(next)?;
        let has_enough = self.groups.len() >= STREAMED_GROUPS || self.partitions.is_some();
        if self.spec.is_streaming && self.rows > 0 && has_enough {
            self.flush(next)?;
        }
        Ok(self.spec.is_streaming && self.rows == 0)
    }

    fn merge(&mut self, partials: Batch, _: &mut Downstream) -> Result<()> {
        self.is_whole_lane = false;
        self.rows += partials.rows();
        if let Some(partitions) = &mut self.partitions {
            return partitions.add(&partials);
        }
        let (keys, states) = partials.columns().split_at(self.spec.aggregation.keys.len());
        let grouping = find_groups(&mut self.groups, keys, partials.rows(), self.spec.kernels)?;
        self.long_bytes += long_bytes(partials.columns(), partials.rows());
        Call::merge_all(&mut self.calls, &grouping, self.groups.len(), states)
    }

    fn push_partials(&mut self, partials: Batch, next: &mut Downstream) -> Result<()> {
        self.add_first(next)?;
        if self.passing_rows > 0 {
            self.passing_rows = self.passing_rows.saturating_sub(partials.rows());
            return next.emit(partials);
        }
        self.merge(partials, next)?;
        self.is_scattered = !self.groups.is_in_order();
        let groups = match &mut self.partitions {
            Some(partitions) => partitions.settle(&self.spec)?,
            None => Some(self.groups.len()),
        };
        self.adapt(groups, next)
    }

    fn held_bytes(&self) -> usize {
        let keys = self.groups.len() * self.spec.aggregation.keys.len();
        let in_table = KEY_BYTES * keys + self.long_bytes + self.calls.iter().map(Call::held_bytes).sum::<usize>();
        in_table + self.partitions.as_ref().map_or(0, RadixPartitions::held_bytes)
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.add_first(next)?;
        let has_a_row_anyway = self.spec.aggregation.keys.is_empty() && !self.spec.phase.gives_states();
        if let Some(trials) = self.spec.lane_trials().filter(|_| self.is_whole_lane && self.partitions.is_none()) {
            trials.end_lane(self.groups.len(), self.rows);
        }
        if self.rows > 0 || has_a_row_anyway { self.flush(next) } else { Ok(()) }
    }
}
