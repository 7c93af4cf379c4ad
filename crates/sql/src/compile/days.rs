//! Keeps the days of a computed duration apart from its hours, also in a column. See [`crate::algebra::durations`].
//!
//! A duration has only its length. So if a query looks at the parts of such a column, one with its days goes along with it.
//! Beside a list of them goes the same list of intervals.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_plan::{
    AggregateCall, AggregateFunction, Expr, ExprKind, Graph, Node, NodeId, Relation, WindowCall, WindowFunction,
    fields_of, schema_of,
};

use crate::{
    algebra::{
        durations::{Days, Purpose, days_in, has_durations},
        expr::{aggregate, ascending, cast},
    },
    kernels::{INTERVAL, Packing},
    types::with_leaves,
};

pub fn keep_days(graph: &mut Graph) {
    let mut exprs = graph.nodes.iter().flat_map(|node| node.relation.exprs());
    if exprs.any(|expr| expr.any(&|part| has_durations(&part.data_type))) {
        Purpose::ALL.into_iter().for_each(|purpose| widen(graph, purpose));
    }
}

fn widen(graph: &mut Graph, purpose: Purpose) {
    let mut wider = Wider { graph: Graph { nodes: vec![], ..graph.clone() }, purpose, nodes: vec![], is_needed: false };
    for node in &graph.nodes {
        let made = wider.node(node);
        wider.nodes.push(made);
    }
    if wider.is_needed {
        let roots = graph
            .roots()
            .into_iter()
            .map(|root| wider.project(&graph.nodes[root], wider.nodes[root].0, graph.columns(root)));
        for (made, root) in Vec::from_iter(roots).into_iter().zip(wider.graph.roots_mut()) {
            *root = made;
        }
        *graph = wider.graph;
    }
}

/// The graph in which each node has, after its own columns, the days of those that are computed durations.
struct Wider {
    graph: Graph,
    purpose: Purpose,
    /// By node of the first graph.
    nodes: Vec<(NodeId, Vec<Option<Expr>>)>,
    is_needed: bool,
}

impl Wider {
    fn node(&mut self, node: &Node) -> (NodeId, Vec<Option<Expr>>) {
        let (made, mut values, mut days) = self.operator(node);
        for days in days.iter_mut().flatten() {
            let column = Expr::column(values.len(), days.data_type.clone());
            values.push(std::mem::replace(days, column));
        }
        (self.project(node, made, values), days)
    }

    /// The node over its wider inputs, and over that its own columns and their days.
    fn operator(&mut self, node: &Node) -> (NodeId, Vec<Expr>, Vec<Option<Expr>>) {
        let mut relation = node.relation.clone();
        let inputs = Vec::from_iter(relation.inputs().into_iter().map(|input| self.nodes[input].clone()));
        relation.inputs_mut().into_iter().zip(&inputs).for_each(|(input, (made, _))| *input = *made);
        let given = inputs.first().map_or(&[][..], |(_, days)| days);
        let (added, known) = (given.iter().flatten().count(), Days { purpose: self.purpose, columns: given });
        // Where a column goes if the first input's days come through.
        let moved = |position: usize| if position < given.len() { position } else { position + added };
        let (mut fields, mut days) = (fields_of(&node.schema), given.to_vec());
        let mut positions = Vec::from_iter(0..fields.len());
        if !matches!(relation, Relation::Project(..) | Relation::Aggregate(..) | Relation::Union(_)) {
            positions.iter_mut().for_each(|position| *position = moved(*position));
            fields.splice(given.len()..given.len(), given.iter().flatten().map(field_for));
        }
        let mut append = |data_type: &DataType| {
            fields.push((NAME.into(), data_type.clone()));
            Expr::column(fields.len() - 1, data_type.clone())
        };
        let computed = |value: &Expr| known.is_computed(value).then(|| known.of(value));
        if !matches!(relation, Relation::Join(..)) {
            relation.exprs_mut().into_iter().for_each(|expr| self.is_needed |= known.apply(expr));
        }
        match &mut relation {
            Relation::Project(_, values) => {
                days = values.iter().map(computed).collect();
                values.extend(days.iter().flatten().cloned());
                days.iter_mut().flatten().for_each(|it| *it = append(&it.data_type));
            }
            Relation::Join(_, _, join) => {
                for (left, right) in &mut join.keys {
                    self.is_needed |= known.apply(left) | Days { columns: &inputs[1].1, ..known }.apply(right);
                }
                days.extend(inputs[1].1.iter().cloned());
                days[given.len()..].iter_mut().flatten().for_each(|it| renumber(it, |at| given.len() + added + at));
                if let Some(condition) = &mut join.condition {
                    renumber(condition, moved);
                    let columns = &[given, &vec![None; added], &days[given.len()..]].concat();
                    self.is_needed |= Days { columns, ..known }.apply(condition);
                }
                days.truncate(if join.kind.gives_right_columns() { days.len() } else { given.len() });
                days[given.len()..].iter().flatten().for_each(|it| _ = append(&it.data_type));
            }
            Relation::Aggregate(_, groups) => {
                // Keys of one length may differ in their days. The fewest stand for all.
                let of_keys =
                    groups.keys.iter().map(|key| Some(along_with(AggregateFunction::MIN, key, computed(key)?)));
                let calls = Vec::from_iter(of_keys.chain(groups.calls.iter().map(|call| of_aggregate(call, known))));
                days = calls.iter().map(|call| call.as_ref().map(|it| unpacked(append(&it.data_type), it))).collect();
                groups.calls.extend(calls.into_iter().flatten());
            }
            Relation::Window(_, window) => {
                for own in window.calls.clone() {
                    let call = of_window(&own, known);
                    days.push(call.as_ref().map(|call| match &call.function {
                        WindowFunction::Aggregate(it) => unpacked(append(&call.data_type), it),
                        _ => append(&call.data_type),
                    }));
                    window.calls.extend(call);
                }
            }
            Relation::Unnest(_, lists) => {
                for list in lists.clone() {
                    let Some(at) = days[list].as_ref().and_then(Expr::as_column) else { continue };
                    fields[at].1 = with_leaves(&fields[list].1, |_| INTERVAL);
                    days[list] = Some(days_in(Expr::column(at, fields[at].1.clone())));
                    lists.push(at);
                }
            }
            Relation::Union(sides) => {
                let of_a_side = |at: usize| inputs.iter().find_map(|(_, days)| days[at].as_ref());
                days = (0..given.len()).map(|at| Some(append(&of_a_side(at)?.data_type))).collect();
                for (side, (_, given)) in sides.iter_mut().zip(&inputs) {
                    let own = || (0..given.len()).map(|at| self.graph.column(*side, at));
                    let known = Days { columns: given, ..known };
                    let more = own().zip(&days).filter(|(_, days)| days.is_some()).map(|(it, _)| known.of(&it));
                    let values = own().chain(more).collect();
                    *side = self.project(node, *side, values);
                }
            }
            _ => {}
        }
        days.resize(positions.len(), None);
        let schema = if fields.len() == positions.len() { node.schema.clone() } else { schema_of(fields) };
        let made = self.graph.add(Node { relation, schema, ..node.clone() });
        (made, positions.into_iter().map(|at| self.graph.column(made, at)).collect(), days)
    }

