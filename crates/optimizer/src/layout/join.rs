//! The ways in which a join can run: which side is looked up, and how the two sides meet.

use baton_plan::{Expr, Join, JoinKind, NodeId, Relation, Scope};

use super::{
    Choice, Method,
    choices::Chooser,
    cost::{self, Load},
    spread::{Move, Sharding, Spread},
};

impl Chooser<'_> {
    /// For each side that can be looked up: all of it to the other's lanes, just the matches to them, both to the
    /// coordinator, or both hashed.
    pub(super) fn join(&self, inputs: [NodeId; 2], join: &Join) -> Vec<Choice> {
        let (mut choices, mut by_machine) = (Vec::new(), Vec::new());
        for (is_flipped, kind) in [(false, Some(join.kind)), (true, join.kind.flipped())] {
            let Some(kind) = kind else { continue };
            let (probe, lookup) = if is_flipped { (1, 0) } else { (0, 1) };
            // A lane that has all looked-up rows but not all others cannot tell which have no match.
            if !self.spread(inputs[probe]).is_one_lane() && !kind.keeps_right_rows() {
                let mut moves = [Move::Stay, Move::Stay];
                if *self.spread(inputs[lookup]) != Spread::Everywhere {
                    moves[lookup] = Move::Broadcast;
                }
                let method = Method { is_flipped, ..Method::moving(moves.into()) };
                if self.may_broadcast_by_machine(inputs[lookup]) {
                    by_machine.push(self.priced_as(inputs, join, Method { is_by_machine: true, ..method.clone() }));
                }
                choices.push(self.priced_as(inputs, join, method));
                choices.extend(self.asking(inputs, join, is_flipped));
                choices.extend(self.fetching(inputs, join, is_flipped));
            }
            choices.extend(
                self.meetings(inputs, join).into_iter().map(|moves| self.priced(inputs, join, moves, is_flipped)),
            );
        }
        choices.extend(by_machine);
        // To look rows up where they are costs little. To gather them gains as little, and is very slow if they are many.
        let is_at_hand =
            |input| *self.spread(input) == Spread::Everywhere || self.facts.scoped.prepared(input).is_some();
        let is_risky = |choice: &Choice| {
            let is_guessed = |side: usize| self.facts.estimates[inputs[side]].is_wild_guess();
            (0..2).any(|side| {
                choice.method.moves[side] == Move::Coordinator && is_guessed(side) && is_at_hand(inputs[1 - side])
            })
        };
        if !self.takes_risks && !choices.iter().all(is_risky) {
            choices.retain(|choice| !is_risky(choice));
        }
        choices
    }

    /// The moves after which each row of either side is in just one lane, together with all its matches.
    fn meetings(&self, inputs: [NodeId; 2], join: &Join) -> Vec<[Move; 2]> {
        let spreads = inputs.map(|input| self.spread(input));
        let mut meetings =
            vec![spreads.map(|spread| if spread.is_one_lane() { Move::Stay } else { Move::Coordinator })];
        if join.keys.is_empty() || spreads == [&Spread::Everywhere; 2] {
            return meetings;
        }
        let keys = side_keys(join);
        let all = Some((0..join.keys.len()).collect());
        for chosen in [spreads[0].sharded_by(&keys[0]), spreads[1].sharded_by(&keys[1]), all].into_iter().flatten() {
            let moves = [0, 1].map(|side| {
                let keys: Vec<_> = chosen.iter().map(|key| keys[side][*key].clone()).collect();
                if spreads[side].is_hashed_by(&keys) { Move::Stay } else { Move::Hash(keys) }
            });
            if !meetings.contains(&moves) {
                meetings.push(moves);
            }
        }
        meetings
    }

    /// The probing rows stay, and ask the other side's shards for their keys. This is for the loop, where the
    /// keys of a whole version are asked for at once. Before the loop, [`Self::fetching`] takes its place.
    fn asking(&self, inputs: [NodeId; 2], join: &Join, is_flipped: bool) -> Option<Choice> {
        let (probe, lookup) = if is_flipped { (1, 0) } else { (0, 1) };
        let (here, there) = (self.spread(inputs[probe]), self.spread(inputs[lookup]));
        if join.keys.is_empty() || there.is_one_lane() || self.facts.scoped.scopes[self.node] != Scope::EachVersion {
            return None;
        }
        let keys = side_keys(join);
        let mut moves = [Move::Stay, Move::Stay];
        let sharded_by = there.sharded_by(&keys[lookup]).unwrap_or_else(|| {
            moves[lookup] = Move::Hash(keys[lookup].clone());
            (0..join.keys.len()).collect()
        });
        let mut choice = self.priced(inputs, join, moves, is_flipped);

        let [probing, looked_up] = [probe, lookup].map(|side| &self.facts.estimates[inputs[side]]);
        let values = probing.groups(&keys[probe]);
        // A lane's keys are so many draws from the values, and it asks for each only once.
        let lanes = self.prices.lanes(here);
        let distinct = -values * libm::expm1(-probing.rows / lanes / values);
        let asks = Load { rows: distinct * lanes, row_bytes: 4.0 * join.keys.len() as f64 };
        let matches = looked_up.rows / values.max(looked_up.groups(&keys[lookup]));
        let answers =
            Load { rows: asks.rows.min(values * self.prices.workers) * matches, ..self.load(inputs[lookup], lookup) };
        // Each key is asked for once a lane, so none is hot.
        let (how, shards) = (Move::Hash(Vec::new()), Spread::hashed(&[], 1.0 / values));
        choice.cost +=
            self.prices.moving(asks, here, &how, &shards) + self.prices.moving(answers, &shards, &how, &shards);
        choice.cost += self
            .prices
            .work(here, probing.rows * cost::probe(join.keys.len(), values) + 2.0 * asks.rows * cost::INSERT);
        choice.cost += answers.rows / self.prices.workers * cost::INSERT + cost::STAGE;
        choice.method.asks_by = Some(sharded_by);
        Some(choice)
    }

    fn priced(&self, inputs: [NodeId; 2], join: &Join, moves: [Move; 2], is_flipped: bool) -> Choice {
        self.priced_as(inputs, join, Method { is_flipped, ..Method::moving(moves.into()) })
    }

    fn priced_as(&self, inputs: [NodeId; 2], join: &Join, method: Method) -> Choice {
        let (moves, is_flipped) = (&method.moves, method.is_flipped);
        let (probe, lookup) = if is_flipped { (1, 0) } else { (0, 1) };
        let after = [0, 1].map(|side| self.after(inputs[side], &moves[side]));
        let rows = |node: NodeId| self.facts.estimates[node].rows;
        let place = &match (after[probe].clone(), &after[lookup]) {
            (Spread::Everywhere, other) => other.clone(),
            // The joined rows are as uneven as the larger side.
            (Spread::Sharded(own), Spread::Sharded(other)) if rows(inputs[lookup]) > rows(inputs[probe]) => {
                Spread::Sharded(Sharding { hottest: other.hottest, ..own })
            }
            (own, _) => own,
        };
        let lookup_keys = join.keys.iter().map(|(left, right)| if is_flipped { left } else { right });
        let values = self.facts.estimates[inputs[lookup]].groups(lookup_keys);
        let has_repeats = rows(inputs[lookup]) > 2.0 * values;
        let pairs = if has_repeats && join.kind.gives_right_columns() { rows(self.node) } else { 0.0 };
        // Prepared rows remember their places in a carried table, and are sorted by its key if they are sharded by it.
        let is_gather = self.facts.scoped.prepared(inputs[probe]).is_some()
            && moves[lookup] == Move::Stay
            && matches!(self.unrenamed(inputs[lookup]), Relation::Carried(_));
        let entries = rows(inputs[lookup]) / self.prices.lanes(&after[lookup]);
        let finding = if is_gather { cost::probe(1, 1.0) } else { cost::probe(join.keys.len(), entries) };
        // If the other side could be searched, and this one cannot, all pairs with equal keys are made for nothing.
        let shares = self.facts.searched[self.node];
        let equal_keys = rows(inputs[probe]) * rows(inputs[lookup]) / values;
        let is_unsearched = has_repeats && shares[lookup] > 2.0 * shares[probe];
        let pairs = pairs + if is_unsearched { equal_keys * (shares[lookup] - shares[probe]) } else { 0.0 };
        let mut cost = self.prices.work(place, rows(inputs[probe]) * finding + pairs * cost::PAIR);
        let mut amortised = 0.0;
        for side in [0, 1] {
            let (input, is_prepared) = (inputs[side], self.facts.scoped.prepared(inputs[side]).is_some());
            // The coordinator reads a prepared table from a copy that every worker has.
            let how = if is_prepared && moves[side] == Move::Coordinator { &Move::Broadcast } else { &moves[side] };
            let mut effort = match method.is_by_machine && side == lookup {
                true => self.prices.broadcasting_by_machine(self.load(input, side), self.spread(input)),
                false => self.prices.moving(self.load(input, side), self.spread(input), how, &after[side]),
            };
            let is_fixed = side == lookup && *how == Move::Broadcast && !is_prepared && self.is_masked(input, side);
            if side == lookup {
                let is_sorted = (how, self.facts.scoped.scopes[self.node]) == (&Move::Broadcast, Scope::Once)
                    && matches!(&side_keys(join)[side][..], [key] if self.is_sorted_by(input, key));
                let insert = if is_sorted { cost::SORTED_INSERT } else { cost::INSERT };
                let indexing = self.prices.work(&after[side], rows(input) * insert);
                effort += match self.unrenamed(input) {
                    _ if *how != Move::Stay => indexing,
                    // Each version inherits the index on its key.
                    Relation::Carried(_) => 0.0,
                    Relation::State(_) | Relation::NewestState(_) => indexing,
                    _ => indexing + cost::STAGE,
                };
            }
            if is_fixed {
                effort *= cost::MASKED;
            }
            let is_guessed = !is_prepared && !self.facts.is_counted;
            if *how == Move::Broadcast && self.facts.scoped.scopes[input] == Scope::EachVersion && is_guessed {
                effort *= self.prices.broadcast_risk();
            }
            // A prepared side is moved before the loop, and keeps its index.
            if is_prepared {
                effort = self.amortised(effort);
                amortised += effort;
            }
            cost += effort;
        }
        let left_width = self.facts.graph().width(inputs[0]);
        let keeps_lookup = join.kind == if is_flipped { JoinKind::Left } else { JoinKind::Right };
        let spread = match (place, &after[lookup]) {
            // A looked-up row without a match is placed by its own key. That need not equal the other columns that the
            // probing side's key is compared with.
            (Spread::Sharded(Sharding { hottest, .. }), Spread::Sharded(own)) if keeps_lookup => {
                let place = Spread::Sharded(Sharding { hottest: *hottest, ..own.clone() });
                joined_spread(&place, !is_flipped, left_width, join)
            }
            _ => joined_spread(place, is_flipped, left_width, join),
        };
        Choice { method, spread, cost, amortised }
    }

    /// Whether the input at position `side` is most of a prepared table, picked by conditions alone. Its columns are then
    /// fixed, so each version sends only a mask, and the index is built once.
    fn is_masked(&self, input: NodeId, side: usize) -> bool {
        let (graph, mut node) = (self.facts.graph(), input);
        let mut columns: Vec<usize> = self.facts.needs.inputs[self.node][side].iter().copied().collect();
        while self.facts.scoped.prepared(node).is_none() {
            node = match &graph.nodes[node].relation {
                Relation::Filter(input, _) => *input,
                Relation::Join(left, right, join)
                    if join.kind == JoinKind::Inner
                        && self.facts.estimates[*right].rows <= 1.0
                        && columns.iter().all(|column| *column < graph.width(*left)) =>
                {
                    *left
                }
                relation => {
                    let Some((input, picked)) = relation.as_renaming() else { return false };
                    columns.iter_mut().for_each(|column| *column = picked[*column]);
                    input
                }
            };
        }
        // The receivers keep the columns only if they fit in an eighth of their memory.
        let fits =
            8.0 * self.facts.estimates[node].rows * self.facts.row_bytes(self.node, side) < self.prices.table_bytes;
        self.facts.is_counted && fits && 2.0 * self.facts.estimates[input].rows > self.facts.estimates[node].rows
    }

    /// What a node is, apart from any picking of columns.
    fn unrenamed(&self, mut node: NodeId) -> &Relation {
        let nodes = &self.facts.graph().nodes;
        while let Some((input, _)) = nodes[node].relation.as_renaming() {
            node = input;
        }
        &nodes[node].relation
    }
}

/// The left's keys, and the right's.
pub(super) fn side_keys(join: &Join) -> [Vec<Expr>; 2] {
    let (left, right) = join.keys.iter().cloned().unzip();
    [left, right]
}

/// A joined row stays at the `place` of its left side, or of its right if `is_flipped`. The key holds for each side
/// that is never filled with NULLs.
pub(super) fn joined_spread(place: &Spread, is_flipped: bool, left_width: usize, join: &Join) -> Spread {
    let has_left = !join.kind.keeps_right_rows();
    let has_right = matches!(join.kind, JoinKind::Inner | JoinKind::Right);
    place.renamed(|part| {
        let partner = |(left, right): &(Expr, Expr)| match is_flipped {
            false => part.contains(left).then(|| right.clone()),
            true => part.contains(right).then(|| left.clone()),
        };
        let (own, partners) = (part.to_vec(), join.keys.iter().filter_map(partner).collect::<Vec<_>>());
        let (left, right) = if is_flipped { (partners, own) } else { (own, partners) };
        let right = right.into_iter().filter(|_| has_right).map(|expr| expr.renumbered(|column| column + left_width));
        left.into_iter().filter(|_| has_left).chain(right).collect()
    })
}
