//! What a run is taken to need. It is worked out once, at submission.

use std::{sync::Arc, time::Duration};

use baton_plan::{Graph, Role, Scope, Sizing, Strategy};
use baton_protocol::{
    Digest, ENDLESS,
    admission::{Demand, Horizon, Kind, Work},
    copies::{DURABLE_COPIES, Member},
    view::Submit,
};

use crate::{Definition, Summary, Tuning};

/// A guess at the size of a prepared row.
const ROW_BYTES: u64 = 48;

/// Guesses at a thread's time for a row: to read and prepare it, and to take it through one iteration.
const PREPARING_NS: u64 = 150;
const ITERATING_NS: u64 = 10;
/// And for an iteration without rows.
const EMPTY_ITERATION: Duration = Duration::from_millis(1);
/// Rows from a bucket take about so many times as long to prepare.
const BUCKET_SLOWNESS: u32 = 6;

/// Of a run of the workflow with this summary.
pub(crate) fn demand(request: &Submit, summary: &Summary, tuning: &Tuning, members: &[Member]) -> Demand {
    let demand = Demand {
        analyst: request.owner.clone(),
        data: summary.largest_input,
        tables: summary.prepared_tables,
        bytes: summary.rows.saturating_mul(ROW_BYTES),
        workers: workers(request, summary.rows, tuning),
        work: summary.work,
        has_priority: false,
        measured_bytes: None,
        may_narrow: request.workers.is_none(),
        kind: Kind::Run,
    };
    suited_to(members, request, demand)
}

/// The same, as far as the inputs alone tell.
pub fn guess(request: &Submit, definition: &Definition, tuning: &Tuning, members: &[Member]) -> Demand {
    let (rows, largest) = (definition.rows(), definition.inputs.iter().max_by_key(|input| input.rows));
    let demand = Demand {
        analyst: request.owner.clone(),
        data: Digest(largest.map_or(0, |input| input.affinity)),
        tables: Digest(0),
        bytes: rows.saturating_mul(ROW_BYTES),
        workers: workers(request, rows, tuning),
        work: Work { preparing: Duration::from_nanos(rows.saturating_mul(PREPARING_NS)), ..Work::default() },
        has_priority: false,
        measured_bytes: None,
        may_narrow: request.workers.is_none(),
        kind: Kind::Run,
    };
    suited_to(members, request, demand)
}

fn suited_to(members: &[Member], request: &Submit, mut demand: Demand) -> Demand {
    if baton_connectors::is_bucket(&request.data) {
        demand.work.preparing *= BUCKET_SLOWNESS;
    }
    if request.workers.is_some() { demand } else { demand.narrowed(members) }
}

/// A first guess. It need only tell a giant from a small run, as the first iteration is measured.
pub(crate) fn work(graph: &Graph) -> Work {
    let time = |is_stream: bool, ns: u64| {
        let rows = graph.inputs.iter().filter(|input| input.is_stream == is_stream).map(|input| input.rows);
        Duration::from_nanos(rows.fold(0, u64::saturating_add).saturating_mul(ns))
    };
    let horizon = match graph.until {
        _ if graph.inputs.iter().any(|input| input.is_stream) => Horizon::Batch,
        Some(_) => Horizon::Until,
        None if graph.iterations == ENDLESS => Horizon::Endless,
        None => Horizon::LastIteration,
    };
    let iteration = EMPTY_ITERATION + time(false, ITERATING_NS) + time(true, PREPARING_NS);
    Work { preparing: time(false, PREPARING_NS), iteration, iterations: graph.iterations, horizon }
}

/// How many workers a run would like, that works on about so many rows at a time.
pub fn workers(request: &Submit, rows: u64, tuning: &Tuning) -> usize {
    request.workers.unwrap_or(width(rows / tuning.rows_per_worker)).max(DURABLE_COPIES)
}

/// How many workers a run gets, if so many could each have the fewest rows that are worth a worker. What a worker
/// spends on markers grows with the worker group, so in a wider worker group each needs more rows; up to 20 times as
/// many, from where the grid keeps that cost down.
fn width(most: u64) -> usize {
    (4 * most).isqrt().max(most / 20).min(most) as usize
}

/// Workflows whose loops read the same prepared tables with one size of worker group and one strategy do so with any.
/// This strategy needs no search. The same plan gives the workflow's footprint.
pub(crate) fn prepared_tables(graph: Arc<Graph>) -> (Digest, u64) {
    let sizing = Sizing {
        workers: 2,
        shards: 2,
        threads: 1,
        is_loopback: false,
        neighbours: 0,
        quiet_bytes: None,
        all_rule_columns: false,
        all_tie_breakers: false,
        tracks_errors: false,
        table_bytes: u64::MAX,
        strategy: Strategy::Shuffle,
        disabled_rules: 0,
    };
    let (plan, footprint_bytes) = baton_optimizer::plan_with_footprint(graph, sizing);
    let read = plan.tables_read_in_loop();
    let prepared =
        read.map(|id| &plan.tables[id]).filter(|table| table.scope == Scope::Once && table.role == Role::Rows);
    let mut fingerprints: Vec<_> = prepared.map(|table| table.fingerprint.to_le_bytes()).collect();
    fingerprints.sort_unstable();
    fingerprints.dedup();
    (Digest::of_parts(fingerprints), footprint_bytes)
}
