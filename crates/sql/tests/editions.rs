//! A run of an earlier edition goes on only if its SQL means the same.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use baton_plan::{PredicateParser, ScopeColumn};
use baton_sql::{EDITION, Edition, InputFacts, Predicates, Workflow};

/// By edition: the expressions to which its release gave another answer than this one does.
const CHANGED: [&str; EDITION as usize] = [
    include_str!("../../../tests/editions/changed-since-0.txt"),
    include_str!("../../../tests/editions/changed-since-1.txt"),
    include_str!("../../../tests/editions/changed-since-2.txt"),
    include_str!("../../../tests/editions/changed-since-3.txt"),
];

/// Those of `tests/peers/table.py`.
const COLUMNS: &str = "id Int64; h Int16; i Int32; n Int64; b UInt8; u UInt32; w UInt64; k Int32; m Decimal128(12, 2); \
    r Decimal128(9, 4); x Float64; f Float32; s Utf8; p Utf8; digits Utf8; ok Boolean; d Date32; e Date32; \
    opened Timestamp(µs); closed Timestamp(µs); tz Timestamp(µs, \"UTC\"); tm Time64(µs); l List(Int64); words List(Utf8)";

fn goes_on(edition: u32, sections: &str) -> bool {
    let field = |(name, kind): (&str, &str)| Field::new(name, kind.parse().unwrap(), true);
    let fields = Vec::from_iter(COLUMNS.split("; ").filter_map(|column| column.split_once(' ')).map(field));
    let facts = InputFacts::new(Arc::new(Schema::new(fields)), 7);
    let workflow = Workflow::parse(&format!("inputs: {{t: t/}}\nloop: {{iterations: 2}}\n{sections}")).unwrap();
    Edition(edition).admit_workflow(&workflow, &workflow.compile(&[facts]).expect(sections)).is_ok()
}

fn selecting(item: &str) -> String {
    format!("steps:\n  s: |\n    SELECT {item} AS v FROM t")
}

#[test]
fn whatever_has_changed_its_answer_pauses_a_run() {
    for (edition, changed) in (0..).zip(CHANGED) {
        let missed = Vec::from_iter(changed.lines().filter(|item| goes_on(edition, &selecting(item))));
        assert!(missed.is_empty(), "since edition {edition}:\n{}", missed.join("\n"));
    }
}

#[test]
fn ordinary_sql_goes_on() {
    let same = "n * 1.15 / 7; sum(m * 3 - m); m > 100.5; w = 5; id = '7'; coalesce(s, 'none'); coalesce(m, 0); \
        ifnull(id, 0); lpad(s, 5, '0'); s = '250.1'; regexp_replace(s, 'a', 'b'); date_trunc('month', d); power(x, 2); \
        CASE WHEN id > 1 THEN s ELSE 'none' END; id & 1; d + INTERVAL '1' MONTH; d > '2024-02-01'; \
        to_char(d, '%Y'); s || id || d; date_part('year', opened); avg(x) FILTER (WHERE ok AND NOT i IN (1, 2)); \
        1 / (1 + exp(-x)); row_number() OVER (PARTITION BY s ORDER BY d DESC); CAST(x AS BIGINT); e - d > 30; \
        m > 100.00; x * 0.50; split_part(s, ', ', -1); floor(x) / 2; \
        s SIMILAR TO '(A|B)[0-9]%'; regexp_match(s, '([A-Z])([0-9]+)')";
    for edition in 0..=EDITION {
        let paused = Vec::from_iter(same.split("; ").filter(|item| !goes_on(edition, &selecting(item))));
        assert_eq!(paused, [""; 0], "in edition {edition}");
    }
}

#[test]
fn ordinary_sql_over_decimals_goes_on() {
    let same = "coalesce(m, 0.00); m * 1.15; m > (SELECT max(m) * 0.5 FROM t); nullif(m, 0); m IN (0.50, 1.5); \
        (closed - opened) * 2; i * INTERVAL '1 day'; CAST(1.15 AS DECIMAL(5, 2)) * i; tz - d; d + INTERVAL '1.5 days'; ~n & 3; \
        date_bin('1 day', tz, '2024-01-01'); f > -0.1; \
        (id, m) IN (SELECT id, max(m) FROM t GROUP BY id)";
    assert_eq!(Vec::from_iter(same.split("; ").filter(|item| !goes_on(2, &selecting(item)))), [""; 0]);
}

