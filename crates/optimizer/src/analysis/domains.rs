//! Guesses how many distinct values a stored column has. Where its files do not say, the tables that it is joined
//! with do.
//!
//! A claim's `provider_id` is joined with that of `providers`, so it has about as many values as that table has rows.
//! Columns that are compared or merged anywhere in the workflow form one **domain**.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field};
use baton_plan::{Expr, ExprKind, Graph, NodeId, Relation};

/// The rows of a state table whose `start` does not show its size.
const USUAL_STATE_ROWS: f64 = 100.0;
/// About as many rows as fit in one version of the state.
pub(super) const MOST_STATE_ROWS: f64 = 500_000.0;

/// A column of a node.
type Column = (NodeId, usize);

/// What sort of table holds a column.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Fixed,
    Stream,
    State,
}

/// The domains of a graph's columns.
pub(super) struct Domains {
    /// Leads from each column of each node toward the one that stands for its domain.
    parents: Vec<Vec<Option<Column>>>,
    /// For each domain, the sizes of the tables that hold it.
    tables: HashMap<Column, Vec<(f64, Kind)>>,
}

impl Domains {
    /// Follows every column through the graph.
    pub fn of(graph: &Graph) -> Self {
        let parents = (0..graph.nodes.len()).map(|node| vec![None; graph.width(node)]).collect();
        let mut domains = Self { parents, tables: HashMap::new() };
        (0..graph.nodes.len()).for_each(|node| domains.link(graph, node));
        for (id, node) in graph.nodes.iter().enumerate() {
            let table = match node.relation {
                Relation::Input(input) if graph.inputs[input].is_stream => {
                    (graph.inputs[input].rows as f64, Kind::Stream)
                }
                Relation::Input(input) => (graph.inputs[input].rows as f64, Kind::Fixed),
                Relation::State(state) | Relation::NewestState(state) if let Some(rows) = state_rows(graph, state) => {
                    (rows, Kind::State)
                }
                _ => continue,
            };
            for column in 0..graph.width(id) {
                domains.tables.entry(domains.find((id, column))).or_default().push(table);
            }
        }
        domains
    }

    /// About how many values a column has, of a stored table with so many `rows`. `variety` is what its files show, if
    /// they show anything.
    pub fn distinct(&self, column: Column, field: &Field, rows: f64, variety: Option<Option<u64>>) -> f64 {
        let tables = self.tables.get(&self.find(column)).map_or(&[][..], Vec::as_slice);
        // The largest, since a short list of suspects says nothing of how many providers there are.
        let largest_smaller = |kind: Kind| {
            tables.iter().filter(|table| table.0 < rows && table.1 == kind).map(|table| table.0).reduce(f64::max)
        };
        let at_most = variety.flatten().map(|values| values as f64);
        let guess = match (at_most, largest_smaller(Kind::Fixed).or(largest_smaller(Kind::State))) {
            _ if *field.data_type() == DataType::Boolean => 2.0,
            (Some(values), _) if values <= rows => values,
            (_, Some(size)) => size,
            (Some(_), None) => rows,
            _ if tables.iter().any(|(size, _)| *size > rows) => rows,
            _ if field.name().ends_with("id") || field.name().ends_with("key") => rows / 10.0,
            // The files would have shown a few values.
            _ if variety.is_some() => libm::pow(rows, 2.0 / 3.0),
            _ => rows.sqrt(),
        };
        guess.min(rows).max(1.0)
    }

    fn link(&mut self, graph: &Graph, node: NodeId) {
        let relation = &graph.nodes[node].relation;
        let start = match relation {
            Relation::State(state) | Relation::NewestState(state) => Some(graph.state[*state].start),
            Relation::Carried(carried) => Some(graph.carried[*carried].start),
            _ => None,
        };
        let passed = match relation {
            Relation::Aggregate(_, aggregation) => aggregation.keys.len(),
            Relation::Window(input, _) => graph.width(*input),
            _ => graph.width(node),
        };
        for column in 0..passed {
            let makers = graph.makers(node, column).into_iter().filter_map(|(input, expr)| uncast(input, &expr));
            makers.chain(start.map(|start| (start, column))).for_each(|other| self.join((node, column), other));
        }
        if let Relation::Join(left, right, join) = relation {
            for (of_left, of_right) in &join.keys {
                if let (Some(left), Some(right)) = (uncast(*left, of_left), uncast(*right, of_right)) {
                    self.join(left, right);
                }
            }
        }
    }

    fn join(&mut self, one: Column, other: Column) {
        let (one, other) = (self.find(one), self.find(other));
        if one != other {
            let (node, column) = one.max(other);
            self.parents[node][column] = Some(one.min(other));
        }
    }

    fn find(&self, mut column: Column) -> Column {
        while let Some(parent) = self.parents[column.0][column.1] {
            column = parent;
        }
        column
    }
}

fn uncast(node: NodeId, expr: &Expr) -> Option<Column> {
    match &expr.kind {
        ExprKind::Cast(value) => uncast(node, value),
        _ => Some((node, expr.as_column()?)),
    }
}

/// About how many rows a state table has, before anything else is known. `None` if it starts with a pick of an input's
/// rows, as the centres of clusters do: that says nothing of how many values the input has.
fn state_rows(graph: &Graph, state: usize) -> Option<f64> {
    let (mut node, mut is_pick) = (graph.state[state].start, false);
    let rows = loop {
        match &graph.nodes[node].relation {
            Relation::Values(rows) => break rows.len() as f64,
            Relation::Input(_) if is_pick => return None,
            Relation::Input(input) => break graph.inputs[*input].rows as f64,
            Relation::Aggregate(_, aggregation) if aggregation.keys.is_empty() => break 1.0,
            Relation::Project(input, _) | Relation::Join(input, ..) => node = *input,
            Relation::Filter(input, _) | Relation::Top(input, _) => (node, is_pick) = (*input, true),
            _ => break USUAL_STATE_ROWS,
        }
    };
    Some(rows.clamp(1.0, MOST_STATE_ROWS))
}
