//! What the front end refuses, and the shape of what it accepts. The answers are checked in `tests/cases`.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use baton_plan::{Expr, ExprKind, Graph, Join, JoinKind, PredicateParser, Relation, ScopeColumn};
use baton_protocol::view::Diagnostic;
use baton_sql::{InputFacts, Predicates, Workflow};

fn compile(sections: &str) -> Result<Graph, Vec<Diagnostic>> {
    let settings = if sections.contains("loop:") { "" } else { "loop: {iterations: 3}" };
    let columns = [("id", DataType::Int64), ("amount", DataType::Int64), ("region", DataType::Utf8)];
    let schema = Arc::new(Schema::new(columns.map(|(name, data_type)| Field::new(name, data_type, true)).to_vec()));
    let workflow = Workflow::parse(&format!("{sections}\n{settings}\ninputs: {{claims: claims/}}\n"))?;
    workflow.compile(&vec![InputFacts::new(schema, 1000); workflow.inputs().len()])
}

fn step(sql: &str) -> Result<Graph, Vec<Diagnostic>> {
    compile(&format!("steps:\n  only: |\n    {sql}"))
}

fn joins(sql: &str) -> Vec<Join> {
    let relations = step(sql).unwrap().nodes.into_iter().map(|node| node.relation);
    relations.filter_map(|it| if let Relation::Join(_, _, join) = it { Some(join) } else { None }).collect()
}

#[test]
fn every_mistake_is_reported_where_it_is() {
    for case in include_str!("diagnostics.txt").split("\n\n").skip(1) {
        let (mut lines, mut wanted) = (vec![], vec![]);
        for line in case.lines() {
            match line.strip_prefix('#').and_then(|mark| mark.split_once("^ ")) {
                Some((indent, words)) => wanted.push((lines.len(), indent.len() + 2, words)),
                None => lines.push(line),
            }
        }
        let found = compile(&lines.join("\n")).expect_err(case);
        assert_eq!(found.len(), wanted.len(), "{case}\n{found:#?}");
        for (diagnostic, (line, column, words)) in found.iter().zip(wanted) {
            let (cause, hint) = words.split_once(" | ").unwrap_or((words, ""));
            let fits =
                diagnostic.cause.contains(cause) && diagnostic.hint.contains(hint) && !diagnostic.hint.is_empty();
            assert!(
                fits && (diagnostic.line, diagnostic.column) == (line, column),
                "want {line}:{column} {words}: {diagnostic:?}"
            );
        }
    }
}

#[test]
fn huge_sql_is_a_mistake_and_not_a_crash() {
    let doubling: Vec<_> = (1..40).map(|n| format!("t{n} AS (SELECT a.id FROM t{0} a, t{0} b)", n - 1)).collect();
    for sql in [
        format!("SELECT {}1{}", "(".repeat(100_000), ")".repeat(100_000)),
        format!("SELECT {}1", "+".repeat(1300)),
        format!("SELECT {}1{}", "(SELECT ".repeat(300), ")".repeat(300)),
        format!("SELECT 1{}", "+1".repeat(500_000)),
        format!("SELECT 1{}", " UNION SELECT 1".repeat(50_000)),
        format!("SELECT 1 FROM claims{}", ", claims".repeat(5000)),
        format!("SELECT {}id{} FROM claims", "coalesce(".repeat(30), ", 0)".repeat(30)),
        format!("SELECT CAST(NULL AS INT{})", "[]".repeat(100_000)),
        format!("SELECT [1]{}", "[1]".repeat(100_000)),
        format!("WITH t0 AS (SELECT 1 AS id), {} SELECT id FROM t39", doubling.join(", ")),
    ] {
        let diagnostics = step(&sql).map(|_| ()).expect_err(&sql[..40]);
        assert!(diagnostics[0].cause.contains("too long or too deeply nested"), "{}: {diagnostics:?}", &sql[..40]);
    }
    step(&format!("SELECT id{} AS total FROM claims", " + id".repeat(900))).unwrap();
}

#[test]
fn a_hundred_levels_of_parentheses_are_taken() {
    let (open, close) = ("(".repeat(100), ")".repeat(100));
    step(&format!("SELECT {open}id{close} AS id FROM claims")).unwrap();
    step(&format!("SELECT id FROM claims WHERE {open}id > 0{close}")).unwrap();
    step(&format!("SELECT id FROM {}claims{}", "(SELECT id FROM ".repeat(100), ") AS t".repeat(100))).unwrap();
    step(&format!("SELECT {}1{close} AS id", "(SELECT ".repeat(100))).unwrap();
    step(&format!("SELECT {open}{}id{close} AS id FROM claims", "+".repeat(890))).unwrap();
}