#[test]
fn fields_that_meet_in_another_type_pause_a_run() {
    for item in ["(x, 1) IN (SELECT m, 1 FROM t)", "(0.7, 1) IN (SELECT f, 1 FROM t)", "{a: m} = {a: x}"] {
        assert_eq!([2, 3].map(|edition| goes_on(edition, &selecting(item))), [false, true], "{item}");
    }
}

#[test]
fn so_do_constants_that_leave_little_trace() {
    let functions = "functions: {money: {args: [p], sql: 'CAST(p AS DECIMAL(12, 2))'}}";
    for sections in [
        selecting("INTERVAL '90 days' * x"),
        selecting("date_bin('1 day', opened AT TIME ZONE 'Asia/Tokyo', '2024-01-01')"),
        selecting("f = -(0.1)"),
        selecting("f > CAST(0.1 AS DECIMAL(38, 18))"),
        selecting("coalesce(opened AT TIME ZONE 'Asia/Tokyo', CAST((SELECT min(closed) FROM t) AS TIMESTAMPTZ))"),
        selecting("m IN (SELECT * REPLACE (n * 0.1 AS n) FROM (SELECT n FROM t))"),
        format!("{functions}\n{}", selecting("money(0.7 * 0.05)")),
    ] {
        assert_eq!([2, 3].map(|edition| goes_on(edition, &sections)), [false, true], "{sections}");
    }
}

#[test]
fn so_does_a_column_whose_making_counts() {
    let steps = |item| {
        format!("steps:\n  a: SELECT floor(n) AS w, (closed - opened) * 2 AS v FROM t\n  b: SELECT {item} AS x FROM a")
    };
    for item in ["w / 2", "date_part('hour', v)", "CAST(max(v) AS TEXT)"] {
        assert_eq!([2, 3].map(|edition| goes_on(edition, &steps(item))), [false, true], "{item}");
    }
    for item in
        ["w % 2", "w / 2.0", "CAST(w AS DOUBLE) / 2", "v > INTERVAL '1 day'", "date_part('epoch', v) / 60", "sum(v)"]
    {
        assert!(goes_on(1, &steps(item)), "{item}");
    }
}

#[test]
fn and_a_duration_whose_days_were_lost() {
    let steps = |item| {
        format!(
            "state: {{rules: {{start: \"SELECT 1 AS rule_id, 'id > 1' AS predicate, 1 AS weight\"}}}}\nsteps:\n  \
            a: SELECT id, (closed - opened) * 2 AS v, opened AT TIME ZONE 'Europe/Oslo' AS z, tz FROM t\n  \
            b: SELECT {item} AS x FROM a"
        )
    };
    for item in [
        "[v][1]::text",
        "greatest(v, z - z)::text",
        "array_agg(v ORDER BY id)[1]::text",
        "arg_max(v, id)::text",
        "z + v",
    ] {
        assert_eq!([3, 4].map(|edition| goes_on(edition, &steps(item))), [false, true], "{item}");
    }
    for item in ["[v][1]", "greatest(v, z - z)", "tz + v", "rule_score(rules)"] {
        assert!(goes_on(1, &steps(item)), "{item}");
    }
    assert!(goes_on(3, &steps("CAST(max(v) AS TEXT)")));
}

#[test]
fn what_is_not_listed_counts_as_changed() {
    let step = selecting("with_metadata(s, 'a', 'b')");
    assert_eq!([EDITION - 1, EDITION].map(|edition| goes_on(edition, &step)), [false, true]);
}

#[test]
fn a_run_of_a_later_release_does_not_go_on() {
    assert!(!goes_on(EDITION + 1, &selecting("id")));
}

#[test]
fn every_place_for_sql_counts() {
    for sections in [
        "state: {c: {start: SELECT 500 AS cutoff, next: SELECT cutoff * 1.037 FROM c}}",
        "state: {c: {start: SELECT 2 ^ 3 AS cutoff}}",
        "carry: {c: {key: [id], start: SELECT id FROM t, update: SELECT id FROM c WHERE id ^ 2 > 1}}",
    ] {
        assert_eq!([0, EDITION].map(|edition| goes_on(edition, sections)), [false, true], "{sections}");
    }
    let (parser, scope) = (Predicates::default(), Arc::from([ScopeColumn::new(None, "s".into(), DataType::Utf8)]));
    let rule_goes_on = |text| Edition(0).admit_predicate(&parser, text, &parser.parse(text, &scope).unwrap()).is_ok();
    assert_eq!(["s LIKE 'A%'", "s SIMILAR TO '[[:alnum:]_]+'"].map(rule_goes_on), [true, false]);
}
