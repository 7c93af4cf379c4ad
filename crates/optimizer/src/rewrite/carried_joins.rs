//! Has a join find rows of a carried table by the index on its key, which lasts from version to version.
//!
//! Any other join must index the table anew, or read all of it, to find a few rows. That is so if it names the key's columns in another
//! order, if it has further keys, and if a filter has been pushed below it.

use baton_plan::{Expr, Graph, Join, JoinKind, NodeId, Relation, Sizing, Strategy, both, columns_of};
use datafusion_expr::Operator;

use super::{builder::binary, rebuild_sized};
use crate::analysis::Facts;

/// To test a condition after the join, the table must have at least so many rows for each one that is looked up.
const LEAST_RATIO: f64 = 2.0;

/// How one side of a join is a carried table.
struct Lookup {
    side: usize,
    /// For each column of the table's key, the join's key that is this column.
    keys: Vec<usize>,
    /// Whether its filter and the join's other keys become a condition of the join.
    tests_later: bool,
}

/// Nothing that it moves can fail, so no error is lost or added.
pub(crate) fn look_up_carried_rows(facts: Facts, sizing: Sizing) -> Facts {
    let is_forced = matches!(sizing.strategy, Strategy::Random(seed) if seed % 2 == 1);
    let lookups = Vec::from_iter((0..facts.graph().nodes.len()).map(|node| lookup(&facts, node, is_forced)));
    if sizing.tracks_errors || lookups.iter().all(Option::is_none) {
        return facts;
    }
    rebuild_sized(facts, "carried", |graph, old, mut node| {
        if let (Some(lookup), Relation::Join(left, right, join)) = (&lookups[old], &mut node.relation) {
            lookup.apply(graph, [left, right], join);
        }
        graph.add(node)
    })
}

impl Lookup {
    fn apply(&self, graph: &Graph, inputs: [&mut NodeId; 2], join: &mut Join) {
        let (all, width) = (std::mem::take(&mut join.keys), graph.width(*inputs[0]));
        let others = (0..all.len()).filter(|at| !self.keys.contains(at)).map(|at| all[at].clone());
        join.keys = self.keys.iter().map(|&at| all[at].clone()).collect();
        if !self.tests_later {
            return join.keys.extend(others);
        }
        let of_pair = |value: &Expr, side: usize| value.renumbered(|column| column + side * width);
        let mut tests = Vec::from_iter(others.map(|(left, right)| binary(Operator::Eq, &left, &of_pair(&right, 1))));
        if let Relation::Filter(table, condition) = &graph.nodes[*inputs[self.side]].relation {
            tests.push(of_pair(condition, self.side));
            *inputs[self.side] = *table;
        }
        join.condition = tests.into_iter().chain(join.condition.take()).reduce(both);
    }
}

/// `None` unless the `node` is a join that would gain.
fn lookup(facts: &Facts, node: NodeId, is_forced: bool) -> Option<Lookup> {
    let graph = facts.graph();
    let Relation::Join(left, right, join) = &graph.nodes[node].relation else { return None };
    let (inputs, rows) = ([*left, *right], |node: NodeId| facts.estimates[node].rows);
    let of_side = |side: usize| {
        let (table, filter) = match &graph.nodes[inputs[side]].relation {
            Relation::Filter(table, condition) => (*table, Some(condition)),
            _ => (inputs[side], None),
        };
        let Relation::Carried(carried) = graph.nodes[table].relation else { return None };
        let position =
            |&column| join.keys.iter().position(|(left, right)| [left, right][side].as_column() == Some(column));
        let keys: Vec<usize> = graph.carried[carried].key.iter().map(position).collect::<Option<_>>()?;

        let drops_unmatched = match join.kind {
            JoinKind::Inner => true,
            JoinKind::Right => side == 0,
            JoinKind::Left | JoinKind::Semi | JoinKind::Anti => side == 1,
            JoinKind::Full | JoinKind::Mark => false,
        };
        // `=` is the equality of keys for these.
        let is_plain = |value: &Expr| !value.can_fail() && value.groups_exactly() && !value.data_type.is_nested();
        let others = || (0..join.keys.len()).filter(|at| !keys.contains(at)).map(|at| &join.keys[at]);
        let tests_later = drops_unmatched
            && (filter.is_some() || others().next().is_some())
            && others().all(|(left, right)| !join.nulls_match && is_plain(left) && is_plain(right))
            && filter.is_none_or(|it| !it.can_fail() && !columns_of([it]).is_empty())
            && !join.condition.as_ref().is_some_and(Expr::can_fail)
            && (is_forced || rows(inputs[1 - side]) * LEAST_RATIO <= rows(table));
        (tests_later || !keys.is_sorted()).then_some(Lookup { side, keys, tests_later })
    };
    of_side(1).or_else(|| of_side(0))
}
