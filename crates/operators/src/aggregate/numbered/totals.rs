//! The states of numbered groups, in one version.
//!
//! A group is there whether or not a row reaches it, so the groups that rows have reached are noted, and the others are
//! filtered out of the result. The fixed calls put off the batches from which no filter has dropped a row. If all
//! batches turn out to be such, and the same as in an earlier version, their results are those of that version.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use baton_columns::{Batch, Column, Iteration, Lineage, simd};
use baton_digest::Digest;
use baton_functions::Grouping;
use baton_sandbox::check_memory;

use super::{
    NumberedSpec,
    numbering::{CallColumns, FixedResults, Numbering, RowGroups},
};
use crate::{
    Result,
    aggregate::{Phase, call::Call},
    fixed::fixed_copy,
    lane::Downstream,
};

/// What an aggregate needs of one batch.
pub(super) struct Rows {
    /// Of the columns that the key is computed from.
    pub key: Lineage,
    /// The columns that the fixed calls read.
    pub fixed: Batch,
    /// The arguments of the other calls.
    pub varying: Vec<Column>,
}

impl Rows {
    pub fn of(spec: &NumberedSpec, batch: &Batch, key: Lineage, iteration: &Iteration) -> Result<Self> {
        let varying = spec.varying.arguments.evaluate(&spec.varying.arguments.inputs(batch), iteration)?;
        Ok(Self { key, fixed: spec.fixed.arguments.inputs(batch), varying })
    }
}

pub(super) struct Totals {
    spec: Arc<NumberedSpec>,
    fixed: Vec<Call>,
    varying: Vec<Call>,
    /// The groups of the rows that the fixed calls have taken.
    seen: Vec<bool>,
    numbering: Arc<Numbering>,
    /// How many batches it has taken.
    batches: usize,
    /// The batches that they have put off, with the columns that they read.
    put_off: Vec<(Arc<RowGroups>, Batch)>,
    /// The batches, whole and without NULLs, that the varying calls have taken but have yet to count.
    uncounted: Vec<Arc<RowGroups>>,
    /// Of each of the fixed calls' batches so far. `None` once one has not been fixed and whole.
    digests: Option<Vec<u128>>,
}

impl Totals {
    /// Fails if there is no room for the states. A call makes those of all groups at its first row.
    pub fn new(spec: Arc<NumberedSpec>, numbering: Arc<Numbering>, next: &mut Downstream) -> Result<Self> {
        next.reserve(spec.group_bytes * numbering.groups)?;
        let call = |&at: &usize| Call::new(&spec.plain.aggregation.calls[at], 0, spec.plain.kernels);
        let [fixed, varying] = [&spec.fixed, &spec.varying].map(|calls| calls.positions.iter().map(call).collect());
        Ok(Self {
            spec,
            fixed,
            varying,
            seen: vec![false; numbering.groups],
            numbering,
            batches: 0,
            put_off: Vec::new(),
            uncounted: Vec::new(),
            digests: Some(Vec::new()),
        })
    }

    pub fn held_bytes(&self) -> usize {
        self.fixed.iter().chain(&self.varying).map(Call::held_bytes).sum()
    }

    /// Whether it has numbers for the fixed keys with this digest.
    pub fn knows(&self, digest: u128) -> bool {
        self.numbering.batches.contains_key(&digest)
    }

    /// Whether it has taken as many batches as were numbered.
    pub fn is_complete(&self) -> bool {
        self.batches >= self.numbering.batches.len()
    }

    /// Takes rows whose keys it [`Self::knows`].
    pub fn add(&mut self, Rows { key: lineage, fixed: inputs, varying }: Rows, iteration: &Iteration) -> Result<()> {
        let (spec, rows, lineage) = (self.spec.clone(), self.numbering.batches[&lineage.digest()].clone(), &lineage);
        self.batches += 1;
        if self.varying.iter().zip(spec.varying.each(&varying)).any(|(call, values)| call.must_track(values)) {
            self.catch_up(iteration)?;
        }
        let digest = self.digests.as_ref().and_then(|_| whole_digest(lineage, &inputs));
        match self.digests.as_mut().zip(digest) {
            Some((earlier, digest)) => earlier.push(digest),
            None => self.digests = None,
        }
        if digest.is_some() {
            self.put_off.push((rows.clone(), inputs.clone()));
            if self.varying.is_empty() {
                return Ok(());
            }
        }
        let are_plain = !spec.plain.phase.takes_states() && varying.iter().all(|values| values.nulls().is_none());
        let is_counted_later = are_plain && lineage.is_whole() && self.varying.iter().any(Call::counts_every_row);
        self.varying.iter_mut().for_each(|call| call.put_off_counting(is_counted_later));
        self.uncounted.extend(is_counted_later.then(|| rows.clone()));
        rows.with_grouping(Some(lineage), |grouping| {
            update(&mut self.varying, spec.varying.each(&varying), grouping, &self.seen, spec.plain.phase)?;
            if digest.is_some() { Ok(()) } else { self.update_fixed(grouping, &inputs, iteration) }
        })
    }

