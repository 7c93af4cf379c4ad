//! Refuses an input whose column is [`UnlikeText`], if the workflow reads it for a use that its texts cannot serve.
//!
//! It works back from the operators to the inputs, as the search for the columns that are read does. A rule that comes
//! later, and a run that reads this one's rows, are held to the same. See journal/one-type-system.md.

use std::{collections::BTreeSet, sync::Arc};

use arrow::datatypes::{DataType, Schema};
use baton_connectors::Snapshot;
use baton_plan::{AggregateCall, Expr, ExprKind, Graph, NodeId, Relation, RuleCall, WindowFunction};
use baton_protocol::view::Diagnostic;
use baton_sql::InputPath;
use baton_types::{
    Service,
    TextUse::{self, Equality, Order},
    UnlikeText,
};

/// A column under `columns` has the type that is declared, and is never refused.
pub(crate) fn check(graph: &Graph, paths: &[InputPath], inputs: &[Snapshot]) -> Result<(), Vec<Diagnostic>> {
    let names = Vec::from_iter(inputs.iter().flat_map(|it| &it.unlike_text).map(|it| it.column.to_lowercase()));
    if names.is_empty() {
        return Ok(());
    }
    let texts = constant_texts(graph).filter(|text| names.iter().any(|name| text.to_lowercase().contains(name)));
    let mut uses = Uses::new(graph);
    uses.of_workflow(&Vec::from_iter(texts));
    let Some((at, unlike, used)) = uses.first_refused(inputs) else { return Ok(()) };
    Err(vec![refusal(&paths[at], &graph.inputs[at].schema, unlike, used, &uses.origin)])
}

/// Tells each rule call what its predicates may not do with each column.
pub(crate) fn restrict_rules(graph: &mut Graph, inputs: &[Snapshot]) {
    if inputs.iter().all(|input| input.unlike_text.is_empty()) {
        return;
    }
    let written = graph.clone();
    for node in &mut graph.nodes {
        let below = node.relation.inputs();
        let mut restrict = |part: &mut Expr| {
            let ExprKind::Rules(call) = &mut part.kind else { return };
            for (column, value) in Arc::make_mut(&mut call.scope).iter_mut().zip(&call.arguments) {
                let unlike = source_of(&written, inputs, |uses, used| uses.of_all(&below, value, Some(used)));
                column.first_refused = unlike.map(|it| it.first_refused);
            }
        };
        node.relation.exprs_mut().into_iter().for_each(|expr| expr.visit_mut(&mut restrict));
    }
}

/// The columns of a `table` such as `sinks/flagged` that pass on such a column of the `inputs`.
pub fn unlike_text_in(graph: &Graph, inputs: &[Snapshot], table: &str) -> Vec<UnlikeText> {
    let sinks = graph.sinks.iter().map(|it| (format!("sinks/{}", it.name), &it.schema, [it.from; 2]));
    let state = graph.state.iter().map(|it| (format!("state/{}", it.name), &it.schema, [it.start, it.next]));
    let Some((_, schema, nodes)) = sinks.chain(state).find(|(name, ..)| name == table) else { return Vec::new() };
    let of_column = |at: usize| {
        let source = source_of(graph, inputs, |uses, used| nodes.iter().for_each(|node| uses.add(*node, at, used)))?;
        Some(UnlikeText { column: schema.field(at).name().clone(), ..source })
    };
    (0..schema.fields().len()).filter_map(of_column).collect()
}

/// Such a column behind a value, with the first use of that value that would be refused. `make_use` adds one.
fn source_of(graph: &Graph, inputs: &[Snapshot], make_use: impl Fn(&mut Uses, TextUse)) -> Option<UnlikeText> {
    TextUse::ALL.into_iter().find_map(|used| {
        let mut uses = Uses::new(graph);
        make_use(&mut uses, used);
        Some(UnlikeText { first_refused: used, ..uses.first_refused(inputs)?.1.clone() })
    })
}

