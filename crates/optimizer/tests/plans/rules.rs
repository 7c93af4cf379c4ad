//! A snapshot of what each rule does to a plan. `UPDATE_EXPECT=1` writes them anew.

use baton_optimizer::{DisabledRules, optional_rules, plan};
use baton_plan::Sizing;
use expect_test::expect_file;

use super::{compile, sizing};

/// Its snapshot shows the long form of the plan, which says what is skipped.
const SKIPPING: &str = "out: SELECT claim_id FROM claims JOIN bar USING (region) WHERE amount_cents > cutoff";

/// Its state moves by `out`, with three versions in flight, and its claims are so few that the coordinator has them all.
const OVERLAPPING: &str =
    "out: SELECT region, count(*) AS n FROM claims JOIN bar USING (region) WHERE day > cutoff GROUP BY 1";

/// For each rule that has a switch, steps whose plan it changes.
const OPTIONAL: &[(&str, &str)] = &[
    (
        "merge-equal-nodes",
        "a: SELECT day, day + $iteration AS x FROM claims\n\
         b: SELECT day, day + $iteration AS x FROM claims\n\
         out: SELECT x FROM a WHERE day > 3 UNION ALL SELECT x FROM b WHERE day < 2",
    ),
    ("drop-unread-places", "out: SELECT unnest([day, day + $iteration]) AS x FROM claims"),
    ("prune-tie-breakers", "out: SELECT row_number() OVER (PARTITION BY policy_id ORDER BY day) AS x FROM claims"),
    ("name-columns", "out: SELECT day + $iteration AS due, count(*) AS claims FROM claims GROUP BY 1"),
    (
        "factor-disjunctions",
        "out: SELECT claim_id FROM claims c JOIN policies p ON (c.policy_id = p.policy_id AND holder_age < 25 AND day < 9) \
         OR (c.policy_id = p.policy_id AND holder_age > 80 AND day > 99)",
    ),
    (
        "window-row-totals",
        "centres: SELECT k * $iteration AS at FROM (VALUES (1), (2)) AS t(k)\n\
         pairs: SELECT claim_id, abs(amount_cents - at) AS gap FROM claims CROSS JOIN centres\n\
         out: SELECT claim_id FROM pairs p WHERE gap = (SELECT min(gap) FROM pairs o WHERE o.claim_id = p.claim_id)",
    ),
    ("join-partition-totals", "out: SELECT sum(day + $iteration) OVER (PARTITION BY region) AS x FROM claims"),
    ("lift-constant-keys", "out: SELECT DISTINCT region, 400 AS cutoff FROM claims"),
    (
        "flatten-unions",
        "two: SELECT $iteration AS x UNION ALL SELECT $iteration + 1\n\
         out: SELECT x FROM two UNION ALL SELECT $iteration + 2",
    ),
    (
        "close-gates-early",
        "out: SELECT * FROM (SELECT region, sum(day * $iteration) AS x FROM claims GROUP BY region) WHERE $last AND x > 0",
    ),
    (
        "simplify-outer-joins",
        "out: SELECT claim_id FROM claims LEFT JOIN policies USING (policy_id) WHERE holder_age < 25",
    ),
    ("push-down", "daily: SELECT day, count(*) AS n FROM claims GROUP BY 1\nout: SELECT n FROM daily WHERE day < 9"),
    (
        "split-searched-joins",
        "pairs: SELECT a.day, a.day - b.day AS gap FROM claims a JOIN claims b USING (region)\n\
         out: SELECT count(*) AS n FROM pairs WHERE gap BETWEEN 0 AND 7 UNION ALL SELECT sum(day) FROM pairs WHERE abs(gap) < 30",
    ),
    (
        "filter-shared-steps",
        "daily: SELECT region, day, sum(amount_cents) AS cents FROM claims GROUP BY 1, 2\n\
         out: SELECT a.cents, b.cents AS later FROM daily a JOIN daily b USING (region) WHERE a.day = 1 AND b.day = 2",
    ),
    (
        "infer-filters",
        "out: SELECT claim_id FROM claims c JOIN policies p ON c.policy_id = p.policy_id WHERE p.policy_id < 99",
    ),
    (
        "free-comma-joins",
        "out: SELECT a.claim_id FROM claims a, policies p, claims c \
         WHERE a.claim_id = c.claim_id AND p.policy_id = c.policy_id + 1",
    ),
    (
        "order-joins",
        "out: SELECT c.claim_id FROM claims c JOIN claims o ON o.policy_id = c.policy_id \
         JOIN policies p ON p.policy_id = c.policy_id WHERE holder_age = 20",
    ),
    (
        "search-moving-ranges",
        "out: SELECT count(*) AS n FROM claims a JOIN claims b USING (diagnosis_code), (SELECT max(cutoff) AS most FROM bar) \
         WHERE abs(a.amount_cents - b.amount_cents) <= most",
    ),
    (
        "distribute-joins-over-unions",
        "days: SELECT day, policy_id FROM claims WHERE day < 9 UNION ALL SELECT day + 1, policy_id FROM claims\n\
         out: SELECT day FROM days JOIN policies USING (policy_id) WHERE holder_age = 20 AND prior_claims = 9",
    ),
    (
        "reduce-by-semi-joins",
        "out: SELECT policy_id FROM policies p WHERE holder_age = 20 \
         AND premium_cents < (SELECT sum(amount_cents) FROM claims c WHERE c.policy_id = p.policy_id)",
    ),
    ("hoist-fixed-parts", "out: SELECT cutoff + amount_cents // 7 AS x FROM claims JOIN bar USING (region)"),
    (
        "compute-reasons-late",
        "out: SELECT claim_id, top_reasons(gbm, 3) AS why FROM claims ORDER BY predict(gbm) LIMIT 9",
    ),
    (
        "narrow-features",
        "features: SELECT line_items / 3.0 - 1 AS items FROM claims\nout: SELECT sum(items * $iteration) AS x FROM features",
    ),
    (
        "search-text-early",
        "out: SELECT holder_age + $iteration AS x, notes LIKE '%police%' AS y FROM claims JOIN policies USING (policy_id)",
    ),
    (
        "test-cheap-parts-first",
        "out: SELECT claim_id FROM claims WHERE notes LIKE '%' || $iteration AND day > $iteration",
    ),
    (
        "merge-new-nodes",
        "out: SELECT day FROM claims WHERE day > 3 AND day > $iteration \
         UNION ALL SELECT day FROM claims WHERE day > 3 AND day < $iteration",
    ),
    (
        "look-up-carried-rows",
        "out: SELECT day FROM claims JOIN cases USING (claim_id) WHERE day = $iteration AND is_open",
    ),
    (
        "push-down-top-k",
        "totals: SELECT policy_id, max(day + $iteration) AS total FROM claims GROUP BY 1\n\
         out: SELECT claim_id, total FROM claims JOIN totals USING (policy_id) \
         ORDER BY amount_cents DESC, claim_id LIMIT 5",
    ),
    ("cut-into-range-buckets", "out: SELECT rank() OVER (ORDER BY amount_cents + $iteration) AS x FROM claims"),
    (
        "fetch-by-key",
        "out: SELECT max(a.notes || (b.day * $iteration)) AS x \
         FROM claims a JOIN claims b ON b.claim_id = a.claim_id - 1 AND b.policy_id = a.policy_id",
    ),
    ("skip-settled-rows", SKIPPING),
    (
        "reuse-fixed-keys",
        "means: SELECT provider_id, avg(day + $iteration) AS mean, count(*) AS n FROM claims GROUP BY 1\n\
         out: SELECT sum(n) AS x FROM claims JOIN means USING (provider_id) WHERE day > mean",
    ),
    ("stream-sorted-groups", "out: SELECT count(*) AS x FROM claims GROUP BY policy_id, day // $iteration"),
    (
        "exchange-by-machine",
        "out: SELECT max(day * $iteration) AS x FROM claims GROUP BY (policy_id + $iteration) % 200000",
    ),
    (
        "update-changed-rows",
        "out: SELECT provider_id, count(*) AS x FROM claims JOIN cases USING (claim_id) WHERE is_open GROUP BY 1",
    ),
    (
        "keep-partial-groups",
        "out: SELECT sum(day % (latest + $iteration)) AS x FROM claims, (SELECT max(day) AS latest FROM claims)",
    ),
    ("overlap-versions", OVERLAPPING),
];

