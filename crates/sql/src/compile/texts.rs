//! The constant texts of a workflow's queries, and the columns of inputs that they are compared with.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use baton_plan::{AggregateCall, Expr, ExprKind, Graph, NodeId, Relation, WindowFunction};
use baton_types::QueryText;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::{
    self, Eq, ILikeMatch, IsDistinctFrom, IsNotDistinctFrom, LikeMatch, NotEq, NotILikeMatch, NotLikeMatch,
};

use super::blank_rows::dropping_sets;
use crate::doubts::is_text_cast;

/// An input's position, and that of one of its columns.
type InputColumn = (usize, usize);

/// By input.
pub(super) fn constant_texts(graph: &Graph, may_have_totals: impl Fn(usize) -> bool) -> Vec<BTreeSet<QueryText>> {
    let (tests, mut texts) = (tests(graph), vec![BTreeSet::new(); graph.inputs.len()]);
    let sides = || tests.iter().flat_map(|(operator, one, other)| [(*operator, one, other), (*operator, other, one)]);
    // What leaves a row out of one input also leaves out the row that would be joined to it.
    let joined = Vec::from_iter(sides().filter(|(operator, one, other)| {
        *operator == Some(Eq) && !one.columns.is_empty() && !other.columns.is_empty()
    }));
    for (operator, value, other) in sides() {
        let is_pattern = matches!(operator, Some(LikeMatch | NotLikeMatch | ILikeMatch | NotILikeMatch));
        let is_exact = value.is_unchanged
            && other.is_unchanged
            && matches!(operator, Some(Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom | LikeMatch | NotLikeMatch));
        let partners =
            joined.iter().filter(|(_, one, _)| !other.constants.is_empty() && !one.columns.is_disjoint(&value.columns));
        for &(input, at) in value.columns.iter().chain(partners.flat_map(|(.., partner)| &partner.columns)) {
            let column = graph.inputs[input].schema.field(at).name();
            let of = |text: &&str| QueryText { text: (*text).into(), column: column.clone(), is_exact, is_pattern };
            texts[input].extend(other.constants.iter().filter(|text| !text.is_empty()).map(of));
        }
    }
    let tested = BTreeSet::from_iter(sides().flat_map(|(_, value, _)| value.columns.iter().copied()));
    for (input, texts) in texts.iter_mut().enumerate().filter(|(input, _)| may_have_totals(*input)) {
        if is_summed_whole(graph, input) {
            texts.clear();
        }
        for set in dropping_sets(graph, input, tested.iter().filter(|it| it.0 == input).map(|it| it.1)) {
            let names = Vec::from_iter(set.iter().map(|&at| graph.inputs[input].schema.field(at).name().as_str()));
            texts.insert(QueryText {
                text: String::new(),
                column: names.join("\n"),
                is_exact: true,
                is_pattern: false,
            });
        }
    }
    texts
}

/// Whether some query adds up all rows of the `input` without looking at any. What other queries name does not help that one.
fn is_summed_whole(graph: &Graph, input: usize) -> bool {
    // By node, the columns of numbers that are made just from the input's, in each of its rows.
    let mut amounts: Vec<BTreeSet<usize>> = Vec::new();
    for node in &graph.nodes {
        let is_amount = |below: NodeId, value: &Expr| {
            let (mut columns, mut tested, mut is_plain) = (Vec::new(), Vec::new(), true);
            value.visit(&mut |part| match &part.kind {
                ExprKind::IsNull(inner) => inner.visit(&mut |it| tested.extend(it.as_column())),
                ExprKind::Not(_) => {}
                _ => {
                    columns.extend(part.as_column());
                    is_plain &= part.data_type.is_numeric();
                }
            });
            // A `coalesce` tests what it gives. A test of another column might leave the row out.
            let count = |all: &[usize], at| all.iter().filter(|it| **it == at).count();
            let is_given = |&at: &usize| amounts[below].contains(&at) && count(&columns, at) > count(&tested, at);
            is_plain && !columns.is_empty() && columns.iter().all(is_given)
        };
        let adds_up = |below: NodeId, call: &AggregateCall| {
            // The greatest whole number may be the latest year, which a row of totals lacks.
            let name = call.function.name();
            (["sum", "avg", "stddev", "var"].iter().any(|it| name.starts_with(it))
                || (name == "max" && !call.data_type.is_integer()))
                && call.arguments.iter().all(|it| is_amount(below, it))
        };
        let columns = 0..node.schema.fields().len();
        let own = match &node.relation {
            Relation::Input(at) if *at == input => columns.collect(),
            Relation::Project(below, values) => columns.filter(|&at| is_amount(*below, &values[at])).collect(),
            Relation::Union(parts) => parts.iter().flat_map(|&part| amounts[part].clone()).collect(),
            Relation::Aggregate(below, groups)
                if groups.keys.is_empty() && groups.calls.iter().any(|call| adds_up(*below, call)) =>
            {
                return true;
            }
            Relation::Window(below, window) => {
                let mut functions = window.calls.iter().map(|call| &call.function);
                if window.partition_by.is_empty()
                    && window.order_by.is_empty()
                    && functions.any(|it| matches!(it, WindowFunction::Aggregate(call) if adds_up(*below, call)))
                {
                    return true;
                }
                amounts[*below].clone()
            }
            _ => BTreeSet::new(),
        };
        amounts.push(own);
    }
    false
}

