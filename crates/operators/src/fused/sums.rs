//! Aggregates whose groups are long runs of rows, or the copies of an unrolled join. No term is written out.
//!
//! Each run is condensed into a few values with the same sum, least or greatest. Those wait until their batch has passed
//! all guards, and then until there are enough to be worth giving to the aggregate. What several aggregates add up is
//! condensed once, for runs that end wherever one of theirs does.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_columns::{
    Batch, Column, Ints, Selection,
    simd::{self, RunSum, Simd},
};
use baton_functions::{
    Decomposition, FACTOR_SIZES,
    ordering::{float_to_ordinal, ordinal_to_float},
};
use baton_plan::{AggregateCall, Aggregation};
use baton_vector::{Op, Output, Tiles, Value};

use super::{
    Path,
    number::Number,
    recipe::{Bound, Slot, Step},
    trace::{Cell, Field, Position, Tracer},
};
use crate::{
    Result,
    aggregate::{Condensed, PartialGroups},
    lane::Downstream,
};

/// The values are given to their aggregate once there are so many.
const MOST_WAITING: usize = 1 << 14;
/// Each has a tile.
const MOST_TERMS: usize = 1024;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Floats,
    /// The sum of a mask is minus its count.
    Ints,
    Least,
    Greatest,
}

/// What is made of an output, for the runs at each of these positions in [`Bound::runs`].
struct Term(Output, Kind, Vec<usize>);

/// All that a program adds up.
#[derive(Default)]
pub(super) struct SumsPlan {
    terms: Vec<Term>,
    aggregates: Vec<Planned>,
}

struct Planned {
    path: Path,
    aggregation: Arc<Aggregation>,
    runs: usize,
    /// Each key's column, and whether that is a table with a row for each copy.
    keys: Vec<(Slot, bool)>,
    /// For each copy and call: the terms of its values, and that of its count if some may be NULL.
    calls: Vec<Vec<(Vec<usize>, Option<usize>)>>,
}

impl SumsPlan {
    pub fn is_empty(&self) -> bool {
        self.aggregates.is_empty()
    }

    fn term(&mut self, output: Output, kind: Kind, runs: usize) -> usize {
        let known = self.terms.iter().position(|term| (term.0, term.1) == (output, kind));
        let at = known.unwrap_or_else(|| (self.terms.push(Term(output, kind, Vec::new())), self.terms.len() - 1).1);
        if self.terms[at].2.last() != Some(&runs) {
            self.terms[at].2.push(runs);
        }
        at
    }
}

/// `Some(None)` for a count.
fn kind_of(call: &AggregateCall) -> Option<Option<Kind>> {
    let of = call.arguments.first().map(|argument| &argument.data_type);
    let is_summed =
        |of: &DataType| (of.is_integer() && *of != DataType::UInt64) || matches!(of, DataType::Decimal128(_, 0..=15));
    if call.function.products().is_some() && !call.distinct {
        return call
            .arguments
            .iter()
            .all(|argument| argument.data_type == DataType::Float64)
            .then_some(Some(Kind::Floats));
    }
    Some(Some(match call.function.decomposition().filter(|_| !call.distinct && call.arguments.len() <= 1)? {
        Decomposition::Count => return Some(None),
        _ if *of? != DataType::Float64 && !is_summed(of?) => return None,
        Decomposition::Sum | Decomposition::Mean if *of? == DataType::Float64 => Kind::Floats,
        Decomposition::Sum | Decomposition::Mean => Kind::Ints,
        Decomposition::Least => Kind::Least,
        Decomposition::Greatest => Kind::Greatest,
    }))
}

