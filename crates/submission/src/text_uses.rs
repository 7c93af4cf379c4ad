//! Refuses an input whose column is [`UnlikeText`], if the workflow reads it for a use that its texts cannot serve.
//!
//! It works back from the operators to the inputs, as the search for the columns that are read does. So it is decided
//! once, at submission, and no plan, rule or output knows of it. See journal/one-type-system.md.

use std::{collections::BTreeSet, sync::Arc};

use arrow::datatypes::DataType;
use baton_connectors::Snapshot;
use baton_plan::{AggregateCall, Expr, ExprKind, Graph, NodeId, Relation, WindowFunction};
use baton_protocol::view::Diagnostic;
use baton_sql::InputPath;
use baton_types::{
    TextUse::{self, Equality, Order, Search},
    UnlikeText,
};
use datafusion_expr::Operator;

/// A column under `columns` has the type that is declared, and is never refused.
pub(crate) fn check(graph: &Graph, paths: &[InputPath], inputs: &[Snapshot]) -> Result<(), Vec<Diagnostic>> {
    let undeclared =
        |at: usize| inputs[at].unlike_text.iter().filter(move |it| paths[at].spec.declared(&it.column).is_none());
    let names = Vec::from_iter((0..inputs.len()).flat_map(undeclared).map(|it| it.column.to_lowercase()));
    if names.is_empty() {
        return Ok(());
    }
    let texts = constant_texts(graph).filter(|text| names.iter().any(|name| text.to_lowercase().contains(name)));
    let mut uses = Uses { graph, rules: texts.collect(), origin: "".into(), seen: BTreeSet::new(), open: Vec::new() };
    uses.of_workflow();
    while let Some((node, column, used, origin)) = uses.open.pop() {
        if let Relation::Input(at) = graph.nodes[node].relation
            && let Some(unlike) = undeclared(at).find(|it| it.column == *graph.inputs[at].schema.field(column).name())
            && used >= unlike.first_refused
        {
            return Err(vec![refusal(&paths[at], unlike, used, &origin)]);
        }
        uses.origin = origin;
        uses.of_makers(node, column, used);
    }
    Ok(())
}

fn refusal(input: &InputPath, unlike: &UnlikeText, used: TextUse, origin: &str) -> Diagnostic {
    let (name, column) = (&input.name, &unlike.column);
    let why = match &unlike.database_type {
        Some(own) => format!("which does not compare as its type {own} does in PostgreSQL"),
        None => "but was written as an ordered category, with an order of its own".into(),
    };
    let done = match used {
        Search => "searched",
        Equality => "compared",
        Order => "ordered",
    };
    let cause = format!("input `{name}`: `{column}` is read as text, {why}; it cannot be {done}, as in {origin}");
    let instead = if unlike.first_refused == Order { "rank it with CASE" } else { "convert it, as with `lower`" };
    let hint = format!(
        "{instead}; or if its text is meant, write `{column} || ''`, or give the input `columns: {{{column}: VARCHAR}}`"
    );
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
    /// The workflow's texts that may be rules about such a column.
    rules: Vec<&'a str>,
    /// The query that makes the use at hand.
    origin: Arc<str>,
    seen: BTreeSet<(NodeId, usize, TextUse)>,
    /// Columns of nodes whose makers have yet to be looked at.
    open: Vec<(NodeId, usize, TextUse, Arc<str>)>,
}

impl Uses<'_> {
    /// Keys that only break ties do not count.
    fn of_workflow(&mut self) {
        let graph = self.graph;
        for node in &graph.nodes {
            self.origin = node.origin.clone();
            let inputs = &node.relation.inputs()[..];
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
        if matches!(call.function.name(), "min" | "max") && call.data_type != DataType::Binary {
            self.of_all(inputs, &call.arguments, Some(Order));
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
        graph.makers(node, column).iter().for_each(|(input, expr)| self.of_expr(&[*input], expr, Some(used)));
    }

    fn of_all<'e>(&mut self, inputs: &[NodeId], exprs: impl IntoIterator<Item = &'e Expr>, used: Option<TextUse>) {
        exprs.into_iter().for_each(|expr| self.of_expr(inputs, expr, used));
    }

    /// `expr` is over the columns of the `inputs`, side by side. `used` is what is done with its value.
    fn of_expr(&mut self, inputs: &[NodeId], expr: &Expr, used: Option<TextUse>) {
        use Operator::*;
        let used =
            used.filter(|_| expr.data_type.is_nested() || matches!(expr.data_type, DataType::Utf8 | DataType::Binary));
        let of_operands = match &expr.kind {
            ExprKind::Column(column) => {
                let (node, column) = match column.checked_sub(self.graph.width(inputs[0])) {
                    Some(right) => (inputs[1], right),
                    None => (inputs[0], *column),
                };
                return used.into_iter().for_each(|used| self.add(node, column, used));
            }
            ExprKind::Binary(Lt | LtEq | Gt | GtEq, ..) => Some(Order),
            ExprKind::Binary(Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom, ..) | ExprKind::InList(..) => {
                Some(Equality)
            }
            ExprKind::Binary(StringConcat, ..) => None,
            ExprKind::Binary(..) => Some(Search),
            ExprKind::Function(function, arguments) => match function.name() {
                "least" | "greatest" | "array_sort" | "array_min" | "array_max" => Some(Order),
                "nullif" | "array_has" | "array_position" | "array_distinct" => used.max(Some(Equality)),
                "lower" | "upper" | "concat" | "concat_ws" => None,
                name if name.starts_with("packed[")
                    && let [keys @ .., _] = &arguments[..] =>
                {
                    self.of_all(inputs, keys, Some(Order));
                    used
                }
                _ if expr.data_type.is_nested() || arguments.iter().any(|it| it.data_type.is_nested()) => used,
                name if name.starts_with("unpacked") => used,
                _ => Some(Search),
            },
            ExprKind::Rules(call) => {
                for rule in self.rules.clone() {
                    let Ok(mut condition) = self.graph.predicates.parse(rule, &call.scope) else { continue };
                    bind(&mut condition, &call.arguments);
                    self.of_expr(inputs, &condition, None);
                }
                None
            }
            _ => used,
        };
        self.of_all(inputs, expr.children(), of_operands);
    }

    fn add(&mut self, node: NodeId, column: usize, used: TextUse) {
        if self.seen.insert((node, column, used)) {
            self.open.push((node, column, used, self.origin.clone()));
        }
    }
}

/// Puts a rule set's `arguments` in the place of the columns of its scope.
fn bind(condition: &mut Expr, arguments: &[Option<Expr>]) {
    match condition.as_column() {
        Some(column) => *condition = arguments[column].clone().expect("no plan has left out an argument yet"),
        None => condition.children_mut().into_iter().for_each(|part| bind(part, arguments)),
    }
}