/// Likewise for the rules that have none. Their snapshots have only the plan with the rule.
const REQUIRED: &[(&str, &str)] = &[
    ("prune-rule-columns", "out: SELECT sum(rule_score(rules)) AS x FROM claims"),
    ("track-errors", "out: SELECT 100 // (cutoff - $iteration) AS x FROM bar WHERE cutoff > 5"),
    ("compute-varying-keys", "out: SELECT claim_id FROM claims JOIN bar ON day + $iteration = cutoff"),
    ("split-distinct-aggregates", "out: SELECT count(DISTINCT policy_id + $iteration) AS x FROM claims"),
];

fn explain(query: &str, sizing: Sizing) -> String {
    let state = match query {
        _ if query.contains("(rules)") => {
            "rules: {start: \"SELECT 1 AS rule_id, 'day > 3' AS predicate, 9 AS weight\"}"
        }
        OVERLAPPING => {
            "bar: {start: 'SELECT DISTINCT region, 5 AS cutoff FROM claims', \
             next: 'SELECT region, cutoff + n FROM bar JOIN out USING (region)'}"
        }
        _ if query.contains(" bar") => "bar: {start: 'SELECT 0 AS region, 5 AS cutoff'}",
        _ => "",
    };
    let cases = "carry: {cases: {key: [claim_id], start: 'SELECT claim_id, true AS is_open FROM claims'}}\n";
    let carry = if query.contains(" cases") { cases } else { "" };
    let models = if query.contains("(gbm") { "models: {gbm: gbm.txt}\n" } else { "" };
    let (in_flight, claims) = if query == OVERLAPPING { (3, 1000) } else { (1, 10_000_000) };
    let steps = query.replace('\n', "\n  ");
    let workflow = format!(
        "name: test\ninputs: {{claims: claims/, policies: policies/}}\nloop: {{iterations: 50, in_flight: {in_flight}}}\n\
         {carry}{models}state: {{{state}}}\nsteps:\n  {steps}\nsinks: {{out: {{from: out}}}}\n"
    );
    let plan = plan(compile(&workflow, claims), sizing);
    if query == SKIPPING { format!("{plan:#}") } else { plan.to_string() }
}

