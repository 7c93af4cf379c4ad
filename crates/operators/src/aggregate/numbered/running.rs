//! The totals of numbered groups, from which rows can be taken out again. See [`crate::incremental`].

use std::{collections::HashMap, ops::Range, sync::Arc};

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_columns::{Batch, Column, Ints, Iteration, Selection, simd};
use baton_functions::{
    Decomposition, Grouping,
    ordering::{fixed_ordinals, ordinal_to_float},
};
use baton_plan::AggregateCall;

use super::{
    NumberedSpec,
    learning::Learned,
    numbering::Numbering,
    totals::{in_any_order, whole_digest},
};
use crate::{
    Result,
    aggregate::call::Call,
    key_cache::{Entries, Reservation},
    lane::Downstream,
};

/// What happens to some rows.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Change {
    /// They are among the first rows of the totals.
    Begin,
    Remove,
    Add,
}

/// One lane's totals. Once a method has given `false`, they are of no more use.
pub(crate) struct RunningTotals {
    spec: Arc<NumberedSpec>,
    /// One for each numbering. They have no key in common.
    stretches: Vec<Stretch>,
    /// The stretch of each batch of keys, by its digest.
    places: HashMap<u128, usize>,
    /// Whether every row reaches the aggregate, so that the fixed calls have the results that their numbering remembers.
    pub drops_no_row: bool,
    _reservation: Reservation,
}

struct Stretch {
    numbering: Arc<Numbering>,
    /// How many rows each group has.
    rows: Vec<i32>,
    /// For each call that is followed.
    totals: Vec<Option<Total>>,
    /// Of the first rows, as in [`super::totals::Totals`].
    digests: Vec<u128>,
}

struct Total {
    kind: Decomposition,
    /// Sums, or the ordinals of extremes. Those of a `max` are inverted, so that the least wins. A count has none.
    values: Vec<i64>,
    /// How many of each group's rows are NULL. Empty until one is.
    nulls: Vec<i32>,
    /// No sum is further from zero.
    reach: u128,
    /// The groups that have lost a row with their extreme; and a bit for each that has been given a row as good.
    doubtful: Vec<u32>,
    confirmed: Vec<u64>,
}

impl RunningTotals {
    /// Whether the lane has numbered its groups. This also keeps the numbers in the cache.
    pub fn can_begin(entries: &Entries) -> bool {
        entries.get::<Learned>(entries.lane as u128).is_some_and(|learned| !learned.numberings.is_empty())
    }

    /// Without any rows. `None` if the lane has no numbers or no room, or if a call cannot be followed.
    pub fn new(spec: Arc<NumberedSpec>, entries: &Entries, may_drop_rows: bool) -> Option<Self> {
        let learned = entries.get::<Learned>(entries.lane as u128)?;
        let mut numberings = Vec::from_iter(learned.numberings.values());
        // Any order would do, as long as it is the same in every process.
        numberings.sort_by_cached_key(|numbering| numbering.batches.keys().min().copied());
        numberings.dedup_by(|one, other| Arc::ptr_eq(one, other));
        let is_whole = |numbering: &&Arc<Numbering>| numbering.fixed_results.get().is_some_and(|it| it.seen.is_none());
        let drops_no_row = !may_drop_rows && numberings.iter().all(is_whole);
        let kind = |(at, call): (usize, &AggregateCall)| match drops_no_row && spec.fixed.positions.contains(&at) {
            true => Some(None),
            false => call.running().map(Some),
        };
        let kinds = spec.plain.aggregation.calls.iter().enumerate().map(kind).collect::<Option<Vec<_>>>()?;
        let groups: usize = numberings.iter().map(|numbering| numbering.groups).sum();
        let _reservation = entries.reserve(groups * (size_of::<i32>() + 10 * kinds.iter().flatten().count()))?;
        let places = numberings.iter().zip(0..).flat_map(|(of, at)| of.batches.keys().map(move |digest| (*digest, at)));
        let stretch = |numbering: &&Arc<Numbering>| Stretch {
            numbering: Arc::clone(numbering),
            rows: vec![0; numbering.groups],
            totals: kinds.iter().map(|kind| kind.map(|kind| Total::new(kind, numbering.groups))).collect(),
            digests: Vec::new(),
        };
        let (places, stretches) = (places.collect(), numberings.iter().map(stretch).collect());
        Some(Self { spec, stretches, places, drops_no_row, _reservation })
    }

