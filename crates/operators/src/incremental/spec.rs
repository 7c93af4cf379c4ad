//! The way from a stage's source to one incremental aggregate, as all lanes know it.

use std::sync::Arc;

use baton_columns::{Evaluator, Kernels};
use baton_plan::{Columns, Expr, JoinKind, Operator, Pipe, Plan, Scope, StageId, columns_of};

use crate::{
    aggregate::{AggregateSpec, NumberedSpec, Phase},
    coalesce::read_through,
    fused::FusionSpec,
    join::JoinSpec,
};

pub(crate) struct IncrementalSpec {
    /// The places of its operators in [`baton_plan::Stage::operators`]. The aggregate's is the last.
    pub(super) positions: Vec<usize>,
    /// The operators before the aggregate.
    pub(super) steps: Vec<Step>,
    /// The joins among those.
    pub(super) lookups: Vec<Lookup>,
    /// The source's columns that they read.
    pub(super) read: Vec<usize>,
    pub(super) aggregate: Arc<NumberedSpec>,
    pub(super) last_version: u64,
}

pub(super) enum Step {
    Project(Arc<Evaluator>),
    Filter(Arc<Evaluator>),
    /// A position in [`IncrementalSpec::lookups`].
    Join(usize),
    Pass,
}

pub(super) struct Lookup {
    pub join: Arc<JoinSpec>,
    pub position: usize,
    /// Its place in [`baton_plan::Stage::lookups`].
    pub table: usize,
    pub is_prepared: bool,
    /// Whether it gives a row at most once even if several of the table have its key.
    pub only_asks: bool,
    /// The columns of the source and of the table that it compares, if its key is just such.
    pub key: Option<(Vec<usize>, Vec<usize>)>,
    /// The table's columns that can change a result, apart from those.
    pub read: Vec<usize>,
}

impl IncrementalSpec {
    /// One for each incremental aggregate of a stage.
    pub fn all(plan: &Plan, stage: StageId) -> Vec<Arc<Self>> {
        let operators = plan.stages[stage].operators();
        let reads = |reader: usize, pipe: &&Pipe| pipe.readers.iter().any(|it| std::ptr::eq(it, operators[reader]));
        let input = |&reader: &usize| operators[..reader].iter().rposition(|pipe| reads(reader, pipe));
        let of = |aggregate: usize| {
            let mut positions = Vec::from_iter(std::iter::successors(Some(aggregate), input));
            positions.reverse();
            Arc::new(Self::new(plan, &operators, positions, plan.source_schema(stage).fields().len()))
        };
        (0..operators.len()).filter(|&at| operators[at].reuse.is_incremental).map(of).collect()
    }

    fn new(plan: &Plan, operators: &[&Pipe], positions: Vec<usize>, source_width: usize) -> Self {
        let (kernels, last) = (Kernels::Fast, operators[positions[positions.len() - 1]]);
        // What is read of each operator's input, and at last of the aggregate's output.
        let mut read = vec![Columns::new()];
        for &position in positions.iter().rev() {
            read.insert(0, read_through(operators[position], Some(read[0].clone())).expect("these name their columns"));
        }
        let (mut origins, mut steps, mut lookups) = (Vec::from_iter((0..source_width).map(Some)), vec![], vec![]);
        for (&position, later) in positions[..positions.len() - 1].iter().zip(&read[1..]) {
            let (pipe, origin) = (operators[position], |value: &Expr| origins[value.as_column()?]);
            steps.push(match &pipe.operator {
                Operator::Project(values) => {
                    origins = values.iter().map(origin).collect();
                    Step::Project(Evaluator::with_kernels(values, kernels).into())
                }
                Operator::Filter(condition) => {
                    Step::Filter(Evaluator::with_kernels(std::slice::from_ref(condition), kernels).into())
                }
                Operator::Join(table, join) => {
                    let (table, width) = (&plan.tables[*table], origins.len());
                    let key: Option<Vec<_>> =
                        join.keys.iter().map(|(left, right)| origin(left).zip(right.as_column())).collect();
                    let key = key.filter(|key| !key.is_empty());
                    let mut read = columns_of(&join.condition);
                    read.extend(later.iter().filter(|_| join.kind.gives_right_columns()));
                    read.extend(
                        join.keys
                            .iter()
                            .filter(|_| key.is_none())
                            .flat_map(|(_, right)| columns_of([right]).into_iter().map(move |column| width + column)),
                    );
                    origins.resize(pipe.schema.fields().len(), None);
                    for &(left, right) in key.iter().flatten().filter(|_| join.kind == JoinKind::Inner) {
                        origins[width + right] = Some(left);
                    }
                    let spec = JoinSpec::new(join, &pipe.schema, kernels);
                    let is_join = |pipe: &&&Pipe| matches!(pipe.operator, Operator::Join(..));
                    lookups.push(Lookup {
                        join: Arc::new(if pipe.reuse.has_fixed_keys {
                            spec.with_fixed_keys(join, table)
                        } else {
                            spec
                        }),
                        position,
                        table: operators[..position].iter().filter(is_join).count(),
                        is_prepared: table.scope == Scope::Once,
                        only_asks: !join.kind.gives_right_columns() && join.condition.is_none(),
                        key: key.map(|key| key.into_iter().unzip()),
                        read: read.range(width..width + table.schema.fields().len()).map(|at| at - width).collect(),
                    });
                    Step::Join(lookups.len() - 1)
                }
                _ => Step::Pass,
            });
        }
        let reading = FusionSpec::arguments(last, kernels).map(|(_, reading)| reading);
        let (aggregation, phase) = match reading.as_ref().unwrap_or(&last.operator) {
            Operator::Aggregate(aggregation) => (aggregation, Phase::Whole),
            Operator::PartialAggregate(aggregation) => (aggregation, Phase::Partial),
            _ => unreachable!("only these are incremental"),
        };
        let plain = Arc::new(AggregateSpec::new(aggregation, phase, last.reuse.is_streaming, kernels));
        Self {
            positions,
            steps,
            lookups,
            read: read[0].range(..source_width).copied().collect(),
            aggregate: Arc::new(NumberedSpec::new(plain, last, plan)),
            last_version: plan.graph.iterations,
        }
    }
}
