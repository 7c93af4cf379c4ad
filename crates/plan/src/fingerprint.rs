//! Names each prepared table by what is in it, so that runs can share them.
//!
//! Rows and columns are hashed apart. A column that is scanned for another reader, or the name of a step, changes
//! neither. So a workflow with other rules or another `start` still finds the tables that the last one made.
//!
//! Two tables with one fingerprint and different rows would be a wrong answer. Two rules prevent that:
//!
//! - A column is named where it is made, by how it is made and by the rows that it is made for ([`Print::make`]). The
//!   same recipe at another place is another column: a second `unnest` of one list gives other items, and a division
//!   can fail before a filter and not after it.
//! - Nothing is left out by default. Each structure is taken apart without `..`, so a new field does not compile until
//!   it is hashed here, and an expression goes in by its derived `Hash`.

use std::{any::Any, hash::Hash, mem::discriminant};

use baton_digest::Digest;
use datafusion_common::ScalarValue;
use datafusion_expr::SimpleScalarUDF;

use crate::{
    AggregateCall, Aggregation, Constant, Edge, Expr, ExprKind, Input, Join, JoinKind, Operator, Pipe, Placement, Plan,
    Role, Route, Scope, SortKey, Source, Stage, StageId, Table, TableId, Target, Top, Window, WindowCall,
};

/// Stands for some rows.
#[derive(Clone, Hash)]
struct Print {
    /// Which rows there are, and in which shards.
    rows: u128,
    /// What each column holds for such a row.
    columns: Vec<u128>,
}

/// Names the rows that one split gives to a table, together with the digests of that split. It does not depend on the
/// input's other files, so those rows still serve once files have come or gone.
#[derive(Clone, Debug)]
pub struct SplitFingerprint {
    /// Like [`Table::fingerprint`], but with the [`Input::lineage`] of the scanned inputs in place of their contents.
    pub fingerprint: u128,
    /// Those inputs.
    pub inputs: Vec<usize>,
    /// The positions of their columns that the rows depend on.
    pub columns: Vec<usize>,
}

/// With more columns than this in a scan, it takes too long to find those that a table does not depend on.
const MOST_TRIED_COLUMNS: usize = 64;

/// Gives each prepared table its fingerprints.
pub fn fingerprint_tables(plan: &mut Plan) {
    let printer = Printer::of(plan);
    let prepared = (0..plan.tables.len()).filter(|table| plan.tables[*table].scope == Scope::Once);
    let prints: Vec<_> = prepared.map(|table| (table, printer.table(table), printer.by_split(table))).collect();
    for (table, fingerprint, by_split) in prints {
        (plan.tables[table].fingerprint, plan.tables[table].by_split) = (fingerprint, by_split);
    }
}

/// Names what a join can fetch from a table. It does not depend on which other columns the table has.
#[derive(Clone, Debug)]
pub struct FetchFingerprint {
    /// Of the table's rows, and of the key by which they are found.
    pub rows: u128,
    /// Of each of the table's columns.
    pub columns: Vec<u128>,
}

/// For each of a stage's [`Stage::fetches`].
pub fn fingerprint_fetches(plan: &Plan, stage: StageId) -> Vec<FetchFingerprint> {
    let mut printer = None;
    let fingerprint = |pipe: &Pipe| {
        let Operator::Fetch(table, Join { keys, nulls_match, .. }, _) = &pipe.operator else { return None };
        let print = printer.get_or_insert_with(|| Printer::of(plan)).arrived(Target::Table(*table));
        let keys = each(keys, |(left, right)| hash((&left.data_type, print.expr(right))));
        let types = plan.tables[*table].schema.fields().iter().map(|field| field.data_type());
        let columns = print.columns.iter().zip(types).map(hash).collect();
        Some(FetchFingerprint { rows: hash(("fetched", print.rows, keys, nulls_match)), columns })
    };
    plan.stages[stage].operators().into_iter().filter_map(fingerprint).collect()
}

#[derive(Clone)]
struct Printer<'a> {
    plan: &'a Plan,
    /// What goes down each edge of the stages so far.
    sent: Vec<Option<Print>>,
}

