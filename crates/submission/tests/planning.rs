//! Planning that is no longer wanted.

use std::sync::Arc;

use baton_operators::Program;
use baton_plan::{Replan, Sizing, Strategy};
use baton_sandbox::Supervisor;
use baton_submission::Definition;

#[test]
fn each_part_of_planning_ends_early_if_nobody_waits_for_it() {
    let workflow =
        "loop: {iterations: 1}\nstate: {z: {start: SELECT 1 AS v, next: SELECT v + 1 FROM z}}\nsinks: {o: {from: z}}";
    let definition =
        Definition { workflow: workflow.into(), edition: baton_submission::EDITION, ..Definition::default() };
    let graph = definition.compile().unwrap();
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
        strategy: Strategy::Cheapest,
        disabled_rules: 0,
    };
    let optimize = || baton_optimizer::replanned(graph.clone(), sizing, Replan::default());
    let plan = Arc::new(optimize());

    let supervisor = Arc::new(Supervisor::new(0, None, || {}));
    supervisor.cancel();
    assert!(supervisor.run_while_wanted(|| definition.compile()).is_none());
    assert!(supervisor.run_while_wanted(optimize).is_none());
    assert!(supervisor.run_while_wanted(|| Program::new(plan)).is_none());
}