/// Each pair of values that an operator or a function looks at together.
fn tests(graph: &Graph) -> Vec<(Option<Operator>, Origins<'_>, Origins<'_>)> {
    let mut tests = Vec::new();
    for node in &graph.nodes {
        if let Relation::Join(left, right, join) = &node.relation {
            for (one, other) in &join.keys {
                tests.push((Some(Eq), Origins::of(graph, &[*left], [one]), Origins::of(graph, &[*right], [other])));
            }
        }
        let (below, mut pending) = (node.relation.inputs(), node.relation.exprs());
        let of = |value| Origins::of(graph, &below, [value]);
        if let Relation::Window(_, window) = &node.relation {
            tests.extend(window.partition_by.iter().map(|key| (None, of(key), Origins::default())));
        }
        while let Some(expr) = pending.pop() {
            match &expr.kind {
                ExprKind::IsNull(value) => tests.push((None, of(value), Origins::default())),
                ExprKind::InList(value, list) => {
                    let list = Origins { is_unchanged: true, constants: texts(list).collect(), ..Origins::default() };
                    tests.push((Some(Eq), of(value), list));
                }
                ExprKind::Binary(operator, left, right)
                    if expr.data_type == DataType::Boolean && !operator.is_logic_operator() =>
                {
                    tests.push((Some(*operator), of(left), of(right)));
                }
                ExprKind::Function(function, arguments)
                    if arguments.len() > 1 && !function.name().starts_with("concat") =>
                {
                    let all = Origins::of(graph, &below, arguments.iter().filter(|it| has_texts(it)));
                    tests.push((None, Origins { constants: BTreeSet::new(), ..all.clone() }, all));
                }
                _ => {}
            }
            pending.extend(expr.children());
        }
    }
    tests
}

/// What a value is made from.
#[derive(Clone, Default)]
struct Origins<'a> {
    /// Whether it is just one of them.
    is_unchanged: bool,
    columns: BTreeSet<InputColumn>,
    constants: BTreeSet<&'a str>,
}

impl<'a> Origins<'a> {
    /// Of `values` over the columns of these `nodes`.
    fn of(graph: &'a Graph, nodes: &[NodeId], values: impl IntoIterator<Item = &'a Expr>) -> Self {
        let (mut found, mut seen, mut pending) =
            (Self { is_unchanged: true, ..Self::default() }, BTreeSet::new(), vec![]);
        values.into_iter().for_each(|value| found.add(graph, nodes, value, &mut pending));
        while let Some((node, at)) = pending.pop() {
            if !seen.insert((node, at)) {
                continue;
            }
            match &graph.nodes[node].relation {
                Relation::Input(input) => _ = found.columns.insert((*input, at)),
                Relation::Values(rows) => found.constants.extend(texts(rows.iter().map(|row| &row[at]))),
                Relation::Project(below, values) => found.add(graph, &[*below], &values[at], &mut pending),
                Relation::Aggregate(below, groups) => {
                    groups.keys.get(at).into_iter().for_each(|key| found.add(graph, &[*below], key, &mut pending));
                }
                Relation::Union(inputs) => pending.extend(inputs.iter().map(|&input| (input, at))),
                Relation::State(table) | Relation::NewestState(table) => {
                    pending.extend([(graph.state[*table].start, at), (graph.state[*table].next, at)]);
                }
                Relation::Carried(table) => {
                    let table = &graph.carried[*table];
                    pending.extend(table.update.into_iter().chain([table.start]).map(|node| (node, at)));
                }
                other => pending.extend(column_among(graph, &other.inputs(), at)),
            }
        }
        found
    }

    /// Takes the constants of a `value` over the columns of these `nodes`, and adds its columns to those `pending`.
    fn add(&mut self, graph: &Graph, nodes: &[NodeId], value: &'a Expr, pending: &mut Vec<(NodeId, usize)>) {
        let mut parts = vec![value];
        while let Some(part) = parts.pop() {
            match &part.kind {
                ExprKind::Column(at) => pending.extend(column_among(graph, nodes, *at)),
                ExprKind::Literal(constant) => self.constants.extend(texts([constant])),
                _ => {
                    self.is_unchanged &= is_text_cast(part);
                    parts.extend(part.children().into_iter().filter(|it| it.data_type != DataType::Boolean));
                }
            }
        }
    }
}

/// The node and its column that are at this `position` among the columns of all these `nodes`.
fn column_among(graph: &Graph, nodes: &[NodeId], position: usize) -> Option<(NodeId, usize)> {
    let columns = |&node: &NodeId| (0..graph.nodes[node].schema.fields().len()).map(move |at| (node, at));
    nodes.iter().flat_map(columns).nth(position)
}

fn has_texts(value: &Expr) -> bool {
    value.data_type.is_string() || value.data_type.is_nested()
}

fn texts<'a>(constants: impl IntoIterator<Item = &'a ScalarValue>) -> impl Iterator<Item = &'a str> {
    constants.into_iter().filter_map(|it| it.try_as_str()?)
}
