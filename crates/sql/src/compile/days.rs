//! Keeps the days of a computed duration apart from its hours, also in a column. See [`crate::algebra::durations`].
//!
//! A duration has only its length. So if a query looks at the parts of such a column, one with its days goes along with it.

use arrow::datatypes::DataType;
use baton_plan::{
    AggregateCall, AggregateFunction, Expr, ExprKind, Graph, Node, NodeId, Relation, WindowCall, WindowFunction,
    fields_of, schema_of,
};

use crate::{
    algebra::{
        durations::{Days, days_of, is_computed, use_days},
        expr::{aggregate, ascending, cast},
    },
    kernels::Packing,
};

pub fn keep_days(graph: &mut Graph) {
    let has_duration =
        |node: &Node| node.schema.fields().iter().any(|it| matches!(it.data_type(), DataType::Duration(_)));
    if !graph.nodes.iter().any(has_duration) {
        return;
    }
    let mut wider = Wider { graph: Graph { nodes: vec![], ..graph.clone() }, nodes: vec![], is_needed: false };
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
    /// By node of the first graph.
    nodes: Vec<(NodeId, Vec<Option<Expr>>)>,
    is_needed: bool,
}

impl Wider {
    fn node(&mut self, node: &Node) -> (NodeId, Vec<Option<Expr>>) {
        let (made, mut values, mut days) = self.operator(node);
        for days in days.iter_mut().flatten() {
            values.push(std::mem::replace(days, Expr::column(values.len(), DataType::Int64)));
        }
        (self.project(node, made, values), days)
    }

