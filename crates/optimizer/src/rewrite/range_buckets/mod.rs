//! Spreads a window over a large partition across all shards.
//!
//! A window sorts each partition in one lane, so a hot key, or no `PARTITION BY` at all, leaves the others idle. Here a
//! partition is cut into **range buckets** of its first `ORDER BY` value, and each range bucket is sorted by itself.
//! Peers are never parted. What a call needs from the other range buckets is little, and comes in one of the [`Way`]s.
//!
//! Often no row need be sorted at all, or only a few: see [`peers`] and [`settling`].

mod neighbours;
mod peers;
mod places;
mod running;
mod settling;
mod split;

use baton_plan::{AggregateCall, Expr, NodeId, Relation, Scope, Sizing, Strategy, Window, WindowCall, WindowFunction};
use datafusion_common::ScalarValue;
use datafusion_expr::{WindowFrameBound as Bound, WindowFrameUnits};

use self::{neighbours::Reach, settling::Settling};
use super::{builder::Builder, descent::descend, rebuild_sized};
use crate::analysis::{FLAGGED, Facts};

/// With fewer rows in all, or in the average partition, the counting costs more than it can save.
const LEAST_ROWS: f64 = 200_000.0;
const LEAST_PARTITION_ROWS: f64 = 16_000.0;
/// Where most range buckets will be settled, counting spares nearly all rows their way to another worker and their sort.
/// That pays for far smaller partitions.
const LEAST_SETTLING_PARTITION_ROWS: f64 = 2_000.0;
/// A prepared table is sharded and sorted once, and range buckets are in each iteration. It takes so many lanes for
/// that to be faster than one lane with a third of the rows.
const LEAST_LANES_TO_SORT_AGAIN: usize = 32;
/// Each doubling of the values gets a range bucket for every 2^this rows of the average partition. Those of a hot key
/// should still fit the cache.
const RANGE_BUCKET_ROWS_BITS: i32 = 12;

/// Peers are counted only if each lane is likely to see each group many times, and their table is small.
const LEAST_PEERS: f64 = 64.0;
const MOST_GROUPS: f64 = 500_000.0;

/// What takes a window's place.
enum Method {
    /// Counting its peers, for the calls at these positions.
    Count(Vec<usize>),
    Cut(Box<Bucketing>),
}

/// How a call's result is had from that within its range bucket.
enum Way {
    /// From the row's place, to which the rows of the earlier range buckets are added.
    Place,
    /// It is the size of the whole partition.
    Size,
    /// `dense_rank`: the earlier range buckets' groups of peers are added, once they are sorted.
    Dense,
    /// An aggregate of all rows so far goes on from that of the earlier range buckets.
    Running(AggregateCall),
    /// It sees only a few rows, and is right but near the ends of its range bucket.
    Near(Reach),
}

/// How one window is to be cut.
struct Bucketing {
    /// How many leading bits make a range bucket.
    bits: i32,
    /// What places and sizes are counted by: see [`places::counting`].
    count: AggregateCall,
    /// The positions of the calls that any reader needs, and their ways.
    ways: Vec<(usize, Way)>,
    settling: Option<Settling>,
}

/// Cuts windows into range buckets wherever that is likely to pay; or, to test it, wherever it can be done.
pub(crate) fn cut_into_range_buckets(facts: Facts, sizing: Sizing) -> Facts {
    let methods: Vec<_> = (0..facts.graph().nodes.len()).map(|node| Method::of(&facts, node, sizing)).collect();
    if methods.iter().all(Option::is_none) {
        return facts;
    }
    rebuild_sized(facts, "range buckets", |graph, old, node| match (&node.relation, &methods[old]) {
        (Relation::Window(input, window), Some(Method::Count(needed))) => {
            peers::count_peers(Builder { graph, owner: &node }, *input, window, needed)
        }
        (Relation::Window(input, window), Some(Method::Cut(bucketing))) => {
            split::split(Builder { graph, owner: &node }, *input, window, bucketing)
        }
        _ => graph.add(node),
    })
}

