//! What replanning makes of counted rows.

use baton_optimizer::{DisabledRules, Replanning, plan, replan, replanned};
use baton_plan::{
    Count, Operator, Plan, Replan, Route, RowCounter, Scope, Site, Sizing, Source, Stage, Strategy, Subject, Target,
};

use super::{compile, example, sizing, usual_plan};

const EXAMPLES: [&str; 7] = ["calibrate", "rings", "daily", "offices", "bursts", "clearinghouse", "upcoding"];

/// Nearly all policies are `good`, where the first plan expects one in twenty.
const TRUSTED: &str = include_str!("../../../../bench/workflows/trusted.yaml");

/// Its plan with the join where it is written, inside the loop. It is made for too few iterations to shard the claims by
/// provider, as a plan for many does at once.
fn trusted(sizing: Sizing) -> Plan {
    let disabled_rules = "order-joins".parse::<DisabledRules>().unwrap().into();
    plan(compile(&TRUSTED.replace("iterations: 60", "iterations: 12"), 10_000_000), Sizing { disabled_rules, ..sizing })
}

/// What the row counters show if each has these `rows`, evenly spread, and the most common value of each sample this
/// `share`.
fn shown(plan: &Plan, share: f64, rows: impl Fn(&RowCounter) -> f64) -> Vec<Count> {
    let count = |row_counter: &RowCounter| match row_counter.site {
        Site::Sample(..) => Count { rows: 2000.0, most_rows: 2000.0 * share, parts: 1.0, bytes: 0.0 },
        _ => Count { rows: rows(row_counter), most_rows: rows(row_counter) / 32.0, parts: 32.0, bytes: 0.0 },
    };
    plan.row_counters.iter().map(count).collect()
}

/// The operators give `factor` times the rows that were expected, but no more than there are claims.
fn times(factor: f64) -> impl Fn(&RowCounter) -> f64 {
    move |row_counter| match row_counter.site {
        Site::Table(_) => row_counter.expected_rows as f64,
        _ => (row_counter.expected_rows as f64 * factor).min(1e7),
    }
}

fn improved(plan: &Plan, shown: &[Count], iterations: u64, replanning: Replanning) -> Option<Plan> {
    let better = replan(plan, shown, iterations, replanning)?;
    Some(replanned(plan.graph.clone(), plan.sizing, better.replan))
}

fn hashes_in_loop(plan: &Plan) -> bool {
    let mut in_loop = plan.edges.iter().filter(|edge| plan.stages[edge.from].scope == Scope::EachVersion);
    in_loop.any(|edge| matches!(edge.route, Route::Hash(_)))
}

#[test]
fn a_plan_stays_if_its_guesses_were_right_or_it_has_seen_no_rows() {
    for name in EXAMPLES {
        let plan = usual_plan(&example(name));
        for factor in [1.0, 0.0] {
            let better = replan(&plan, &shown(&plan, 0.3, times(factor)), 100, Replanning::IfItPays);
            assert!(better.is_none(), "{name}: {better:?}");
        }
    }
}

#[test]
fn a_small_run_is_never_replanned_and_a_steady_one_once() {
    let small = plan(compile(&example("calibrate"), 5000), sizing(4));
    assert!(!small.is_news(&shown(&small, 0.0, times(1.0)), None));

    let plan = usual_plan(&example("calibrate"));
    let [none, usual, nearly, twice] = [0.0, 1.0, 1.2, 2.0].map(|factor| shown(&plan, 0.0, times(factor)));
    assert!(plan.is_news(&usual, None) && !plan.is_news(&nearly, Some(&usual)));
    assert!(plan.is_news(&twice, Some(&usual)) && plan.is_news(&shown(&plan, 0.0, |_| 1.0), Some(&none)));
}

#[test]
fn claims_are_prepared_anew_only_for_an_even_key_and_enough_iterations() {
    // With fewer workers, one lane that has most rows is as quick as their shuffle, and leaves the others free.
    let plan = trusted(sizing(6));
    let after =
        |share, iterations| improved(&plan, &shown(&plan, share, times(19.0)), iterations, Replanning::IfItPays);
    assert!(hashes_in_loop(&plan) && !hashes_in_loop(&after(0.01, 58).unwrap()));
    assert!(after(0.9, 58).is_none() && after(0.01, 1).is_none());
}