fn refusal(input: &InputPath, schema: &Schema, unlike: &UnlikeText, used: TextUse, origin: &str) -> Diagnostic {
    let (name, column, done) = (&input.name, &unlike.column, used.done());
    if schema.field_with_name(column).is_ok_and(|it| *it.data_type() != DataType::Utf8) {
        let cause = format!(
            "input `{name}`: `{column}` was an ordered category, with an order of its own; it cannot be {done}, as in {origin}"
        );
        let hint = "rank it with CASE; or if its values are meant, give the frame a column that is no category".into();
        return Diagnostic { line: input.line, column: input.column, cause, hint, mend: None };
    }
    let why = match &unlike.database_type {
        Some(own) => format!("which does not compare as its type {own} does in PostgreSQL"),
        None => "but was written as an ordered category, with an order of its own".into(),
    };
    let cause = format!("input `{name}`: `{column}` is read as text, {why}; it cannot be {done}, as in {origin}");
    let mut hint = unlike.first_refused.advice(column);
    if !matches!(input.spec.service, Some(Service::Run { .. })) {
        hint += &format!(", or give the input `columns: {{{column}: VARCHAR}}`");
    }
    Diagnostic { line: input.line, column: input.column, cause, hint, mend: None }
}

fn constant_texts(graph: &Graph) -> impl Iterator<Item = &str> {
    let mut constants = Vec::new();
    for node in &graph.nodes {
        if let Relation::Values(rows) = &node.relation {
            constants.extend(rows.iter().flatten());
        }
        for expr in node.relation.exprs() {
            expr.visit(&mut |part| {
                if let ExprKind::Literal(constant) = &part.kind {
                    constants.push(constant);
                }
            });
        }
    }
    constants.into_iter().filter_map(|constant| constant.try_as_str()?)
}

struct Uses<'a> {
    graph: &'a Graph,
    /// The query that makes the use at hand.
    origin: Arc<str>,
    seen: BTreeSet<(NodeId, usize, TextUse)>,
    /// Columns of nodes whose makers have yet to be looked at.
    open: Vec<(NodeId, usize, TextUse, Arc<str>)>,
}

impl<'a> Uses<'a> {
    fn new(graph: &'a Graph) -> Self {
        Self { graph, origin: "".into(), seen: BTreeSet::new(), open: Vec::new() }
    }

