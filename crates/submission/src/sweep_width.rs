//! How many workers each run of a sweep gets. See journal/forks.md.
//!
//! A wide run ends sooner than a narrow one, and costs more: each worker has its own partial results and messages. The runs
//! of a sweep fill the fleet anyway. So it is cut into teams, and a run goes to one of those.

use baton_protocol::{admission::Demand, copies::DURABLE_COPIES};

/// Each team prepares the tables for itself. That may add this part to the work of all the loops, which is often overrated.
const PREPARING_DIVISOR: f64 = 16.0;
/// With fewer runs for each, some teams would stand idle for much of the time.
const LEAST_RUNS_OF_A_TEAM: usize = 4;
/// The tables of a run may take this part of its workers' memory for tables.
const MEMORY_DIVISOR: u64 = 8;

/// For one of so many `runs`, in a fleet of so many workers with that memory for tables.
pub fn sweep_width(demand: &Demand, footprint_bytes: u64, runs: usize, (workers, table_bytes): (usize, u64)) -> usize {
    let work = demand.work.after(0, demand.work.iterations);
    let loops = runs as f64 * work.total().saturating_sub(work.preparing).as_secs_f64();
    let affordable = (1.0 + loops / PREPARING_DIVISOR / work.preparing.as_secs_f64()) as usize;
    let teams = affordable.min(runs / LEAST_RUNS_OF_A_TEAM);
    let to_fit = demand.bytes.max(footprint_bytes).div_ceil((table_bytes / MEMORY_DIVISOR).max(1)) as usize;
    match teams.min(workers / to_fit.max(DURABLE_COPIES)) {
        ..=1 => demand.workers,
        teams => demand.workers.min(workers / teams),
    }
}

#[test]
fn a_fleet_is_cut_only_for_many_long_runs_that_still_fit() {
    use std::time::Duration;

    use baton_protocol::{Digest, admission::Work};

    let width = |iterations, runs, fleet| {
        let (preparing, iteration) = (Duration::from_millis(1500), Duration::from_millis(100));
        let work = Work { preparing, iteration, iterations, ..Work::default() };
        let (data, tables) = (Digest(0), Digest(0));
        sweep_width(&Demand { analyst: "a".into(), data, tables, bytes: 1 << 29, workers: 20, work }, 0, runs, fleet)
    };
    assert_eq!([3, 4, 36, 400].map(|workers| width(100, 20, (workers, 1 << 32))), [20, 2, 7, 20]);
    assert_eq!(width(1, 20, (36, 1 << 32)), 20);
    assert_eq!(width(100, 7, (36, 1 << 32)), 20);
    assert_eq!(width(100, 20, (36, 1 << 28)), 18);
}