    /// Gives `false` if the rows have no numbers, or if a sum might leave 64 bits.
    pub fn apply(&mut self, change: Change, batch: &Batch, iteration: &Iteration) -> Result<bool> {
        let spec = &*self.spec;
        let Some(key) = spec.key.lineage(batch) else { return Ok(false) };
        let digest = key.digest();
        let Some(stretch) = self.places.get(&digest).map(|&at| &mut self.stretches[at]) else { return Ok(false) };
        if self.drops_no_row && change == Change::Begin {
            let Some(digest) = whole_digest(&key, &spec.fixed.arguments.inputs(batch)) else { return Ok(false) };
            stretch.digests.push(digest);
        }
        let mut arguments = Vec::new();
        for calls in [&spec.varying].into_iter().chain((!self.drops_no_row).then_some(&spec.fixed)) {
            let values = calls.arguments.evaluate(&calls.arguments.inputs(batch), iteration)?;
            arguments
                .extend(calls.positions.iter().zip(calls.each(&values)).map(|(&at, of)| (at, of.first().cloned())));
        }
        let Stretch { numbering, rows, totals, .. } = stretch;
        Ok(numbering.batches[&digest].with_grouping(Some(&key), |grouping| {
            // Most runs have none of the few rows that change.
            let ids = (change != Change::Begin).then(|| Grouping::Ids(grouping.ids().into_owned()));
            let grouping = ids.as_ref().unwrap_or(grouping);
            if change == Change::Begin || !self.drops_no_row {
                change.count(grouping, rows);
            }
            arguments.iter().all(|(at, values)| match (&mut totals[*at], values) {
                (Some(total), Some(values)) => total.apply(change, grouping, values, rows.len()),
                _ => true,
            })
        }))
    }

    /// Ends a version's changes. Gives `false` if a result does not follow from them.
    pub fn settle(&mut self) -> bool {
        self.stretches.iter_mut().all(|Stretch { numbering, rows, totals, digests }| {
            let is_as_remembered = |known: u128| known == in_any_order(digests.clone());
            (!self.drops_no_row || numbering.fixed_results.get().is_some_and(|known| is_as_remembered(known.digest)))
                && totals.iter_mut().flatten().all(|total| total.settle(rows))
        })
    }

    /// Gives the aggregate's readers what the aggregate would.
    pub fn emit(&self, next: &mut Downstream) -> Result<()> {
        let plain = &self.spec.plain;
        for Stretch { numbering, rows, totals, .. } in &self.stretches {
            let mut end = 0;
            for (piece, keys) in numbering.keys.iter().enumerate() {
                let (groups, mut columns) = (end..end + keys.rows(), keys.columns().to_vec());
                end = groups.end;
                let mut fixed = numbering.fixed_results.get().into_iter().flat_map(|known| &known.calls[piece]);
                let seen = (!self.drops_no_row).then(|| simd::bits(&rows[groups.clone()], |rows| rows > 0));
                let seen = seen.filter(BooleanBuffer::has_false);
                for (call, total) in plain.aggregation.calls.iter().zip(totals) {
                    columns.extend(match total {
                        Some(total) => total.columns(call, groups.clone(), (rows, seen.is_some()), &self.spec)?,
                        None => fixed.next().expect("it was settled").clone(),
                    });
                }
                let batch = Batch::new(columns, keys.rows());
                next.emit(seen.map_or(batch.clone(), |seen| batch.filter(&seen)))?;
            }
            if plain.is_streaming {
                next.punctuate_readers()?;
            }
        }
        Ok(())
    }
}

impl Change {
    fn count(self, grouping: &Grouping, counts: &mut [i32]) {
        let sign = if self == Self::Remove { -1 } else { 1 };
        grouping.count(counts, |count, rows| *count += sign * rows as i32);
    }
}

impl Total {
    fn new(kind: Decomposition, groups: usize) -> Self {
        let values = match kind {
            Decomposition::Count => Vec::new(),
            Decomposition::Sum | Decomposition::Mean => vec![0; groups],
            Decomposition::Least | Decomposition::Greatest => vec![i64::MAX; groups],
        };
        Self { kind, values, nulls: Vec::new(), reach: 0, doubtful: Vec::new(), confirmed: Vec::new() }
    }

    fn apply(&mut self, change: Change, grouping: &Grouping, values: &Column, groups: usize) -> bool {
        if let Some(nulls) = values.nulls().filter(|nulls| nulls.null_count() > 0) {
            self.nulls.resize(groups, 0);
            change.count(&grouping.take(&Selection::from_mask(&!nulls.inner())), &mut self.nulls);
            let valid = Selection::from_mask(nulls.inner());
            return valid.rows() == 0 || self.apply_valid(change, &grouping.take(&valid), &values.take(&valid));
        }
        self.apply_valid(change, grouping, values)
    }