    fn update_fixed(&mut self, grouping: &Grouping, inputs: &Batch, iteration: &Iteration) -> Result<()> {
        let values = self.spec.fixed.arguments.evaluate(inputs, iteration)?;
        update(&mut self.fixed, self.spec.fixed.each(&values), grouping, &self.seen, self.spec.plain.phase)?;
        grouping.count(&mut self.seen, |seen, rows| *seen |= rows > 0);
        Ok(())
    }

    fn catch_up(&mut self, iteration: &Iteration) -> Result<()> {
        let mut put_off = std::mem::take(&mut self.put_off).into_iter();
        put_off.try_for_each(|(rows, inputs)| {
            rows.with_grouping(None, |grouping| self.update_fixed(grouping, &inputs, iteration))
        })
    }

    /// The keys of the groups that rows have reached, and then their states or else their results.
    pub fn finish(mut self, wants_states: bool, iteration: &Iteration) -> Result<Vec<Batch>> {
        let (spec, numbering) = (self.spec.clone(), &*self.numbering.clone());
        if !self.uncounted.is_empty() {
            let sizes = numbering.sizes(&self.uncounted);
            self.varying.iter_mut().for_each(|call| call.catch_up_counting(&sizes));
        }
        // What is remembered is in the form that the operator usually gives.
        let digest = self.digests.take().map(in_any_order).filter(|_| wants_states == spec.plain.phase.gives_states());
        let known = numbering.fixed_results.get().filter(|known| Some(known.digest) == digest);
        let mut seen = known.and_then(|known| known.seen.clone());
        if known.is_none() {
            self.catch_up(iteration)?;
            seen = Some(simd::bits(&self.seen, |seen| seen)).filter(BooleanBuffer::has_false);
        }
        let pieces = |calls: Vec<Call>| -> Result<Vec<CallColumns>> {
            let columns = |call: Call| {
                check_memory(0)?;
                let call = call.with_groups(numbering.groups, seen.as_ref());
                if wants_states { call.into_state() } else { Ok(vec![call.into_results()?]) }
            };
            Ok(cut(numbering, &calls.into_iter().map(columns).collect::<Result<Vec<_>>>()?))
        };
        let varying = pieces(self.varying)?;
        let mut made;
        let FixedResults { seen, calls: fixed, .. } = match known {
            Some(known) => known,
            None => {
                let calls = pieces(self.fixed)?;
                made = FixedResults { digest: digest.unwrap_or(0), seen, calls };
                if digest.is_some() && numbering.fixed_results.get().is_none() {
                    made.calls.iter_mut().flatten().flatten().for_each(|column| *column = fixed_copy(column));
                    _ = numbering.fixed_results.set(made.clone());
                }
                &made
            }
        };
        let mut start = 0;
        let batch = |((keys, fixed), varying): ((&Batch, &CallColumns), &CallColumns)| {
            let of_fixed = spec.fixed.positions.iter().zip(fixed);
            let mut calls: Vec<_> = of_fixed.chain(spec.varying.positions.iter().zip(varying)).collect();
            calls.sort_by_key(|(position, _)| **position);
            let columns = keys.columns().iter().chain(calls.into_iter().flat_map(|(_, columns)| columns));
            let batch = Batch::new(columns.cloned().collect(), keys.rows());
            start += keys.rows();
            seen.as_ref().map_or(batch.clone(), |seen| batch.filter(&seen.slice(start - keys.rows(), keys.rows())))
        };
        Ok(numbering.keys.iter().zip(fixed).zip(&varying).map(batch).collect())
    }
}

fn update<'a>(
    calls: &'a mut [Call],
    values: impl Iterator<Item = &'a [Column]>,
    grouping: &Grouping,
    seen: &[bool],
    phase: Phase,
) -> Result<()> {
    let values = Vec::from_iter(values);
    for (call, values) in calls.iter_mut().zip(&values) {
        check_memory(0)?;
        if call.must_track(values) {
            call.track(seen.to_vec());
        }
    }
    match phase {
        Phase::PartialMerge | Phase::Merge => {
            calls.iter_mut().zip(values).try_for_each(|(call, state)| call.merge(grouping, seen.len(), state))
        }
        Phase::Whole | Phase::Partial => Call::update_all(calls, grouping, seen.len(), values.into_iter()),
    }
}

/// A digest of a key and of the `inputs` beside it, if all are fixed and no row of them has been dropped.
pub(super) fn whole_digest(key: &Lineage, inputs: &Batch) -> Option<u128> {
    let all = key.is_whole().then(|| Lineage::of(&[key.bases(), inputs.columns()].concat()))??;
    all.is_whole().then(|| all.digest())
}

/// A sum would not do, as batches can be made up whose digests have a given sum.
pub(super) fn in_any_order(mut digests: Vec<u128>) -> u128 {
    digests.sort_unstable();
    Digest::of_value(digests).0
}

/// For each batch of the numbering's keys, those rows of the columns of each call.
fn cut(numbering: &Numbering, calls: &[Vec<Column>]) -> Vec<CallColumns> {
    let mut end = 0;
    let piece = |keys: &Batch| {
        end += keys.rows();
        let slice = |column: &Column| column.slice(end - keys.rows(), keys.rows());
        calls.iter().map(|columns| columns.iter().map(slice).collect()).collect()
    };
    numbering.keys.iter().map(piece).collect()
}
