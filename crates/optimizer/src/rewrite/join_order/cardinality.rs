//! How many rows each set of a join graph's tables gives, and what one join costs.
//!
//! The rows of a set do not depend on the order in which it is joined, so that all orders are judged alike.

use std::{cmp::Ordering, collections::BTreeMap, ops::Add};

use baton_plan::{Expr, JoinKind};

use super::{
    Tables, Tree,
    join_graph::{Attachment, Condition, Connected, JoinGraph},
    members,
};
use crate::{
    analysis::{Estimate, FLAGGED, KeyValues, SELECTIVITY},
    layout::cost,
};

/// A row that comes out of a join, whose columns are gathered when a later operator reads them.
const OUTPUT_ROW: f64 = 4.0;
/// The share that is assumed to pass a condition of the loop where [`Model::is_costly_if_mild`].
const MILD: f64 = 0.5;
/// A join is not taken out of the loop if it would give so many times the rows of its largest table.
const MOST_PREPARED_GROWTH: f64 = 2.0;
/// Keeps products of many tables finite.
const MOST_ROWS: f64 = 1e30;

/// The price of some joins. A join without a key is avoided at any cost, because a wrong estimate is ruinous there.
#[derive(Clone, Copy, Default)]
pub(super) struct Price {
    pub cross_joins: u32,
    pub cost: f64,
}

impl Price {
    pub fn compare(&self, other: &Self) -> Ordering {
        self.cross_joins.cmp(&other.cross_joins).then(self.cost.total_cmp(&other.cost))
    }
}

impl Add for Price {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { cross_joins: self.cross_joins + other.cross_joins, cost: self.cost + other.cost }
    }
}

/// Some tables, once they are joined.
#[derive(Clone, Copy)]
pub(super) struct Joined {
    pub tables: Tables,
    pub rows: f64,
    pub varies: bool,
    /// The cost of looking one row up among them.
    probe: f64,
}

/// All equalities between two tables, or two sets of them.
struct Edge {
    sides: [Tables; 2],
    /// Positions in [`JoinGraph::equalities`].
    keys: Vec<(usize, KeyValues)>,
    rows: [f64; 2],
}

pub(super) struct Model<'a> {
    pub joins: &'a JoinGraph,
    iterations: f64,
    table_rows: Vec<f64>,
    /// By how much each table multiplies the rows, before any equality or condition.
    factors: Vec<f64>,
    /// Those with the most keys first, since these know best how their keys are correlated.
    edges: Vec<Edge>,
    /// The share of the rows that pass each condition.
    shares: Vec<f64>,
}

impl<'a> Model<'a> {
    pub fn new(joins: &'a JoinGraph, estimates: &[Estimate], iterations: u64) -> Self {
        let all = Estimate::side_by_side(joins.tables.iter().map(|table| &estimates[table.node]));
        let table_rows: Vec<f64> = joins.tables.iter().map(|table| estimates[table.node].rows).collect();
        let largest = |tables: Tables| members(tables).map(|table| table_rows[table]).fold(1.0, f64::max);

        let mut by_sides = BTreeMap::<[Tables; 2], Vec<_>>::new();
        for (position, equality) in joins.equalities.iter().enumerate() {
            let mut operands = equality.operands.map(|operand| &joins.operands[operand]);
            operands.sort_by_key(|operand| operand.tables);
            let values = KeyValues::of((&all, &operands[0].value), (&all, &operands[1].value));
            by_sides.entry(operands.map(|operand| operand.tables)).or_default().push((position, values));
        }
        let edges = by_sides.into_iter().map(|(sides, keys)| Edge { sides, keys, rows: sides.map(largest) });
        let mut edges = Vec::from_iter(edges);
        edges.sort_by(|a, b| b.keys.len().cmp(&a.keys.len()).then(a.keys[0].1.shared.total_cmp(&b.keys[0].1.shared)));

        let attached = |Attachment { join, needs, .. }: &Attachment, rows: f64| {
            let keys = join.keys.iter().map(|(left, right)| KeyValues::of((&all, left), (&all, right)));
            let values = KeyValues::together(keys, [largest(*needs), rows]);
            let matched = (all.groups(join.keys.iter().map(|key| &key.1)).min(rows) / values).min(1.0);
            match join.kind {
                JoinKind::Left => (rows / values).max(1.0),
                JoinKind::Semi => matched,
                JoinKind::Anti => (1.0 - matched).max(0.5),
                _ => 1.0,
            }
        };
        let factors = joins.tables.iter().zip(&table_rows);
        let factors = factors.map(|(table, rows)| table.attachment.as_ref().map_or(*rows, |it| attached(it, *rows)));
        let share = |condition: &Condition| {
            let is_in_loop = condition.varies || members(condition.needs).any(|table| joins.tables[table].varies);
            match is_in_loop {
                true if Self::is_costly_if_mild(joins, &table_rows, condition) => MILD,
                true => FLAGGED,
                false => all.share(&condition.test).unwrap_or(SELECTIVITY),
            }
        };
        let (factors, shares) = (factors.collect(), joins.conditions.iter().map(share).collect());
        Self { joins, iterations: iterations.max(1) as f64, table_rows, factors, edges, shares }
    }

