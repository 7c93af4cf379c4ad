//! Names each prepared table by what is in it, so that runs can share them.
//!
//! Rows and columns are hashed apart. A column that is scanned for another reader, or the name of anything, changes
//! neither. So a workflow with other rules or another `start` still finds the tables that the last one made.

use std::hash::Hash;

use datafusion_common::ScalarValue;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Aggregation, Expr, ExprKind, Join, JoinKind, Operator, Pipe, Plan, Route, Scope, SortKey, Source, StageId, Target,
    Window,
};

/// Stands for some rows.
#[derive(Clone, Hash)]
struct Print {
    /// Which rows there are, and in which shards.
    rows: u128,
    /// What each column holds for such a row.
    columns: Vec<u128>,
}

/// Gives each prepared table its fingerprint.
pub(crate) fn fingerprint_tables(plan: &mut Plan) {
    let mut printer = Printer { plan, sent: vec![None; plan.edges.len()] };
    for (id, stage) in plan.stages.iter().enumerate().filter(|(_, stage)| stage.scope == Scope::Once) {
        let source = printer.source(id);
        printer.pipes(&stage.pipes, &source);
    }
    let prepared = (0..plan.tables.len()).filter(|table| plan.tables[*table].scope == Scope::Once);
    let prints: Vec<_> = prepared.map(|table| (table, printer.arrived(Target::Table(table)))).collect();
    for (table, print) in prints {
        plan.tables[table].fingerprint = hash((print, plan.tables[table].placement, plan.tables[table].role));
    }
}

struct Printer<'a> {
    plan: &'a Plan,
    /// What goes down each edge of the stages so far.
    sent: Vec<Option<Print>>,
}

impl Printer<'_> {
    fn source(&self, stage: StageId) -> Print {
        let graph = &self.plan.graph;
        match &self.plan.stages[stage].source {
            Source::Inputs { inputs, columns } => {
                let files: Vec<u128> = inputs.iter().map(|input| graph.inputs[*input].fingerprint).collect();
                let column = |column: &usize| hash((column, graph.inputs[inputs[0]].schema.field(*column).data_type()));
                Print { rows: hash(("inputs", files)), columns: columns.iter().map(column).collect() }
            }
            Source::Table(table) => self.arrived(Target::Table(*table)),
            Source::Edges => self.arrived(Target::Stage(stage)),
            Source::Values(schema, rows) => {
                let column =
                    |column: usize| hash((schema.field(column).data_type(), each(rows, |row| constant(&row[column]))));
                Print { rows: hash(("values", rows.len())), columns: (0..schema.fields().len()).map(column).collect() }
            }
            Source::Checkpoint(carried) => {
                let width = graph.carried[*carried].schema.fields().len() + 1;
                Print { rows: hash(("checkpoint", carried)), columns: (0..width).map(hash).collect() }
            }
        }
    }

    fn arrived(&self, target: Target) -> Print {
        let edges = self.plan.edges.iter().zip(&self.sent).filter(|(edge, _)| edge.to == target);
        let prints: Vec<&Print> = edges.map(|(_, sent)| sent.as_ref().expect("feeders come first")).collect();
        let column = |column: usize| hash(each(&prints, |print| print.columns[column]));
        Print {
            rows: hash(each(&prints, |print| print.rows)),
            columns: (0..prints[0].columns.len()).map(column).collect(),
        }
    }

    fn pipes(&mut self, pipes: &[Pipe], input: &Print) {
        for pipe in pipes {
            let output = self.operator(&pipe.operator, input);
            if let Operator::Send(edge) = pipe.operator {
                self.sent[edge] = Some(output.clone());
            }
            self.pipes(&pipe.readers, &output);
        }
    }

    fn operator(&self, operator: &Operator, input: &Print) -> Print {
        let rows = |what: u128| Print {
            rows: hash((std::mem::discriminant(operator), input.rows, what)),
            columns: input.columns.clone(),
        };
        match operator {
            Operator::Project(exprs) => Print { rows: input.rows, columns: input.exprs(exprs) },
            Operator::Filter(condition) => rows(input.expr(condition)),
            Operator::Join(table, join) => input.join(&self.arrived(Target::Table(*table)), join),
            Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
                Print { columns: input.aggregation(aggregation), ..rows(hash(input.exprs(&aggregation.keys))) }
            }
            Operator::MergeAggregate(_) | Operator::Single | Operator::UnlessLast => rows(0),
            Operator::Window(window) => input.window(window),
            Operator::Shortlist { keys, order_by, limit } => {
                rows(hash((input.exprs(keys), input.order(order_by), limit)))
            }
            Operator::Unnest(lists) => {
                let mut output = rows(hash(each(lists, |list| input.columns[*list])));
                lists.iter().for_each(|list| output.columns[*list] = hash(("item", input.columns[*list])));
                output
            }
            Operator::Top(top) => rows(hash((input.order(&top.order_by), top.skip, top.limit))),
            Operator::Send(edge) => match &self.plan.edges[*edge].route {
                Route::Hash(keys) => rows(hash(each(keys, |key| input.columns[*key]))),
                Route::Local | Route::Broadcast | Route::Lead => input.clone(),
                Route::Ask(_) | Route::Answer => unreachable!("nothing asks before the loop"),
            },
        }
    }
}

