//! Walks a region's operators with one batch, and writes down what they would compute.

use std::{collections::HashMap, ops::Range, sync::Arc};

use arrow::datatypes::DataType;
use baton_columns::{Batch, Evaluator, Kernels, Selection, simd::Level};
use baton_plan::{
    Aggregation, EvalError, Expr, ExprKind, Limit, Operator, SortKey, Window, WindowFunction, columns_of,
};
use baton_vector::{Backend, Builder, Program, Value};

use super::{
    FusionSpec, Path,
    copies::Key,
    feed::{Fed, Form, Part},
    lower::is_computed,
    number::{Number, is_number},
    recipe::{Bound, Expressions, Matches, Recipe, Slot, Step},
    results::{Exit, Results},
    sums::SumsPlan,
};
use crate::{Result, keys::possible_values, lane::Downstream};

/// A program writes at most so many columns of a word for each row.
const MOST_WIDE_COLUMNS: usize = 64;
/// A trace begins again, without an operator that it could not do, at most so many times.
const MOST_ATTEMPTS: usize = 8;
/// A function is computed for each combination of its columns' values if the batch has so many rows for each.
const ROWS_PER_COMBINATION: usize = 32;

/// An operator of one lane, with its readers if a region can go on through it.
pub(super) struct Tree {
    pub spec: Arc<FusionSpec>,
    /// Its place in [`baton_plan::Stage::operators`].
    pub position: usize,
    pub path: Path,
    pub readers: Vec<Tree>,
    /// Lanes with the same shape can share their traces.
    pub shape: Vec<usize>,
}

/// A region, compiled for the batches that follow its recipe, and whose columns are then stored in these forms.
pub(super) struct Trace {
    pub shape: Vec<usize>,
    pub recipe: Arc<Recipe>,
    pub forms: Vec<Form>,
    pub program: Program,
    /// See [`Program::work`].
    pub work: usize,
    pub sums: SumsPlan,
    pub results: Results,
    /// For each operator that the program stands for: its position, and its rows in and out for each row of the batch.
    pub counts: Vec<(usize, [usize; 2])>,
}

