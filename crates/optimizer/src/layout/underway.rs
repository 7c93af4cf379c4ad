//! Lays out the rest of a run that is under way.
//!
//! The search is the same as for a first plan, but the prices differ. What has been prepared is paid for, and costs
//! nothing to keep. Any other prepared table costs all the work that leads to it, from the files on.

use std::collections::BTreeMap;

use baton_plan::{NodeId, Relation, Scope, Sizing, Traffic};

use super::{Choice, Method, Move, Search, Spread, choices, cost};
use crate::analysis::{Facts, Name};

/// The best layout that was found, and what the rest of the run costs by it.
pub(crate) struct Proposal {
    pub picks: Vec<usize>,
    pub price: f64,
}

/// What is known of the rest of a run, besides its counts.
#[derive(Clone, Copy)]
pub(crate) struct Outlook<'a> {
    pub sizing: Sizing,
    /// How many are left.
    pub iterations: u64,
    pub traffic: &'a Traffic,
}

/// What a run has at the moment of a search.
pub(super) struct Underway {
    /// How many iterations are left.
    iterations: f64,
    /// How each node runs now, if the present plan has it.
    methods: Vec<Option<Method>>,
    /// Where the loop reads prepared rows: a node, the position of its input, and the handover.
    readers: Vec<(NodeId, usize, NodeId)>,
}

/// The plan that a run has, with its counted rows.
pub(crate) struct Present<'a> {
    facts: &'a Facts,
    methods: BTreeMap<Name, &'a Method>,
    outlook: Outlook<'a>,
}

impl<'a> Present<'a> {
    pub fn new(facts: &'a Facts, layout: &'a [Choice], outlook: Outlook<'a>) -> Self {
        let methods = facts.names.iter().zip(layout).map(|(name, choice)| (*name, &choice.method)).collect();
        Self { facts, methods, outlook }
    }

    /// What the rest of the run costs by it.
    pub fn price(&self) -> f64 {
        let search = Search { takes_risks: true, ..self.search(self.facts) };
        search.total(&search.with_pins(Vec::new(), &self.methods_in(self.facts)))
    }

    /// The part of that which no plan avoids: the work on single rows, evenly spread. Where rows are skipped, most of it
    /// is not even done.
    pub fn unavoidable(&self) -> f64 {
        let (search, nodes) = (self.search(self.facts), &self.facts.graph().nodes);
        let work = |node: NodeId| match &nodes[node].relation {
            _ if self.facts.scoped.scopes[node] != Scope::EachVersion || search.is_idle(node) => 0.0,
            Relation::Project(input, _) | Relation::Filter(input, _) => choices::row_work(self.facts, node, *input),
            _ => 0.0,
        };
        search.prices.work(&Spread::Scattered, (0..nodes.len()).map(work).sum()) * self.outlook.iterations as f64
    }

    /// The best layout for `next`, which has the same counts, and differs only where a rewrite goes by sizes.
    pub fn propose(&self, next: &Facts) -> Proposal {
        let (search, methods) = (self.search(next), self.methods_in(next));
        // One change at a time does not lead from every layout to the best, so the search also starts afresh.
        let fixed = methods.iter().enumerate().map(|(node, method)| method.clone().filter(|_| search.is_fixed(node)));
        let fixed = Vec::from_iter(fixed);
        let found = [fixed.clone(), methods].map(|pinned| search.cheapest(pinned));
        let best = found.into_iter().min_by(|a, b| search.total(a).total_cmp(&search.total(b))).expect("there are two");
        let best = &search.or_far_cheaper(best, &fixed);
        let pick = |node| search.choices(node, best).iter().position(|choice| choice.method == best[node].method);
        Proposal {
            picks: (0..best.len()).map(|node| pick(node).expect("it was chosen from these")).collect(),
            price: search.total(best) + search.restoring(),
        }
    }

    fn search(&self, facts: &'a Facts) -> Search<'a> {
        let Outlook { sizing, iterations, traffic } = self.outlook;
        let (methods, readers) = (self.methods_in(facts), readers(facts));
        let underway = Underway { iterations: iterations as f64, methods, readers };
        Search { underway: Some(underway), ..Search::new(facts, sizing, traffic) }
    }

    fn methods_in(&self, facts: &Facts) -> Vec<Option<Method>> {
        facts.names.iter().map(|name| self.methods.get(name).copied().cloned()).collect()
    }
}

fn readers(facts: &Facts) -> Vec<(NodeId, usize, NodeId)> {
    let mut readers = Vec::new();
    for (id, node) in facts.graph().nodes.iter().enumerate().filter(|(id, _)| facts.scoped.prepared(*id).is_none()) {
        let handovers = node.relation.inputs().into_iter().map(|input| facts.scoped.prepared(input)).enumerate();
        readers.extend(handovers.filter_map(|(side, prepared)| Some((id, side, prepared?.0))));
    }
    readers
}

impl Search<'_> {
    /// Whether the node has to stay as it is: it has run already, or nothing is known of its rows.
    pub(super) fn is_fixed(&self, node: NodeId) -> bool {
        self.is_idle(node) || (self.underway.is_some() && self.facts.scoped.scopes[node] == Scope::Once)
    }

