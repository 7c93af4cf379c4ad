//! Filters a node with several readers by what any of them wants.
//!
//! No single reader's filter may pass into a step that others read too. But if yearly totals are read once for
//! `year = 2001` and once for `year = 2002`, then only the rows of those two years need be added up.

use std::collections::BTreeMap;

use baton_plan::{Expr, Graph, Node, Relation, both};

use super::{disjunctions::any_of, inferred_filters::as_test, pushdown::push_down, rebuild, scopes::varying_nodes};
use crate::analysis::Fallibility;

const MOST_ALTERNATIVES: usize = 16;

/// For some columns, the alternatives of which a row must meet one to be of any use. In those, the column's position is
/// zero.
type Wanted = BTreeMap<usize, Vec<Expr>>;

/// Adds a filter to each shared node before the loop whose readers all test one of its columns, and pushes it down.
pub(crate) fn filter_shared_steps(graph: Graph) -> Graph {
    let (readers, varies, errors) = (graph.reader_counts(), varying_nodes(&graph), Fallibility::of(&graph.nodes));
    let wanted = wanted(&graph);
    let condition = |id: usize| {
        // A stored table has no work to save.
        let saves_work = readers[id] > 1 && !varies[id] && has_work(&graph, id);
        let columns = wanted[id].iter().flatten().filter(|_| saves_work);
        let tests = columns.filter_map(|(column, alternatives)| {
            let branches = Vec::from_iter(alternatives.iter().map(|alternative| vec![alternative]));
            Some(any_of(&branches)?.renumbered(|_| *column))
        });
        tests.filter(|test| !errors[id].spoils(test)).reduce(both)
    };
    let mut conditions: Vec<Option<Expr>> = (0..graph.nodes.len()).map(condition).collect();
    if conditions.iter().all(Option::is_none) {
        return graph;
    }
    push_down(rebuild(graph, |graph, old, node| {
        let new = graph.add(node.clone());
        conditions[old]
            .take()
            .map_or(new, |condition| graph.add(Node { relation: Relation::Filter(new, condition), ..node }))
    }))
}

fn has_work(graph: &Graph, mut node: usize) -> bool {
    while let Relation::Project(input, _) | Relation::Filter(input, _) = graph.nodes[node].relation {
        node = input;
    }
    matches!(graph.nodes[node].relation, Relation::Join(..) | Relation::Aggregate(..) | Relation::Union(_))
}

/// What the readers of each node want of it.
fn wanted(graph: &Graph) -> Vec<Option<Wanted>> {
    let mut wanted: Vec<Option<Wanted>> = vec![None; graph.nodes.len()];
    graph.roots().into_iter().for_each(|root| wanted[root] = Some(Wanted::new()));
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        let own = wanted[id].iter().flatten();
        let passed: Wanted = match &node.relation {
            Relation::Project(_, exprs) => own
                .filter_map(|(column, alternatives)| Some((exprs[*column].as_column()?, alternatives.clone())))
                .collect(),
            Relation::Filter(_, condition) => {
                let mut passed: Wanted = own.map(|(column, alternatives)| (*column, alternatives.clone())).collect();
                for (column, test) in condition.conjuncts().into_iter().filter_map(as_test) {
                    match passed.get_mut(&column) {
                        Some(alternatives) => {
                            alternatives.iter_mut().for_each(|it| *it = both(it.clone(), test.clone()))
                        }
                        None => _ = passed.insert(column, vec![test]),
                    }
                }
                passed.retain(|_, alternatives| alternatives[0].conjuncts().len() <= MOST_ALTERNATIVES);
                passed
            }
            _ => Wanted::new(),
        };
        for input in node.relation.inputs() {
            wanted[input].get_or_insert_with(|| passed.clone()).retain(|column, alternatives| {
                let Some(more) = passed.get(column) else { return false };
                alternatives.extend(Vec::from_iter(more.iter().filter(|it| !alternatives.contains(it)).cloned()));
                alternatives.len() <= MOST_ALTERNATIVES
            });
        }
    }
    wanted
}