#[test]
fn no_prefix_of_a_workflow_panics() {
    let workflow = "state:\n  r: {start: \"SELECT 1 AS rule_id, 'é' AS predicate, 2 AS weight\"}\nsteps:\n  s: >\n    \
        SELECT rule_score(r), (SELECT max(id) FROM claims b WHERE b.id < a.id) FROM claims a\nsinks: {s: {from: s}}";
    compile(workflow).unwrap();
    workflow.char_indices().for_each(|(end, _)| _ = compile(&workflow[..end]));
}

#[test]
fn a_comma_join_is_ordered_so_that_each_join_has_a_key() {
    // A key that may be an error keeps the written order. The optimizer's rule `free-comma-joins` takes over from there.
    for (key, wanted) in [("c.amount // 2", [1, 1]), ("c.amount + 1", [0, 2])] {
        let joins = joins(&format!("SELECT a.id FROM claims a, claims b, claims c WHERE a.id = c.id AND b.id = {key}"));
        assert_eq!(joins.iter().map(|join| join.keys.len()).collect::<Vec<_>>(), wanted);
    }
}

#[test]
fn a_subquery_correlated_by_equality_is_one_keyed_join() {
    for (condition, kind) in [
        ("EXISTS (SELECT 1 FROM claims b WHERE b.id = a.id AND b.amount > a.amount)", JoinKind::Semi),
        ("NOT EXISTS (SELECT 1 FROM claims b WHERE b.id = a.id)", JoinKind::Anti),
        ("id = 0 OR EXISTS (SELECT 1 FROM claims b WHERE b.id = a.amount)", JoinKind::Mark),
        ("amount > (SELECT avg(amount) FROM claims b WHERE b.region = a.region)", JoinKind::Left),
        ("amount > (SELECT amount FROM claims b WHERE b.id = a.id + 1)", JoinKind::Left),
    ] {
        let joins = joins(&format!("SELECT id FROM claims a WHERE {condition}"));
        assert!(matches!(&joins[..], [only] if only.kind == kind && only.keys.len() == 1), "{condition}: {joins:?}");
    }
}

#[test]
fn one_query_always_gives_one_graph() {
    for sql in [
        "SELECT 1 AS one FROM claims a, claims b ORDER BY a.id + a.amount * b.amount - b.id LIMIT 3",
        "SELECT (SELECT 1 FROM claims b WHERE b.id > a.id ORDER BY b.amount - b.id LIMIT 1) AS one FROM claims a",
        "SELECT region FROM claims GROUP BY region ORDER BY sum(amount) // count(*) + max(id) LIMIT 3",
        "SELECT unnest([1, 2]) AS item, sum(amount) AS total, max(id) AS id, min(region) AS region FROM claims GROUP BY 1",
    ] {
        let relations = || Vec::from_iter(step(sql).unwrap().nodes.iter().map(|node| node.relation.clone()));
        let first = relations();
        assert!((0..30).all(|_| relations() == first), "{sql}");
    }
}

#[test]
fn a_chain_of_unions_is_one_node() {
    let graph = step(&["SELECT * FROM claims"; 64].join(" UNION ALL ")).unwrap();
    assert!(matches!(&graph.nodes[1..], [only] if matches!(&only.relation, Relation::Union(all) if all.len() == 64)));
}

