//! Finds the way down from a ranking to the rows that already say in what order it will put them.

use baton_plan::{Expr, JoinKind, Limit, NodeId, Relation, Scope, Sizing, SortKey, Strategy, columns_of, try_inline};

use super::totals::Totals;
use crate::analysis::Facts;

/// A smaller table is joined in less time than the further stages take. See journal/top-k-pushdown.md.
const LEAST_JOINED_ROWS: f64 = 20_000.0;
/// Every lane sends its own top-k candidates. If those are a larger part of its rows, the rewrite is not worth pricing.
const LEAST_ROWS_PER_TOP_K_CANDIDATE: f64 = 2.0;
/// Besides twice the limit, as chance alone would often leave a very short queue short.
const SPARE_TOP_K_CANDIDATES: usize = 10;
/// Where the first rows crowd on a few workers, the versions that are under way each do the whole join before the lanes
/// give their shares up. That is risked only for a share of at most this part of the candidates, and for so many iterations.
const SHARE_PART: usize = 4;
const LEAST_SHARING_ITERATIONS: u64 = 16;

/// Nodes between a **base** and a ranking. Each row that comes out of them stems from one row of the base, and has its
/// partition and the first values of its order. None can fail, so no error is lost with a row that is left out.
#[derive(Clone)]
pub(super) struct Path {
    /// From the ranking's input downwards.
    pub steps: Vec<Step>,
    /// Over the columns of the base.
    pub partition_by: Vec<Expr>,
    /// Likewise. It may be only the first part of the ranking's order.
    pub order_by: Vec<SortKey>,
    /// Over those of the ranking's input.
    pub partition_by_at_end: Vec<Expr>,
    /// How many rows of each partition the ranking needs.
    pub limit: usize,
    /// How many are tried first.
    pub top_k_candidates: usize,
    /// How many of those a lane sends, if not all.
    pub lane_share: Option<usize>,
}

/// One node of a path.
#[derive(Clone)]
pub(super) struct Step {
    /// Which of its inputs the path comes from.
    pub side: usize,
    /// For a join with an aggregate that nothing else reads.
    pub totals: Option<Totals>,
}

impl Path {
    /// For each ranking, the longest path that begins with a join which may be worth avoiding.
    pub fn all(facts: &Facts, sizing: Sizing, is_forced: bool) -> Vec<Option<Self>> {
        let readers = facts.graph().reader_counts();
        (0..readers.len()).map(|ranking| Self::to(ranking, facts, &readers, sizing, is_forced)).collect()
    }

    fn to(ranking: NodeId, facts: &Facts, readers: &[usize], sizing: Sizing, is_forced: bool) -> Option<Self> {
        let graph = facts.graph();
        let relation = &graph.nodes[ranking].relation;
        let (Limit::Rows(limit), Scope::EachVersion) = (facts.limits[ranking]?, facts.scoped.scopes[ranking]) else {
            return None;
        };
        let (mut node, partition_by, order_by) = match relation {
            Relation::Window(input, window) => (*input, window.partition_by.clone(), window.order_by.clone()),
            Relation::Top(input, top) => (*input, Vec::new(), top.order_by.clone()),
            _ => return None,
        };
        if !partition_by.iter().all(Expr::groups_exactly) || relation.exprs().into_iter().any(Expr::can_fail) {
            return None;
        }
        // To test it, partitions had better be short often.
        let spare = if is_forced { 1 } else { limit.checked_add(SPARE_TOP_K_CANDIDATES)? };
        let top_k_candidates = i32::try_from(limit.checked_add(spare)?).ok()? as usize;
        let partition_by_at_end = partition_by.clone();
        let lane_share = match sizing.strategy {
            Strategy::Random(seed) if is_forced => (seed % 4 == 3).then_some(limit.div_ceil(4 - seed as usize / 4 % 4)),
            _ => lane_share(top_k_candidates, sizing.workers).filter(|_| graph.iterations >= LEAST_SHARING_ITERATIONS),
        };
        let mut path = Self {
            steps: Vec::new(),
            partition_by,
            order_by,
            partition_by_at_end,
            limit,
            top_k_candidates,
            lane_share,
        };

        let mut best = None;
        while is_private(facts, readers, node) && !graph.nodes[node].can_fail() {
            let Some(side) = path.descend(facts, node) else { break };
            path.steps.push(Step { side, totals: Totals::joined_by(node, side, facts, readers) });
            let inputs = graph.nodes[node].relation.inputs();
            if inputs.len() == 2 && (is_forced || path.may_pay(facts, sizing, inputs[side], inputs[1 - side])) {
                best = Some(path.clone());
            }
            node = inputs[side];
        }
        best
    }