impl Method {
    fn of(facts: &Facts, node: NodeId, sizing: Sizing) -> Option<Self> {
        let Relation::Window(input, window) = &facts.graph().nodes[node].relation else { return None };
        let width = facts.graph().width(*input);
        let needed: Vec<usize> = facts.needs.outputs[node].range(width..).map(|column| column - width).collect();
        if window.order_by.is_empty() || needed.is_empty() || facts.scoped.scopes[node] == Scope::Until {
            return None;
        }
        let (must_count, must_cut) = match sizing.strategy {
            Strategy::Random(_) if window.lane_share.is_some() => (false, false),
            Strategy::Cheapest | Strategy::Fetch | Strategy::Machines => (false, false),
            Strategy::Shuffle => (false, true),
            Strategy::Random(seed) => (seed % 4 == 3, seed % 2 == 1),
        };
        let estimate = &facts.estimates[*input];
        // Of a ranking that is cut short, few rows are sent at all.
        let is_large = |rows: f64| rows >= LEAST_ROWS && facts.limits[node].is_none();

        let keys = || window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.value));
        let has_few_groups = facts.most_groups(*input, keys()) <= MOST_GROUPS.min(estimate.rows / LEAST_PEERS);
        if (must_count || (is_large(estimate.rows) && has_few_groups))
            && needed.iter().all(|at| peers::can_count(&window.calls[*at]))
            && keys().all(|key| !key.data_type.is_nested())
        {
            return Some(Self::Count(needed));
        }

        let count = places::counting(window, &needed);
        let way = |at: usize| Some((at, Way::of(window, &window.calls[at], &count)?));
        let ways: Vec<_> = needed.into_iter().map(way).collect::<Option<_>>()?;
        let are_places = ways.iter().all(|(_, way)| matches!(way, Way::Place | Way::Size));
        let settling = are_places.then(|| Settling::of(facts, node, window)).flatten();
        // Settling costs a few rows little, and spares many their sort. So it assumes that a guess is far too low.
        let is_guess = settling.is_some() && estimate.is_wild_guess() && !facts.is_counted;
        let rows = if is_guess { estimate.rows / FLAGGED } else { estimate.rows };
        let partition_rows = rows / estimate.groups(&window.partition_by);
        let beats_prepared = settling.is_some()
            || sizing.workers * sizing.threads >= LEAST_LANES_TO_SORT_AGAIN
            || !has_prepared_order(facts, *input, window);
        let least_rows = if settling.is_some() { LEAST_SETTLING_PARTITION_ROWS } else { LEAST_PARTITION_ROWS };
        let pays = is_large(rows) && partition_rows >= least_rows && beats_prepared;
        // A quantile leaves one range bucket open, and fewer are counted more quickly.
        let most_bits = if settling.is_some() && !count.arguments.is_empty() { 6 } else { 12 };
        let bits = (partition_rows.log2() as i32 - RANGE_BUCKET_ROWS_BITS).clamp(3, most_bits);
        let is_possible = baton_plan::has_range_buckets(&window.order_by[0].value.data_type);
        (is_possible && (pays || must_cut)).then_some(Self::Cut(Bucketing { bits, count, ways, settling }.into()))
    }
}

/// The window's columns over its `input`, with NULL for each call until it is given a result.
fn outputs(builder: &Builder, input: NodeId, window: &Window) -> Vec<Expr> {
    let null =
        |call: &WindowCall| Expr::literal(ScalarValue::try_new_null(&call.data_type).expect("any column can be NULL"));
    builder.graph.columns(input).into_iter().chain(window.calls.iter().map(null)).collect()
}

/// Whether the partitions, and the first value of the order, are columns of a prepared table that can be kept so.
fn has_prepared_order(facts: &Facts, mut node: NodeId, window: &Window) -> bool {
    if window.partition_by.is_empty() {
        return false;
    }
    let mut keys: Vec<Expr> = window.partition_by.iter().chain([&window.order_by[0].value]).cloned().collect();
    while facts.scoped.handed_over(node).is_none() {
        let Some(descent) = descend(facts.graph(), node, &keys, |_| false) else { return false };
        (node, keys) = (descent.input, descent.exprs);
    }
    keys.iter().all(|key| key.as_column().is_some())
}

impl Way {
    fn of(window: &Window, call: &WindowCall, count: &AggregateCall) -> Option<Self> {
        use WindowFunction::*;
        let frame = &call.frame;
        let ends_here = frame.end_bound == Bound::CurrentRow
            || (frame.units == WindowFrameUnits::Rows && neighbours::offset(&frame.end_bound) == Some(-1));
        match &call.function {
            RowNumber | Rank | PercentRank | CumeDist | Ntile(_) => Some(Self::Place),
            DenseRank => Some(Self::Dense),
            _ if window.total(call) == Some(count) => Some(Self::Size),
            _ if places::up_to_peers(call) == Some(count) => Some(Self::Place),
            Aggregate(aggregate) if frame.start_bound.is_unbounded() && ends_here => {
                let is_possible = running::can_go_on(aggregate) && aggregate.data_type == call.data_type;
                is_possible.then(|| Self::Running(aggregate.clone()))
            }
            _ => Reach::of(call).map(Self::Near),
        }
    }
}