#[test]
fn predicates_name_the_columns_of_their_scope() {
    let column = |table: &str, name: &str| ScopeColumn::new(Some(table.into()), name.into(), DataType::Int64);
    let scope: Arc<[_]> = [column("a", "id"), column("b", "id"), column("b", "amount")].into();
    let is_null = |position| ExprKind::IsNull(Box::new(Expr::column(position, DataType::Int64)));
    assert_eq!(Predicates::default().parse("B.id IS NULL", &scope).unwrap().kind, is_null(1));
    assert_eq!(Predicates::default().parse("amount IS NULL -- why", &scope).unwrap().kind, is_null(2));
    for (predicate, words) in [
        ("id > 1", "more than one column"),
        ("amont > 1", "did you mean `amount`?"),
        ("amount + 1", "not a condition"),
        ("amount >", "bad SQL"),
        ("", "bad SQL"),
        ("sum(amount) > 1", "`sum` cannot be used here"),
        ("random() < 0.5", "another value"),
        ("amount IN (SELECT 1)", "subquery"),
        (&format!("amount{} > 1", "+1".repeat(100_000)), "too long"),
    ] {
        let error = Predicates::default().parse(predicate, &scope).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn only_short_predicates_of_operators_are_simple() {
    let column = |name: &str| ScopeColumn::new(None, name.into(), DataType::Int64);
    let scope = [column("day"), column("position")];
    for simple in ["amount > 400000", "c.kind IN ('a', 'b') AND NOT day BETWEEN 1 AND 5.5", "position IS NULL"] {
        assert!(Predicates::default().is_simple(simple, &scope), "{simple}");
    }
    let long = format!("amount{} > 1", " + 1".repeat(200));
    for other in ["f(day) > 1", "position (day) > 1", "day::INT > 1", "CASE WHEN a THEN b END", "(((((a)))))", &long] {
        assert!(!Predicates::default().is_simple(other, &scope), "{other}");
    }
}

/// Each of these was once accepted, and gave an answer as if the words were not there or meant something else.
#[test]
fn syntax_that_would_be_ignored_is_refused_by_name() {
    let span = "(SELECT INTERVAL '1' DAY AS span FROM claims)";
    for (sql, words) in [
        ("SELECT sum(2)(amount) FROM claims", "two lists of arguments"),
        ("SELECT abs(DISTINCT amount) FROM claims", "a clause of an aggregate"),
        ("SELECT id FROM claims ORDER BY id LIMIT 1 FETCH FIRST 3 ROWS ONLY", "LIMIT together with FETCH"),
        ("SELECT id FROM claims ORDER BY id LIMIT 1 BY region FETCH FIRST 3 ROWS ONLY", "LIMIT ... BY"),
        ("SELECT id FROM claims SETTINGS a = 1", "SETTINGS"),
        ("SELECT id FROM claims FOR JSON AUTO", "FOR clause"),
        ("SELECT id FROM claims FORMAT JSON", "FORMAT"),
        ("FROM claims |> SELECT id", "pipe"),
        ("SELECT id FROM claims PARTITION (p1)", "PARTITION"),
        ("SELECT id FROM claims WITH (NOLOCK)", "table hint"),
        ("SELECT * FROM claims WITH ORDINALITY", "WITH ORDINALITY"),
        ("SELECT * FROM claims AS c(a TEXT, b TEXT, c TEXT)", "a type in"),
        ("WITH c(a TEXT) AS (SELECT id FROM claims) SELECT a FROM c", "a type in"),
        ("SELECT b.id FROM claims POSITIONAL JOIN claims b", "no condition"),
        ("SELECT * ILIKE 'i%' FROM claims", "ILIKE"),
        ("SELECT * REPLACE (amount + 1 AS amont) FROM claims", "no column `amont`"),
        ("SELECT CAST(amount AS FLOAT(53)) FROM claims", "FLOAT(n)"),
        ("SELECT count(*) FROM claims GROUP BY ROLLUP (1)", "position in a grouping set"),
        ("SELECT id FROM claims WHERE CAST(region AS DATE) > 2020-01-31", "compared with a DATE"),
        ("SELECT id FROM claims WHERE CAST(region AS DATE) BETWEEN 20200101 AND 20201231", "compared with a DATE"),
        ("SELECT amount * 1k FROM claims", "`1k` is not a number"),
        ("SELECT id FROM claims WHERE id = 1 /*! OR id = 2 */", "`/*!`"),
        ("SELECT count(*) OVER (ORDER BY id RANGE '-1' PRECEDING) FROM claims", "negative"),
        ("SELECT count(*) OVER (ORDER BY to_timestamp(id) RANGE 2 PRECEDING) FROM claims", "cannot be measured"),
        (&format!("SELECT count(*) FROM {span} GROUP BY span"), "INTERVAL in GROUP BY"),
        (&format!("SELECT max(span) IS NULL FROM {span}"), "INTERVAL in `max`"),
        (&format!("SELECT DISTINCT span FROM {span}"), "INTERVAL in DISTINCT"),
        (&format!("{span} EXCEPT ALL {span}"), "INTERVAL in INTERSECT or EXCEPT"),
    ] {
        let diagnostics = step(sql).map(|_| ()).expect_err(sql);
        assert!(diagnostics[0].cause.contains(words), "{sql}: {diagnostics:?}");
    }
    step("SELECT '/*! text */' AS a, /*+ a hint */ 1e3 AS b FROM claims WHERE id IN (1)AND id = 1AND true").unwrap();
}

#[test]
fn a_carried_table_has_its_names_though_the_workflow_does_not_compile() {
    let names = |start: &str| {
        let steps =
            "steps: {s: 'SELECT id, amount / 2 AS half, CAST([id] AS DATE) AS day FROM claims', t: SELECT FROM FROM}";
        let sections = format!("{steps}\ncarry: {{c: {{key: [id], start: '{start}'}}}}");
        assert!(compile(&sections).is_err());
        let workflow = Workflow::parse(&format!("{sections}\nloop: {{iterations: 3}}\ninputs: {{claims: claims/}}\n"));
        let schema = Schema::new(["id", "amount"].map(|name| Field::new(name, DataType::Int64, true)).to_vec());
        let [names] = workflow.unwrap().carried_columns(&[InputFacts::new(schema.into(), 9)]).try_into().unwrap();
        names.map(|names| names.join(" "))
    };
    assert_eq!(names("SELECT 0 AS b, id, 0 AS a FROM claims").unwrap(), "b id a");
    assert_eq!(names("SELECT * EXCLUDE (day) FROM s JOIN claims USING (id)").unwrap(), "id half amount");
    assert_eq!(names("SELECT * FROM t"), None);
}