impl<'a> Printer<'a> {
    /// It has been through all stages before the loop.
    fn of(plan: &'a Plan) -> Self {
        let mut printer = Printer { plan, sent: vec![None; plan.edges.len()] };
        for (id, Stage { scope, placement, source, pipes, .. }) in plan.stages.iter().enumerate() {
            if *scope == Scope::Once {
                printer.pipes(pipes, &printer.source(id, source).select(placement));
            }
        }
        printer
    }

    fn table(&self, table: TableId) -> u128 {
        let Table { role, scope, placement, schema, fingerprint: _, by_split: _, has_repeats: _ } =
            &self.plan.tables[table];
        let types = each(schema.fields(), |field| hash(field.data_type()));
        hash((self.arrived(Target::Table(table)), role, scope, placement, types))
    }

    fn by_split(&self, table: TableId) -> Option<SplitFingerprint> {
        let Plan { graph, tables, edges, stages, .. } = self.plan;
        let [edge] = Vec::from_iter(edges.iter().filter(|edge| edge.to == Target::Table(table)))[..] else {
            return None;
        };
        let (stage, Table { role, placement, .. }) = (&stages[edge.from], &tables[table]);
        let Source::Inputs { inputs, columns, checked } = &stage.source else { return None };
        (*role == Role::Rows && *placement == Placement::Scattered && edge.route == Route::Local).then_some(())?;
        let mut printer = self.clone();
        let mut with_changed = |changed: Option<usize>| {
            let contents =
                |input: &Input, column: Option<usize>| column.map_or(input.lineage, |_| (column == changed).into());
            printer.pipes(&stage.pipes, &self.scanned(inputs, columns, checked, contents));
            printer.table(table)
        };
        let fingerprint = with_changed(None);
        let has_other_readers = edges.iter().any(|other| other.from == edge.from && other.to != edge.to);
        let tells_columns_apart = inputs.iter().any(|&input| !graph.inputs[input].column_fingerprints.is_empty());
        let tries = has_other_readers && tells_columns_apart && columns.len() <= MOST_TRIED_COLUMNS;
        let columns = columns.iter().copied().filter(|&column| !tries || with_changed(Some(column)) != fingerprint);
        Some(SplitFingerprint { fingerprint, inputs: inputs.clone(), columns: columns.collect() })
    }

    /// `contents` stands for an input's rows, or for the values in one of its columns.
    fn scanned(
        &self,
        inputs: &[usize],
        columns: &[usize],
        checked: &[usize],
        contents: impl Fn(&Input, Option<usize>) -> u128,
    ) -> Print {
        let inputs = Vec::from_iter(inputs.iter().map(|&input| &self.plan.graph.inputs[input]));
        let files = each(&inputs, |input| hash((contents(input, None), input.is_stream)));
        let fields = |&at: &usize| {
            each(&inputs, |input| {
                hash((at, input.schema.field(at), contents(input, Some(at)), input.pruned_by.contains(&at)))
            })
        };
        // No row depends on the checked columns. But a run that finds the table does not decode them, so the
        // table must also stand for their being sound.
        let checked = Vec::from_iter(checked.iter().map(fields));
        Print::new(("inputs", files, checked), columns.iter().map(fields))
    }

    fn source(&self, stage: StageId, source: &Source) -> Print {
        let graph = &self.plan.graph;
        match source {
            Source::Inputs { inputs, columns, checked } => self.scanned(inputs, columns, checked, |input, column| {
                // The estimates only choose among plans.
                let Input {
                    fingerprint,
                    column_fingerprints,
                    lineage: _,
                    is_stream: _,
                    name: _,
                    schema: _,
                    spec: _,
                    is_refreshed: _,
                    rows: _,
                    pruned: _,
                    variety: _,
                    ranges: _,
                    sorted_columns: _,
                    checked_columns: _,
                    pruned_by: _,
                } = input;
                column.map_or(*fingerprint, |column| hash(column_fingerprints.get(column)))
            }),
            Source::Table(table) => self.arrived(Target::Table(*table)),
            Source::Edges => self.arrived(Target::Stage(stage)),
            Source::Values(schema, rows) => {
                let column = |at: usize| (schema.field(at).data_type(), each(rows, |row| constant(&row[at])));
                Print::new(("values", rows.len()), (0..schema.fields().len()).map(column))
            }
            // This does not say which run's rows they are, but the table that they go to is never shared.
            Source::Checkpoint(carried) => {
                Print::new(("checkpoint", carried), 0..=graph.carried[*carried].schema.fields().len())
            }
        }
    }

