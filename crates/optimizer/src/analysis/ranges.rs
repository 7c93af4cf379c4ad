//! What drops the pairs of each join, and so which of its sides can be searched. See [`baton_plan::Ranges`].

use baton_plan::{Graph, Node, NodeId, PairReaders, Relation};

/// For each node. Only a join has any.
pub(crate) fn pair_readers(graph: &Graph) -> Vec<PairReaders> {
    let (counts, mut readers) = (graph.reader_counts(), vec![None; graph.nodes.len()]);
    for (id, node) in graph.nodes.iter().enumerate() {
        node.relation
            .inputs()
            .into_iter()
            .filter(|input| counts[*input] == 1)
            .for_each(|input| readers[input] = Some(id));
    }
    let of_node = |mut last: NodeId| {
        let Relation::Join(_, _, join) = &graph.nodes[last].relation else { return PairReaders::default() };
        let mut tests = PairReaders::of(join);
        while let Some(reader) = readers[last]
            && match &graph.nodes[reader].relation {
                Relation::Filter(_, condition) => tests.filter(condition),
                Relation::Project(_, exprs) => tests.project(exprs),
                Relation::Aggregate(_, aggregation) => tests.aggregate(aggregation),
                _ => false,
            }
        {
            last = reader;
        }
        tests
    };
    (0..graph.nodes.len()).map(of_node).collect()
}

/// For each side of each join: about the share of the pairs with equal keys that are made if that side is looked up.
pub(super) fn searched_shares(graph: &Graph) -> Vec<[f64; 2]> {
    let of_node = |(node, readers): (&Node, PairReaders)| {
        let Relation::Join(left, right, _) = node.relation else { return [1.0; 2] };
        let (left, right) = (graph.width(left), graph.width(right));
        [0..left, left..left + right].map(|sorted| readers.ranges(sorted).map_or(1.0, |ranges| ranges.share()))
    };
    graph.nodes.iter().zip(pair_readers(graph)).map(of_node).collect()
}