    /// Whether a cheap condition of the loop picks rows of a large fixed table, which is joined with a far larger one.
    ///
    /// Nothing tells how many rows pass it. If few do, little is lost by joining the two tables before the loop, because
    /// an iteration then skips the rows that are settled. If most do, a join inside the loop is ruinous. So it is priced
    /// as if many passed.
    fn is_costly_if_mild(joins: &JoinGraph, table_rows: &[f64], condition: &Condition) -> bool {
        let largest_fixed = |tables: Tables| {
            members(tables).filter(|at| !joins.tables[*at].varies).map(|at| table_rows[at]).fold(0.0, f64::max)
        };
        let (tested, largest) = (largest_fixed(condition.needs), largest_fixed(joins.all_tables()));
        let reads_one_row = members(condition.needs).all(|at| !joins.tables[at].varies || table_rows[at] <= 1.0);
        condition.test.effort() < Expr::CALL_EFFORT
            && reads_one_row
            && (cost::FEW_ROWS..largest / 2.0).contains(&tested)
    }

    /// With every condition that can be tested by then, but for those that wait for the loop.
    pub fn joined(&self, tables: Tables) -> Joined {
        let varies = members(tables).any(|table| self.joins.tables[table].varies);
        self.joined_with(tables, varies, |condition| condition.needs & !tables == 0 && (varies || !condition.varies))
    }

    fn joined_with(&self, tables: Tables, varies: bool, is_tested: impl Fn(&Condition) -> bool) -> Joined {
        let rows = if self.attachment(tables).is_some() {
            self.table_rows[tables.trailing_zeros() as usize]
        } else {
            let mut connected = Connected::none(self.joins);
            let edges = self.edges.iter().filter(|edge| (edge.sides[0] | edge.sides[1]) & !tables == 0);
            let mut divisors = edges.map(|edge| {
                let new = edge.keys.iter().filter(|key| connected.connect(&self.joins.equalities[key.0]));
                KeyValues::together(Vec::from_iter(new.map(|key| key.1)).into_iter(), edge.rows)
            });
            // Multiplying and dividing in turns keeps the product within the range of a float.
            let mut rows = 1.0;
            for table in members(tables) {
                rows *= self.factors[table];
                while rows > MOST_ROWS
                    && let Some(divisor) = divisors.next()
                {
                    rows /= divisor;
                }
                rows = rows.min(MOST_ROWS);
            }
            let tested = self.joins.conditions.iter().zip(&self.shares).filter(|(condition, _)| is_tested(condition));
            divisors.fold(rows, |rows, divisor| rows / divisor) * tested.map(|(_, share)| share).product::<f64>()
        };
        Joined { tables, rows: rows.max(1.0), varies, probe: cost::probe(1, rows.max(1.0)) }
    }