    fn apply_valid(&mut self, change: Change, grouping: &Grouping, values: &Column) -> bool {
        if self.kind == Decomposition::Count {
            return true;
        }
        let Some(ints) = fixed_ordinals(values, true) else { return false };
        match (self.kind, change) {
            (Decomposition::Greatest, _) => {
                self.apply_ordinals(change, grouping, &Ints::new(simd::map(&ints.to_buffer::<i64>(), |it| !it)));
            }
            (Decomposition::Least, _) => self.apply_ordinals(change, grouping, &ints),
            (_, Change::Remove) => {
                grouping.each(&mut self.values, ints.to_buffer::<i64>().iter(), |sum, term| *sum -= term);
            }
            _ => {
                self.reach += u128::from(ints.min().unsigned_abs().max(ints.max().unsigned_abs())) * ints.len() as u128;
                if self.reach > i64::MAX as u128 {
                    return false;
                }
                grouping.add(&mut self.values, &ints);
            }
        }
        true
    }

    /// An extreme cannot give a row back. It need not, if that row was not the best or if one as good has come.
    fn apply_ordinals(&mut self, change: Change, grouping: &Grouping, ordinals: &Ints) {
        if change == Change::Begin {
            return grouping.reduce(&mut self.values, ordinals, i64::min);
        }
        self.confirmed.resize(self.values.len().div_ceil(64), 0);
        for (&group, &ordinal) in grouping.ids().iter().zip(&ordinals.to_buffer::<i64>()) {
            let best = &mut self.values[group as usize];
            match change {
                _ if ordinal > *best => {}
                Change::Remove => self.doubtful.push(group),
                _ => {
                    *best = ordinal;
                    self.confirmed[group as usize / 64] |= 1 << (group % 64);
                }
            }
        }
    }

    fn settle(&mut self, rows: &[i32]) -> bool {
        let confirmed = std::mem::take(&mut self.confirmed);
        std::mem::take(&mut self.doubtful).into_iter().map(|group| group as usize).all(|group| {
            let is_empty = rows[group] == self.nulls.get(group).copied().unwrap_or(0);
            if is_empty {
                self.values[group] = i64::MAX;
            }
            is_empty || confirmed[group / 64] >> (group % 64) & 1 == 1
        })
    }

    /// The states or the results of these `groups`, given how many `rows` all groups have and whether some have none.
    fn columns(
        &self,
        call: &AggregateCall,
        groups: Range<usize>,
        (rows, lack_rows): (&[i32], bool),
        NumberedSpec { plain, .. }: &NumberedSpec,
    ) -> Result<Vec<Column>> {
        let (rows, nulls) = (&rows[groups.clone()], self.nulls.get(groups.clone()));
        let counts = || match nulls {
            Some(nulls) => Vec::from_iter(rows.iter().zip(nulls).map(|(rows, nulls)| rows - nulls)),
            None => rows.to_vec(),
        };
        let count_column = || Column::from_ints(DataType::Int64, Ints::new(counts()), None);
        if self.kind == Decomposition::Count {
            return Ok(vec![count_column()]);
        }
        let valid = (lack_rows || nulls.is_some()).then(|| simd::bits(&counts(), |count| count > 0));
        let valid = valid.filter(BooleanBuffer::has_false);
        let inverted = -i64::from(self.kind == Decomposition::Greatest);
        let mut values = simd::map(&self.values[groups], move |value| value ^ inverted);
        valid.iter().for_each(|valid| (!valid).set_indices().for_each(|group| values[group] = 0));
        let (is_sum, valid) =
            (matches!(self.kind, Decomposition::Sum | Decomposition::Mean), valid.map(NullBuffer::new));
        let total = match &call.arguments[0].data_type {
            DataType::Float64 => Column::from_floats(simd::map(&values, ordinal_to_float), valid),
            own => Column::from_ints(if is_sum { DataType::Int64 } else { own.clone() }, Ints::new(values), valid),
        };
        if !plain.phase.gives_states() && self.kind != Decomposition::Mean && *total.data_type() == call.data_type {
            return Ok(vec![total]);
        }
        // A group's state is that of one row with its total, but for the count.
        let mut call = Call::new(call, 0, plain.kernels);
        let mut state = call.state_of_rows(&[total], rows.len())?;
        state.last_mut().filter(|_| call.counts_every_row()).into_iter().for_each(|count| *count = count_column());
        if plain.phase.gives_states() {
            return Ok(state);
        }
        call.merge(&Grouping::Ids((0..rows.len() as u32).collect()), rows.len(), &state)?;
        Ok(vec![call.into_results()?])
    }
}
