//! What a run is taken to need. It is worked out once, at submission.

use std::sync::Arc;

use baton_plan::{Graph, Role, Scope, Sizing};
use baton_protocol::{Digest, admission::Demand, copies::DURABLE_COPIES, view::Submit};

use crate::Tuning;

/// A guess at the size of a prepared row.
const ROW_BYTES: u64 = 48;

/// In a crowded fleet a run gets this part of its width.
const LEAN_DIVISOR: usize = 6;

/// Of a run that works on about so many rows at a time, among workers with so much memory for tables.
pub(crate) fn demand(
    request: &Submit,
    graph: &Arc<Graph>,
    rows: u64,
    footprint_bytes: u64,
    table_bytes: u64,
    tuning: &Tuning,
) -> Demand {
    let bytes = rows.saturating_mul(ROW_BYTES);
    let workers = request.workers.unwrap_or(width(rows / tuning.rows_per_worker)).max(DURABLE_COPIES);
    // No run is made so lean that it spills, or has its workers' memory to itself.
    let to_fit = bytes.max(footprint_bytes).div_ceil((table_bytes / 2).max(1)) as usize;
    let lean_workers = request.workers.unwrap_or(to_fit.max(workers / LEAN_DIVISOR)).clamp(DURABLE_COPIES, workers);
    let largest = graph.inputs.iter().max_by_key(|input| input.rows);
    Demand {
        analyst: request.owner.clone(),
        data: Digest(largest.map_or(0, |input| input.fingerprint)),
        tables: prepared_tables(graph, tuning),
        bytes,
        workers,
        lean_workers,
    }
}

/// How many workers a run gets, if so many could each have the fewest rows that are worth a worker. What a worker
/// spends on markers grows with the crew, so in a wider crew each needs more rows; up to 20 times as many, from where
/// the grid keeps that cost down.
fn width(most: u64) -> usize {
    (4 * most).isqrt().max(most / 20).min(most) as usize
}

/// Workflows whose loops read the same prepared tables with one size of crew do so with any.
fn prepared_tables(graph: &Arc<Graph>, tuning: &Tuning) -> Digest {
    let sizing = Sizing {
        workers: 2,
        shards: 2,
        threads: 1,
        is_loopback: false,
        all_rule_columns: false,
        table_bytes: u64::MAX,
        strategy: tuning.strategy,
    };
    let plan = baton_plan::plan(graph.clone(), sizing);
    let read = plan.tables_read_in_loop();
    let prepared =
        read.map(|id| &plan.tables[id]).filter(|table| table.scope == Scope::Once && table.role == Role::Rows);
    let mut fingerprints: Vec<_> = prepared.map(|table| table.fingerprint.to_le_bytes()).collect();
    fingerprints.sort_unstable();
    fingerprints.dedup();
    Digest::of_parts(fingerprints)
}