    /// How the table is attached, if `tables` is one such table by itself.
    pub fn attachment(&self, tables: Tables) -> Option<&'a Attachment> {
        self.joins.tables[tables.trailing_zeros() as usize].attachment.as_ref().filter(|_| tables.is_power_of_two())
    }

    /// The price of looking the rows of `probing` up in `indexed`, if those may be joined.
    pub fn join(&self, probing: &Joined, indexed: &Joined, result: &Joined) -> Option<Price> {
        let has_keys = match (self.attachment(probing.tables), self.attachment(indexed.tables)) {
            (Some(_), _) => return None,
            (None, Some(attachment)) => (attachment.needs & !probing.tables == 0).then_some(true)?,
            (None, None) => self.edges.iter().any(|Edge { sides: [a, b], .. }| {
                let (left, right) = (probing.tables, indexed.tables);
                (a & !left == 0 && b & !right == 0) || (a & !right == 0 && b & !left == 0)
            }),
        };
        Some(self.priced(probing, indexed, result, has_keys))
    }

    fn priced(&self, probing: &Joined, indexed: &Joined, result: &Joined, has_keys: bool) -> Price {
        let cost = |probing: &Joined, indexed: &Joined| {
            let finding =
                if has_keys { indexed.probe } else { indexed.rows.min(cost::PAIR) * indexed.rows * cost::STEP };
            let output = if result.rows > 2.0 * probing.rows { cost::PAIR } else { OUTPUT_ROW };
            (probing.rows * finding + result.rows * output) * self.times(result)
                + indexed.rows * (cost::INSERT + cost::SENT_ROW) * self.times(indexed)
        };
        // The layout may let the sides change places.
        let may_flip = self.attachment(indexed.tables).is_none_or(|it| it.join.kind.flipped().is_some());
        let cost = cost(probing, indexed).min(if may_flip { cost(indexed, probing) } else { f64::INFINITY });
        Price { cross_joins: u32::from(!has_keys), cost }
    }

    /// How often the rows are made.
    pub fn times(&self, rows: &Joined) -> f64 {
        if rows.varies { self.iterations } else { 1.0 }
    }

    /// Whether the gain of `tree` over the written order is more than a guess. No statistics tell the size of what the
    /// loop makes. So joins with that are reordered only to take some out of the loop, or if it is one large table that
    /// is looked up in fixed ones.
    pub fn can_judge(&self, tree: &Tree) -> bool {
        let tables = || members(self.joins.all_tables());
        let varying = tables().filter(|table| self.joins.tables[*table].varies).fold(0, |all, table| all | 1 << table);
        let largest = tables().max_by(|a, b| self.table_rows[*a].total_cmp(&self.table_rows[*b])).unwrap_or(0);
        let has_no_guess = varying & !(1 << largest) == 0 && self.joins.conditions.iter().all(|it| !it.varies);
        let written_in_loop = self.joins.written.iter().filter(|join| join.varies).count();
        (has_no_guess || tree.joins_in_loop(varying).1 < written_in_loop)
            && (varying == 0 || self.safely_prepared(tree, varying).is_some())
    }

    /// The tables of `tree`, unless it takes a join out of the loop whose rows might not fit in memory. That is one that
    /// multiplies its rows, or one on a key that is also joined with a `varying` table. As written, such a join sees only
    /// the values that the loop asks for, and one of the others may be in half the rows of both sides.
    fn safely_prepared(&self, tree: &Tree, varying: Tables) -> Option<Tables> {
        let [left, right] = match tree {
            Tree::Table(table) => return Some(1 << table),
            Tree::Join(sides) => [self.safely_prepared(&sides[0], varying)?, self.safely_prepared(&sides[1], varying)?],
        };
        let (tables, JoinGraph { written, operands, .. }) = (left | right, self.joins);
        if tables & varying != 0 || written.iter().any(|join| !join.varies && join.sides[0] | join.sides[1] == tables) {
            return Some(tables);
        }
        let is_in = |class, side: Tables| operands.iter().any(|it| it.class == class && it.tables & side != 0);
        let is_guarded = operands.iter().any(|key| [left, right, varying].iter().all(|side| is_in(key.class, *side)));
        let largest = members(tables).map(|table| self.table_rows[table]).fold(1.0, f64::max);
        let multiplies = self.joined_with(tables, false, |_| false).rows > MOST_PREPARED_GROWTH * largest;
        (!is_guarded && !multiplies).then_some(tables)
    }

    pub fn price_as_written(&self) -> Price {
        let joined = |tables: Tables, varies: bool| {
            self.joined_with(tables, varies, |it| it.written_after & !tables == 0 && (varies || !it.varies))
        };
        let prices = self.joins.written.iter().map(|join| {
            let [left, right] = [0, 1].map(|side| joined(join.sides[side], join.varying_sides[side]));
            self.priced(&left, &right, &joined(left.tables | right.tables, join.varies), join.has_keys)
        });
        prices.fold(Price::default(), Price::add)
    }
}