    fn arrived(&self, target: Target) -> Print {
        let edges = self.plan.edges.iter().zip(&self.sent).filter(|(edge, _)| edge.to == target);
        let prints: Vec<&Print> = edges.map(|(_, sent)| sent.as_ref().expect("feeders come first")).collect();
        let column = |column: usize| each(&prints, |print| print.columns[column]);
        Print::new(("arrived", each(&prints, |print| print.rows)), (0..prints[0].columns.len()).map(column))
    }

    fn pipes(&mut self, pipes: &[Pipe], input: &Print) {
        // The types follow from the operator, and the names are for people.
        for Pipe { operator, readers, schema: _, origin: _, reuse: _ } in pipes {
            let output = self.operator(operator, input);
            if let Operator::Send(edge) = operator {
                self.sent[*edge] = Some(output.clone());
            }
            self.pipes(readers, &output);
        }
    }

    fn operator(&self, operator: &Operator, input: &Print) -> Print {
        let select = |how: u128| input.select((discriminant(operator), how));
        match operator {
            Operator::Project(exprs) => {
                let column = |expr: &Expr| match expr.as_column() {
                    Some(column) => input.columns[column],
                    None => input.make(("computed", input.expr(expr))),
                };
                Print { rows: input.rows, columns: each(exprs, column) }
            }
            Operator::Filter(condition) => select(input.expr(condition)),
            // Where the matches come from makes no difference to the rows.
            Operator::Join(table, join) | Operator::Fetch(table, join, _) => {
                input.join(&self.arrived(Target::Table(*table)), join)
            }
            Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
                input.select(discriminant(operator)).aggregate(aggregation)
            }
            // Its expressions are over the input of the partial aggregate, whose columns stand for them.
            Operator::PartialMerge(_) | Operator::MergeAggregate(_) | Operator::Single => {
                Print::new(select(0).rows, &input.columns)
            }
            Operator::UnlessLast => select(0),
            Operator::Window(window) => input.window(window),
            Operator::PartialTopK { keys, order_by, limit, share } => {
                let mut output = select(hash((input.exprs(keys), input.order(order_by), limit)));
                output.columns.extend(share.map(|share| output.make(("is cut", share))));
                output
            }
            Operator::Unnest(lists) => {
                let mut output = select(hash(each(lists, |list| input.columns[*list])));
                lists.iter().for_each(|list| output.columns[*list] = output.make(("item", input.columns[*list])));
                output
            }
            Operator::Top(Top { order_by, written_keys: _, skip, limit }) => {
                select(hash((input.order(order_by), skip, limit)))
            }
            Operator::Send(edge) => {
                let Edge { route, from: _, to: _ } = &self.plan.edges[*edge];
                match route {
                    Route::Hash(keys) => select(hash(each(keys, |key| input.columns[*key]))),
                    Route::Local | Route::Broadcast | Route::Coordinator => select(hash(route)),
                    Route::Ask(_) | Route::Answer | Route::Combine(_) | Route::Machines | Route::Neighbours => {
                        unreachable!("only the loop has such edges")
                    }
                }
            }
        }
    }
}

impl Print {
    /// Rows whose columns are all made here.
    fn new(rows: impl Hash, recipes: impl IntoIterator<Item = impl Hash>) -> Self {
        let empty = Self { rows: hash(rows), columns: Vec::new() };
        Self { columns: recipes.into_iter().map(|recipe| empty.make(recipe)).collect(), ..empty }
    }