    /// The node over its wider inputs, and over that its own columns and their days.
    fn operator(&mut self, node: &Node) -> (NodeId, Vec<Expr>, Vec<Option<Expr>>) {
        let mut relation = node.relation.clone();
        let inputs = Vec::from_iter(relation.inputs().into_iter().map(|input| self.nodes[input].clone()));
        relation.inputs_mut().into_iter().zip(&inputs).for_each(|(input, (made, _))| *input = *made);
        let given = inputs.first().map_or(&[][..], |(_, days)| days);
        let added = given.iter().flatten().count();
        // Where a column goes if the first input's days come through.
        let moved = |position: usize| if position < given.len() { position } else { position + added };
        let (mut fields, mut days) = (fields_of(&node.schema), given.to_vec());
        let mut positions = Vec::from_iter(0..fields.len());
        if !matches!(relation, Relation::Project(..) | Relation::Aggregate(..) | Relation::Union(_)) {
            positions.iter_mut().for_each(|position| *position = moved(*position));
            fields.splice(given.len()..given.len(), vec![(NAME.into(), DataType::Int64); added]);
        }
        let mut append = |data_type: &DataType| {
            fields.push((NAME.into(), data_type.clone()));
            Expr::column(fields.len() - 1, data_type.clone())
        };
        let computed = |value: &Expr| is_computed(value, given).then(|| days_of(value, given));
        if !matches!(relation, Relation::Join(..)) {
            relation.exprs_mut().into_iter().for_each(|expr| self.is_needed |= use_days(expr, given));
        }
        match &mut relation {
            Relation::Project(_, values) => {
                days = values.iter().map(computed).collect();
                values.extend(days.iter_mut().flatten().map(|it| std::mem::replace(it, append(&DataType::Int64))));
            }
            Relation::Join(_, _, join) => {
                for (left, right) in &mut join.keys {
                    self.is_needed |= use_days(left, given) | use_days(right, &inputs[1].1);
                }
                days.extend(inputs[1].1.iter().cloned());
                days[given.len()..].iter_mut().flatten().for_each(|it| renumber(it, |at| given.len() + added + at));
                if let Some(condition) = &mut join.condition {
                    renumber(condition, moved);
                    self.is_needed |= use_days(condition, &[given, &vec![None; added], &days[given.len()..]].concat());
                }
                days.truncate(if join.kind.gives_right_columns() { days.len() } else { given.len() });
                days[given.len()..].iter().flatten().for_each(|_| _ = append(&DataType::Int64));
            }
            Relation::Aggregate(_, groups) => {
                // Keys of one length may differ in their days. The fewest stand for all.
                let least = AggregateFunction::named("min").expect("there is one");
                let of_keys = groups.keys.iter().map(|key| Some(aggregate(least, Some(computed(key)?))));
                let calls = Vec::from_iter(of_keys.chain(groups.calls.iter().map(|call| of_aggregate(call, given))));
                let types = node.schema.fields().iter().map(|field| field.data_type());
                days = calls
                    .iter()
                    .zip(types)
                    .map(|(call, own)| Some(unpacked(append(&call.as_ref()?.data_type), own)))
                    .collect();
                groups.calls.extend(calls.into_iter().flatten());
            }
            Relation::Window(_, window) => {
                for own in window.calls.clone() {
                    let call = of_window(&own, given);
                    days.push(call.as_ref().map(|call| unpacked(append(&call.data_type), &own.data_type)));
                    window.calls.extend(call);
                }
            }
            Relation::Union(sides) => {
                let is_computed = |at: usize| inputs.iter().any(|(_, days)| days[at].is_some());
                days = (0..given.len()).map(|at| is_computed(at).then(|| append(&DataType::Int64))).collect();
                for (side, (_, given)) in sides.iter_mut().zip(&inputs) {
                    let own = || (0..given.len()).map(|at| self.graph.column(*side, at));
                    let more = own().zip(&days).filter(|(_, days)| days.is_some()).map(|(it, _)| days_of(&it, given));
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
        fields.resize(values.len(), (NAME.into(), DataType::Int64));
        self.graph.add(Node { relation: Relation::Project(input, values), schema: schema_of(fields), ..like.clone() })
    }
}

const NAME: &str = "days";

/// The call from whose result [`unpacked`] gets the days of this one's.
fn of_aggregate(call: &AggregateCall, given: &Days) -> Option<AggregateCall> {
    let value = call.arguments.first().filter(|_| matches!(call.data_type, DataType::Duration(_)))?;
    let argument = match call.function.name() {
        "avg" if !call.distinct => cast(days_of(value, given), &DataType::Float64),
        "min" | "max" if is_computed(value, given) => {
            packing(&value.data_type).pack(vec![0]).apply(vec![value.clone(), days_of(value, given)])
        }
        _ => return None,
    };
    Some(aggregate(call.function, Some(argument)))
}

fn of_window(call: &WindowCall, given: &Days) -> Option<WindowCall> {
    if let WindowFunction::Aggregate(own) = &call.function {
        let days = of_aggregate(own, given)?;
        return Some(WindowCall {
            data_type: days.data_type.clone(),
            function: WindowFunction::Aggregate(days),
            ..call.clone()
        });
    }
    call.function.arguments().into_iter().find(|value| is_computed(value, given))?;
    let mut days = WindowCall { data_type: DataType::Int64, ..call.clone() };
    days.function.arguments_mut().into_iter().for_each(|value| *value = days_of(value, given));
    Some(days)
}

fn unpacked(result: Expr, duration: &DataType) -> Expr {
    match result.data_type {
        DataType::Binary => packing(duration).unpack().apply(vec![result]),
        _ => cast(result, &DataType::Int64),
    }
}

/// Of a duration and its days.
fn packing(duration: &DataType) -> Packing {
    Packing::new(&[duration.clone(), DataType::Int64].map(|data_type| ascending(Expr::column(0, data_type))), false)
}

fn renumber(expr: &mut Expr, moved: impl Fn(usize) -> usize) {
    expr.visit_mut(&mut |part| {
        if let ExprKind::Column(position) = &mut part.kind {
            *position = moved(*position);
        }
    });
}
