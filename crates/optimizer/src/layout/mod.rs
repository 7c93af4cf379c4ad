//! Chooses where each node runs, and so which rows cross the network.
//!
//! Each node offers its [`Choice`]s, given where its inputs are, and takes the cheapest. That is short-sighted: to
//! shard a prepared table costs something now, and pays only in a later join. So each other choice is then tried in
//! turn, and kept if the whole run becomes cheaper. That in turn misses what takes two changes, and `beam.rs` looks for those.

mod beam;
mod choices;
pub(crate) mod cost;
mod fetch;
mod join;
mod machines;
mod spread;
mod traffic;
mod underway;

use baton_plan::{NodeId, Partitioning, Scope, Sizing, Strategy, Traffic};
pub(crate) use spread::{Move, Spread};
pub(crate) use traffic::learn;
pub(crate) use underway::{Outlook, Present, Proposal};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::{choices::Chooser, cost::Prices, underway::Underway};
use crate::analysis::Facts;

/// How many nodes the search may place before it settles for what it has; some tens of milliseconds.
const SEARCH_BUDGET: usize = 50_000;

/// A run that is priced lower is not worth a second search.
const LEAST_SEARCHED_PRICE: f64 = 100e6;
/// Nor is a graph of more nodes, for which it would take too long.
const MOST_SEARCHED_NODES: usize = 500;
/// The layout of that search is taken at this part of the first one's price. Prices are rough, and a search is drawn to
/// their errors.
const SECOND_SEARCH_RATIO: f64 = 0.85;

/// One way to run a node.
#[derive(Clone, Debug)]
pub(crate) struct Choice {
    /// What is done.
    pub method: Method,
    /// Where its rows then are.
    pub spread: Spread,
    /// The time that it takes, each time that the node runs.
    cost: f64,
    /// The part of that which stands for work before the loop.
    amortised: f64,
}

/// How a node gets its inputs.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Method {
    /// How each input reaches it.
    pub moves: Vec<Move>,
    /// For a join: that its left input is the one that is looked up.
    pub is_flipped: bool,
    /// For a join whose probing rows stay and ask for their matches: the keys that the other side is sharded by.
    pub asks_by: Option<Vec<usize>>,
    /// For a join whose probing rows stay and fetch their matches, before the loop: where those are.
    pub fetches: Option<Partitioning>,
    /// For an aggregate: that each lane aggregates its rows before it sends them.
    pub is_partial: bool,
    /// For such an aggregate, or a join that has one side broadcast: that the rows go by machine, in two steps.
    pub is_by_machine: bool,
    /// For a handover: that the loop reads the prepared table shard by shard.
    pub keeps_shards: bool,
    /// For a window of which only the first rows matter: that no partial top-k comes before it.
    pub ranks_all: bool,
}

impl Method {
    fn moving(moves: Vec<Move>) -> Self {
        Self {
            moves,
            is_flipped: false,
            asks_by: None,
            fetches: None,
            is_partial: false,
            is_by_machine: false,
            keeps_shards: false,
            ranks_all: false,
        }
    }
}

impl Choice {
    fn new(method: Method, spread: Spread, cost: f64) -> Self {
        Self { method, spread, cost, amortised: 0.0 }
    }
}

/// The choice for each node, and the price of the whole run. They are as in `picks`, if the run has been replanned.
pub(crate) fn lay_out(facts: &Facts, sizing: Sizing, picks: &[usize]) -> (Vec<Choice>, f64) {
    let unknown = Traffic::default();
    let (search, count) = (Search::new(facts, sizing, &unknown), facts.graph().nodes.len());
    let layout = match sizing.strategy {
        // A way that goes by machine comes last, and may no longer be on offer.
        _ if picks.len() == count => search.complete(Vec::new(), |node, choices| {
            if picks[node] < choices.len() { picks[node] } else { cheapest(choices, |choice| ((), choice.cost)) }
        }),
        Strategy::Cheapest => {
            let unpinned = vec![None; count];
            search.or_far_cheaper(search.with_best_preparation(search.cheapest(unpinned.clone())), &unpinned)
        }
        Strategy::Shuffle => search.complete(Vec::new(), |_, choices| {
            let is_hashed = |choice: &Choice| matches!(choice.spread, Spread::Sharded(_));
            cheapest(choices, |choice| (!is_hashed(choice), choice.cost))
        }),
        Strategy::Fetch => search.complete(Vec::new(), |_, choices| {
            cheapest(choices, |choice| (choice.method.fetches.is_none(), choice.cost))
        }),
        Strategy::Machines => search.complete(Vec::new(), |_, choices| {
            cheapest(choices, |choice| ((!choice.method.is_by_machine, choice.spread.is_one_lane()), choice.cost))
        }),
        Strategy::Random(seed) => search.complete(Vec::new(), |node, choices| {
            (xxh3_64_with_seed(&(node as u64).to_le_bytes(), seed) % choices.len() as u64) as usize
        }),
    };
    let price = search.total(&layout);
    (layout, price)
}

struct Search<'a> {
    facts: &'a Facts,
    prices: Prices,
    traffic: &'a Traffic,
    /// Set if the run has begun.
    underway: Option<Underway>,
    /// See [`Chooser::takes_risks`].
    takes_risks: bool,
}

impl<'a> Search<'a> {
    fn new(facts: &'a Facts, sizing: Sizing, traffic: &'a Traffic) -> Self {
        Self { facts, prices: Prices::new(sizing, facts), traffic, underway: None, takes_risks: false }
    }

