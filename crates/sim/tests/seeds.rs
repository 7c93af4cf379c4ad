//! The seeds that every change must pass.

use baton_sim::{
    FIRST_FLAPPING_SEED, FIRST_REPLANNING_SEED, FIRST_SPILLING_FLAPPING_SEED, FIRST_UNEVEN_SEED, simulate, sweep,
};

#[test]
fn three_hundred_seeds_keep_every_promise() {
    let summary = sweep(0..300, None);
    assert!(summary.failures.is_empty(), "{summary}");
    // Faults that all missed the runs would pass too.
    for (what, least) in [
        ("epochs: from a checkpoint", 100),
        ("epochs: from the start again", 100),
        ("commits", 1000),
        ("batches of sinks that were fetched from their files", 10_000),
        ("places in the queue that a client saw", 20),
        ("late copies of a submission that were refused", 10),
        ("deletes that outlived an old disk by months", 5),
    ] {
        assert!(summary.counts.get(what).is_some_and(|&count| count >= least), "too few {what}:\n{summary}");
    }
}

#[test]
fn shards_leave_a_slow_worker_and_every_promise_is_kept() {
    let summary = sweep(FIRST_UNEVEN_SEED..FIRST_UNEVEN_SEED + 60, None);
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.counts.get("moves of shards").is_some_and(|&count| count >= 5), "too few moves:\n{summary}");
}

#[test]
fn runs_change_their_plans_among_the_faults_and_every_promise_is_kept() {
    let summary = sweep(FIRST_REPLANNING_SEED..FIRST_REPLANNING_SEED + 60, None);
    assert!(summary.failures.is_empty(), "{summary}");
    for what in ["changes of plan", "epochs: after a retryable failure in a run that has changed its plan"] {
        assert!(summary.counts.get(what).is_some_and(|&count| count >= 10), "too few {what}:\n{summary}");
    }
    assert_eq!(simulate(FIRST_REPLANNING_SEED), simulate(FIRST_REPLANNING_SEED));
}

#[test]
fn a_machine_that_keeps_failing_at_most_doubles_a_runs_time() {
    let summary = sweep(FIRST_FLAPPING_SEED..FIRST_FLAPPING_SEED + 40, None);
    assert!(summary.failures.is_empty(), "{summary}");
    let restarts = summary.counts.get("epochs: from the start again");
    assert!(restarts.is_some_and(|&count| count >= 20), "too few failures hit the work before the loop:\n{summary}");
}

#[test]
fn nor_does_it_if_the_run_spills() {
    let summary = sweep(FIRST_SPILLING_FLAPPING_SEED..FIRST_SPILLING_FLAPPING_SEED + 10, None);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn a_coordinator_that_has_half_of_the_rows_does_not_wait_for_its_own_credit() {
    assert_eq!(simulate(5_000_002_278).violation, None);
}

#[test]
fn a_seed_gives_the_same_history_twice() {
    for seed in 1000..1010 {
        assert_eq!(simulate(seed), simulate(seed), "seed {seed}");
    }
    assert_ne!(simulate(1000).trace, simulate(1001).trace);
}

#[test]
fn new_workers_enrol_though_one_that_knows_of_them_has_since_been_isolated() {
    assert_eq!(simulate(303_712).violation, None);
}

#[test]
fn runs_go_on_once_an_operator_has_forgotten_the_last_witness() {
    assert_eq!(simulate(304_175).violation, None);
}

#[test]
fn a_coordinators_own_rows_take_no_more_credit_than_they_take_memory() {
    assert_eq!(simulate(5_000_020_027).violation, None);
}
