//! Finds quantiles by selection, where a sort would number every row.
//!
//! A quantile is written `min(CASE WHEN place > f(values) THEN value END)`, over a window that gives each row how many
//! values are at or below its own, and how many there are. That is the value with `f(values)` others before it. So only the
//! rows with that value are **picked** and given a place. The others get NULLs, if anything reads them at all.
//! See journal/a-third-five.md.

use arrow::datatypes::DataType;
use baton_columns::{Batch, Column, Evaluator, Ints, simd};
use baton_functions::ordering::fixed_ordinals;
use baton_plan::{
    AggregateCall, AggregateFunction, Aggregation, Expr, ExprKind, Operator, Pipe, Window, WindowFunction, columns_of,
};
use datafusion_expr::{Operator::Gt, WindowFrame};

use crate::{Result, coalesce::read_by, keys::Id, lane::Downstream, order::Buckets};

/// Partitions with fewer rows on average are sorted more quickly, as that takes no loop for each.
const LEAST_ROWS: usize = 24;
/// So many are compared at once, in the search for those that were selected.
const STEP_VALUES: usize = 32;

pub(super) struct Quantiles {
    /// The position of the column that orders the rows.
    value: usize,
    /// From the number of values: how many come before each quantile.
    bounds: Evaluator,
    keeps_all_rows: bool,
}

/// What the operators after a window need of it.
struct Needs<'a> {
    window: &'a Window,
    /// The window's column of places. The number of values comes next.
    place: usize,
    bounds: Vec<Expr>,
    all_rows: bool,
}

impl Quantiles {
    /// If that is all that the readers of `pipe` make of the results of its `window`.
    pub fn of(window: &Window, pipe: &Pipe) -> Option<Self> {
        let ([order], [place, values]) = (&window.order_by[..], &window.calls[..]) else { return None };
        let count = window.total(values).filter(|it| it.function == AggregateFunction::COUNT && !it.distinct)?;
        let is_place =
            place.function == WindowFunction::Aggregate(count.clone()) && place.frame == WindowFrame::new(Some(false));
        let are_whole = [place, values].iter().all(|call| call.data_type == DataType::Int64);
        let counts_order = count.arguments == [order.value.clone()] && !order.descending && !order.nulls_first;
        (is_place && are_whole && counts_order && window.tie_breakers.is_empty()).then_some(())?;
        let width = pipe.schema.fields().len();
        let mut needs = Needs { window, place: width.checked_sub(2)?, bounds: Vec::new(), all_rows: false };
        needs.add(&pipe.readers, &Vec::from_iter((0..width).map(Some)))?;
        let (value, bounds) = (order.value.as_column()?, Evaluator::new(&needs.bounds));
        Some(Self { value, bounds, keeps_all_rows: needs.all_rows })
    }

