//! Semi-join reduction: the keys of a join's small side thin out the other side before that is grouped or indexed.
//!
//! A correlated subquery such as `(SELECT avg(units) FROM lines WHERE part = p.id)` is computed for every part, though
//! the outer query may ask about a few. And the subquery of an `EXISTS` is always the side that is indexed, however large.
//! Both get a semi join with the rows that will ask. The rows that this drops could have matched nothing.

use baton_plan::{Expr, Graph, Join, JoinKind, Node, NodeId, Relation, columns_of, try_inline};

use super::{descent::descend, rebuild, scopes::varying_nodes};
use crate::analysis::{Estimate, Fallibility, estimate_unscoped};

/// The rows to be thinned out must be so many times those that ask, which are indexed and sent for it.
const LEAST_SIZE_RATIO: f64 = 4.0;
/// And no more than this share of them may be expected to stay.
const MOST_KEPT_SHARE: f64 = 0.35;

/// The values of a join's keys, in the rows of some node.
#[derive(Clone)]
struct Keyed {
    node: NodeId,
    keys: Vec<Expr>,
}

struct Reduction {
    /// The way down from the join to the rows that are thinned out: each node, and the position of its input.
    path: Vec<(NodeId, usize)>,
    thinned: Keyed,
    asking: Keyed,
}

/// Adds the semi joins that pay, to the work before the loop.
pub(crate) fn reduce_by_semi_joins(graph: Graph) -> Graph {
    let varies = varying_nodes(&graph);
    let is_fixed_join = |id: NodeId, node: &Node| !varies[id] && matches!(node.relation, Relation::Join(..));
    if !graph.nodes.iter().enumerate().any(|(id, node)| is_fixed_join(id, node)) {
        return graph;
    }
    let (graph, estimates) = estimate_unscoped(graph, &varies);
    let finder =
        Finder { errors: Fallibility::of(&graph.nodes), readers: graph.reader_counts(), graph: &graph, estimates };
    let reductions: Vec<Option<Reduction>> = (0..varies.len())
        .map(|id| [1, 0].into_iter().filter(|_| !varies[id]).find_map(|side| finder.reduction(id, side)))
        .collect();
    let mut moved = Vec::new();
    rebuild(graph, |graph, old, node| {
        moved.push(graph.add(node));
        if let Some(reduction) = &reductions[old] {
            moved[old] = reduction.apply(graph, &moved);
        }
        moved[old]
    })
}

impl Reduction {
    /// Adds the semi join, and a copy of each node from there up to the join.
    fn apply(&self, graph: &mut Graph, moved: &[NodeId]) -> NodeId {
        let (owner, thinned) = (graph.nodes[moved[self.path[0].0]].clone(), moved[self.thinned.node]);
        let nulls_match = matches!(&owner.relation, Relation::Join(_, _, join) if join.nulls_match);
        let keys = self.thinned.keys.iter().cloned().zip(self.asking.keys.iter().cloned()).collect();
        let join =
            Join { kind: JoinKind::Semi, keys, nulls_match, condition: None, is_subquery: false, domain: vec![] };
        let relation = Relation::Join(thinned, moved[self.asking.node], join);
        let semi_join = graph.add(Node { relation, schema: graph.nodes[thinned].schema.clone(), ..owner });
        self.path.iter().rev().fold(semi_join, |below, &(passed, side)| {
            let mut copy = graph.nodes[moved[passed]].clone();
            *copy.relation.inputs_mut()[side] = below;
            graph.add(copy)
        })
    }
}

struct Finder<'a> {
    graph: &'a Graph,
    estimates: Vec<Estimate>,
    errors: Vec<Fallibility>,
    readers: Vec<usize>,
}

