//! Exchanges of the loop in two steps, so that a machine sends each group once, and is sent each row once.
//!
//! Where every lane has rows of most keys, a plain exchange grows with the number of lanes. In two steps, only what stays
//! on a machine does.

use baton_plan::{Aggregation, Expr, NodeId, Scope};

use super::{
    Choice, Method,
    choices::Chooser,
    cost::{self, Load},
    spread::{Move, Spread},
};

impl Chooser<'_> {
    /// The `plain` way of a partial aggregate, but the lanes of each machine first merge their groups.
    pub(super) fn combining(&self, input: NodeId, aggregation: &Aggregation, plain: &Choice) -> Option<Choice> {
        let (prices, how @ Move::Hash(_)) = (self.prices, &plain.method.moves[0]) else { return None };
        let (from, lanes) = (self.spread(input), prices.lanes(&Spread::Scattered));
        (self.may_go_by_machine() && prices.machines() < lanes).then_some(())?;
        let (partials, groups) = (self.partial_groups(input, aggregation), self.facts.estimates[self.node].rows);
        // A group is missing on a machine only if it is in each lane. Uneven keys leave fewer than this.
        let missing = libm::pow(1.0 - (partials.rows / groups / lanes).min(1.0), lanes / prices.machines());
        let combined = Load { rows: partials.rows.min(groups * prices.machines() * (1.0 - missing)), ..partials };
        let finishing = |load: Load, from: &Spread| {
            prices.moving(load, from, how, &plain.spread)
                + self.aggregating(&aggregation.keys, &plain.spread, load.rows, groups)
        };
        let cost = self.aggregating(&aggregation.keys, from, self.load(input, 0).rows, partials.rows)
            + prices.combining(partials, from)
            + self.aggregating(&aggregation.keys, &Spread::Scattered, partials.rows, combined.rows)
            + finishing(combined, &Spread::Scattered);
        Some(Choice::new(Method { is_by_machine: true, ..plain.method.clone() }, plain.spread.clone(), cost))
    }

    /// Whether a broadcast of these rows can go to one worker on each machine, which passes it on to the others.
    pub(super) fn may_broadcast_by_machine(&self, input: NodeId) -> bool {
        self.may_go_by_machine()
            && self.prices.machines() < self.prices.workers
            && *self.spread(input) != Spread::Everywhere
            && self.facts.scoped.prepared(input).is_none()
    }

    /// Taking so many `rows` to so many `groups`, by these `keys`.
    pub(super) fn aggregating(&self, keys: &[Expr], spread: &Spread, rows: f64, groups: f64) -> f64 {
        let probe = cost::probe(keys.len(), groups / self.prices.lanes(spread));
        self.prices.work(spread, rows * probe + groups * cost::INSERT)
    }

    fn may_go_by_machine(&self) -> bool {
        self.prices.may_go_by_machine && self.facts.scoped.scopes[self.node] == Scope::EachVersion
    }
}
