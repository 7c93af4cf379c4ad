//! Ranks first, and joins after.
//!
//! A review queue is the first few rows of a ranking, and its rows have often been through a large join that has no
//! say in their order. So only the **top-k candidates** are joined: in each partition, the first rows of what goes into
//! the join, twice as many as the queue takes. If the other side is an aggregate, only their groups of it are computed.
//!
//! The join may drop rows. A partition that is left with too few is **short**, and goes through a second copy of the
//! join with all its rows. That copy is idle while no partition is short.
//!
//! Any first rows of a partition will do as its candidates. So in a wide run each lane sends only its **share** of them,
//! and the candidates end where some lane's rows may be missing. See journal/top-k-by-shares.md.

mod path;
mod totals;

use arrow::datatypes::DataType;
use baton_plan::{AggregateFunction, Expr, JoinKind, Node, NodeId, Relation, Sizing, Strategy, Window, WindowFunction};
use datafusion_expr::Operator;

use self::path::{Path, Step};
use super::{
    builder::{Builder, aggregate, binary, count, integer, numbering},
    rebuild_sized,
};
use crate::analysis::Facts;

/// Joins only the top-k candidates wherever that may pay, which the cost model then decides; or, to test it, wherever it can be done. No error is
/// lost or added, so this rewrite may go by the size of the worker group.
pub(crate) fn push_down_top_k(facts: Facts, sizing: Sizing) -> Facts {
    let is_forced = matches!(sizing.strategy, Strategy::Random(seed) if seed % 4 >= 2);
    let paths = Path::all(&facts, sizing, is_forced);
    if paths.iter().all(Option::is_none) {
        return facts;
    }
    rebuild_sized(facts, "top-k", |graph, old, mut node| {
        if let Some(path) = &paths[old] {
            let input = node.relation.inputs()[0];
            *node.relation.inputs_mut()[0] = Builder { graph, owner: &node }.enough_rows(input, path);
        }
        graph.add(node)
    })
}

impl Builder<'_> {
    /// Rows of `end`, where the path ends, among which are the first of each partition.
    fn enough_rows(&mut self, end: NodeId, path: &Path) -> NodeId {
        let (mut base, mut steps) = (end, Vec::new());
        for step in &path.steps {
            steps.insert(0, (self.graph.nodes[base].clone(), step));
            base = self.graph.nodes[base].relation.inputs()[step.side];
        }

        let placed = self.top_k_candidates(base, path);
        let top_k_candidates = self.add(Relation::Project(placed, self.graph.columns(base)), self.fields(base));
        let survivors = self.follow(top_k_candidates, &steps, Self::for_keys_of);
        // A partition with fewer top-k candidates, of which none has the last place, has no other rows.
        let place = path.lane_share.map(|_| self.graph.column(placed, self.graph.width(base)));
        let were_cut = self.partitions_with(placed, &path.partition_by, place, path.top_k_candidates);
        let are_full = self.partitions_with(survivors, &path.partition_by_at_end, None, path.limit);
        let partition = self.graph.columns(were_cut)[..path.partition_by.len()].to_vec();
        let short = self.among(JoinKind::Anti, were_cut, &partition, are_full);

        let of_others = self.among(JoinKind::Anti, survivors, &path.partition_by_at_end, short);
        let of_short = self.among(JoinKind::Semi, base, &path.partition_by, short);
        let of_short = self.follow(of_short, &steps, |builder, join, step| builder.only_if_any(short, join, step));
        // The second copy is laid out for many rows, but what follows it must not be, as it nearly always has none.
        let of_short = self.filter(of_short, Expr::literal(true.into()).with_share(0.0));
        self.add(Relation::Union(vec![of_others, of_short]), self.fields(end))
    }

    /// Each is followed by its place. `rank` parts no peers, so any row that is left out comes after all that are not.
    fn top_k_candidates(&mut self, base: NodeId, path: &Path) -> NodeId {
        let shape = Window {
            partition_by: path.partition_by.clone(),
            order_by: path.order_by.clone(),
            tie_breakers: Vec::new(),
            pruned: None,
            domain: vec![],
            is_of_groups: false,
            implied_keys: 0,
            lane_share: path.lane_share,
            calls: Vec::new(),
        };
        let mut ranked = base;
        let place = self.window(&mut ranked, shape, vec![("early_place".into(), numbering(WindowFunction::Rank))]);
        self.filter(ranked, binary(Operator::LtEq, &place[0], &integer(path.top_k_candidates as i64)))
    }

    /// Copies the steps, for these rows. `narrow` gives a join another other side.
    fn follow(
        &mut self,
        mut rows: NodeId,
        steps: &[(Node, &Step)],
        narrow: impl Fn(&mut Self, &Relation, &Step) -> NodeId,
    ) -> NodeId {
        for (node, step) in steps {
            let mut node = node.clone();
            *node.relation.inputs_mut()[step.side] = rows;
            if step.totals.is_some() {
                *node.relation.inputs_mut()[1 - step.side] = narrow(self, &node.relation, step);
            }
            rows = self.graph.add(node);
        }
        rows
    }

    /// The partitions that have at least so many rows, or a `place` that is so late. They are the first columns.
    fn partitions_with(
        &mut self,
        mut rows: NodeId,
        partition_by: &[Expr],
        place: Option<Expr>,
        least: usize,
    ) -> NodeId {
        let keys = self.append(&mut rows, partition_by.iter().map(|key| ("partition".into(), key.clone())).collect());
        let last_place = place.map(|it| ("last_place".into(), aggregate(AggregateFunction::MAX, it, &DataType::Int64)));
        let sizes = self.aggregate(rows, &keys, [("rows".into(), count())].into_iter().chain(last_place).collect());
        let is_enough = |size: &Expr| binary(Operator::GtEq, size, &integer(least as i64));
        let either =
            self.graph.columns(sizes)[keys.len()..].iter().map(is_enough).reduce(|a, b| binary(Operator::Or, &a, &b));
        self.filter(sizes, either.expect("the rows are counted"))
    }

    /// The rows for which some row of `table` begins with `keys`; or, as an anti join, for which none does.
    fn among(&mut self, kind: JoinKind, rows: NodeId, keys: &[Expr], table: NodeId) -> NodeId {
        let keys = keys.iter().cloned().zip(self.graph.columns(table)).collect();
        let join =
            baton_plan::Join { kind, keys, nulls_match: true, condition: None, is_subquery: false, domain: vec![] };
        self.add(Relation::Join(rows, table, join), self.fields(rows))
    }
}
