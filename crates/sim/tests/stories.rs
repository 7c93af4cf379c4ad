//! The scripted histories, each with some seeds.

use baton_sim::{first_seed_of, sweep};

/// Fails unless every promise is kept, and the story has come to `what` at least so often.
fn check(story: &str, seeds: u64, (what, least): (&str, u64)) {
    let summary = sweep(first_seed_of(story)..first_seed_of(story) + seeds, None);
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.counts.get(what).is_some_and(|&count| count >= least), "too few {what}:\n{summary}");
}

#[test]
fn a_run_waits_for_its_replicas() {
    check("absent_replicas", 30, ("runs that said that they wait for a replica", 10));
}

#[test]
fn the_workers_of_a_run_serve_it_while_half_the_fleet_is_cut_off() {
    check("half_cut_off", 5, ("pages served during a cut", 10));
}

#[test]
fn one_machines_bad_mount_costs_only_time() {
    check("bad_mounts", 60, ("bad mounts", 60));
}