    /// Emits the rows of so many whole `partitions`, unless those are short or the values have no ordinals. Gives whether it has.
    /// `ids` has the partition of each row, one batch after the other.
    pub fn give(&self, batches: &[Batch], ids: &[Id], partitions: usize, next: &mut Downstream) -> Result<bool> {
        if ids.len() < LEAST_ROWS * partitions {
            return Ok(false);
        }
        // Each partition has two buckets, and its NULLs are in the second.
        let (mut ordinals, mut buckets) = (Vec::with_capacity(ids.len()), simd::map(ids, |id| 2 * id));
        for values in batches.iter().map(|batch| batch.column(self.value)) {
            let Some(own) = fixed_ordinals(values, false) else { return Ok(false) };
            if let Some(valid) = values.nulls() {
                (!valid.inner()).set_indices().for_each(|row| buckets[ordinals.len() + row] += 1);
            }
            ordinals.extend_from_slice(&own.to_buffer::<i64>());
        }
        let buckets = sorted(buckets, 2 * partitions);
        let counts = Vec::from_iter(buckets.starts.as_chunks().0.iter().map(|[start, end]| i64::from(end - start)));
        let bounds = self.bounds.evaluate(&Batch::new(vec![whole(counts.clone())], partitions), next.iteration)?;
        let Some(marks) = pick(&ordinals, &buckets, &bounds) else { return Ok(false) };
        drop((ordinals, buckets));

        let mut first = 0;
        for batch in batches {
            let (marks, ids) = (&marks[first..][..batch.rows()], &ids[first..]);
            let is_picked = simd::bits(marks, |mark| mark > 0);
            let result = |of: &dyn Fn(usize) -> i64| whole(is_picked.set_indices().map(of).collect());
            let results = [result(&|row| i64::from(marks[row]) - 1), result(&|row| counts[ids[row] as usize])];
            let picked = batch.filter(&is_picked);
            next.emit(Batch::new([picked.columns(), &results].concat(), picked.rows()))?;
            if self.keeps_all_rows {
                let others = batch.filter(&!&is_picked);
                let nulls = vec![Column::null(&DataType::Int64, others.rows()); 2];
                next.emit(Batch::new([others.columns(), &nulls].concat(), others.rows()))?;
            }
            first += batch.rows();
        }
        Ok(true)
    }
}

fn whole(values: Vec<i64>) -> Column {
    Column::from_ints(DataType::Int64, Ints::new(values), None)
}

/// The rows of a clustered table need not be dealt out.
fn sorted(buckets: Vec<u32>, count: usize) -> Buckets {
    if !buckets.is_sorted() {
        return Buckets::new(&buckets, count);
    }
    let (mut starts, mut start) = (Vec::with_capacity(count + 1), 0);
    for run in buckets.chunk_by(|one, other| one == other) {
        starts.resize(run[0] as usize + 1, start);
        start += run.len() as u32;
    }
    starts.resize(count + 1, start);
    Buckets { rows: (0..start).collect(), starts }
}

/// For each row, zero unless it is picked. Else it is one more than a place that is above the same `bounds` as its own.
fn pick(ordinals: &[i64], Buckets { rows, starts }: &Buckets, bounds: &[Column]) -> Option<Vec<u32>> {
    let bounds = bounds.iter().map(|bound| Some((bound.ints()?.to_buffer::<i64>(), bound.nulls())));
    let (bounds, mut marks) = (bounds.collect::<Option<Vec<_>>>()?, vec![0; ordinals.len()]);
    let (mut ranks, mut values, mut selected) = (Vec::new(), Vec::new(), Vec::new());
    for (partition, edges) in starts.windows(3).step_by(2).enumerate() {
        let own = &rows[edges[0] as usize..edges[1] as usize];
        let known = bounds.iter().filter(|(_, nulls)| nulls.is_none_or(|nulls| nulls.is_valid(partition)));
        ranks.clear();
        ranks.extend(known.map(|(bounds, _)| bounds[partition].max(0) as usize).filter(|&rank| rank < own.len()));
        if ranks.is_empty() {
            // Its group must still be there.
            rows[edges[0] as usize..edges[2] as usize].iter().take(1).for_each(|&row| marks[row as usize] = 1);
            continue;
        }
        ranks.sort_unstable();
        ranks.dedup();
        values.clear();
        values.extend(own.iter().map(|&row| ordinals[row as usize]));
        selected.clone_from(&values);
        select(&mut selected, 0, &ranks);
        for equal in ranks.chunk_by(|&one, &other| selected[one] == selected[other]) {
            let (wanted, mark) = (selected[equal[0]], equal[equal.len() - 1] as u32 + 2);
            let steps = values.chunks(STEP_VALUES).zip(own.chunks(STEP_VALUES));
            for (values, own) in steps.filter(|(values, _)| values.len() < STEP_VALUES || values.contains(&wanted)) {
                for (&value, &row) in values.iter().zip(own) {
                    marks[row as usize] |= if value == wanted { mark } else { 0 };
                }
            }
        }
    }
    Some(marks)
}