impl Finder<'_> {
    /// The best way to thin out the input of `node` at position `side`, if it is a join and one pays.
    fn reduction(&self, node: NodeId, side: usize) -> Option<Reduction> {
        let Relation::Join(left, right, join) = &self.graph.nodes[node].relation else { return None };
        let drops_unmatched =
            [matches!(join.kind, JoinKind::Inner | JoinKind::Right | JoinKind::Semi), !join.kind.keeps_right_rows()];
        if !drops_unmatched[side] || !Fallibility::has_sound_keys(&self.errors, [*left, *right], join) {
            return None;
        }
        // Each key by itself may come from a smaller table than all of them together.
        let all = Vec::from_iter(&join.keys);
        let choices = all.iter().map(|key| vec![*key]).chain((all.len() > 1).then(|| all.clone()));
        let priced = choices.filter_map(|keys| {
            let (of_left, of_right) = keys.into_iter().cloned().unzip();
            let sides = [Keyed { node: *left, keys: of_left }, Keyed { node: *right, keys: of_right }];
            let is_indexed = side == 1 && !join.kind.gives_right_columns();
            let (path, thinned) = self.lowest_place((node, side), sides[side].clone(), is_indexed)?;
            let (asking, price) = self.best_source(sides[1 - side].clone(), &thinned)?;
            Some((price, Reduction { path, thinned, asking }))
        });
        priced.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, reduction)| reduction)
    }

    /// Follows the keys down, and gives the last place where rows are about to be grouped or indexed, or to be joined
    /// on their way to that.
    fn lowest_place(
        &self,
        start: (NodeId, usize),
        mut rows: Keyed,
        is_indexed: bool,
    ) -> Option<(Vec<(NodeId, usize)>, Keyed)> {
        let mut path = vec![start];
        let mut lowest = is_indexed.then(|| (1, rows.clone()));
        while self.readers[rows.node] == 1
            && let Some((side, below)) = self.below(&rows)
        {
            path.push((rows.node, side));
            let saves_work = match self.graph.nodes[rows.node].relation {
                Relation::Aggregate(..) => true,
                Relation::Join(..) => lowest.is_some() && self.rows(&below) >= self.rows(&rows),
                _ => false,
            };
            lowest = if saves_work { Some((path.len(), below.clone())) } else { lowest };
            rows = below;
        }
        let (depth, rows) = lowest?;
        path.truncate(depth);
        Some((path, rows))
    }

    /// Of the nodes that have all of the asking keys, the one to join with, and the price as a share of the `thinned`
    /// rows. One further down has more keys, but may be ready without the scan that it is to thin out.
    fn best_source(&self, asking: Keyed, thinned: &Keyed) -> Option<(Keyed, f64)> {
        let (mut pending, mut best) = (vec![asking], None::<(Keyed, f64)>);
        while let Some(source) = pending.pop() {
            let (own, other) = (&self.estimates[source.node], &self.estimates[thinned.node]);
            // The thinned rows may have been through the same filter, so their keys are taken to include all of these.
            let kept = own.groups(&source.keys) / other.groups(&thinned.keys);
            let price = kept + LEAST_SIZE_RATIO * own.rows / other.rows;
            let pays = kept <= MOST_KEPT_SHARE && LEAST_SIZE_RATIO * own.rows <= other.rows;
            pending.extend(self.equal_across_join(&source).or_else(|| Some(self.below(&source)?.1)));
            if pays && self.is_selection(source.node) && best.as_ref().is_none_or(|best| price <= best.1) {
                best = Some((source, price));
            }
        }
        best
    }

    /// Whether some condition or join has picked a node's rows. A whole table has nearly all the keys that refer to it.
    fn is_selection(&self, mut node: NodeId) -> bool {
        loop {
            node = match &self.graph.nodes[node].relation {
                Relation::Project(input, _) | Relation::Aggregate(input, _) | Relation::Window(input, _) => *input,
                relation => return !matches!(relation, Relation::Input(_) | Relation::Union(_)),
            };
        }
    }

    /// If `rows` are those of an inner or semi join on just these keys: the side with fewer rows.
    fn equal_across_join(&self, rows: &Keyed) -> Option<Keyed> {
        let Relation::Join(left, right, join) = &self.graph.nodes[rows.node].relation else { return None };
        let (side, own) = self.below(rows).filter(|_| matches!(join.kind, JoinKind::Inner | JoinKind::Semi))?;
        let pairs = || join.keys.iter().map(|(left, right)| [left, right]);
        let partner = |key: &Expr| pairs().find(|pair| pair[side] == key).map(|pair| pair[1 - side].clone());
        let other = Keyed { node: [*right, *left][side], keys: own.keys.iter().map(partner).collect::<Option<_>>()? };
        (self.rows(&other) < self.rows(&own)).then_some(other)
    }

    /// The input that each of the rows has its keys from.
    fn below(&self, rows: &Keyed) -> Option<(usize, Keyed)> {
        if let Relation::Aggregate(input, aggregation) = &self.graph.nodes[rows.node].relation {
            let is_key = |column: usize| aggregation.keys.get(column).is_some_and(Expr::groups_exactly);
            // Without keys it has a row even if its input has none.
            (!aggregation.keys.is_empty() && columns_of(&rows.keys).into_iter().all(is_key)).then_some(())?;
            let keys = rows.keys.iter().map(|key| try_inline(key, &aggregation.keys)).collect::<Option<_>>()?;
            return Some((0, Keyed { node: *input, keys }));
        }
        let descent = descend(self.graph, rows.node, &rows.keys, |_| false)?;
        Some((descent.side, Keyed { node: descent.input, keys: descent.exprs }))
    }

    fn rows(&self, rows: &Keyed) -> f64 {
        self.estimates[rows.node].rows
    }
}
