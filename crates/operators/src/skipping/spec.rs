//! A stage's operators, compiled for interval arithmetic.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use baton_columns::{BoundsEvaluator, Evaluator, Kernels};
use baton_plan::{
    Aggregation, Columns, Expr, ExprKind, JoinKind, Limit, Operator, Pipe, Plan, RuleCall, Scope, Settling, StageId,
    columns_of,
};

use crate::order::Direction;

/// All that the skipping of one stage needs of the plan.
pub(crate) struct SkipSpec {
    pub(super) steps: Vec<Step>,
    /// How many operators the stage has.
    pub(super) operators: usize,
    /// The joins among the steps whose tables may change from version to version.
    pub(super) tables: Vec<Arc<Lookup>>,
    pub(super) rule_calls: Vec<RuleCall>,
    pub(super) reads_iteration: bool,
    pub(super) reads_last: bool,
    pub(super) iterations: u64,
    pub(super) in_flight: u64,
}

/// An operator and its readers.
pub(super) struct Step {
    /// Its place in [`baton_plan::Stage::operators`].
    pub position: usize,
    pub action: Action,
    pub readers: Vec<Step>,
}

pub(super) enum Action {
    /// A value that no step reads, and that cannot fail, is left out.
    Project(BoundsEvaluator),
    Filter(BoundsEvaluator),
    Join(Arc<Lookup>),
    /// Gives the keys, and then the arguments of each call.
    Total(BoundsEvaluator, Arc<Aggregation>),
    /// Gives the keys of a partial top-k, and then the values of its order. With the number of keys, the direction of
    /// the first value, and the limit.
    Rank(BoundsEvaluator, usize, Direction, usize),
    PassOn,
    /// Every row that may get here is in doubt.
    Doubt,
}

/// A join.
pub(super) struct Lookup {
    /// Its place in [`baton_plan::Stage::lookups`].
    pub position: usize,
    pub is_prepared: bool,
    pub kind: JoinKind,
    pub nulls_match: bool,
    pub left_key: BoundsEvaluator,
    pub right_key: Evaluator,
    pub right_exprs: Arc<[Expr]>,
    pub condition: Option<BoundsEvaluator>,
    /// The table's columns.
    pub schema: SchemaRef,
    /// Those that the steps read.
    pub read: Vec<usize>,
}

impl SkipSpec {
    pub fn new(plan: &Plan, id: StageId) -> Self {
        let stage = &plan.stages[id];
        let mut compiler = Compiler { plan, operators: 0, lookups: 0, tables: Vec::new() };
        let (steps, _) = compiler.steps(&stage.pipes, plan.source_schema(id).fields().len());
        let reads = |kind: ExprKind| stage.settling_exprs().iter().any(|part| part.kind == kind);
        Self {
            steps,
            operators: compiler.operators,
            tables: compiler.tables,
            rule_calls: stage.settling_rule_calls().into_iter().cloned().collect(),
            reads_iteration: reads(ExprKind::Iteration),
            reads_last: reads(ExprKind::Last),
            iterations: plan.graph.iterations,
            in_flight: plan.graph.in_flight,
        }
    }
}

/// Walks one stage, and counts its operators and its joins.
struct Compiler<'a> {
    plan: &'a Plan,
    operators: usize,
    lookups: usize,
    tables: Vec<Arc<Lookup>>,
}

impl Compiler<'_> {
    /// With the columns that they read, of the `width` that they are given.
    fn steps(&mut self, pipes: &[Pipe], width: usize) -> (Vec<Step>, Columns) {
        let (steps, read): (_, Vec<Columns>) = pipes.iter().map(|pipe| self.step(pipe, width)).unzip();
        (steps, read.into_iter().flatten().collect())
    }

    fn step(&mut self, pipe: &Pipe, width: usize) -> (Step, Columns) {
        let (position, lookup, settling) = (self.operators, self.lookups, pipe.settling());
        self.count(pipe);
        let (readers, mut read) = match settling {
            Settling::Passes => self.steps(&pipe.readers, pipe.schema.fields().len()),
            Settling::Totals | Settling::Ranks | Settling::Never => {
                self.count_all(&pipe.readers);
                Default::default()
            }
        };
        let action = match &pipe.operator {
            _ if settling == Settling::Never => Action::Doubt,
            Operator::Project(values) => {
                let wanted = |(at, value): (usize, &Expr)| match read.contains(&at) || value.can_fail() {
                    true => value.clone(),
                    false => Expr::literal((&DataType::Null).try_into().expect("NULL has this type")),
                };
                let values = Vec::from_iter(values.iter().enumerate().map(wanted));
                read = columns_of(&values);
                Action::Project(BoundsEvaluator::new(&values))
            }
            Operator::Filter(condition) => {
                read.extend(columns_of([condition]));
                Action::Filter(BoundsEvaluator::new(std::slice::from_ref(condition)))
            }
            Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
                let arguments = aggregation.calls.iter().flat_map(|call| &call.arguments);
                let values = Vec::from_iter(aggregation.keys.iter().chain(arguments).cloned());
                read = columns_of(&values);
                Action::Total(BoundsEvaluator::new(&values), Arc::new(aggregation.clone()))
            }
            Operator::Join(table, join) => {
                let (left, right): (Vec<Expr>, Vec<Expr>) = join.keys.iter().cloned().unzip();
                if !matches!(join.kind, JoinKind::Inner | JoinKind::Left) {
                    read.retain(|&column| column < width);
                }
                read.extend(columns_of(left.iter().chain(&join.condition)));
                let lookup = Arc::new(Lookup {
                    position: lookup,
                    is_prepared: self.plan.tables[*table].scope == Scope::Once,
                    kind: join.kind,
                    nulls_match: join.nulls_match,
                    left_key: BoundsEvaluator::new(&left),
                    right_key: Evaluator::with_kernels(&right, Kernels::Fast),
                    right_exprs: right.into(),
                    condition: join.condition.as_ref().map(|it| BoundsEvaluator::new(std::slice::from_ref(it))),
                    schema: self.plan.tables[*table].schema.clone(),
                    read: read.split_off(&width).into_iter().map(|column| column - width).collect(),
                });
                self.tables.extend((!lookup.is_prepared).then(|| lookup.clone()));
                Action::Join(lookup)
            }
            Operator::PartialTopK { keys, order_by, limit: Limit::Rows(limit), .. } => {
                let later = order_by[1..].iter().map(|key| &key.value).filter(|value| value.can_fail());
                let values = Vec::from_iter(keys.iter().chain([&order_by[0].value]).chain(later).cloned());
                read = columns_of(&values);
                Action::Rank(BoundsEvaluator::new(&values), keys.len(), Direction::of(&order_by[0]), *limit)
            }
            Operator::UnlessLast => Action::PassOn,
            _ => unreachable!("no other operator settles rows"),
        };
        (Step { position, action, readers }, read)
    }

    fn count(&mut self, pipe: &Pipe) {
        self.operators += 1;
        self.lookups += usize::from(matches!(pipe.operator, Operator::Join(..)));
    }

    fn count_all(&mut self, pipes: &[Pipe]) {
        for pipe in pipes {
            self.count(pipe);
            self.count_all(&pipe.readers);
        }
    }
}