    /// Puts the partition and the order in terms of one input of `node`, if it can, and says which.
    fn descend(&mut self, facts: &Facts, node: NodeId) -> Option<usize> {
        let graph = facts.graph();
        let (left, kind) = match &graph.nodes[node].relation {
            Relation::Filter(..) => return Some(0),
            Relation::Project(_, exprs) => {
                for key in self.keys() {
                    *key = try_inline(key, exprs)?;
                }
                return Some(0);
            }
            Relation::Join(left, _, join) => (*left, join.kind),
            _ => return None,
        };
        let width = graph.width(left);
        let side = usize::from(*columns_of(self.order_by.iter().map(|key| &key.value).take(1)).first()? >= width);
        let is_of_side = |value: &Expr| columns_of([value]).iter().all(|column| usize::from(*column >= width) == side);
        let is_never_null = match kind {
            JoinKind::Inner => true,
            JoinKind::Left | JoinKind::Semi | JoinKind::Anti | JoinKind::Mark => side == 0,
            JoinKind::Right => side == 1,
            JoinKind::Full => false,
        };
        self.order_by.truncate(self.order_by.iter().take_while(|key| is_of_side(&key.value)).count());
        if !is_never_null || self.order_by.is_empty() || !self.partition_by.iter().all(is_of_side) {
            return None;
        }
        self.keys().for_each(|key| *key = key.renumbered(|column| column - side * width));
        Some(side)
    }

    fn keys(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.partition_by.iter_mut().chain(self.order_by.iter_mut().map(|key| &mut key.value))
    }

    fn may_pay(&self, facts: &Facts, sizing: Sizing, base: NodeId, joined: NodeId) -> bool {
        let (base, top_k_candidates) = (&facts.estimates[base], self.top_k_candidates as f64);
        // Peers are top-k candidates together, so there must not be crowds of them.
        let places = base.groups(self.partition_by.iter().chain(self.order_by.iter().map(|key| &key.value)));
        let lanes = (sizing.workers * sizing.threads) as f64;
        let sent = self.lane_share.unwrap_or(self.top_k_candidates) as f64;
        facts.estimates[joined].rows >= LEAST_JOINED_ROWS
            && base.rows / lanes >= base.groups(&self.partition_by) * sent * LEAST_ROWS_PER_TOP_K_CANDIDATE
            && base.rows <= places * top_k_candidates
    }
}

/// More of a partition's candidates than a worker has by chance, if that is few. Its lanes may divide its rows in any way.
fn lane_share(top_k_candidates: usize, workers: usize) -> Option<usize> {
    let mean = top_k_candidates as f64 / workers.max(1) as f64;
    // Rows that rank alike often lie together, as those of one large provider do.
    let spare = (top_k_candidates / 10).max(4);
    Some((mean + 4.0 * mean.sqrt()).ceil() as usize + spare).filter(|share| share * SHARE_PART <= top_k_candidates)
}

/// Whether a node is computed in each version for just one reader, which may then ask for less of it.
pub(super) fn is_private(facts: &Facts, readers: &[usize], node: NodeId) -> bool {
    readers[node] == 1 && facts.scoped.prepared(node).is_none()
}