/// What each row gives to the sums of a call, where only some are `valid`.
fn terms<'a>(call: &AggregateCall, kind: Kind, arguments: &[Number<'a>], valid: Value<'a>) -> Vec<Value<'a>> {
    let mut terms = Vec::from_iter(arguments.iter().map(|number| match kind {
        Kind::Floats => number.value & valid,
        Kind::Ints => number.to_ints() & valid,
        Kind::Least => valid.select(number.value, f64::NAN),
        Kind::Greatest => valid.select(number.value, f64::NEG_INFINITY),
    }));
    let Some(products) = call.function.products() else { return terms };
    for (size, _) in terms.iter().map(|term| term.abs()).zip(arguments).filter(|(_, number)| !number.is_cast) {
        (size.zip(Op::NotAtMost, FACTOR_SIZES[1]) | size.zip(Op::Less, FACTOR_SIZES[0]) & size.zip(Op::NotEqual, 0.0))
            .forbid();
    }
    for &[one, other] in products {
        let (x, y) = (terms[one], terms[other]);
        terms.extend([x * y, x.builder().apply(Op::MultiplySubtract, &[x, y, x * y])]);
    }
    terms
}

impl<'a> Tracer<'a, '_, '_, '_> {
    /// Has the program do the aggregate at `path`, if it can.
    pub(super) fn add_up(&mut self, path: &Path, aggregation: &Aggregation, copies: &[Vec<Field<'a>>]) -> Option<()> {
        let kinds = aggregation.calls.iter().map(kind_of).collect::<Option<Vec<_>>>()?;
        (!kinds.is_empty() && self.sums.terms.len() + kinds.len() * copies.len() <= MOST_TERMS).then_some(())?;
        let key = |at: usize| match copies[0][at].cell {
            Cell::Slot(slot) => copies.iter().all(|copy| copy[at].cell == Cell::Slot(slot)).then_some((slot, false)),
            Cell::Entry(table, _) => {
                let is_own =
                    |(row, copy): (usize, &Vec<Field>)| copy[at].cell == Cell::Entry(table, Position::Row(row));
                copies.iter().enumerate().all(is_own).then_some((table, true))
            }
            _ => None,
        };
        let keys = aggregation.keys.iter().map(|value| key(value.as_column()?)).collect::<Option<Vec<_>>>()?;
        let runs = self.bound.runs.len();
        (self.step(Step::Runs(keys.iter().filter(|key| !key.1).map(|key| key.0).collect())) == 1).then_some(())?;

        let (live, mut numbers) = (self.builder.mask(true), Vec::new());
        for (copy, call) in copies.iter().flat_map(|copy| aggregation.calls.iter().map(move |call| (copy, call))) {
            numbers.push(
                call.arguments.iter().map(|argument| self.lower(argument, copy, live)).collect::<Option<Vec<_>>>()?,
            );
        }
        let calls =
            numbers.into_iter().zip(aggregation.calls.iter().zip(&kinds).cycle()).map(|(numbers, (call, kind))| {
                let valid = numbers.iter().fold(live, |valid, number| valid & number.valid);
                let terms = kind
                    .iter()
                    .flat_map(|&kind| terms(call, kind, &numbers, valid).into_iter().map(move |term| (term, kind)));
                let mut term = |(value, kind): (Value, Kind)| self.sums.term(value.to_tiles(), kind, runs);
                (terms.map(&mut term).collect(), (valid != live).then(|| term((valid, Kind::Ints))))
            });
        let calls = Vec::from_iter(calls).chunks(kinds.len()).map(<[_]>::to_vec).collect();
        self.sums.aggregates.push(Planned {
            path: path.clone(),
            aggregation: aggregation.clone().into(),
            runs,
            keys,
            calls,
        });
        Some(())
    }
}

/// One term of one batch.
#[derive(Default)]
struct Total {
    floats: RunSum,
    /// The sum or the best of the present run so far.
    partial: Option<i64>,
    /// What the runs have come to, each with the first row of its run. An integer is held as its bits.
    values: Vec<f64>,
    firsts: Vec<u32>,
}

/// The terms of one batch that have the same runs.
struct Together {
    /// Each with its position.
    terms: Vec<(usize, Output, Kind)>,
    starts: Vec<u32>,
    /// The run that has the next row.
    run: usize,
}

/// What waits for one aggregate. Each row of the keys is a group of its own.
struct Waiting {
    path: Path,
    aggregation: Arc<Aggregation>,
    keys: Vec<Batch>,
    calls: Vec<WaitingCall>,
}

