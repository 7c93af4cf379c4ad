//! Into how many shards and parts a run is cut, for a given worker group.

use std::collections::BTreeMap;

use baton_optimizer::DisabledRules;
use baton_plan::{Sizing, Strategy};
use baton_protocol::{copies::Member, layout::Layout, record::RunRecord, replans::Fallback};
use baton_submission::Submission;

use crate::{CoordinatorService, worker_group::names};

/// A lost or slow worker's shards go to this many others, which each get a sixteenth more to do.
const SUCCESSORS: usize = 16;
/// A very wide worker group makes do with fewer, as each sender keeps rows waiting for every shard.
const MOST_SHARDS: usize = 8000;
const MOST_SHARDS_EACH: u64 = 64;
/// A thread's own memory holds a shard of this size. Smaller ones would only multiply the pieces of each exchange.
const SMALL_SHARD_BYTES: u64 = 12 << 20;

/// Each worker gets a shard for each of its threads, if there are rows enough; and more if there are so many that a
/// lost worker's share had better be spread.
pub(crate) fn layout(service: &CoordinatorService, rows: u64, footprint_bytes: u64, worker_group: &[Member]) -> Layout {
    let tuning = &service.tuning;
    let threads = threads(worker_group);
    let affordable = |rows_each: u64| (rows / rows_each) as usize / worker_group.len();
    let to_spread = SUCCESSORS.min(affordable(tuning.rows_per_spreading_shard)).min(MOST_SHARDS / worker_group.len());
    let shards_each = affordable(tuning.rows_per_shard).clamp(1, threads).max(to_spread / threads * threads);
    // The shards that are being worked on should take no more than half of the memory for tables. If all together are
    // more than the whole, rows at rest fill it, and what lanes take all of a sudden must fit the little that is left.
    let (table_bytes, footprint_bytes) =
        (service.fleet.me.table_bytes.max(1), footprint_bytes / worker_group.len() as u64);
    let divisor = if footprint_bytes > table_bytes { 6 } else { 2 };
    let shard_bytes = (table_bytes / divisor / threads as u64).max(SMALL_SHARD_BYTES.min(table_bytes));
    let to_fit = footprint_bytes.div_ceil(shard_bytes).min(MOST_SHARDS_EACH) as usize;
    Layout { homes: names(worker_group), shards: worker_group.len() * shards_each.max(to_fit), moved: BTreeMap::new() }
}

/// Gives the run this worker group. It goes on with the `wished` layout, or else with its own, if that suits.
pub(crate) fn regroup(
    service: &CoordinatorService,
    record: &mut RunRecord,
    submission: &Submission,
    (worker_group, wished): (&[Member], Option<&Layout>),
) {
    record.workers = names(worker_group);
    let suitable = wished.into_iter().chain([&record.layout]).find(|layout| layout.suits(&record.workers)).cloned();
    let mut next =
        suitable.unwrap_or_else(|| layout(service, submission.rows, submission.footprint_bytes, worker_group));
    next.seat(&record.workers);
    if !is_same_size(&next, &record.layout) {
        record.replans.forget();
    }
    record.layout = next;
}

/// Whether the planner is told the same of both.
pub(crate) fn is_same_size(one: &Layout, other: &Layout) -> bool {
    (one.shards, one.homes.len()) == (other.shards, other.homes.len())
}

/// The run's layout with this `fallback`. The last one has all the shards that it can, as the footprint was misjudged.
pub(crate) fn layout_of_run(record: &RunRecord, fallback: Option<Fallback>) -> Layout {
    let Layout { homes, shards, .. } = &record.layout;
    if fallback != Some(Fallback::Piecemeal) {
        return record.layout.clone();
    }
    let most = homes.len() * (MOST_SHARDS_EACH as usize).min(MOST_SHARDS / homes.len());
    Layout { homes: homes.clone(), shards: most.max(*shards), moved: BTreeMap::new() }
}

/// What the planner is told for a run's first plan.
pub(crate) fn sizing(service: &CoordinatorService, layout: &Layout, worker_group: &[Member]) -> Sizing {
    Sizing {
        workers: layout.homes.len(),
        shards: layout.shards,
        threads: threads(worker_group).min(layout.shards / layout.homes.len()),
        is_loopback: worker_group.iter().all(|member| member.address.starts_with("127.")),
        quiet_bytes: service.tuning.relayed_bytes(layout.homes.len()),
        all_rule_columns: false,
        all_tie_breakers: false,
        tracks_errors: service.tuning.always_tracks_errors,
        table_bytes: service.fleet.me.table_bytes,
        strategy: service.tuning.strategy,
        disabled_rules: service.tuning.disabled_rules.into(),
        neighbours: neighbours(worker_group),
    }
}

/// The same, after what the run's epochs have found out, and with this `fallback`.
pub(crate) fn sizing_of_run(
    service: &CoordinatorService,
    record: &RunRecord,
    fallback: Option<Fallback>,
    worker_group: &[Member],
) -> Sizing {
    let disabled = service.tuning.disabled_rules;
    let disabled = if record.must_not_fetch { disabled.and_fetching() } else { disabled };
    let disabled = match fallback {
        None => disabled,
        Some(Fallback::Frugal) => disabled.and_spending(),
        Some(Fallback::AsWritten | Fallback::Sharded | Fallback::Piecemeal) => disabled.and_spending().and_venturing(),
        Some(Fallback::NoRules) => DisabledRules::all(),
    };
    Sizing {
        all_rule_columns: record.all_rule_columns,
        all_tie_breakers: record.all_tie_breakers,
        tracks_errors: record.tracks_errors || service.tuning.always_tracks_errors,
        disabled_rules: disabled.into(),
        strategy: if fallback >= Some(Fallback::Sharded) { Strategy::Shuffle } else { service.tuning.strategy },
        ..sizing(service, &layout_of_run(record, fallback), worker_group)
    }
}

/// Every lane of an exchange has a piece for every part, so a worker's pieces grow with the square of its parts. Many
/// small parts are still best where that is affordable, as their hash tables fit the cache.
pub(crate) fn parts_each(service: &CoordinatorService, submission: &Submission, worker_group: &[Member]) -> usize {
    let affordable_pieces = (submission.rows / service.tuning.rows_per_piece) as usize / worker_group.len();
    let affordable = (affordable_pieces / worker_group.len()).isqrt();
    // A worker that has inherited a shard is still busy on all threads, as versions overlap.
    (affordable / threads(worker_group)).max(1) * threads(worker_group)
}

/// It is rounded, so that the plan stays when a few workers come or go.
fn neighbours(worker_group: &[Member]) -> usize {
    let machines = baton_cluster::machines(worker_group).max(1);
    ((worker_group.len() + machines / 2) / machines).saturating_sub(1)
}

fn threads(worker_group: &[Member]) -> usize {
    worker_group.iter().map(|member| member.threads).min().unwrap_or(1).max(1)
}

/// Whether the run's rows may not fit in memory. Its demand is a generous guess, and a tight run is far slower. So the
/// loss of some workers makes it tight only for the sake of its largest operator.
pub(crate) fn is_tight(
    service: &CoordinatorService,
    submission: &Submission,
    layout: &Layout,
    worker_group: &[Member],
) -> bool {
    let guess = submission.demand.bytes / layout.homes.len() as u64;
    guess.max(submission.footprint_bytes / worker_group.len() as u64) >= service.fleet.me.table_bytes.max(1)
}