fn without(rules: &str) -> Sizing {
    Sizing { disabled_rules: rules.parse::<DisabledRules>().unwrap().into(), ..sizing(4) }
}

#[test]
fn each_switch_changes_a_plan_as_its_snapshot_shows() {
    assert!(optional_rules().eq(OPTIONAL.iter().map(|(rule, _)| *rule)), "each rule needs a query here");
    let mut idle: Vec<&str> = Vec::new();
    for (rule, query) in OPTIONAL {
        let [before, after] = [without(rule), sizing(4)].map(|sizing| explain(query, sizing));
        idle.extend((before == after).then_some(*rule));
        let snapshot = format!("{query}\n\n# Without the rule\n\n{before}\n# With the rule\n\n{after}");
        expect_file![format!("snapshots/{rule}.txt")].assert_eq(&snapshot);
    }
    assert!(idle.is_empty(), "these rules do not change their queries: {idle:?}");
}

#[test]
fn the_rules_without_a_switch_give_their_snapshots() {
    for (rule, query) in REQUIRED {
        let plan = explain(query, Sizing { tracks_errors: *rule == "track-errors", ..without("all") });
        expect_file![format!("snapshots/{rule}.txt")].assert_eq(&format!("{query}\n\n{plan}"));
    }
}

#[test]
fn switches_are_read_as_they_are_written_and_unknown_names_are_refused() {
    for text in ["none", "random", "push-down", "flatten-unions,push-down-top-k"] {
        assert_eq!(text.parse::<DisabledRules>().unwrap().to_string(), text);
    }
    for text in ["pushdown", "push-down,", "track-errors", "prune-rule-columns"] {
        assert!(text.parse::<DisabledRules>().unwrap_err().contains("hoist-fixed-parts"));
    }
}

