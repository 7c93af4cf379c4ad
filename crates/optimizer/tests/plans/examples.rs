//! The examples get the plans that one would write by hand.

use baton_optimizer::plan;
use baton_plan::{Edge, Operator, Partitioning, Pipe, Placement, Plan, Route, Scope, Sizing, Source, Strategy, Target};

use super::{compile, example, operators, sizing, stages, usual_plan};

/// The routes by which rows cross the network in each iteration.
fn exchanges(plan: &Plan) -> Vec<&Route> {
    let in_loop = plan.edges.iter().filter(|edge| plan.stages[edge.from].scope == Scope::EachVersion);
    in_loop.map(|edge| &edge.route).filter(|route| **route != Route::Local).collect()
}

/// Whether an iteration sends every worker more than the keys of a queue's top-k candidates, or word that they were too
/// few.
fn broadcasts_rows(plan: &Plan) -> bool {
    let has_top_k_pushdown = |pipe: &Pipe| pipe.schema.index_of("early_place").is_ok();
    let pushes_down_top_k = plan.stages.iter().flat_map(|stage| stage.operators()).any(has_top_k_pushdown);
    let is_small = |edge: &Edge| {
        let (stage, Target::Table(table)) = (&plan.stages[edge.from], edge.to) else { return false };
        pushes_down_top_k
            && plan.tables[table].schema.fields().len() <= 1
            && (stage.placement == Placement::Coordinator || stage.operators().into_iter().any(has_top_k_pushdown))
    };
    let in_loop = |edge: &&Edge| plan.stages[edge.from].scope == Scope::EachVersion;
    plan.edges.iter().filter(in_loop).any(|edge| edge.route == Route::Broadcast && !is_small(edge))
}

/// How many stages of an iteration read a prepared table from end to end.
fn passes(plan: &Plan) -> usize {
    let is_prepared =
        |source: &Source| matches!(source, Source::Table(table) if plan.tables[*table].scope == Scope::Once);
    stages(plan, Scope::EachVersion).filter(|stage| is_prepared(&stage.source)).count()
}

#[test]
fn every_example_has_a_valid_plan_at_any_size_by_any_strategy() {
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples")).unwrap() {
        let path = file.unwrap().path();
        if path.extension().is_none_or(|extension| extension != "yaml") {
            continue;
        }
        for (claims, workers) in [(0, 2), (10_000, 1), (10_000_000, 7), (10_000_000_000, 400)] {
            let graph = compile(&std::fs::read_to_string(&path).unwrap(), claims);
            for strategy in [Strategy::Cheapest, Strategy::Shuffle].into_iter().chain((0..20).map(Strategy::Random)) {
                let sizing = Sizing { strategy, ..sizing(workers) };
                assert_eq!(plan(graph.clone(), sizing).to_string(), plan(graph.clone(), sizing).to_string());
            }
        }
    }
}

#[test]
fn calibrate_scans_the_claims_once_and_scores_them_in_one_pass() {
    let plan = usual_plan(&example("calibrate"));
    assert_eq!(stages(&plan, Scope::Once).filter(|stage| matches!(stage.source, Source::Inputs { .. })).count(), 3);
    assert_eq!(passes(&plan), 1);
    assert_eq!(
        operators(&plan, Scope::EachVersion, |operator| matches!(operator, Operator::PartialTopK { .. })).len(),
        1
    );
}

#[test]
fn calibrate_on_a_fleet_joins_top_k_candidates_or_sends_keys_and_broadcasts_no_rows_in_the_loop() {
    let wide = |workers: usize| {
        let sizing = Sizing { shards: 16 * workers, threads: 1, quiet_bytes: Some(16 << 10), ..sizing(workers) };
        plan(compile(&example("calibrate"), 25_000_000 * workers as u64), sizing)
    };
    for plan in [64, 400].map(wide) {
        assert!(plan.to_string().contains("early_place"), "{plan}");
        assert!(exchanges(&plan).contains(&&Route::Answer) && !broadcasts_rows(&plan), "{plan}");
    }
    let plan = wide(400);
    let has_policies = |table: &&baton_plan::Table| table.schema.index_of("premium_cents").is_ok();
    assert!(plan.tables.iter().filter(has_policies).all(|table| table.placement != Placement::Replicated), "{plan}");
}

#[test]
fn calibrate_on_four_workers_of_one_host_broadcasts_its_policies() {
    for threads in [1, 4, 8, 16] {
        let plan = plan(compile(&example("calibrate"), 40_000_000), Sizing { threads, is_loopback: true, ..sizing(4) });
        let is_sharded =
            |table: &baton_plan::Table| (table.scope, table.placement) == (Scope::Once, Placement::Sharded);
        assert!(plan.stages.iter().all(|it| it.fetches().is_empty()) && !plan.tables.iter().any(is_sharded), "{plan}");
    }
}

