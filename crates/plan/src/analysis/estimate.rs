//! Guesses the size of each node. A wrong guess costs time, and never changes the answer.

use arrow::datatypes::{DataType, Field};

use super::domains::{Domains, state_rows};
use crate::{Expr, Graph, Join, JoinKind, NodeId, Relation, expr_tools::columns_of};

/// The share of rows that pass a condition of which nothing is known.
const SELECTIVITY: f64 = 0.2;
/// The items of a list.
const LIST_ITEMS: f64 = 3.0;
/// Keeps chains of cross joins finite.
const MOST_ROWS: f64 = 1e18;

/// The size of a node, in one version.
#[derive(Clone, Debug)]
pub(crate) struct Estimate {
    /// How many rows it has; at least one.
    pub rows: f64,
    /// How many values each column has.
    distinct: Vec<f64>,
}

impl Estimate {
    /// How many different values `keys` have together.
    pub fn groups<'a>(&self, keys: impl IntoIterator<Item = &'a Expr>) -> f64 {
        keys.into_iter().map(|key| self.values(key)).product::<f64>().min(self.rows)
    }

    fn values(&self, expr: &Expr) -> f64 {
        let combinations: f64 = columns_of([expr]).into_iter().map(|column| self.distinct[column]).product();
        combinations.min(if expr.data_type == DataType::Boolean { 2.0 } else { self.rows })
    }
}

/// Estimates each node from those that it reads.
pub(super) fn estimates(graph: &Graph, limits: &[Option<usize>]) -> Vec<Estimate> {
    let domains = Domains::of(graph);
    let mut all: Vec<Estimate> = Vec::new();
    for (id, node) in graph.nodes.iter().enumerate() {
        let rows = rows(graph, id, &all, limits[id]).clamp(1.0, MOST_ROWS);
        let distinct = |column: usize| match &node.relation {
            Relation::Input(_) => domains.distinct((id, column), node.schema.field(column), rows),
            Relation::Union(inputs) => inputs.iter().map(|input| all[*input].distinct[column]).sum::<f64>(),
            Relation::Aggregate(_, aggregation) if column >= aggregation.keys.len() => rows,
            _ => graph.makers(id, column).first().map_or(rows, |(input, expr)| all[*input].values(expr)),
        };
        let mut distinct: Vec<f64> = (0..graph.width(id)).map(|column| distinct(column).min(rows)).collect();
        if matches!(node.relation, Relation::Union(_)) {
            for (column, count) in distinct.iter_mut().enumerate() {
                *count = count.min(domains.distinct((id, column), node.schema.field(column), rows));
            }
        }
        all.push(Estimate { rows, distinct });
    }
    all
}

fn rows(graph: &Graph, node: NodeId, all: &[Estimate], limit: Option<usize>) -> f64 {
    let limit = limit.map_or(f64::INFINITY, |limit| limit as f64);
    match &graph.nodes[node].relation {
        Relation::Input(input) => graph.inputs[*input].rows as f64,
        Relation::State(state) | Relation::NewestState(state) => state_rows(graph, *state),
        Relation::Carried(carried) => carried_rows(graph, *carried, all),
        Relation::Values(rows) => rows.len() as f64,
        Relation::Project(input, _) => all[*input].rows,
        Relation::Filter(input, _) => all[*input].rows * SELECTIVITY,
        Relation::Join(left, right, join) => join_rows(&all[*left], &all[*right], join),
        Relation::Aggregate(input, aggregation) => all[*input].groups(&aggregation.keys),
        Relation::Window(input, window) => all[*input].rows.min(all[*input].groups(&window.partition_by) * limit),
        Relation::Unnest(input, _) => all[*input].rows * LIST_ITEMS,
        Relation::Top(input, _) => all[*input].rows.min(limit),
        Relation::Union(inputs) => inputs.iter().map(|input| all[*input].rows).sum(),
        Relation::Single(_) => 1.0,
    }
}

/// A carried table is as large as its `start`; but one that starts with next to nothing is there to be filled.
fn carried_rows(graph: &Graph, carried: usize, all: &[Estimate]) -> f64 {
    let largest_input = graph.inputs.iter().map(|input| input.rows as f64).fold(1.0, f64::max);
    match all.get(graph.carried[carried].start) {
        Some(start) if start.rows >= 100.0 => start.rows,
        _ => largest_input / 10.0,
    }
}

fn join_rows(left: &Estimate, right: &Estimate, join: &Join) -> f64 {
    let values = left.groups(join.keys.iter().map(|key| &key.0)).max(right.groups(join.keys.iter().map(|key| &key.1)));
    let mut pairs = left.rows * right.rows / values;
    if !join.keys.is_empty() {
        // Nearly always the key is unique on one side.
        pairs = pairs.min(left.rows.max(right.rows));
    }
    if join.condition.is_some() {
        pairs *= SELECTIVITY;
    }
    match join.kind {
        JoinKind::Inner => pairs,
        JoinKind::Left => pairs.max(left.rows),
        JoinKind::Right => pairs.max(right.rows),
        JoinKind::Full => pairs.max(left.rows).max(right.rows),
        JoinKind::Semi | JoinKind::Anti => left.rows / 2.0,
        JoinKind::Mark => left.rows,
    }
}

/// About how many bytes a value takes. Integers are stored narrow, and short texts in dictionaries.
pub(super) fn value_bytes(field: &Field) -> f64 {
    match field.data_type() {
        DataType::Boolean => 0.25,
        text if is_free_text(field.name(), text) => 150.0,
        integer if integer.is_integer() => 3.0,
        DataType::Utf8 => 8.0,
        other => other.primitive_width().map_or(16.0, |width| width as f64),
    }
}

/// Whether a column's name suggests prose, which is long and seldom repeats.
pub(crate) fn is_free_text(name: &str, data_type: &DataType) -> bool {
    const PROSE: [&str; 8] = ["note", "comment", "description", "text", "remark", "narrative", "message", "body"];
    *data_type == DataType::Utf8 && PROSE.iter().any(|word| name.contains(word))
}
