//! The way of a row through a workflow's tables, as far as its key can be followed back from a sink.

use std::collections::BTreeSet;

use crate::{Expr, Graph, NodeId, Relation, StateLink, columns_of};

/// A table of the workflow that the key passes through unchanged.
#[derive(Clone, Debug)]
pub struct Passage {
    /// Its name.
    pub name: String,
    /// Its rows.
    pub node: NodeId,
    /// The positions of the key's columns in it.
    pub key: Vec<usize>,
    /// The earlier passages that it has the key from.
    pub sources: Vec<usize>,
    /// Those of its own operators that the key passes through.
    route: BTreeSet<NodeId>,
}

impl Graph {
    /// The tables that the columns `key` of this node come through, each after its sources. The node's own is the last.
    pub fn key_path(&self, node: NodeId, key: Vec<usize>) -> Vec<Passage> {
        let mut path = Vec::new();
        self.add_passage(node, key, &mut path);
        path
    }

    fn add_passage(&self, node: NodeId, key: Vec<usize>, path: &mut Vec<Passage>) -> usize {
        if let Some(known) = path.iter().position(|passage| (passage.node, &passage.key) == (node, &key)) {
            return known;
        }
        let origin = &self.nodes[node].origin;
        let (mut sources, mut seen, mut open) = (Vec::new(), BTreeSet::new(), vec![(node, key.clone())]);
        while let Some((at, columns)) = open.pop() {
            if self.nodes[at].origin != *origin {
                sources.push(self.add_passage(at, columns, path));
            } else if seen.insert((at, columns.clone())) {
                let from = |input| {
                    Some((input, columns.iter().map(|&it| self.passed_from(at, it, input)).collect::<Option<_>>()?))
                };
                open.extend(self.nodes[at].relation.inputs().into_iter().filter_map(from));
            }
        }
        let name = origin.split('`').nth(1).unwrap_or_default().into();
        path.push(Passage { name, node, key, sources, route: seen.into_iter().map(|(at, _)| at).collect() });
        path.len() - 1
    }

    /// The column of one of the node's inputs that it passes on unchanged, as its own `column`.
    fn passed_from(&self, node: NodeId, column: usize, input: NodeId) -> Option<usize> {
        let is_made_here = match &self.nodes[node].relation {
            Relation::Aggregate(_, aggregation) => column >= aggregation.keys.len(),
            Relation::Window(rows, _) => column >= self.width(*rows),
            Relation::Unnest(_, lists) => lists.contains(&column),
            _ => false,
        };
        self.makers(node, column).into_iter().find(|(from, _)| *from == input && !is_made_here)?.1.as_column()
    }

    /// For each state table that has a say in `step`: what ties its rows to those of `source`, one of the step's sources.
    pub fn links_met(&self, step: &Passage, source: &Passage) -> Vec<Option<Vec<StateLink>>> {
        let in_source = |(mut node, mut link): (NodeId, StateLink)| {
            while node != source.node {
                let inputs = self.nodes[node].relation.inputs().into_iter();
                let mut on_route = inputs.filter(|input| *input == source.node || step.route.contains(input));
                (node, link.row.column) =
                    on_route.find_map(|it| Some((it, self.passed_from(node, link.row.column, it)?)))?;
            }
            Some(link)
        };
        let mut met = vec![None; self.state.len()];
        for relation in self.upstream_of(step.node) {
            if let Relation::State(table) = relation {
                met[*table] = Some(Vec::new());
            }
            for call in relation.rule_calls() {
                met[call.state] = Some(Vec::new());
            }
        }
        for &node in step.route.iter().rev().chain([&source.node]) {
            for (known, links) in met.iter_mut().zip(self.state_links(node)) {
                if let Some(known) = known.as_mut().filter(|known| known.is_empty()) {
                    known.extend(links.into_iter().filter_map(|link| in_source((node, link))));
                }
            }
        }
        met
    }

    /// By node and column: whether it is made from one of these columns, which are named for each input, or
    /// `by` such an expression.
    pub fn columns_made_from(&self, columns: &[Vec<String>], by: fn(&Expr) -> bool) -> Vec<Vec<bool>> {
        let mut nodes: Vec<Vec<bool>> = Vec::new();
        for (id, node) in self.nodes.iter().enumerate() {
            let is_made = |column: usize| match node.relation {
                Relation::Input(input) => columns[input].contains(node.schema.field(column).name()),
                _ => self
                    .makers(id, column)
                    .iter()
                    .any(|(from, expr)| by(expr) || columns_of([expr]).iter().any(|&it| nodes[*from][it])),
            };
            nodes.push((0..self.width(id)).map(is_made).collect());
        }
        nodes
    }
}
