//! Gives each column, where it is made, the name that its query gives it in the end. This is for `explain` alone.

use baton_plan::{Graph, Relation, fields_of, schema_of};

/// Passes names back from each node to those of the same query that it reads.
pub(crate) fn pass_names_back(mut graph: Graph) -> Graph {
    for node in (0..graph.nodes.len()).rev() {
        let passed = match &graph.nodes[node].relation {
            Relation::Aggregate(_, aggregation) => aggregation.keys.len(),
            Relation::Window(input, _) => graph.width(*input),
            _ => graph.width(node),
        };
        for column in 0..passed {
            for (input, expr) in graph.makers(node, column) {
                let Some(made) = expr.as_column() else { continue };
                let (reader, maker) = (&graph.nodes[node], &graph.nodes[input]);
                let is_stored = maker.relation.inputs().is_empty() && !matches!(maker.relation, Relation::Values(_));
                let name = reader.schema.field(column).name();
                if maker.origin == reader.origin && !is_stored && name != maker.schema.field(made).name() {
                    let mut fields = fields_of(&maker.schema);
                    fields[made].0 = name.clone();
                    graph.nodes[input].schema = schema_of(fields);
                }
            }
        }
    }
    graph
}
