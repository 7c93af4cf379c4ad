//! Tests the cheap parts of a condition first, so that few rows reach a search of their text.

use baton_plan::{Graph, Join, Relation, both, holds_text};

/// In each condition, the parts that read no text and cannot fail go ahead of the others. So no part sees more rows
/// than before, unless it is harmless.
pub(crate) fn test_cheap_parts_first(mut graph: Graph) -> Graph {
    for node in &mut graph.nodes {
        if let Relation::Filter(_, condition) | Relation::Join(_, _, Join { condition: Some(condition), .. }) =
            &mut node.relation
        {
            let mut parts = condition.conjuncts();
            parts.sort_by_key(|part| part.can_fail() || part.any(&|value| holds_text(&value.data_type)));
            *condition = parts.into_iter().cloned().reduce(both).expect("a condition has a part");
        }
    }
    graph
}
