//! Which columns matter. Any other is never read, computed, kept or sent. An error in it would reach no result.

use baton_plan::{Columns, Graph, NodeId, Relation, columns_of};

/// The columns that can reach a result, or decide which rows do.
#[derive(Clone)]
pub(crate) struct Needs {
    /// For each node, the columns that any of its readers needs.
    pub outputs: Vec<Columns>,
    /// For each node, the columns that it needs of each of its inputs.
    pub inputs: Vec<Vec<Columns>>,
}

impl Needs {
    /// Works back from the roots, all of whose columns matter.
    pub fn of(graph: &Graph) -> Self {
        let mut outputs = vec![Columns::new(); graph.nodes.len()];
        let mut inputs = vec![Vec::new(); graph.nodes.len()];
        graph.roots().into_iter().for_each(|root| outputs[root].extend(0..graph.width(root)));
        for (id, node) in graph.nodes.iter().enumerate().rev() {
            inputs[id] = read_columns(graph, id, &outputs[id]);
            for (input, columns) in node.relation.inputs().into_iter().zip(&inputs[id]) {
                outputs[input].extend(columns);
            }
        }
        Self { outputs, inputs }
    }

    /// For each of the workflow's inputs, the columns that some operator needs.
    pub fn of_inputs(&self, graph: &Graph) -> Vec<Columns> {
        let mut columns = vec![Columns::new(); graph.inputs.len()];
        for (node, needed) in graph.nodes.iter().zip(&self.outputs) {
            if let Relation::Input(input) = node.relation {
                columns[input].extend(needed);
            }
        }
        columns
    }
}

/// What a node must read of each input to give the `wanted` columns.
fn read_columns(graph: &Graph, node: NodeId, wanted: &Columns) -> Vec<Columns> {
    use Relation::*;
    let relation = &graph.nodes[node].relation;
    let made_of = || {
        let makers: Vec<_> = wanted.iter().flat_map(|column| graph.makers(node, *column)).collect();
        columns_of(makers.iter().map(|(_, expr)| expr))
    };
    match relation {
        Input(_) | State(_) | NewestState(_) | Carried(_) | Values(_) => vec![],
        Project(..) | Single(_) => vec![made_of()],
        Filter(..) | Top(..) => vec![wanted | &columns_of(relation.exprs())],
        Aggregate(_, aggregation) => vec![&made_of() | &columns_of(&aggregation.keys)],
        Window(_, window) => {
            let mut columns = made_of();
            columns.extend(columns_of(window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.value))));
            columns.extend(&window.tie_breakers);
            vec![columns]
        }
        Unnest(_, lists) => vec![wanted.iter().chain(lists).copied().collect()],
        Union(inputs) => vec![wanted.clone(); inputs.len()],
        Join(left, _, join) => {
            let width = graph.width(*left);
            let mut of_left = columns_of(join.keys.iter().map(|(left, _)| left));
            let mut of_right = columns_of(join.keys.iter().map(|(_, right)| right));
            let passed = wanted.iter().copied().filter(|column| *column < width || join.kind.gives_right_columns());
            for column in passed.chain(columns_of(&join.condition)) {
                match column.checked_sub(width) {
                    None => of_left.insert(column),
                    Some(column) => of_right.insert(column),
                };
            }
            vec![of_left, of_right]
        }
    }
}