/// A column, somewhere in a region.
#[derive(Clone, PartialEq)]
pub(super) struct Field<'a> {
    pub cell: Cell<'a>,
    pub data_type: DataType,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cell<'a> {
    Slot(Slot),
    /// A row of a column of the table whose join is unrolled.
    Entry(Slot, Position<'a>),
    Computed(Number<'a>),
    /// It could not be picked, so nobody may read it.
    Missing,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Position<'a> {
    Row(usize),
    Picked(Value<'a>),
}

/// The rows between two operators.
#[derive(Clone)]
struct Rows<'a> {
    copies: Vec<Vec<Field<'a>>>,
    /// After an unrolled join: its position, and columns that tell the batch's rows from each other and from all others.
    unrolled: Option<(usize, Vec<Slot>)>,
}

pub(super) struct Tracer<'a, 'n, 'd, 'lane> {
    pub builder: &'a Builder,
    pub bound: Bound,
    pub sums: SumsPlan,
    pub results: Results,
    next: &'n mut Downstream<'d, 'lane>,
    recipe: Recipe,
    counts: Vec<(usize, [usize; 2])>,
    /// The operators that an earlier attempt could not do.
    excluded: &'n [usize],
    fed: HashMap<(Slot, Part), Option<Fed<'a>>>,
    repeated: HashMap<(Slot, usize), Slot>,
    evaluated: HashMap<(Vec<Expr>, Vec<Slot>), Option<Slot>>,
    /// Whether it has met wide arithmetic, or has unrolled a join.
    is_wide: bool,
    /// It is not the workflow's.
    error: Option<EvalError>,
}

impl Trace {
    /// Also gives the columns of `batch`. `None` if a program would gain nothing.
    pub fn new(tree: &Tree, batch: &Batch, next: &mut Downstream) -> Result<Option<(Self, Bound)>> {
        let mut excluded = Vec::new();
        while excluded.len() < MOST_ATTEMPTS && !excluded.contains(&tree.position) {
            let (builder, bound) =
                (if tree.spec.may_hope() { Builder::hopeful() } else { Builder::default() }, Bound::new(batch));
            let (sums, results, recipe, counts, fed, repeated, evaluated, error) = Default::default();
            let mut tracer = Tracer {
                builder: &builder,
                excluded: &excluded,
                bound,
                sums,
                results,
                next,
                recipe,
                counts,
                fed,
                repeated,
                evaluated,
                is_wide: false,
                error,
            };
            let fields = Vec::from_iter((0..batch.columns().len()).map(|slot| tracer.field(slot)));
            let outcome = tracer.walk(tree, &Rows { copies: vec![fields], unrolled: None });
            let Tracer { bound, sums, results, recipe, mut counts, is_wide, error, .. } = tracer;
            error.map_or(Ok(()), Err)?;
            if let Err(position) = outcome {
                excluded.push(position);
                continue;
            } else if !is_wide || results.wide_columns() > MOST_WIDE_COLUMNS {
                break;
            }
            // The first operator's rows have been counted.
            counts.iter_mut().filter(|count| count.0 == tree.position).for_each(|count| count.1[0] = 0);
            let program = builder.finish(match Level::in_use() {
                Level::Baseline => Backend::Interpreter,
                Level::Avx2 => Backend::Avx2,
                Level::Avx512 => Backend::Avx512,
            });
            let (shape, recipe, forms, work) =
                (tree.shape.clone(), recipe.into(), bound.feeds.forms.clone(), program.work());
            let is_worthwhile = !counts.is_empty() && (work > 0 || !sums.is_empty());
            return Ok(
                is_worthwhile.then_some((Self { shape, recipe, forms, program, work, sums, results, counts }, bound))
            );
        }
        Ok(None)
    }
}

impl<'a> Tracer<'a, '_, '_, '_> {
    /// An error is the position of an operator to leave out.
    fn walk(&mut self, tree: &Tree, rows: &Rows<'a>) -> Result<(), usize> {
        baton_sandbox::Supervisor::checkpoint();
        let (spec, copies) = (&*tree.spec, rows.copies.len());
        // What cannot be done for copies is done in layers, from the join on.
        let join = rows.unrolled.as_ref().map_or(tree.position, |(join, _)| *join);
        let own = tree.position;
        self.is_wide |= spec.is_wide || copies > 1;
        let given = match spec.operator.as_ref().filter(|_| !self.excluded.contains(&own)) {
            Some(Operator::Project(values)) => Some(self.project(values, rows).ok_or(own)?),
            Some(Operator::UnlessLast) => Some(rows.clone()),
            Some(Operator::Join(_, join)) => self.join(tree, join, rows),
            Some(Operator::Filter(condition)) if self.has_arithmetic(condition, rows) => {
                let Rows { copies: conditions, .. } = self.project(std::slice::from_ref(condition), rows).ok_or(own)?;
                let words = Vec::from_iter(conditions.iter().map(|it| self.number(&it[0])?.is_true().as_word()));
                if words.iter().any(|word| *word != Some(u64::MAX)) {
                    self.counts.push((own, [copies, 0]));
                    let mut all = rows.copies.iter().zip(conditions).zip(words).filter(|(_, word)| *word != Some(0));
                    let leave = |((row, condition), _): ((&Vec<_>, Vec<_>), _)| {
                        self.leave(Exit::Filter, &tree.path, &[&row[..], &condition].concat(), &spec.read[1])
                    };
                    return all.try_for_each(leave).ok_or(join);
                }
                Some(rows.clone())
            }
            Some(Operator::PartialTopK { keys, order_by, limit, share: None }) if self.is_by_row(keys, rows) => {
                Some(if *limit == Limit::Rows(1) { self.first(order_by, rows).ok_or(join)? } else { rows.clone() })
            }
            Some(Operator::Window(window)) if self.is_by_row(&window.partition_by, rows) => {
                Some(self.window(window, rows).ok_or(join)?)
            }
            Some(operator @ (Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation))) => {
                let given =
                    spec.arguments.as_ref().map_or(Some(rows.clone()), |(values, _)| self.project(values, rows));
                let given = given.ok_or(own)?;
                if spec.reuse.is_streaming && copies > 1 {
                    let is_by_row =
                        matches!(operator, Operator::Aggregate(_)) && self.is_by_row(&aggregation.keys, &given);
                    Some(is_by_row.then(|| self.group(aggregation, &given)).flatten().ok_or(join)?)
                } else if !spec.reuse.is_streaming && self.add_up(&tree.path, aggregation, &given.copies).is_some() {
                    self.counts.push((own, [copies, 0]));
                    return Ok(());
                } else if spec.arguments.is_some() {
                    self.counts.push((own, [copies, 0]));
                    return given
                        .copies
                        .iter()
                        .try_for_each(|row| self.leave(Exit::Arguments, &tree.path, row, &None))
                        .ok_or(join);
                } else {
                    None
                }
            }
            _ => None,
        };
        let Some(given) = given else {
            let mut all = rows.copies.iter();
            let may_leave = tree.path.len() > 1 && !(spec.reuse.is_streaming && copies > 1);
            let has_left = may_leave && all.all(|row| self.leave(Exit::Push, &tree.path, row, &spec.read[0]).is_some());
            return if has_left { Ok(()) } else { Err(join) };
        };
        self.counts.push((own, [copies, given.copies.len()]));
        tree.readers.iter().try_for_each(|reader| self.walk(reader, &given))
    }

    /// A condition on real columns alone is quicker in their own width, unless it computes floats.
    fn has_arithmetic(&self, condition: &Expr, rows: &Rows<'a>) -> bool {
        let is_real = |at: usize| matches!(rows.copies[0][at].cell, Cell::Slot(_));
        let is_simple = |part: &Expr| match part.kind {
            ExprKind::Column(at) => is_real(at),
            ExprKind::Last => false,
            _ => !(part.data_type.is_floating() && is_computed(part)),
        };
        rows.unrolled.is_some() || condition.any(&|part| !is_simple(part))
    }

    fn project(&mut self, values: &[Expr], rows: &Rows<'a>) -> Option<Rows<'a>> {
        let is_lowered =
            |value: &Expr| is_computed(value) || matches!(value.kind, ExprKind::Last | ExprKind::IsNull(_));
        let others = Vec::from_iter(values.iter().filter(|value| value.as_column().is_none() && !is_lowered(value)));
        let copy = |row: &Vec<Field<'a>>| {
            let mut others = self.evaluate(&others, row, true)?.into_iter();
            let field = |value: &Expr| match value.as_column() {
                Some(position) => Some(row[position].clone()),
                None if !is_lowered(value) => others.next(),
                None => {
                    let number = self.lower(value, row, self.builder.mask(true))?;
                    Some(Field { cell: Cell::Computed(number), data_type: value.data_type.clone() })
                }
            };
            values.iter().map(field).collect()
        };
        Some(Rows { copies: rows.copies.iter().map(copy).collect::<Option<_>>()?, unrolled: rows.unrolled.clone() })
    }

    /// `None` if the rows must leave the region for it.
    fn join(&mut self, tree: &Tree, join: &baton_plan::Join, rows: &Rows<'a>) -> Option<Rows<'a>> {
        let (read, row_key) = (columns_of(join.keys.iter().map(|(left, _)| left)), &tree.spec.reuse.row_key);
        let (mut copies, mut earlier) = (Vec::new(), None::<(Vec<_>, usize, Range<Slot>)>);
        for row in &rows.copies {
            let column = |(at, field): (usize, &Field<'a>)| match field.cell {
                _ if read.contains(&at) => self.slot(field).map(Ok),
                _ => Some(Err(field.data_type.clone())),
            };
            let left = row.iter().enumerate().map(column).collect::<Option<Vec<_>>>()?;
            if earlier.as_ref().is_none_or(|(other, ..)| *other != left) {
                let first = self.bound.columns.len();
                let count = self.step(Step::Join(tree.path.clone(), left.clone()));
                earlier = Some((left, count, first..self.bound.columns.len()));
            }
            let (_, count, slots) = earlier.clone()?;
            let mut right = Vec::from_iter(slots.clone().map(|slot| self.field(slot)));
            let with_twins = |right: &[Field<'a>]| {
                let mut pair = [&row[..], right].concat();
                let twins = join
                    .keys
                    .iter()
                    .filter(|(left, _)| left.groups_exactly() && join.kind == baton_plan::JoinKind::Inner);
                let twins = twins.filter_map(|(left, right)| left.as_column().zip(right.as_column()));
                twins.for_each(|(original, twin)| pair[row.len() + twin] = row[original].clone());
                pair
            };
            if count == 1 {
                copies.push(with_twins(&right));
                continue;
            }
            ((2..=Matches::MOST).contains(&count) && !row_key.is_empty() && rows.unrolled.is_none()).then_some(())?;
            let key = row_key.iter().map(|&at| self.slot(&row[at])).collect::<Option<Vec<_>>>()?;
            (self.step(Step::AreDistinct(key.clone())) == 1).then_some(())?;
            if !join.keys.is_empty() {
                let copies = right.chunks(right.len() / count).map(with_twins).collect();
                return Some(Rows { copies, unrolled: Some((tree.position, key)) });
            }
            let copy = |position| {
                right
                    .iter_mut()
                    .zip(slots.clone())
                    .for_each(|(field, table)| field.cell = Cell::Entry(table, position));
                [&row[..], &right].concat()
            };
            return Some(Rows {
                copies: (0..count).map(Position::Row).map(copy).collect(),
                unrolled: Some((tree.position, key)),
            });
        }
        Some(Rows { copies, unrolled: rows.unrolled.clone() })
    }

    /// Whether the groups of this key are the copies of each row.
    fn is_by_row(&self, key: &[Expr], Rows { copies, unrolled }: &Rows<'a>) -> bool {
        let cell = |value: &Expr| value.as_column().filter(|&at| copies.iter().all(|row| row[at] == copies[0][at]));
        let cells = key.iter().map(|value| Some(copies[0][cell(value)?].cell)).collect::<Option<Vec<_>>>();
        cells
            .zip(unrolled.as_ref())
            .is_some_and(|(cells, (_, key))| key.iter().all(|&slot| cells.contains(&Cell::Slot(slot))))
    }

    /// For each value, its field in each copy.
    fn across(&mut self, values: &[Expr], rows: &Rows<'a>) -> Option<Vec<Vec<Field<'a>>>> {
        Some(by_column(&self.project(values, rows)?.copies))
    }

    fn keys(&mut self, order_by: &[SortKey], rows: &Rows<'a>) -> Option<Vec<Key<'a>>> {
        let fields = self.across(&Vec::from_iter(order_by.iter().map(|key| key.value.clone())), rows)?;
        Some(fields.into_iter().zip(order_by.iter().map(|key| key.descending)).collect())
    }

    /// The first copy of each row in this order.
    fn first(&mut self, order_by: &[SortKey], rows: &Rows<'a>) -> Option<Rows<'a>> {
        let keys = self.keys(order_by, rows)?;
        let best = self.best(&keys, rows.copies.len())?;
        let pick = |fields: Vec<Field<'a>>| {
            self.pick(&fields, &best)
                .unwrap_or_else(|| Field { cell: Cell::Missing, data_type: fields[0].data_type.clone() })
        };
        Some(Rows {
            copies: vec![by_column(&rows.copies).into_iter().map(pick).collect()],
            unrolled: rows.unrolled.clone(),
        })
    }

    fn window(&mut self, window: &Window, rows: &Rows<'a>) -> Option<Rows<'a>> {
        let (mut given, count, mut keys) = (rows.clone(), rows.copies.len(), self.keys(&window.order_by, rows)?);
        let tie_breaker = |&at: &usize| (rows.copies.iter().map(|row| row[at].clone()).collect(), false);
        keys.extend(window.tie_breakers.iter().map(tie_breaker));
        for call in &window.calls {
            let field = |number| Field { cell: Cell::Computed(number), data_type: call.data_type.clone() };
            let fields = match (window.total(call), &call.function) {
                (Some(total), _) => {
                    let arguments = self.across(&total.arguments, rows)?;
                    vec![self.total(total, &arguments, count)?; count]
                }
                _ if !is_number(&call.data_type) => return None,
                (_, WindowFunction::RowNumber) => self.ranks(&keys, count, true)?.into_iter().map(field).collect(),
                (_, WindowFunction::Rank) => {
                    self.ranks(&keys[..window.order_by.len()], count, false)?.into_iter().map(field).collect()
                }
                _ => return None,
            };
            given.copies.iter_mut().zip(fields).for_each(|(row, field)| row.push(field));
        }
        Some(given)
    }

    fn group(&mut self, aggregation: &Aggregation, rows: &Rows<'a>) -> Option<Rows<'a>> {
        // Equal floats may differ in their bits, and a group's key has one form.
        let key = |value: &Expr| Some(rows.copies[0][value.as_column().filter(|_| value.groups_exactly())?].clone());
        let mut row = aggregation.keys.iter().map(key).collect::<Option<Vec<_>>>()?;
        for call in &aggregation.calls {
            let arguments = self.across(&call.arguments, rows)?;
            row.push(self.total(call, &arguments, rows.copies.len())?);
        }
        Some(Rows { copies: vec![row], unrolled: rows.unrolled.clone() })
    }

    pub fn is_last(&self) -> bool {
        self.next.iteration.is_last()
    }

    fn field(&self, slot: Slot) -> Field<'a> {
        Field { cell: Cell::Slot(slot), data_type: self.bound.columns[slot].data_type().clone() }
    }

    /// Takes a step, and gives its outcome.
    pub fn step(&mut self, step: Step) -> usize {
        let outcome = if self.error.is_some() { Ok(0) } else { self.bound.take(&step, self.next) };
        let outcome = outcome.unwrap_or_else(|error| (self.error = Some(error), 0).1);
        // Any batch may leave the region for a join, so its matches need not be found twice.
        if outcome > 0 || !matches!(step, Step::Join(..)) {
            self.recipe.steps.push((step, outcome));
        }
        outcome
    }

    /// Its real column, unless the program computes it.
    pub fn slot(&mut self, field: &Field<'a>) -> Option<Slot> {
        let (table, row) = match field.cell {
            Cell::Slot(slot) => return Some(slot),
            Cell::Entry(table, Position::Row(row)) => (table, row),
            _ => return None,
        };
        if !self.repeated.contains_key(&(table, row)) {
            (self.step(Step::Repeat(table, row)) == 1).then_some(())?;
            self.repeated.insert((table, row), self.bound.columns.len() - 1);
        }
        Some(self.repeated[&(table, row)])
    }

    /// Has the ordinary kernels compute some values for all rows, if that `is_allowed` and they read only real columns.
    pub fn evaluate(&mut self, values: &[&Expr], row: &[Field<'a>], is_allowed: bool) -> Option<Vec<Field<'a>>> {
        if values.is_empty() || !is_allowed {
            return is_allowed.then(Vec::new);
        }
        let read = Vec::from_iter(columns_of(values.iter().copied()));
        let arguments = read.iter().map(|&at| self.slot(&row[at])).collect::<Option<Vec<_>>>()?;
        let name = (
            Vec::from_iter(values.iter().map(|value| value.renumbered(|at| read.partition_point(|&it| it < at)))),
            arguments,
        );
        if !self.evaluated.contains_key(&name) {
            let (evaluator, first) = (Evaluator::with_kernels(&name.0, Kernels::Fast), self.bound.columns.len());
            let has_worked =
                self.step(Step::Evaluate(Expressions(name.0.clone(), evaluator.into()), name.1.clone())) == 1;
            self.evaluated.insert(name.clone(), has_worked.then_some(first));
        }
        Some((self.evaluated[&name]?..).take(values.len()).map(|slot| self.field(slot)).collect())
    }

    /// Whether it is a slow function of columns with few values, which the ordinary kernels compute for each combination.
    pub fn has_few_values(&self, value: &Expr, row: &[Field<'a>]) -> bool {
        let is_slow = |name| baton_columns::simd::slice_kernel(name).is_some();
        let mut selections = Vec::<(&Selection, usize)>::new();
        let mut values = |at: usize| {
            let Cell::Slot(slot) = row[at].cell else { return None };
            match self.bound.columns[slot].as_unread_take().filter(|(_, positions)| !positions.is_filter()) {
                Some((_, positions)) if selections.iter().any(|(known, _)| known.ptr_eq(positions)) => Some(1),
                Some((table, positions)) => (selections.push((positions, table.rows())), Some(table.rows())).1,
                None if self.bound.columns[slot].as_constant().is_some() => Some(1),
                None => (!row[at].data_type.is_floating()).then(|| possible_values(&self.bound.columns[slot]))?,
            }
        };
        let is_dear = match &value.kind {
            ExprKind::Function(function, arguments) if is_slow(function.name()) && !is_square(arguments) => true,
            ExprKind::Function(function, _) if function.name() == "sqrt" => false,
            ExprKind::Binary(datafusion_expr::Operator::Divide, ..) => false,
            _ => return false,
        };
        let count = columns_of([value]).into_iter().try_fold(1usize, |count, at| count.checked_mul(values(at)?));
        // A root or a quotient is cheaper than to make positions, but dearer than to use those of one join.
        let is_of_one_table = matches!(selections[..], [(_, rows)] if count == Some(rows));
        count.is_some_and(|count| (2..=self.bound.rows / ROWS_PER_COMBINATION).contains(&count))
            && (is_dear || is_of_one_table)
    }

    fn fed(&mut self, slot: Slot, part: Part) -> Option<&Fed<'a>> {
        let feed = || {
            let column = &self.bound.columns[slot];
            (part == Part::Nulls || is_number(column.data_type())).then_some(())?;
            self.recipe.feeds.push((slot, part));
            self.bound.feeds.add(column, part).numbers(self.builder, column)
        };
        self.fed.entry((slot, part)).or_insert_with(feed).as_ref()
    }

    pub fn number(&mut self, field: &Field<'a>) -> Option<Number<'a>> {
        match field.cell {
            Cell::Slot(slot) => Some(self.fed(slot, Part::Rows)?.number),
            Cell::Entry(slot, position) => {
                let Fed { number, rows, table } = self.fed(slot, Part::Table)?;
                let value = match position {
                    Position::Row(row) => rows[row],
                    Position::Picked(rows) => rows.look_up(*table),
                };
                Some(Number { value, ..*number })
            }
            Cell::Computed(number) => Some(number),
            Cell::Missing => None,
        }
    }

    /// The rows in which a field of any type is not NULL.
    pub fn valid(&mut self, field: &Field<'a>) -> Option<Value<'a>> {
        let Some(slot) = self.slot(field) else { return Some(self.number(field)?.valid) };
        Some(self.fed(slot, Part::Nulls)?.number.valid)
    }
}

fn is_square(arguments: &[Expr]) -> bool {
    matches!(arguments, [_, exponent] if *exponent == Expr::literal(2f64.into()))
}

fn by_column<'a>(copies: &[Vec<Field<'a>>]) -> Vec<Vec<Field<'a>>> {
    (0..copies[0].len()).map(|at| copies.iter().map(|row| row[at].clone()).collect()).collect()
}
