//! A join before the loop whose probing rows stay where they are, and fetch their matches by key.
//!
//! It is for a table that is too large to broadcast, and whose matches are smaller than the probing rows. The result
//! stays with the split that it was made from, so a dead worker's rows can be made again without the others'.

use baton_plan::{Expr, Join, NodeId, Partitioning, Relation, Scope};

use super::{
    Choice, Method,
    choices::Chooser,
    cost::{self, Load},
    join::{joined_spread, side_keys},
    spread::{Move, Spread},
};

/// With more matches to a key, the answers to one window could be far larger than it.
const MOST_MATCHES: f64 = 4.0;
/// About how many rows the smallest split of a lookup table has.
const LEAST_SPLIT_ROWS: f64 = 200_000.0;

impl Chooser<'_> {
    /// The ways to fetch from one side: from where it was read, or from its shards.
    pub(super) fn fetching(&self, inputs: [NodeId; 2], join: &Join, is_flipped: bool) -> Vec<Choice> {
        let lookup = usize::from(!is_flipped);
        let (there, keys) = (self.spread(inputs[lookup]), &side_keys(join)[lookup]);
        let is_before_loop = self.facts.scoped.scopes[self.node] == Scope::Once;
        if !self.prices.may_fetch || !is_before_loop || keys.is_empty() || there.is_one_lane() {
            return Vec::new();
        }
        let mut ways = vec![match there.sharded_by(keys) {
            Some(parts) => (Move::Stay, Partitioning::Hash(parts)),
            None => (Move::Hash(keys.clone()), Partitioning::Hash((0..keys.len()).collect())),
        }];
        if *there == Spread::Scattered && Partitioning::may_be_by_range(join) {
            ways.push((Move::Stay, Partitioning::Range));
        }
        ways.into_iter().map(|(how, partitioning)| self.fetch(inputs, join, is_flipped, how, partitioning)).collect()
    }

    fn fetch(&self, inputs: [NodeId; 2], join: &Join, is_flipped: bool, how: Move, by: Partitioning) -> Choice {
        let (probe, lookup) = if is_flipped { (1, 0) } else { (0, 1) };
        let (prices, keys) = (self.prices, side_keys(join));
        let [probing, looked_up] = [probe, lookup].map(|side| &self.facts.estimates[inputs[side]]);
        let (here, there) = (self.spread(inputs[probe]), self.after(inputs[lookup], &how));
        let table = self.load(inputs[lookup], lookup);

        // A window's keys are so many draws from the values, and it asks for each only once.
        let (values, held) = (probing.groups(&keys[probe]), looked_up.groups(&keys[lookup]));
        let window = prices.window_rows(probing.rows);
        let distinct = -values * libm::expm1(-window / values);
        let is_one_int = Partitioning::may_be_by_range(join);
        let key_bytes = self.key_bytes(inputs[lookup], &keys[lookup]);
        let (holders_per_key, sent_key_bytes) = match by {
            Partitioning::Range if self.is_sorted_by(inputs[lookup], &keys[lookup][0]) => {
                (1.0, step_bytes(values / distinct))
            }
            Partitioning::Range => (prices.workers, step_bytes(values / distinct)),
            Partitioning::Hash(_) if is_one_int => (1.0, step_bytes(values / distinct * prices.workers)),
            Partitioning::Hash(_) => (1.0, key_bytes),
        };
        let windows = probing.rows / window;
        // A small table is in few splits, and whoever has read those answers for all of it.
        let splits = if by == Partitioning::Range { (table.rows / LEAST_SPLIT_ROWS).ceil() } else { held };
        let holders = splits.clamp(1.0, prices.workers);
        let requests = Load { rows: windows * distinct * holders_per_key, row_bytes: sent_key_bytes };
        let asks_for_existence = !join.kind.gives_right_columns() && join.condition.is_none();
        let matches = if asks_for_existence { 0.0 } else { looked_up.rows / values.max(held) };
        let answers = Load { rows: windows * distinct * matches, row_bytes: (table.row_bytes - key_bytes).max(0.0) };

        let mut cost = prices.moving(table, self.spread(inputs[lookup]), &how, &there)
            + prices.work(&there, table.rows * cost::INSERT) * prices.workers / holders
            + prices.work(here, probing.rows * cost::FETCHED_ROW)
            + prices.fetching(windows, holders, requests, answers)
            + cost::STAGE;
        let has_many_matches = !asks_for_existence && looked_up.rows > MOST_MATCHES * held;
        if has_many_matches || !prices.can_hold(table, &there) {
            cost *= cost::OUT_OF_MEMORY;
        }
        let mut moves = vec![Move::Stay; 2];
        moves[lookup] = how;
        let spread = joined_spread(here, is_flipped, self.facts.graph().width(inputs[0]), join);
        Choice::new(Method { is_flipped, fetches: Some(by), ..Method::moving(moves) }, spread, cost)
    }

    /// The size of those parts of a key that are columns of the node.
    fn key_bytes(&self, node: NodeId, key: &[Expr]) -> f64 {
        key.iter().filter_map(Expr::as_column).map(|column| self.facts.value_bytes(node, column)).sum()
    }

    /// Whether the node's rows are where they were read, from files that seem to be sorted by `key`.
    pub(super) fn is_sorted_by(&self, mut node: NodeId, key: &Expr) -> bool {
        let (graph, mut column) = (self.facts.graph(), key.as_column());
        while let Some(at) = column.filter(|_| *self.spread(node) == Spread::Scattered) {
            let from = match (&graph.nodes[node].relation, &graph.makers(node, at)[..]) {
                (Relation::Input(input), _) => return graph.inputs[*input].sorted_columns.contains(&at),
                (Relation::Project(..) | Relation::Filter(..), [from]) => from.clone(),
                // Only the probing side's rows have stayed.
                (Relation::Join(left, right, _), [from])
                    if left != right && from.0 == if self.placed[node].method.is_flipped { *right } else { *left } =>
                {
                    from.clone()
                }
                _ => return false,
            };
            (node, column) = (from.0, from.1.as_column());
        }
        false
    }
}

/// What a sorted key takes on the wire, if the mean step from one to the next is so long.
fn step_bytes(mean_step: f64) -> f64 {
    (libm::log2(mean_step.max(1.0)) + 1.5) / 8.0
}