impl Print {
    fn expr(&self, expr: &Expr) -> u128 {
        let own = match &expr.kind {
            ExprKind::Column(column) => return self.columns[*column],
            ExprKind::Literal(value) => constant(value),
            ExprKind::Binary(operator, ..) => hash(operator),
            ExprKind::InList(_, values) => hash(each(values, constant)),
            ExprKind::Function(function, _) => hash(function.name()),
            _ => 0,
        };
        hash((std::mem::discriminant(&expr.kind), own, &expr.data_type, self.exprs(expr.children())))
    }

    fn exprs<'a>(&self, exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<u128> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    fn order(&self, order_by: &[SortKey]) -> Vec<u128> {
        each(order_by, |key| hash((self.expr(&key.value), key.descending, key.nulls_first)))
    }

    fn join(&self, right: &Print, join: &Join) -> Print {
        let sides = [("left", self), ("right", right)];
        let columns =
            sides.iter().flat_map(|(side, print)| print.columns.iter().map(move |column| hash((side, column))));
        let mut pair = Print { rows: 0, columns: columns.collect() };
        let keys = each(&join.keys, |key| hash((self.expr(&key.0), right.expr(&key.1))));
        pair.rows = hash((self.rows, right.rows, join.kind, join.nulls_match, keys, pair.exprs(&join.condition)));
        if !join.kind.gives_right_columns() {
            pair.columns.truncate(self.columns.len());
            pair.columns.extend((join.kind == JoinKind::Mark).then(|| hash("mark")));
        }
        pair
    }

    fn aggregation(&self, aggregation: &Aggregation) -> Vec<u128> {
        let keys = each(&aggregation.keys, |key| hash(("key", self.expr(key))));
        let calls = each(&aggregation.calls, |call| {
            hash((call.function, call.distinct, &call.data_type, self.exprs(&call.argument)))
        });
        [keys, calls].concat()
    }

    fn window(&self, window: &Window) -> Print {
        let ties = each(&window.tie_breakers, |column| self.columns[*column]);
        let shape = hash((
            self.rows,
            self.exprs(&window.partition_by),
            self.order(&window.order_by),
            ties,
            window.pruned.is_some(),
        ));
        let calls = each(&window.calls, |call| {
            let mut function = call.function.clone();
            let arguments = self.exprs(function.arguments());
            function.arguments_mut().into_iter().for_each(|argument| *argument = Expr::literal(ScalarValue::Null));
            hash((shape, function, arguments, &call.frame, &call.data_type))
        });
        Print { rows: self.rows, columns: [self.columns.clone(), calls].concat() }
    }
}

/// A value's own hash leaves out its type, and has only 64 bits for a list.
fn constant(value: &ScalarValue) -> u128 {
    hash((format!("{value:?}"), value.data_type(), value))
}

fn each<T>(items: &[T], print: impl Fn(&T) -> u128) -> Vec<u128> {
    items.iter().map(print).collect()
}

fn hash(value: impl Hash) -> u128 {
    let mut hasher = Xxh3::new();
    value.hash(&mut hasher);
    hasher.digest128()
}