    /// A column that is made for these rows.
    fn make(&self, recipe: impl Hash) -> u128 {
        hash((self.rows, recipe))
    }

    /// The same columns, of rows that are picked from these, repeated or moved.
    fn select(&self, how: impl Hash) -> Self {
        Self { rows: hash((self.rows, how)), columns: self.columns.clone() }
    }

    /// Hashes an expression from its leaves up. Each part gives way to its print, so that the derived `Hash` of the
    /// part above sees what a column holds, and not where it stands.
    fn expr(&self, expr: &Expr) -> u128 {
        let mut print = 0;
        expr.clone().visit_mut(&mut |part| {
            print = match &part.kind {
                ExprKind::Column(column) => self.columns[*column],
                ExprKind::Literal(value) => constant(value),
                ExprKind::InList(_, values) => hash((&*part, each(values, constant))),
                // These hash as an address, which differs between workers. Each is a constant of the program.
                ExprKind::Function(function, arguments)
                    if (&**function.inner() as &dyn Any).is::<SimpleScalarUDF>() =>
                {
                    hash((function.name(), arguments, &part.data_type))
                }
                _ => hash(&*part),
            };
            *part = placeholder(print);
        });
        print
    }

    fn exprs<'a>(&self, exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<u128> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    fn order(&self, order_by: &[SortKey]) -> Vec<u128> {
        each(order_by, |SortKey { value, descending, nulls_first }| hash((self.expr(value), descending, nulls_first)))
    }

    fn join(&self, right: &Print, join: &Join) -> Print {
        // Errors are tracked by operators of their own, so in a plan a subquery's join is like any other.
        let Join { kind, keys, nulls_match, condition, is_subquery: _, domain: _ } = join;
        let sides = [("left", self), ("right", right)];
        let columns = sides.iter().flat_map(|(side, print)| print.columns.iter().map(move |column| (side, column)));
        let keys = each(keys, |key| hash((self.expr(&key.0), right.expr(&key.1))));
        let pairs = Print::new(("join", self.rows, right.rows, kind, nulls_match, keys), columns);
        let mut output = pairs.select(pairs.exprs(condition));
        if !kind.gives_right_columns() {
            let mark = (*kind == JoinKind::Mark).then(|| output.make("mark"));
            output.columns.truncate(self.columns.len());
            output.columns.extend(mark);
        }
        output
    }

    fn aggregate(&self, Aggregation { keys, calls }: &Aggregation) -> Print {
        let keys = each(keys, |key| hash(("key", self.expr(key))));
        let calls = each(calls, |AggregateCall { function, arguments, distinct, data_type }| {
            hash((function, self.exprs(arguments), distinct, data_type))
        });
        Print::new((self.rows, &keys), keys.iter().chain(&calls))
    }

    fn window(&self, window: &Window) -> Print {
        let Window {
            partition_by,
            domain: _,
            is_of_groups: _,
            order_by,
            implied_keys: _,
            tie_breakers,
            pruned,
            calls,
            lane_share: _,
        } = window;
        let ties = each(tie_breakers, |column| self.columns[*column]);
        let shape = hash((self.exprs(partition_by), self.order(order_by), ties, pruned.is_some()));
        let calls = each(calls, |WindowCall { function, frame, data_type }| {
            let mut function = function.clone();
            function.arguments_mut().into_iter().for_each(|argument| *argument = placeholder(self.expr(argument)));
            self.make((shape, function, frame, data_type))
        });
        Print { rows: self.rows, columns: [self.columns.clone(), calls].concat() }
    }
}

fn placeholder(print: u128) -> Expr {
    Expr::literal(ScalarValue::Binary(Some(print.to_le_bytes().into())))
}

fn constant(value: &ScalarValue) -> u128 {
    hash(Constant::new(value))
}

fn each<T>(items: &[T], print: impl Fn(&T) -> u128) -> Vec<u128> {
    items.iter().map(print).collect()
}

pub(crate) fn hash(value: impl Hash) -> u128 {
    Digest::of_value(value).0
}
