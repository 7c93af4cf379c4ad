//! Checks what the workers take for granted about a plan. A plan that fails is a bug in the planner.

use arrow::datatypes::{DataType, Schema};

use crate::{
    EdgeId, Expr, JoinKind, Operator, Partitioning, Pipe, Placement, Plan, Role, Route, Scope, Source, Stage, StageId,
    TableId, Target,
};

impl Plan {
    /// Panics if the plan breaks an invariant of its types.
    pub fn validate(&self) {
        let mut sent = vec![None; self.edges.len()];
        for (id, stage) in self.stages.iter().enumerate() {
            let source = self.source_types(id, &sent);
            self.check_pipes(id, &stage.pipes, &source, &mut sent);
        }
        assert!(sent.iter().all(Option::is_some), "an edge has no sender");
        (0..self.edges.len()).for_each(|edge| self.check_edge(edge));
        (0..self.tables.len()).for_each(|table| self.check_table(table, &sent));
        self.check_roles();
    }

    /// Checks a stage's source, and gives its types. `sent` has those of each edge of the stages before.
    fn source_types(&self, id: StageId, sent: &[Option<Vec<DataType>>]) -> Vec<DataType> {
        use Placement::*;
        let stage = &self.stages[id];
        assert!(!stage.pipes.is_empty(), "stage {id} does nothing");
        assert!(stage.scope != Scope::Until || stage.placement == Coordinator, "stage {id} is not inside Loop End");
        let is_streamed = self.edges.iter().any(|edge| edge.to == Target::Stage(id));
        assert_eq!(is_streamed, matches!(stage.source, Source::Edges), "the edges into stage {id}");
        match &stage.source {
            Source::Inputs { inputs, columns, .. } => {
                assert!(stage.placement == Scattered && columns.is_sorted(), "the scan of stage {id}");
                let of_input = |input: &usize| {
                    let input = &self.graph.inputs[*input];
                    assert_eq!(input.is_stream, stage.scope == Scope::EachVersion, "how often stage {id} scans");
                    columns.iter().map(|column| input.schema.field(*column).data_type().clone()).collect()
                };
                all_equal(inputs.iter().map(of_input))
            }
            Source::Table(table) => {
                let (here, there) = (stage.placement, self.readable(id, *table));
                assert!(
                    here == there || matches!((here, there), (Scattered, Sharded) | (Coordinator, Replicated)),
                    "stage {id}"
                );
                types(&self.tables[*table].schema)
            }
            Source::Edges => all_equal(self.arriving(Target::Stage(id), sent)),
            Source::Values(schema, _) => {
                assert!(matches!(stage.placement, Replicated | Coordinator), "stage {id} would repeat its constants");
                types(schema)
            }
            Source::Checkpoint(carried) => {
                assert!(stage.placement == Scattered && stage.scope == Scope::Once, "stage {id} reads a checkpoint");
                [types(&self.graph.carried[*carried].schema), vec![DataType::Int64]].concat()
            }
        }
    }

    fn arriving(&self, target: Target, sent: &[Option<Vec<DataType>>]) -> impl Iterator<Item = Vec<DataType>> {
        let edges = self.edges.iter().zip(sent).filter(move |(edge, _)| edge.to == target);
        edges.map(|(_, types)| types.clone().expect("a stage comes after those that feed it"))
    }

    /// Checks that a table is complete in time for a stage, and gives its placement.
    fn readable(&self, stage: StageId, id: TableId) -> Placement {
        let (scope, table) = (self.stages[stage].scope, &self.tables[id]);
        let is_in_time = match scope {
            Scope::Once => table.scope == Scope::Once,
            Scope::EachVersion => table.scope != Scope::Until,
            Scope::Until => table.scope == Scope::Until || matches!(table.role, Role::State(_)),
        };
        assert!(is_in_time && (table.role == Role::Rows || is_given(table.role)), "stage {stage} reads table {id}");
        let mut fillers = self.edges.iter().filter(|edge| edge.to == Target::Table(id));
        assert!(fillers.all(|edge| edge.from < stage), "stage {stage} comes before one that fills table {id}");
        table.placement
    }