    fn cheapest(&self, mut pinned: Vec<Option<Method>>) -> Vec<Choice> {
        let count = self.facts.graph().nodes.len();
        let mut best = self.with_pins(Vec::new(), &pinned);
        let mut budget = SEARCH_BUDGET;
        let mut has_improved = true;
        while std::mem::take(&mut has_improved) {
            for node in (0..count).filter(|node| !self.is_fixed(*node)) {
                for choice in self.choices(node, &best) {
                    if choice.method == best[node].method {
                        continue;
                    }
                    let Some(left) = budget.checked_sub(count) else { return best };
                    budget = left;
                    let before = pinned[node].replace(choice.method);
                    let tried = self.with_pins(best[..node].to_vec(), &pinned);
                    if self.total(&tried) < self.total(&best) * 0.999 {
                        (best, has_improved) = (tried, true);
                    } else {
                        pinned[node] = before;
                    }
                }
            }
        }
        best
    }

    /// What has been `found`, unless the beam search does clearly better with these nodes `pinned`.
    fn or_far_cheaper(&self, found: Vec<Choice>, pinned: &[Option<Method>]) -> Vec<Choice> {
        let price = self.total(&found);
        if price < LEAST_SEARCHED_PRICE || found.len() > MOST_SEARCHED_NODES {
            return found;
        }
        let other = self.with_pins(Vec::new(), &self.beam(pinned));
        if self.total(&other) < price * SECOND_SEARCH_RATIO { other } else { found }
    }

    /// The search may have kept a costly choice before the loop only because a good one in the loop followed from it. So
    /// the loop is held as it is, and what comes before it is placed afresh.
    fn with_best_preparation(&self, found: Vec<Choice>) -> Vec<Choice> {
        let in_loop = |(choice, scope): (&Choice, &Scope)| (*scope != Scope::Once).then(|| choice.method.clone());
        let pinned: Vec<_> = found.iter().zip(&self.facts.scoped.scopes).map(in_loop).collect();
        let tried = self.with_pins(Vec::new(), &pinned);
        if self.total(&tried) < self.total(&found) * 0.999 { tried } else { found }
    }

    /// Places the remaining nodes: each as it is pinned, if that is still on offer, and else in the cheapest way.
    fn with_pins(&self, placed: Vec<Choice>, pinned: &[Option<Method>]) -> Vec<Choice> {
        self.complete(placed, |node, choices| {
            let is_unpinned = |choice: &Choice| pinned[node].as_ref() != Some(&choice.method);
            cheapest(choices, |choice| ((is_unpinned(choice), self.undoes_pin(node, choice, pinned)), choice.cost))
        })
    }

    fn complete(&self, mut placed: Vec<Choice>, pick: impl Fn(NodeId, &[Choice]) -> usize) -> Vec<Choice> {
        for node in placed.len()..self.facts.graph().nodes.len() {
            let mut choices = self.choices(node, &placed);
            placed.push(choices.swap_remove(pick(node, &choices)));
        }
        placed
    }

    fn choices(&self, node: NodeId, placed: &[Choice]) -> Vec<Choice> {
        let Self { facts, prices, traffic, takes_risks, .. } = self;
        let chooser = Chooser { facts, prices, traffic, placed, node, takes_risks: *takes_risks };
        let correct = |choice: Choice| Choice { spread: chooser.corrected(node, choice.spread), ..choice };
        chooser.choices().into_iter().map(correct).collect()
    }

    /// The time of the whole run, or of what is left of it.
    fn total(&self, placed: &[Choice]) -> f64 {
        if let Some(underway) = &self.underway {
            return self.rest(underway, placed);
        }
        let iterations = self.facts.graph().iterations as f64;
        let nodes: f64 = placed.iter().enumerate().map(|(node, choice)| self.time(node, placed, choice)).sum();
        nodes + choices::deliveries(self.facts, &self.prices, placed) * iterations
    }

    /// The time of one node in a whole run, after the nodes that have been `placed`.
    fn time(&self, node: NodeId, placed: &[Choice], choice: &Choice) -> f64 {
        match self.facts.scoped.scopes[node] {
            Scope::Once => choice.cost,
            _ => self.in_loop(node, placed, (&choice.method, choice.cost), self.facts.graph().iterations as f64),
        }
    }

    /// The time of a node that takes `cost` whenever it has rows. One that is idle is taken to have them once, but its
    /// markers go round in every iteration.
    fn in_loop(&self, node: NodeId, placed: &[Choice], (method, cost): (&Method, f64), iterations: f64) -> f64 {
        if !self.is_idle(node) {
            return cost * iterations;
        }
        let inputs = self.facts.graph().nodes[node].relation.inputs();
        let is_in_loop = |(input, _): &(&NodeId, &Move)| self.facts.scoped.prepared(**input).is_none();
        let moves = inputs.iter().zip(&method.moves).filter(is_in_loop);
        let markers: f64 = moves.map(|(input, how)| self.prices.idling(&placed[*input].spread, how)).sum();
        let asking = 2.0 * self.prices.idling(&Spread::Scattered, &Move::Hash(Vec::new()));
        cost + (markers + if method.asks_by.is_some() { asking } else { 0.0 }) * iterations
    }

    fn is_idle(&self, node: NodeId) -> bool {
        self.facts.lacks_rows(node)
    }
}

/// The position of the first choice with the least `rank`.
fn cheapest<T: Ord>(choices: &[Choice], rank: impl Fn(&Choice) -> (T, f64)) -> usize {
    let ranks = choices.iter().map(rank).enumerate();
    ranks.min_by(|(_, a), (_, b)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).expect("every node can run somehow").0
}