#[test]
fn any_counts_give_a_valid_plan_and_few_rows_are_no_reason_to_read_the_claims_again() {
    let prepared = |plan: &Plan| {
        let tables = plan.tables_read_in_loop().map(|table| &plan.tables[table]);
        let of_claims = tables.filter(|table| table.scope == Scope::Once && table.schema.index_of("claim_id").is_ok());
        of_claims.map(|table| table.fingerprint).collect::<Vec<_>>()
    };
    for (seed, name) in (0..40).zip(EXAMPLES.into_iter().cycle()) {
        let sizing = Sizing { strategy: Strategy::Random(seed), ..sizing(2 + seed as usize) };
        let mut plan = plan(compile(&example(name), 10_000_000), sizing);
        let thrifty = improved(&plan, &shown(&plan, 0.1, |_| 100.0), 1, Replanning::Eagerly).unwrap_or(plan.clone());
        assert!(prepared(&thrifty).iter().all(|table| prepared(&plan).contains(table)), "{plan}\n{thrifty}");
        for round in 0..3 {
            let rows = |row_counter: &RowCounter| ((row_counter.expected_rows + seed + round) % 11).pow(7) as f64;
            plan = improved(&plan, &shown(&plan, 0.1, rows), 100, Replanning::Eagerly).unwrap_or(plan);
        }
    }
}

/// The first 500 claims of each of 20 partitions, from 64 workers that are wired as a grid.
fn ranking(table_bytes: u64) -> Plan {
    let workflow = "name: test\ninputs: {claims: claims/}\nloop: {iterations: 100}\nsteps:\n  \
        scored: SELECT claim_id, (day + $iteration) % 20 AS team, amount_cents * $iteration AS score FROM claims\n  \
        ranked: SELECT *, rank() OVER (PARTITION BY team ORDER BY score) AS place FROM scored\n  \
        out: SELECT * FROM ranked WHERE place <= 500\nsinks: {out: {from: out}}";
    plan(compile(workflow, 1_000_000_000), Sizing { table_bytes, ..grid() })
}

fn grid() -> Sizing {
    Sizing { shards: 1024, threads: 1, quiet_bytes: Some(16 << 10), ..sizing(64) }
}

#[test]
fn a_ranking_goes_to_the_coordinator_only_if_the_relays_have_room_to_thin_it() {
    assert!(!hashes_in_loop(&ranking(2 << 30)));
    assert!(hashes_in_loop(&ranking(64 << 20)));
}

#[test]
fn rows_that_turn_out_to_be_wide_are_no_longer_sent_to_the_coordinator() {
    let plan = ranking(2 << 30);
    let after = |row_bytes: f64| {
        let mut shown = shown(&plan, 0.0, |row_counter| row_counter.expected_rows as f64);
        let edges = plan.row_counters.iter().zip(&mut shown).filter(|(at, _)| matches!(at.site, Site::Edge(_)));
        edges.for_each(|(_, count)| *count = Count { rows: 64e3, bytes: 64e3 * row_bytes, ..Count::default() });
        improved(&plan, &shown, 99, Replanning::IfItPays)
    };
    assert!(after(10.0).is_none());
    assert!(hashes_in_loop(&after(2000.0).unwrap()));
}

fn pushes_down(plan: &Plan) -> bool {
    plan.to_string().contains("early_place")
}

/// The rows that a plan of `calibrate` with top-k pushdown expects, but none from its second copy of the join on.
fn with_no_short_partition(plan: &Plan) -> Vec<Count> {
    let node = |counter: &RowCounter| match counter.subject {
        Subject::Output(node) | Subject::Sent(node, _) | Subject::Hashed(node, _) => node,
        Subject::Prepared(_) | Subject::Key(..) => 0,
    };
    let is_of_copy = |it: &&RowCounter| it.origin.contains("`ranked`") && it.expected_rows > 10_000_000;
    let outputs = plan.row_counters.iter().filter(|it| matches!(it.subject, Subject::Output(_)));
    let first = outputs.filter(is_of_copy).map(node).min().unwrap();
    shown(plan, 0.0, |counter| if node(counter) < first { counter.expected_rows as f64 } else { 0.0 })
}