    fn check_pipes(&self, stage: StageId, pipes: &[Pipe], input: &[DataType], sent: &mut [Option<Vec<DataType>>]) {
        for pipe in pipes {
            let output = types(&pipe.schema);
            if let Some(expected) = self.output_types(stage, &pipe.operator, input) {
                assert_eq!(output, expected, "the types of {:?} in stage {stage}", pipe.operator);
            }
            assert_eq!(
                pipe.readers.is_empty(),
                matches!(pipe.operator, Operator::Send(_)),
                "a branch of stage {stage}"
            );
            if let Operator::Send(edge) = pipe.operator {
                let mut arriving = output.clone();
                match self.edges[edge].route {
                    Route::Ask(_) => arriving.push(DataType::Int32),
                    Route::Answer => assert_eq!(arriving.pop(), Some(DataType::Int32), "edge {edge} names no asker"),
                    _ => {}
                }
                assert!(self.edges[edge].from == stage && sent[edge].replace(arriving).is_none(), "edge {edge}");
            }
            self.check_pipes(stage, &pipe.readers, &output, sent);
        }
    }

    /// Checks what an operator reads, and gives the types that it must produce, if they follow from that.
    fn output_types(&self, id: StageId, operator: &Operator, input: &[DataType]) -> Option<Vec<DataType>> {
        use Placement::*;
        let stage = &self.stages[id];
        let typed = |expr: &Expr| check_expr(stage, expr, input);
        let is_one_lane = matches!(stage.placement, Coordinator | Replicated);
        let check_groups = |keys: &[Expr]| {
            assert!(is_one_lane || (stage.placement == Sharded && !keys.is_empty()), "stage {id} splits a group");
        };
        let passing = |read: Vec<&Expr>| {
            read.into_iter().for_each(|expr| drop(typed(expr)));
            input.to_vec()
        };
        Some(match operator {
            Operator::Project(exprs) => exprs.iter().map(typed).collect(),
            Operator::Filter(condition) => passing(vec![condition]),
            Operator::Join(table, join) | Operator::Fetch(table, join, _) => {
                let (here, there) = (stage.placement, self.readable(id, *table));
                let is_answer =
                    self.edges.iter().any(|edge| edge.to == Target::Table(*table) && edge.route == Route::Answer);
                let finds_all = match operator {
                    Operator::Fetch(..) if is_one_lane || stage.scope != Scope::Once => false,
                    Operator::Fetch(..) if join.kind.keeps_right_rows() => false,
                    Operator::Fetch(.., Partitioning::Hash(parts)) => there == Sharded && !parts.is_empty(),
                    Operator::Fetch(..) => matches!(there, Scattered | Sharded) && Partitioning::may_be_by_range(join),
                    _ => there == Replicated || is_answer || (here == there && here != Scattered),
                };
                assert!(finds_all, "stage {id} misses rows to look up");
                assert!(
                    !join.kind.keeps_right_rows() || is_one_lane || there == Sharded,
                    "stage {id} repeats right rows"
                );
                let right = types(&self.tables[*table].schema);
                join.keys.iter().for_each(|key| assert_eq!(typed(&key.0), check_expr(stage, &key.1, &right)));
                let pair = [input, &right].concat();
                join.condition.iter().for_each(|condition| drop(check_expr(stage, condition, &pair)));
                match join.kind {
                    JoinKind::Semi | JoinKind::Anti => input.to_vec(),
                    JoinKind::Mark => [input, &[DataType::Boolean]].concat(),
                    JoinKind::Inner | JoinKind::Left | JoinKind::Right | JoinKind::Full => pair,
                }
            }
            Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
                if matches!(operator, Operator::Aggregate(_)) {
                    check_groups(&aggregation.keys);
                }
                passing(aggregation.calls.iter().flat_map(|call| &call.arguments).collect());
                aggregation
                    .keys
                    .iter()
                    .map(typed)
                    .chain(aggregation.calls.iter().map(|call| call.data_type.clone()))
                    .collect()
            }
            Operator::PartialMerge(_) => input.to_vec(),
            Operator::MergeAggregate(aggregation) => {
                check_groups(&aggregation.keys);
                input.to_vec()
            }
            Operator::Window(window) => {
                check_groups(&window.partition_by);
                passing(window.calls.iter().flat_map(|call| call.function.arguments()).collect());
                let kept =
                    passing(window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.value)).collect());
                kept.into_iter().chain(window.calls.iter().map(|call| call.data_type.clone())).collect()
            }
            Operator::PartialTopK { keys, order_by, share, .. } => {
                let kept = passing(keys.iter().chain(order_by.iter().map(|key| &key.value)).collect());
                kept.into_iter().chain(share.map(|_| DataType::Boolean)).collect()
            }
            Operator::Unnest(_) => return None,
            Operator::Top(top) => {
                check_groups(&[]);
                passing(top.order_by.iter().map(|key| &key.value).collect())
            }
            Operator::Single => {
                check_groups(&[]);
                input.to_vec()
            }
            Operator::UnlessLast | Operator::Send(_) => input.to_vec(),
        })
    }

    fn check_edge(&self, id: EdgeId) {
        use Placement::*;
        let edge = &self.edges[id];
        let from = &self.stages[edge.from];
        let (scope, to) = match edge.to {
            Target::Stage(stage) => (self.stages[stage].scope, self.stages[stage].placement),
            Target::Table(table) => (self.tables[table].scope, self.tables[table].placement),
        };
        assert_eq!(from.scope, scope, "the scope of edge {id}");
        let is_placed = match &edge.route {
            Route::Local => from.placement == to || (to == Scattered && from.placement != Replicated),
            _ if from.placement == Replicated => false,
            Route::Hash(keys) | Route::Ask(keys) => to == Sharded && !keys.is_empty(),
            Route::Answer => to == Scattered && scope == Scope::EachVersion,
            Route::Broadcast => to == Replicated,
            Route::Coordinator => to == Coordinator,
            _ if scope != Scope::EachVersion => false,
            Route::Combine(keys) => to == Sharded && !keys.is_empty() && matches!(edge.to, Target::Stage(_)),
            Route::Machines => to == Scattered,
            Route::Neighbours => to == Replicated && self.is_fed_by(edge.from, |route| *route == Route::Machines),
        };
        assert!(is_placed, "edge {id} would repeat or misplace rows");
        let is_plain = edge.route == Route::Local && matches!(edge.to, Target::Table(_));
        assert!(scope != Scope::Until || is_plain, "edge {id} leaves Loop End");
    }

    fn check_table(&self, id: TableId, sent: &[Option<Vec<DataType>>]) {
        let table = &self.tables[id];
        let arriving: Vec<_> = self.arriving(Target::Table(id), sent).collect();
        assert_eq!(arriving.is_empty(), is_given(table.role), "the edges into table {id}");
        assert!(arriving.iter().all(|sent| *sent == types(&table.schema)), "the types of table {id}");
    }

    fn check_roles(&self) {
        let mut roles = Vec::new();
        for state in 0..self.graph.state.len() {
            roles.extend([Role::State, Role::NewestState, Role::StartState, Role::NextState].map(|role| role(state)));
        }
        for (carried, table) in self.graph.carried.iter().enumerate() {
            roles.extend([Role::Carried, Role::StartCarried, Role::SavedCarried].map(|role| role(carried)));
            roles.extend(table.update.map(|_| Role::Update(carried)));
            roles.extend(table.delete.map(|_| Role::Delete(carried)));
        }
        roles.extend((0..self.graph.sinks.len()).map(Role::Sink).chain(self.graph.until.map(|_| Role::Until)));
        for role in roles {
            assert_eq!(self.tables.iter().filter(|table| table.role == role).count(), 1, "the tables for {role:?}");
        }
    }
}

/// Checks that an expression can be evaluated in a stage, over rows of the `input` types, and gives its own.
fn check_expr(stage: &Stage, expr: &Expr, input: &[DataType]) -> DataType {
    assert!(stage.scope != Scope::Once || !expr.depends_on_version(), "{expr:?} runs before the loop");
    expr.visit(&mut |part| {
        assert!(
            part.as_column().is_none_or(|column| input.get(column) == Some(&part.data_type)),
            "{part:?} of {input:?}"
        );
    });
    expr.data_type.clone()
}

fn is_given(role: Role) -> bool {
    matches!(role, Role::State(_) | Role::NewestState(_) | Role::Carried(_))
}

fn types(schema: &Schema) -> Vec<DataType> {
    schema.fields().iter().map(|field| field.data_type().clone()).collect()
}

fn all_equal(mut all: impl Iterator<Item = Vec<DataType>>) -> Vec<DataType> {
    let first = all.next().expect("a source has rows from somewhere");
    all.for_each(|other| assert_eq!(first, other, "one source has rows of different types"));
    first
}
