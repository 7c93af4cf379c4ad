//! A search that can make several choices pay together, which one change at a time cannot.
//!
//! What the later nodes cost depends on the earlier ones almost only by where the rows are that have yet to be read. So
//! the nodes are placed in order, and for each such **frontier** only the cheapest way to it is kept.

use baton_plan::NodeId;

use super::{Choice, Method, Move, Search, cost::FEW_ROWS};

/// So many frontiers are kept.
const WIDTH: usize = 24;
/// A node's rows are many if no other's on the frontier are over so many times as many.
const LARGE_FACTOR: f64 = 16.0;

impl Search<'_> {
    /// The method of each node in the best layout that it finds. Those that are `pinned` stay, if they are on offer.
    pub(super) fn beam(&self, pinned: &[Option<Method>]) -> Vec<Option<Method>> {
        let nodes = &self.facts.graph().nodes;
        let mut last_readers = vec![0; nodes.len()];
        for (id, node) in nodes.iter().enumerate() {
            node.relation.inputs().into_iter().for_each(|input| last_readers[input] = id);
        }
        self.facts.graph().roots().into_iter().for_each(|root| last_readers[root] = NodeId::MAX);

        let mut beam: Vec<(f64, Vec<Choice>)> = vec![(0.0, Vec::new())];
        for (node, pin) in pinned.iter().enumerate() {
            let mut steps = Vec::new();
            for (from, (price, placed)) in beam.iter().enumerate() {
                let mut choices = self.choices(node, placed);
                if let Some(at) = choices.iter().position(|choice| Some(&choice.method) == pin.as_ref()) {
                    choices = vec![choices.swap_remove(at)];
                } else if self.is_idle(node) {
                    // It is to be fast when it does get rows.
                    choices = vec![choices.swap_remove(super::cheapest(&choices, |choice| ((), choice.cost)))];
                } else if choices.iter().any(|choice| !self.gathers_many(node, choice)) {
                    choices.retain(|choice| !self.gathers_many(node, choice));
                }
                steps.extend(choices.into_iter().map(|it| (price + self.time(node, placed, &it), from, it)));
            }
            steps.sort_by(|a, b| a.0.total_cmp(&b.0));
            let frontier = Vec::from_iter((0..node).filter(|earlier| last_readers[*earlier] > node));
            let rows = |at: NodeId| self.facts.estimates[at].rows;
            let most_rows = frontier.iter().map(|at| rows(*at)).fold(rows(node), f64::max);
            let large = Vec::from_iter(frontier.iter().copied().filter(|at| rows(*at) * LARGE_FACTOR >= most_rows));
            let mut kept: Vec<(f64, usize, Choice)> = Vec::new();
            // What is paid now to have many rows in the right place must not be crowded out by ways to place few.
            for (telling, tells_own) in [(&large, rows(node) * LARGE_FACTOR >= most_rows), (&frontier, true)] {
                for step in std::mem::take(&mut steps) {
                    let is_alike = |(_, from, choice): &(f64, usize, Choice)| {
                        let (one, other) = (&beam[*from].1, &beam[step.1].1);
                        (!tells_own || choice.spread == step.2.spread)
                            && telling.iter().all(|&at| one[at].spread == other[at].spread)
                    };
                    if kept.len() < WIDTH && !kept.iter().any(is_alike) { &mut kept } else { &mut steps }.push(step);
                }
            }
            let is_last = |at: usize| kept[at + 1..].iter().all(|later| later.1 != kept[at].1);
            let are_last = Vec::from_iter((0..kept.len()).map(is_last));
            let extended = kept.into_iter().zip(are_last).map(|((price, from, choice), is_last)| {
                let mut placed = if is_last { std::mem::take(&mut beam[from].1) } else { beam[from].1.clone() };
                placed.push(choice);
                (price, placed)
            });
            beam = extended.collect();
        }
        let priced = beam.into_iter().map(|(_, placed)| (self.total(&placed), placed));
        let (_, best) = priced.min_by(|a, b| a.0.total_cmp(&b.0)).expect("every node can run somehow");
        best.into_iter().map(|choice| Some(choice.method)).collect()
    }

    /// Rows on the coordinator need never move again, so a search that looks far ahead is drawn to that. If there are more
    /// of them than was guessed, nothing is slower.
    fn gathers_many(&self, node: NodeId, Choice { method, .. }: &Choice) -> bool {
        let is_thinned = method.is_partial || self.facts.limits[node].is_some();
        let rows = |input: NodeId| self.facts.estimates[if is_thinned { node } else { input }].rows;
        let mut moves = self.facts.graph().nodes[node].relation.inputs().into_iter().zip(&method.moves);
        moves.any(|(input, how)| *how == Move::Coordinator && rows(input) > FEW_ROWS)
    }
}