#[test]
fn calibrate_on_a_fleet_leaves_claims_and_policies_where_they_are_read() {
    for workers in [32, 320, 1000] {
        let sizing = Sizing { threads: 1, quiet_bytes: (workers > 48).then_some(16 << 10), ..sizing(workers) };
        let plan = plan(compile(&example("calibrate"), 10_000_000_000.min(30_000_000 * workers as u64)), sizing);
        let fetches = operators(&plan, Scope::Once, |it| matches!(it, Operator::Fetch(.., Partitioning::Range)));
        let mut before_loop = plan.edges.iter().filter(|edge| plan.stages[edge.from].scope == Scope::Once);
        assert!(fetches.len() == 1 && !before_loop.any(|edge| matches!(edge.route, Route::Hash(_))), "{plan}");
    }
}

#[test]
fn on_ten_billion_claims_no_example_broadcasts_rows_in_the_loop() {
    for (name, workers) in ["calibrate", "rings", "daily", "offices"].into_iter().flat_map(|it| [(it, 400), (it, 1000)])
    {
        let sizing = Sizing { shards: 8000, threads: 1, quiet_bytes: Some(16 << 10), ..sizing(workers) };
        let plan = plan(compile(&example(name), 10_000_000_000), sizing);
        assert!(!broadcasts_rows(&plan), "{plan}");
    }
}

#[test]
fn rings_on_a_fleet_of_either_shape_sends_by_machine_and_on_one_host_does_not() {
    let rings = |claims, sizing| plan(compile(&example("rings"), claims), sizing);
    let has = |plan: &Plan, test: fn(&Route) -> bool| exchanges(plan).into_iter().any(test);
    for (workers, threads) in [(50, 8), (400, 1)] {
        let neighbours = 8 / threads - 1;
        let plan =
            rings(10_000_000_000, Sizing { threads, neighbours, quiet_bytes: Some(16 << 10), ..sizing(workers) });
        assert!(has(&plan, |route| matches!(route, Route::Combine(_))), "{plan}");
        assert_eq!(has(&plan, |route| *route == Route::Machines), threads == 1, "{plan}");
    }
    let plan = rings(10_000_000, Sizing { threads: 4, neighbours: 3, is_loopback: true, ..sizing(4) });
    assert!(!has(&plan, |route| !route.is_all_to_all()), "{plan}");
}

#[test]
fn rings_keeps_its_links_by_policy_also_where_that_pays_only_together_with_a_broadcast() {
    let few = example("rings").replace("iterations: 150", "iterations: 20");
    for (claims, workers) in [(32_000_000, 64), (1_000_000_000, 64), (10_000_000_000, 400)] {
        let sizing = Sizing { threads: 1, neighbours: 7, quiet_bytes: Some(16 << 10), ..sizing(workers) };
        let plan = plan(compile(&few, claims), sizing).to_string();
        assert_eq!(plan.lines().filter(|line| line.contains("> stage") && line.contains("by policy_id")).count(), 1);
    }
}

#[test]
fn clearinghouse_on_many_workers_with_few_rows_each_does_not_buy_even_lanes_with_many_exchanges() {
    for workers in [16, 25, 32] {
        let sizing = Sizing { threads: 1, is_loopback: true, ..sizing(workers) };
        let plan = plan(compile(&example("clearinghouse"), 10_000_000), sizing);
        assert_eq!(exchanges(&plan).len(), 1, "{plan}");
    }
}

#[test]
fn rings_keeps_its_links_by_policy() {
    let plan = usual_plan(&example("rings"));
    let hashed: Vec<_> = plan
        .to_string()
        .lines()
        .filter(|line| line.contains("by policy_id") && line.contains("==>"))
        .map(String::from)
        .collect();
    assert_eq!(hashed.len(), 1, "{plan}");
    assert_eq!(exchanges(&plan).iter().filter(|route| matches!(route, Route::Hash(_))).count(), 1, "{plan}");
}

#[test]
fn offices_reads_its_64_streams_in_one_stage_that_waits_for_nothing() {
    let plan = usual_plan(&example("offices"));
    let scans: Vec<_> =
        stages(&plan, Scope::EachVersion).filter(|stage| matches!(stage.source, Source::Inputs { .. })).collect();
    assert!(matches!(&scans[..], [scan] if scan.lookups().is_empty()), "{plan}");
}

#[test]
fn no_prepared_table_is_sharded_by_a_hot_key() {
    let plan = usual_plan(&example("clearinghouse"));
    let is_claims =
        |table: &&baton_plan::Table| table.scope == Scope::Once && table.schema.index_of("claim_id").is_ok();
    assert!(plan.tables.iter().filter(is_claims).all(|table| table.placement == Placement::Scattered), "{plan}");
}