#[test]
fn a_plan_with_top_k_pushdown_is_replanned_like_any_other_and_keeps_it_unless_partitions_are_short() {
    let first = plan(compile(&example("calibrate"), 1_600_000_000), Sizing { strategy: Strategy::Shuffle, ..grid() });
    let after = |shown: &[Count]| improved(&first, shown, 99, Replanning::Eagerly).expect("it shuffles too much");
    assert!(pushes_down(&first) && pushes_down(&after(&with_no_short_partition(&first))));
    assert!(!pushes_down(&after(&shown(&first, 0.0, |row_counter| row_counter.expected_rows as f64))));
}

#[test]
fn the_lanes_of_a_wide_and_long_run_send_only_their_shares_of_the_top_k_candidates() {
    let planned = |text: &str, workers| plan(compile(text, 10_000_000_000), Sizing { workers, ..grid() });
    let calibrate = example("calibrate");
    let wide = planned(&calibrate, 400);
    assert!(wide.to_string().contains("first 14 rows (110 after a miss)"), "{wide}");
    assert!(wide.may_have_missed(&shown(&wide, 0.0, |_| 1.0)));
    assert!(!wide.may_have_missed(&with_no_short_partition(&wide)));
    for other in [planned(&calibrate, 4), planned(&calibrate.replace("iterations: 100", "iterations: 10"), 400)] {
        assert!(other.to_string().contains("first 110 rows"), "{other}");
    }
}

#[test]
fn calibrate_on_billions_of_claims_joins_top_k_candidates_at_every_width() {
    let graph = compile(&example("calibrate"), 2_400_000_000);
    for workers in [2, 6, 12, 18, 25, 32, 40, 47, 48, 50] {
        let quiet_bytes = (workers >= 48).then_some(16 << 10);
        assert!(pushes_down(&plan(graph.clone(), Sizing { quiet_bytes, ..sizing(workers) })), "{workers} workers");
    }
}

#[test]
fn a_broadcast_is_left_if_it_has_far_more_rows_than_was_guessed_however_much_other_work_there_is() {
    let terms = Vec::from_iter((2..60).map(|by| format!("(day + $iteration) % {by}"))).join(" + ");
    let workflow = format!(
        "name: test\ninputs: {{claims: claims/}}\nloop: {{iterations: 100}}\nsteps:\n  \
         odd: SELECT claim_id, (day + $iteration) % 100 AS team FROM claims WHERE {terms} = 7\n  \
         teams: SELECT team, count(*) AS members FROM odd GROUP BY team\n  \
         out: SELECT sum(members + claim_id) AS total FROM odd JOIN teams USING (team)\nsinks: {{out: {{from: out}}}}"
    );
    let broadcasts = |plan: &Plan| plan.edges.iter().any(|edge| edge.route == Route::Broadcast);
    let first = plan(compile(&workflow, 2_400_000_000), sizing(25));
    let after = |teams: f64| {
        let rows = |counter: &RowCounter| match counter.expected_rows {
            100 => teams,
            rows => (rows as f64).min(if matches!(counter.site, Site::Table(_)) { f64::MAX } else { 2e7 }),
        };
        improved(&first, &shown(&first, 0.0, rows), 99, Replanning::IfItPays)
    };
    assert!(broadcasts(&first) && after(100.0).is_none(), "{first}");
    assert!(!broadcasts(&after(5e6).unwrap()));
}

#[test]
fn a_broadcast_of_most_of_a_prepared_table_is_priced_as_a_mask_if_the_receivers_can_keep_it() {
    let price = |table_bytes| {
        let plan = trusted(Sizing { table_bytes, ..sizing(4) });
        let Some(better) = replan(&plan, &shown(&plan, 0.01, times(19.0)), 58, Replanning::Eagerly) else { return 100 };
        better.reason.rsplit("priced at ").next().unwrap().split('%').next().unwrap().parse::<u32>().unwrap()
    };
    assert!(price(1 << 30) < price(44 << 20));
}