    /// A node that has these `values`: the columns of `like`, and then days.
    fn project(&mut self, like: &Node, input: NodeId, values: Vec<Expr>) -> NodeId {
        if values == self.graph.columns(input) {
            return input;
        }
        let mut fields = fields_of(&like.schema);
        fields.extend(values[fields.len()..].iter().map(field_for));
        self.graph.add(Node { relation: Relation::Project(input, values), schema: schema_of(fields), ..like.clone() })
    }
}

const NAME: &str = "days";

fn field_for(days: &Expr) -> (String, DataType) {
    (NAME.into(), days.data_type.clone())
}

/// The call from whose result [`unpacked`] gets the days of this one's.
fn of_aggregate(call: &AggregateCall, known: Days) -> Option<AggregateCall> {
    let value = call.arguments.first().filter(|_| !call.distinct)?;
    if let Some(item) = packed_value(value).filter(|it| known.is_computed(it)) {
        return Some(along_with(call.function, value, known.as_interval(item)));
    }
    let is_computed = known.is_computed(value);
    match call.function.name() {
        "avg" if is_computed || known.purpose == Purpose::Parts && has_durations(&call.data_type) => {
            Some(aggregate(call.function, Some(cast(known.of(value), &DataType::Float64))))
        }
        "min" | "max" if is_computed => Some(along_with(call.function, value, known.of(value))),
        _ if is_computed && [AggregateFunction::ARG_MIN, AggregateFunction::ARG_MAX].contains(&call.function) => {
            let mut days = along_with(call.function, value, known.of(value));
            days.arguments.extend_from_slice(&call.arguments[1..]);
            Some(days)
        }
        _ => None,
    }
}

fn of_window(call: &WindowCall, known: Days) -> Option<WindowCall> {
    if let WindowFunction::Aggregate(own) = &call.function {
        let days = of_aggregate(own, known)?;
        return Some(WindowCall {
            data_type: days.data_type.clone(),
            function: WindowFunction::Aggregate(days),
            ..call.clone()
        });
    }
    let value = call.function.arguments().into_iter().find(|value| known.is_computed(value))?;
    let mut days = WindowCall { data_type: known.of(value).data_type, ..call.clone() };
    days.function.arguments_mut().into_iter().for_each(|value| *value = known.of(value));
    Some(days)
}

/// A call that orders the `days` as it would order their `value`.
fn along_with(function: AggregateFunction, value: &Expr, days: Expr) -> AggregateCall {
    let both = vec![value.clone(), days];
    let kind = ExprKind::Function(Arc::new(packing(&both).pack(vec![0]).into()), both);
    aggregate(function, Some(Expr { kind, data_type: DataType::Binary }))
}

fn unpacked(result: Expr, call: &AggregateCall) -> Expr {
    match &call.arguments[0].kind {
        ExprKind::Function(_, both) if call.function == AggregateFunction::GATHER => {
            packing(both).unpack_list().apply(vec![result])
        }
        ExprKind::Function(_, both) => days_in(packing(both).unpack().apply(vec![result])),
        _ => cast(result, &DataType::Int64),
    }
}

fn packing(both: &[Expr]) -> Packing {
    Packing::new(&Vec::from_iter(both.iter().cloned().map(ascending)), false)
}

/// What the argument of `array_agg` or its like has packed with its keys. A `FILTER` is a `CASE` around that.
fn packed_value(argument: &Expr) -> Option<&Expr> {
    match &argument.kind {
        ExprKind::Function(function, keys) if function.name().starts_with("packed[") => keys.last(),
        ExprKind::Case(arms, _) => packed_value(&arms.first()?.1),
        _ => None,
    }
}

fn renumber(expr: &mut Expr, moved: impl Fn(usize) -> usize) {
    expr.visit_mut(&mut |part| {
        if let ExprKind::Column(position) = &mut part.kind {
            *position = moved(*position);
        }
    });
}