    /// Follows the uses so far back, until one meets such a column. Gives its input too.
    fn first_refused<'i>(&mut self, inputs: &'i [Snapshot]) -> Option<(usize, &'i UnlikeText, TextUse)> {
        while let Some((node, column, used, origin)) = self.open.pop() {
            self.origin = origin;
            if let Relation::Input(at) = self.graph.nodes[node].relation
                && let name = self.graph.inputs[at].schema.field(column).name()
                && let Some(unlike) = inputs[at].unlike_text.iter().find(|it| it.column == *name)
                && used >= unlike.first_refused
                && self.graph.inputs[at].spec.declared(name).is_none()
            {
                return Some((at, unlike, used));
            }
            self.of_makers(node, column, used);
        }
        None
    }

    /// Keys that only break ties do not count. The `texts` may be rules.
    fn of_workflow(&mut self, texts: &[&str]) {
        let graph = self.graph;
        for node in &graph.nodes {
            self.origin = node.origin.clone();
            let inputs = &node.relation.inputs()[..];
            for expr in node.relation.exprs() {
                expr.visit(&mut |part| {
                    if let ExprKind::Rules(call) = &part.kind {
                        self.of_rules(inputs, call, texts);
                    }
                });
            }
            match &node.relation {
                Relation::Join(left, right, join) => {
                    for (left_key, right_key) in &join.keys {
                        self.of_expr(&[*left], left_key, Some(Equality));
                        self.of_expr(&[*right], right_key, Some(Equality));
                    }
                    self.of_all(inputs, &join.condition, None);
                    continue;
                }
                Relation::Aggregate(_, groups) => {
                    self.of_all(inputs, &groups.keys, Some(Equality));
                    groups.calls.iter().for_each(|call| self.of_aggregate(inputs, call));
                }
                Relation::Window(_, window) => {
                    self.of_all(inputs, &window.partition_by, Some(Equality));
                    let written = window.order_by.iter().rev().skip(window.implied_keys);
                    self.of_all(inputs, written.map(|key| &key.value), Some(Order));
                    for call in &window.calls {
                        if let WindowFunction::Aggregate(call) = &call.function {
                            self.of_aggregate(inputs, call);
                        }
                    }
                }
                Relation::Top(_, top) => {
                    self.of_all(inputs, top.order_by.iter().take(top.written_keys).map(|key| &key.value), Some(Order));
                }
                _ => {}
            }
            self.of_all(inputs, node.relation.exprs(), None);
        }
        for table in &graph.carried {
            self.origin = format!("the `key` of `{}`", table.name).into();
            for node in table.update.into_iter().chain([table.start]) {
                table.key.iter().for_each(|&key| self.add(node, key, Equality));
            }
        }
        for sink in &graph.sinks {
            self.origin = format!("sink `{}`", sink.name).into();
            sink.order_by.iter().for_each(|&key| self.add(sink.from, key, Order));
        }
    }

    fn of_aggregate(&mut self, inputs: &[NodeId], call: &AggregateCall) {
        // Of packed keys, the last is only the value.
        let orders = ["min", "max", "value_reaching", "value_below", "value_above"].contains(&call.function.name());
        if orders && call.data_type != DataType::Binary {
            self.of_all(inputs, &call.arguments, Some(Order));
        } else if call.function.name().starts_with("arg_") {
            self.of_expr(inputs, &call.arguments[1], Some(Order));
        } else if call.distinct {
            self.of_all(inputs, &call.arguments, Some(Equality));
        }
    }

    fn of_makers(&mut self, node: NodeId, column: usize, used: TextUse) {
        let graph = self.graph;
        let earlier = match graph.nodes[node].relation {
            Relation::State(at) | Relation::NewestState(at) => {
                [Some(graph.state[at].start), Some(graph.state[at].next)]
            }
            Relation::Carried(at) => [Some(graph.carried[at].start), graph.carried[at].update],
            _ => [None; 2],
        };
        earlier.into_iter().flatten().for_each(|node| self.add(node, column, used));
        let call = match &graph.nodes[node].relation {
            Relation::Aggregate(_, groups) => column.checked_sub(groups.keys.len()).map(|at| &groups.calls[at]),
            Relation::Window(input, window) => {
                match column.checked_sub(graph.width(*input)).map(|at| &window.calls[at].function) {
                    Some(WindowFunction::Aggregate(call)) => Some(call),
                    _ => None,
                }
            }
            _ => None,
        };
        // A count, a sum or a statistic is a value of its own.
        let picks = |call: &AggregateCall| {
            ["min", "max", "gather", "arg_", "value_"].iter().any(|name| call.function.name().starts_with(name))
        };
        if call.is_some_and(|call| !picks(call)) {
            return;
        }
        graph.makers(node, column).iter().for_each(|(input, expr)| self.of_expr(&[*input], expr, Some(used)));
    }

    fn of_all<'e>(&mut self, inputs: &[NodeId], exprs: impl IntoIterator<Item = &'e Expr>, used: Option<TextUse>) {
        exprs.into_iter().for_each(|expr| self.of_expr(inputs, expr, used));
    }

    /// `expr` is over the columns of the `inputs`, side by side. `used` is what is done with its value.
    fn of_expr(&mut self, inputs: &[NodeId], expr: &Expr, used: Option<TextUse>) {
        for (column, used) in expr.text_uses(used) {
            match column.checked_sub(self.graph.width(inputs[0])) {
                Some(right) => self.add(inputs[1], right, used),
                None => self.add(inputs[0], column, used),
            }
        }
    }

    fn of_rules(&mut self, inputs: &[NodeId], call: &RuleCall, texts: &[&str]) {
        let graph = self.graph;
        let conditions = texts.iter().filter_map(|text| graph.predicates.parse(text, &call.scope).ok());
        for (column, used) in conditions.flat_map(|condition| condition.text_uses(None)) {
            self.of_all(inputs, &call.arguments[column], Some(used));
        }
    }

    fn add(&mut self, node: NodeId, column: usize, used: TextUse) {
        if self.seen.insert((node, column, used)) {
            self.open.push((node, column, used, self.origin.clone()));
        }
    }
}