/// Moves to each of these `ranks`, which ascend, the value that a sort would. So many have come `before` the `values`.
fn select(values: &mut [i64], before: usize, ranks: &[usize]) {
    let (lower, [middle, higher @ ..]) = ranks.split_at(ranks.len() / 2) else { return };
    let (less, _, greater) = values.select_nth_unstable(middle - before);
    select(less, before, lower);
    select(greater, middle + 1, higher);
}

impl Needs<'_> {
    /// `origins` has the window's column behind each that the `pipes` are given. `None` if one needs the very places.
    fn add(&mut self, pipes: &[Pipe], origins: &[Option<usize>]) -> Option<()> {
        let place = self.place;
        let is_result = |at: &usize| origins.get(*at).is_some_and(|origin| *origin >= Some(place));
        let reads_result = |value: &Expr| columns_of([value]).iter().any(is_result);
        for pipe in pipes {
            match &pipe.operator {
                Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation)
                    if aggregation.calls.iter().flat_map(|call| &call.arguments).any(reads_result) =>
                {
                    self.add_aggregate(aggregation, origins, &reads_result)?
                }
                Operator::Project(values) if values.iter().all(|it| it.as_column().is_some() || !reads_result(it)) => {
                    // An error in any row may count.
                    self.all_rows |= values.iter().any(Expr::can_fail);
                    let origin = |value: &Expr| *origins.get(value.as_column()?)?;
                    self.add(&pipe.readers, &Vec::from_iter(values.iter().map(origin)))?
                }
                Operator::UnlessLast => self.add(&pipe.readers, origins)?,
                // That of a quantile of another value.
                Operator::Window(other) => {
                    let arguments = other.calls.iter().flat_map(|call| call.function.arguments());
                    let keys = other.partition_by.iter().chain(other.order_by.iter().map(|key| &key.value));
                    (!keys.chain(arguments).any(reads_result) && other.tie_breakers.is_empty()).then_some(())?;
                    self.all_rows = true;
                    self.add(&pipe.readers, origins)?
                }
                _ => {
                    (!read_by(std::slice::from_ref(pipe))?.iter().any(is_result)).then_some(())?;
                    self.all_rows = true;
                }
            }
        }
        Some(())
    }

    fn add_aggregate(
        &mut self,
        Aggregation { keys, calls }: &Aggregation,
        origins: &[Option<usize>],
        reads_result: &dyn Fn(&Expr) -> bool,
    ) -> Option<()> {
        let over_window = |value: &Expr| {
            let origin = |at: usize| origins.get(at).copied().flatten();
            let is_known = columns_of([value]).into_iter().all(|at| origin(at).is_some());
            is_known.then(|| value.renumbered(|at| origin(at).expect("it is known")))
        };
        (keys.iter().map(over_window).collect::<Option<Vec<_>>>()? == self.window.partition_by).then_some(())?;
        let values = self.place + 1;
        for AggregateCall { function, arguments, .. } in calls {
            if !arguments.iter().any(reads_result) {
                self.all_rows = true;
                continue;
            }
            let [argument] = &arguments[..] else { return None };
            let argument = over_window(argument)?;
            if *function == AggregateFunction::MAX && argument.as_column() == Some(values) {
                continue;
            }
            let ExprKind::Case(arms, otherwise) = &argument.kind else { return None };
            let [(Expr { kind: ExprKind::Binary(Gt, place, bound), .. }, value)] = &arms[..] else { return None };
            let is_null = matches!(&otherwise.kind, ExprKind::Literal(it) if it.is_null());
            let is_least = *function == AggregateFunction::MIN && *value == self.window.order_by[0].value && is_null;
            let is_bound = columns_of([&**bound]).into_iter().eq([values]) && !bound.can_fail();
            (is_least && is_bound && place.as_column() == Some(self.place)).then_some(())?;
            self.bounds.push(bound.renumbered(|_| 0));
        }
        Some(())
    }
}