    /// Whether a choice has prepared rows moved, whose handover is pinned to a sharding. To move them always looks cheap,
    /// so without a word against it no search would see what that sharding is good for.
    pub(super) fn undoes_pin(&self, node: NodeId, choice: &Choice, pinned: &[Option<Method>]) -> bool {
        let mut readers = self.underway.iter().flat_map(|underway| &underway.readers);
        readers.any(|&(reader, side, handover)| {
            reader == node
                && choice.method.moves[side] != Move::Stay
                && pinned[handover].as_ref().is_some_and(|method| matches!(method.moves[0], Move::Hash(_)))
        })
    }

    /// The time from now to the end of the run.
    pub(super) fn rest(&self, underway: &Underway, placed: &[Choice]) -> f64 {
        let (facts, iterations) = (self.facts, underway.iterations);
        let mut time = choices::deliveries(facts, &self.prices, placed) * iterations;
        let mut is_redone = self.missing_handovers(underway, placed);
        for (node, choice) in placed.iter().enumerate().rev() {
            if is_redone[node] {
                facts.graph().nodes[node].relation.inputs().into_iter().for_each(|input| is_redone[input] = true);
            }
            if facts.scoped.scopes[node] == Scope::Once {
                time += if is_redone[node] { choice.cost + self.decoding(node) } else { 0.0 };
                continue;
            }
            time += self.in_loop(node, placed, (&choice.method, choice.cost - choice.amortised), iterations);
            if underway.methods[node].as_ref() != Some(&choice.method) {
                time += choice.amortised * facts.graph().iterations as f64;
            }
        }
        time
    }

    /// By node: whether it is a handover, whose rows the loop would read from a table that the run does not have.
    fn missing_handovers(&self, underway: &Underway, placed: &[Choice]) -> Vec<bool> {
        let held: Vec<_> =
            underway.readers.iter().filter_map(|at| self.table(*at, |node| underway.methods[node].as_ref())).collect();
        let mut is_missing = vec![false; placed.len()];
        for &(reader, side, handover) in &underway.readers {
            let table = self.table((reader, side, handover), |node| Some(&placed[node].method));
            is_missing[handover] |= table.is_none_or(|table| !held.contains(&table));
        }
        is_missing
    }

    /// Stands for the table that a reader takes prepared rows from: whose it is, and how they came there.
    fn table<'a>(
        &self,
        (reader, side, handover): (NodeId, usize, NodeId),
        method: impl Fn(NodeId) -> Option<&'a Method>,
    ) -> Option<(NodeId, usize, &'a Move)> {
        let is_join = matches!(self.facts.graph().nodes[reader].relation, Relation::Join(..));
        match method(reader).and_then(|method| method.moves.get(side)) {
            Some(Move::Coordinator) if is_join => Some((reader, side, &Move::Broadcast)),
            Some(how @ (Move::Broadcast | Move::Hash(_))) if is_join => Some((reader, side, how)),
            _ => Some((handover, 0, &method(handover)?.moves[0])),
        }
    }

    /// Reading an input's files. Every first plan does that once, so there it has no price.
    fn decoding(&self, node: NodeId) -> f64 {
        let Relation::Input(_) = self.facts.graph().nodes[node].relation else { return 0.0 };
        let values = self.facts.estimates[node].rows * self.facts.needs.outputs[node].len() as f64;
        self.prices.work(&Spread::Scattered, values * cost::DECODED_VALUE)
    }

    /// A new epoch reads the carried tables from the checkpoint.
    fn restoring(&self) -> f64 {
        let nodes = self.facts.graph().nodes.iter().zip(&self.facts.estimates);
        let carried = nodes.filter(|(node, _)| matches!(node.relation, Relation::Carried(_)));
        self.prices.work(&Spread::Scattered, carried.map(|(_, size)| size.rows).sum::<f64>() * cost::RESTORED_ROW)
    }
}