#[test]
fn a_plan_that_ventures_nothing_moves_no_join_but_to_avoid_a_cross_join() {
    let cautious = Sizing { disabled_rules: DisabledRules::default().and_venturing().into(), ..sizing(4) };
    let through_state = "out: SELECT count(*) AS x FROM claims c JOIN bar b ON b.region = c.region \
                         JOIN policies p ON p.policy_id = c.policy_id";
    assert_ne!(explain(through_state, cautious), explain(through_state, sizing(4)));
    assert_eq!(explain(through_state, cautious), explain(through_state, without("push-down,order-joins")));

    let listed = "out: SELECT a.claim_id FROM claims a, policies p, claims c \
                  WHERE a.claim_id = c.claim_id AND p.policy_id = c.policy_id + 1";
    assert!(explain(listed, without("all")).contains("cross join"));
    assert!(!explain(listed, cautious).contains("cross join"));
}

#[test]
fn a_fixed_search_of_a_text_runs_once_wherever_it_is_written() {
    let word = "lower(regexp_match(notes, '^(\\w+)')[1])";
    let from = "FROM claims JOIN bar USING (region)";
    for query in [
        format!("SELECT cutoff, {word} AS x {from}"),
        format!("SELECT {word} AS x {from} WHERE day > cutoff"),
        format!("SELECT CASE WHEN day > cutoff THEN {word} END AS x {from}"),
        format!("SELECT claim_id {from} WHERE length({word}) > cutoff"),
        format!("SELECT claim_id FROM bar LEFT JOIN claims ON length({word}) > cutoff"),
        format!("SELECT lag({word}) OVER (PARTITION BY policy_id ORDER BY day * cutoff) AS x {from}"),
        format!("SELECT {word} AS x, sum(cutoff) AS n {from} GROUP BY 1"),
    ] {
        let plan = explain(&format!("out: {query}"), sizing(4));
        let (once, in_loop) = plan.split_once("In each iteration\n").unwrap_or_else(|| panic!("{plan}"));
        assert!(once.contains("regexp_match") && !in_loop.contains("notes"), "{query}\n{plan}");
    }
}

#[test]
fn the_branches_of_a_union_keep_their_fixed_keys() {
    let plan = explain(
        "both: SELECT policy_id AS id, day * $iteration AS x FROM claims UNION ALL SELECT claim_id, $iteration FROM cases\n\
         out: SELECT id, min(x) AS x FROM both GROUP BY id",
        sizing(4),
    );
    assert_eq!(plan.matches("over its own rows (numbered once)").count(), 2, "{plan}");
}

#[test]
fn the_best_of_a_few_prepared_rows_is_found_in_their_order() {
    let ranked = |key: &str| {
        let best = format!("row_number() OVER (PARTITION BY {key} ORDER BY amount_cents DESC, claim_id) = 1");
        explain(&format!("out: SELECT claim_id FROM claims WHERE (day + $iteration) % 9 > 0 QUALIFY {best}"), sizing(4))
    };
    assert!(ranked("policy_id").contains("(streaming)"), "{}", ranked("policy_id"));
    assert!(!ranked("policy_id").contains("its own first"));
    assert!(ranked("region").contains("its own first"));
}

#[test]
fn quantiles_alone_share_one_window_and_drop_the_range_buckets_that_hold_none() {
    let plan = |more| {
        let calls = "median(amount_cents + $iteration) AS a, quantile_disc(amount_cents + $iteration, 0.9) AS b";
        explain(&format!("out: SELECT region, {calls}{more} FROM claims GROUP BY region"), sizing(4))
    };
    let drops =
        |plan: String| plan.lines().any(|line| line.contains("keep rows where") && line.contains("earlier_rows"));
    assert_eq!(plan("").matches("window place").count(), 1, "{}", plan(""));
    assert!(drops(plan("")), "{}", plan(""));
    assert!(!drops(plan(", count(*) AS n")));
}