#[derive(Clone, Default)]
struct WaitingCall {
    /// For each of its terms: the values, and their groups.
    terms: Vec<(Vec<f64>, Vec<u32>)>,
    /// Of each group.
    counts: Vec<i64>,
}

/// One lane's sums of one region.
#[derive(Default)]
pub(super) struct Sums {
    totals: Vec<Total>,
    together: Vec<Together>,
    waiting: Vec<Waiting>,
}

impl Sums {
    pub fn begin(&mut self, plan: &SumsPlan, bound: &Bound) {
        self.totals.resize_with(plan.terms.len(), Total::default);
        self.totals.iter_mut().for_each(|total| (_, _) = (total.values.clear(), total.firsts.clear()));
        self.together.clear();
        for (at, Term(output, kind, runs)) in plan.terms.iter().enumerate() {
            if let Some(alike) = self.together.iter_mut().find(|other| plan.terms[other.terms[0].0].2 == *runs) {
                alike.terms.push((at, *output, *kind));
                continue;
            }
            let mut starts = Vec::from_iter(runs.iter().flat_map(|&runs| &bound.runs[runs]).copied());
            starts.sort_unstable();
            starts.dedup();
            self.together.push(Together { terms: vec![(at, *output, *kind)], starts, run: 0 });
        }
    }

    /// Forgets the batch that has begun.
    pub fn abandon(&mut self) {
        self.totals.clear();
    }

    pub fn add(&mut self, tiles: &Tiles) {
        simd::vectorised(
            #[inline(always)]
            |simd| {
                for Together { terms, starts, run } in &mut self.together {
                    let mut row = tiles.rows.start;
                    while row < tiles.rows.end {
                        let (first, end) = (starts[*run], tiles.rows.end.min(starts[*run + 1] as usize));
                        for &(at, output, kind) in &*terms {
                            let own = &tiles.get(output)[row - tiles.rows.start..end - tiles.rows.start];
                            self.totals[at].add(simd, kind, own);
                        }
                        if end == starts[*run + 1] as usize {
                            terms.iter().for_each(|&(at, _, kind)| self.totals[at].finish(kind, first));
                            *run += 1;
                        }
                        row = end;
                    }
                }
            },
        )
    }

    /// Keeps the batch that has begun.
    pub fn commit(&mut self, plan: &SumsPlan, bound: &Bound, next: &mut Downstream) -> Result<()> {
        for Planned { path, aggregation, runs, keys, calls } in &plan.aggregates {
            let at = self.waiting.iter().position(|waiting| waiting.path == *path).unwrap_or_else(|| {
                let (path, aggregation, calls) =
                    (path.clone(), aggregation.clone(), vec![Default::default(); calls[0].len()]);
                self.waiting.push(Waiting { path, aggregation, keys: Vec::new(), calls });
                self.waiting.len() - 1
            });
            let (waiting, starts) = (&mut self.waiting[at], &bound.runs[*runs]);
            let firsts = &starts[..starts.len() - 1];
            let key = |&(slot, is_table): &(Slot, bool)| {
                let rows = (0..calls.len() as u32)
                    .flat_map(|copy| firsts.iter().map(move |&row| if is_table { copy } else { row }));
                bound.columns[slot].take(&Selection::new(rows.collect())).materialise()
            };
            waiting.keys.push(Batch::new(keys.iter().map(key).collect(), calls.len() * firsts.len()));
            for copy in calls {
                for ((own, count), WaitingCall { terms, counts }) in copy.iter().zip(&mut waiting.calls) {
                    let first = counts.len();
                    match *count {
                        Some(count) => {
                            counts.resize(first + firsts.len(), 0);
                            let own = self.totals[count].by_runs(starts);
                            own.for_each(|(run, sum)| counts[first + run] -= sum.to_bits() as i64);
                        }
                        None => counts.extend(starts.windows(2).map(|ends| i64::from(ends[1] - ends[0]))),
                    }
                    terms.resize(own.len(), Default::default());
                    for (&term, (values, groups)) in own.iter().zip(terms) {
                        for (run, value) in self.totals[term].by_runs(starts).filter(|(run, _)| counts[first + run] > 0)
                        {
                            values.push(value);
                            groups.push((first + run) as u32);
                        }
                    }
                }
            }
        }
        let size =
            |call: &WaitingCall| call.counts.len() + call.terms.iter().map(|(values, _)| values.len()).sum::<usize>();
        if self.waiting.iter().flat_map(|waiting| &waiting.calls).map(size).sum::<usize>() > MOST_WAITING {
            self.flush(next)
        } else {
            Ok(())
        }
    }