#[test]
fn an_aggregate_that_no_one_reads_needs_no_memory() {
    let footprint = |text: &str| baton_optimizer::plan_with_footprint(compile(text, 10_000_000), sizing(1)).1;
    let rings = example("rings");
    assert_eq!(footprint(&rings), footprint(&rings.replace(", max(amount_cents) AS top_cents", "")));
}

#[test]
fn a_window_in_the_order_of_prepared_columns_gets_sorted_shards_even_for_few_iterations() {
    let workflow = include_str!("../../../../bench/workflows/velocity.yaml").replace("iterations: 20", "iterations: 8");
    let plan = usual_plan(&workflow);
    let better = improved(&plan, &shown(&plan, 0.0, times(19.0)), 7, Replanning::IfItPays).unwrap_or(plan);
    assert!(better.to_string().contains("streaming"));
}

#[test]
fn a_carried_table_that_has_grown_is_ranked_within_its_few_regions_by_range_buckets() {
    let plan = usual_plan(include_str!("../../../../bench/workflows/newcomers.yaml"));
    let Replan { counts, .. } = replan(&plan, &shown(&plan, 0.0, |_| 3e6), 50, Replanning::Eagerly).unwrap().replan;
    let reshaped = Replan { shaping: counts.clone(), counts, ..Replan::default() };
    assert!(replanned(plan.graph.clone(), plan.sizing, reshaped).to_string().contains("range_bucket"));
}

#[test]
fn partial_groups_are_counted_on_their_way_even_if_they_wait_in_a_table() {
    let first = plan(compile(&example("calibrate"), 10_000_000_000), Sizing { workers: 400, ..grid() });
    let is_counted = |edge| first.row_counters.iter().any(|counter| counter.site == Site::Edge(edge));
    let merges = |stage: &&Stage| matches!(stage.pipes[0].operator, Operator::MergeAggregate(_));
    let in_loop = first.stages.iter().filter(|stage| stage.scope == Scope::EachVersion).filter(merges);
    let waiting = in_loop.filter_map(|stage| if let Source::Table(table) = stage.source { Some(table) } else { None });
    let edge_to = |table| first.edges.iter().position(|edge| edge.to == Target::Table(table)).unwrap();
    let edges = Vec::from_iter(waiting.map(edge_to));
    assert!(!edges.is_empty() && edges.into_iter().all(is_counted), "{first}");
}

#[test]
fn the_gain_of_another_plan_must_cover_the_versions_that_a_new_epoch_loses() {
    let plan = trusted(sizing(6));
    let mut deep = (*plan.graph).clone();
    deep.in_flight = 30;
    let deep = baton_optimizer::plan(deep.into(), plan.sizing);
    let pays = |plan: &Plan| replan(plan, &shown(plan, 0.01, times(19.0)), 58, Replanning::IfItPays).is_some();
    assert!(pays(&plan) && !pays(&deep));
}

#[test]
fn a_hot_lane_with_few_rows_for_the_coordinator_is_no_reason_to_leave_the_plan_of_a_wide_run() {
    let sizing = Sizing { workers: 1000, shards: 1000, threads: 1, neighbours: 19, table_bytes: 700 << 20, ..grid() };
    let first = plan(compile(&example("calibrate"), 10_000_000_000), sizing);
    // About what a fleet has counted. One provider has 22% of the ranking's candidates.
    let count = |counter: &RowCounter| {
        let (rows, hottest) = match (counter.site, &*counter.origin, counter.expected_rows) {
            (Site::Edge(_) | Site::Sample(..), ..) => (0.0, 0.0),
            _ if counter.is_in_reserve => (0.0, 0.0),
            (_, "step `suspects`", ..100_000) => (7040.0, 0.22),
            (_, "step `suspects`" | "step `provider_load`", _) => (3900.0, 0.0),
            (_, _, expected) => (expected as f64, 0.0),
        };
        Count { rows, most_rows: rows * (hottest + 0.001), parts: 1000.0, bytes: 0.0 }
    };
    let shown = Vec::from_iter(first.row_counters.iter().map(count));
    assert_eq!(replan(&first, &shown, 96, Replanning::IfItPays).map(|better| better.reason), None);
}