    /// Gives each aggregate what waits for it.
    pub fn flush(&mut self, next: &mut Downstream) -> Result<()> {
        for Waiting { path, aggregation, keys, calls } in std::mem::take(&mut self.waiting) {
            let condensed = |(WaitingCall { terms, counts }, call): (_, &AggregateCall)| {
                let column = |values: Vec<f64>| {
                    let (of, ints) =
                        (&call.arguments[0].data_type, |int: fn(f64) -> i64| Ints::new(simd::map(&values, int)));
                    match kind_of(call).flatten() {
                        Some(Kind::Ints) => {
                            Column::from_ints(DataType::Int64, ints(|bits| bits.to_bits() as i64), None)
                        }
                        _ if *of == DataType::Float64 => Column::from_floats(values, None),
                        _ => Column::from_ints(of.clone(), ints(|float| float as i64), None),
                    }
                };
                Condensed {
                    terms: terms.into_iter().map(|(values, groups)| (column(values), groups)).collect(),
                    counts,
                }
            };
            let calls = Vec::from_iter(calls.into_iter().zip(&aggregation.calls).map(condensed));
            next.visit(&path, &mut |aggregate, next| {
                aggregate.merge(PartialGroups::of_condensed(&aggregation, &Batch::concat(&keys), &calls)?, next)
            })?;
        }
        Ok(())
    }
}

impl Total {
    #[inline(always)]
    fn add(&mut self, simd: Simd, kind: Kind, terms: &[f64]) {
        match kind {
            Kind::Floats => self.floats.add(simd, terms, &mut self.values),
            // The sum of a tile fits.
            Kind::Ints => {
                let own = fold(terms, 0, |sum, term| sum.wrapping_add(term.to_bits() as i64));
                let all = own.checked_add(self.partial.unwrap_or(0));
                if let (None, Some(sum)) = (all, self.partial) {
                    self.values.push(f64::from_bits(sum as u64));
                }
                self.partial = all.or(Some(own));
            }
            Kind::Least | Kind::Greatest => {
                let (flip, found) =
                    (-i64::from(kind == Kind::Greatest), simd::extreme(simd, terms, kind == Kind::Least));
                let terms = if found.is_some() { found.as_slice() } else { terms };
                let best = self.partial.unwrap_or(i64::MAX);
                self.partial = Some(fold(terms, best, move |best, term| best.min(float_to_ordinal(term) ^ flip)));
            }
        }
    }

    /// Ends the run that began with this row.
    #[inline(never)]
    fn finish(&mut self, kind: Kind, first: u32) {
        self.floats.finish(&mut self.values);
        self.values.extend(self.partial.take().map(|all| match kind {
            Kind::Ints => f64::from_bits(all as u64),
            _ => ordinal_to_float(all ^ -i64::from(kind == Kind::Greatest)),
        }));
        self.firsts.resize(self.values.len(), first);
    }

    /// Each value, with the position of its run among those that have these `starts`.
    fn by_runs(&self, starts: &[u32]) -> impl Iterator<Item = (usize, f64)> {
        self.firsts.iter().zip(&self.values).scan(0, |run, (first, &value)| {
            *run += starts[*run + 1..].iter().take_while(|start| *start <= first).count();
            Some((*run, value))
        })
    }
}

#[inline(always)]
fn fold(terms: &[f64], start: i64, step: impl Fn(i64, f64) -> i64) -> i64 {
    let mut all = start;
    for &term in terms {
        all = step(all, term);
    }
    all
}
