"""A name means the innermost scope that has it, in any capitals. See "Names" in docs/sql-details.md."""

import random
import re

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import yaml

import oracle
from generator import random_names
from harness import Case
from harness.queries import answer, by_duckdb, refusal_of
from suites.query import Query, difference, write_workflow
from suites.tpc import Tpc

FILES = {
    "claims.csv": "claim_id,policy_id,paid,days\n1,10,100,2\n2,20,200,45\n3,30,300,7\n",
    "watch.csv": "Policy_ID,Paid,Reserve\n20,5,1\n50,6,2\n",
}


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("names")
    for name, text in FILES.items():
        (folder / name).write_text(text)
    pq.write_table(pa.table({"s": [{"Amount": 5, "Inner": {"Zip": 7}}], "l": [[{"Amount": 6}]]}), folder / "s.parquet")
    pq.write_table(pa.table({"Age": [0], "age": [45]}), folder / "both.parquet")
    return folder


def respelt(name, rng):
    return "".join(rng.choice([letter, letter.upper()]) for letter in name)


def respell_headers(data, to, rng):
    """Each table gets capitals of its own."""
    for table in sorted(data.iterdir()):
        (to / table.name).mkdir(parents=True)
        files = sorted(table.glob("*.parquet"))
        names = [respelt(name, rng) for name in pq.read_schema(files[0]).names]
        for file in files:
            pq.write_table(pq.read_table(file).rename_columns(names), to / table.name / file.name)
    return to


@pytest.mark.parametrize("seed", range(12))
def test_random_queries_give_the_same_rows_in_other_capitals(seed, cluster, tmp_path):
    """The headers get other capitals, and so does each use of a column, an alias or a table's alias."""
    case, rng = Case.parse(f"names/{seed}", random_names(1000 + seed)), random.Random(seed)
    workflow, data = case.write(tmp_path)
    want = case.answer(data, tmp_path / "want")
    sections = yaml.safe_load(workflow.read_text())
    for name, sql in sections["steps"].items():
        sections["steps"][name] = re.sub(r"\b[kxyz]\b|\b[abct](?=\.)", lambda it: respelt(it[0], rng), sql)
    workflow.write_text(yaml.safe_dump(sections, sort_keys=False))
    print(workflow.read_text())
    cluster.run(workflow, respell_headers(data, tmp_path / "respelt", rng), tmp_path / "got")
    case.check(want, tmp_path / "got")


def test_the_queries_of_tpch_give_the_same_rows_in_other_capitals(cluster, cache, tmp_path):
    tpc = Tpc("tpch", 0.05, cache)
    queries = [tpc.query(name) for name in Tpc.names("tpch")]
    data = respell_headers(tpc.data, tmp_path / "data", random.Random(1))
    cluster.run(write_workflow(queries, tmp_path / "all.yaml"), data, tmp_path / "got")
    sinks = oracle.read_output(tmp_path / "got")
    assert not [it.name for it in queries if difference(tpc.answer(it), sinks[f"sinks/{it.name}"])]


# A subquery that defines the alias `@` and uses it again, and then the places where one can stand.
INNER = [
    "SELECT i.v + o.k AS @ FROM i WHERE @ > 4",
    "SELECT i.v + o.k AS @ FROM i WHERE EXISTS (SELECT 1 WHERE @ > 4)",
    "SELECT w FROM (SELECT i.v * 2 AS @, @ + 1 AS w FROM i)",
    "SELECT w FROM (SELECT i.v * 2 AS @, (SELECT @ + 1) AS w FROM i)",
    "SELECT w FROM (SELECT {f: i.v} AS @, @.f AS w FROM i)",
    "SELECT w FROM (SELECT sum(i.v) AS @, @ + 1 AS w FROM i)",
    "SELECT w FROM (SELECT i.v * 2 AS @, sum(@) OVER () AS w FROM i)",
    "SELECT i.v % 2 AS @ FROM i GROUP BY @",
    "SELECT sum(i.v) AS @ FROM i GROUP BY i.v % 2 HAVING @ > 3",
    "SELECT rank() OVER (ORDER BY i.v) AS @ FROM i QUALIFY @ < 3",
    "SELECT -i.v AS @ FROM i ORDER BY @ + 0 LIMIT 1",
    "SELECT DISTINCT ON (@ % 2) i.v + 1 AS @ FROM i ORDER BY @ % 2, i.v",
]
PLACES = [
    "SELECT k, (SELECT sum(c) FROM ({}) s(c)) FROM o",
    "SELECT k, c FROM o, LATERAL ({}) s(c)",
    "SELECT k, 0 FROM o WHERE k + 3 IN ({})",
    "SELECT k, (SELECT (SELECT min(c) FROM ({}) s(c))) FROM o",
]


@pytest.mark.parametrize("place", PLACES)
def test_an_outer_column_with_an_inner_alias_for_a_name_changes_nothing(place, cluster, tmp_path):
    tables = {"o": pa.table({"k": [1, 2, 3], "days": [0, 9, 0], "Gap": [9, 0, 9]}), "i": pa.table({"v": [1, 2, 3, 4]})}
    for name, table in tables.items():
        (tmp_path / "data" / name).mkdir(parents=True)
        pq.write_table(table, tmp_path / "data" / name / "0.parquet")
    spellings = [("unused", "unused"), ("days", "days"), ('"Days"', "days"), ("gap", "GAP"), ("gap", '"Gap"')]
    queries = [
        Query(f"q{n}_{m}", place.format(inner.replace("AS @", f"AS {defined}").replace("@", used)), [*tables], 2)
        for n, inner in enumerate(INNER)
        for m, (defined, used) in enumerate(spellings)
    ]
    cluster.run(write_workflow(queries, tmp_path / "all.yaml"), tmp_path / "data", tmp_path / "got")
    sinks = oracle.read_output(tmp_path / "got")
    for query in queries:
        control = sinks[f"sinks/{query.name[:-1]}0"].drop_columns("_version")
        assert not difference(control, sinks[f"sinks/{query.name}"]), query.sql


@pytest.mark.parametrize(
    "query",
    [
        "SELECT claim_id FROM 'claims.csv' WHERE policy_id IN (SELECT Policy_ID FROM 'watch.csv')",
        "SELECT claim_id FROM 'claims.csv' WHERE policy_id IN (SELECT \"policy_id\" FROM 'watch.csv')",
        "SELECT claim_id FROM 'claims.csv' w WHERE policy_id IN (SELECT w.policy_id FROM 'watch.csv' \"W\")",
        "SELECT count(*) FROM (SELECT policy_id FROM 'claims.csv') NATURAL JOIN 'watch.csv'",
        "SELECT policy_id, reserve FROM (SELECT policy_id FROM 'claims.csv') NATURAL FULL JOIN 'watch.csv' ORDER BY 1",
        "SELECT * FROM (FROM 'claims.csv' UNION ALL BY NAME FROM 'watch.csv') ORDER BY paid",
        "SELECT name, sum(value) FROM (UNPIVOT 'watch.csv' ON paid, RESERVE) GROUP BY 1 ORDER BY 1",
        "SELECT * EXCLUDE (paid) FROM 'claims.csv' c JOIN 'watch.csv' w USING (policy_id)",
        "SELECT -paid AS \"Paid\" FROM 'claims.csv' ORDER BY paid",
        "SELECT -paid AS paid FROM 'watch.csv' ORDER BY paid + 0",
        'WITH "Claims" AS (SELECT 7 AS n) SELECT n FROM claims',
        "SELECT list_transform([1, 2], lambda paid: \"Paid\" + 1) FROM 'watch.csv'",
        "SELECT s.Amount, s.inner.ZIP, l[1].amount, s['amount'] FROM 's.parquet'",
    ],
)
def test_as_in_duckdb(query, cluster, data):
    assert answer(cluster, query, data) == by_duckdb(query, data)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT policy_id, sum(Paid) AS Paid FROM 'watch.csv' GROUP BY 1 HAVING Paid > 5",
        "SELECT days > 5, sum(paid) AS paid FROM 'claims.csv' GROUP BY 1 HAVING paid > 400 AND max(paid) < 400",
        "SELECT Paid // 2 AS Paid, count(*) FROM 'watch.csv' GROUP BY 1 HAVING Paid < 3 AND min(Paid) = 5",
        "SELECT Paid // 2 AS Paid FROM 'watch.csv' GROUP BY Paid HAVING Paid = 5",
        "SELECT sum(paid) AS paid FROM 'claims.csv' GROUP BY abs(paid % 200) ORDER BY -ABS((paid) % 200)",
        "SELECT sum(paid) AS paid FROM 'claims.csv' GROUP BY coalesce(paid%200, 0) ORDER BY -ifnull(paid%200, 0)",
    ],
)
def test_an_alias_of_groups_may_have_a_columns_name(query, cluster, data):
    assert answer(cluster, query, data) == by_duckdb(query, data)


@pytest.mark.parametrize(
    ("key", "synonym"),
    [
        ("nvl(paid % 200, 0)", "coalesce(mod(paid, 200), 0)"),
        ("ceil(paid % 200 / 1.0)", "ceiling(paid % 200 / 1.0)"),
        ("len(repeat('a', paid % 200))", "length(repeat('a', paid % 200))"),
        ("(paid % 200) ^ 2", "power(paid % 200, 2)"),
    ],
)
def test_a_sort_key_may_repeat_a_group_key_with_a_synonym(key, synonym, cluster, data):
    claims = "(VALUES (150), (350), (120), (30), (1999), (451), (651), (851)) t(paid)"
    query = f"SELECT sum(paid) AS paid FROM {claims} GROUP BY {key} ORDER BY -{synonym}"
    assert answer(cluster, query, data) == [(1999,), (500,), (120,), (1953,), (30,)]


def test_a_synonym_that_the_planner_does_not_match_is_refused_as_in_duckdb(cluster, data):
    query = "SELECT sum(paid) AS paid FROM 'claims.csv' GROUP BY pow(paid % 200, 2) ORDER BY -power(paid % 200, 2)"
    assert "must be in GROUP BY" in refusal_of(cluster, query, data)


@pytest.mark.parametrize("key", ["ceil(paid / 200.0)", "CEIL((paid) / 200.0)", "ceiling(paid / 200.0)"])
def test_having_may_repeat_a_key_whose_alias_is_its_column(key, cluster, data):
    query = f"SELECT ceil(paid / 200.0) AS paid, count(*) FROM 'claims.csv' GROUP BY 1 HAVING {key} = 1"
    assert answer(cluster, query, data) == [(1, 2)]


def test_an_alias_of_an_aggregate_hides_no_outer_column_where_it_cannot_stand(cluster, data):
    query = "SELECT (SELECT max(reserve) AS days FROM 'watch.csv' WHERE reserve < days) FROM 'claims.csv' ORDER BY 1"
    assert answer(cluster, query, data) == [(1,), (2,), (2,)]


def test_quotes_tell_two_columns_apart(cluster, data):
    assert answer(cluster, 'SELECT "Age", "age" FROM \'both.parquet\'', data) == [(0, 45)]
    for joined in "NATURAL JOIN 'both.parquet' b", 'UNION BY NAME SELECT "age", "Age" FROM \'both.parquet\'':
        assert answer(cluster, f"FROM 'both.parquet' a {joined}", data) == [(0, 45)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT Age FROM 'both.parquet'",
        "SELECT b.age FROM 'both.parquet' b",
        "SELECT * EXCLUDE (age) FROM 'both.parquet'",
        "FROM 'both.parquet' NATURAL JOIN (SELECT 45 AS age)",
        "SELECT 45 AS age UNION BY NAME FROM 'both.parquet'",
        "SELECT paid FROM 'claims.csv', 'watch.csv'",
    ],
)
def test_a_name_that_could_mean_either_is_refused(query, cluster, data):
    assert "could mean more than one column" in refusal_of(cluster, query, data)


def test_a_long_chain_of_aliases(cluster, data):
    items = [f"CASE WHEN a{n} > {n + 90} THEN a{n} - a{n} // 10 ELSE a{n} + days END AS a{n + 1}" for n in range(20)]
    query = f"SELECT paid AS a0, {', '.join(items)} FROM 'claims.csv' WHERE a20 > 0 ORDER BY -a19"
    db = duckdb.connect()
    db.execute(f"CREATE TABLE t AS SELECT days, paid AS a0 FROM '{data}/claims.csv'")
    for item in items:
        db.execute(f"CREATE OR REPLACE TABLE t AS SELECT *, {item} FROM t")
    wanted = db.sql("SELECT * EXCLUDE (days) FROM t ORDER BY -a19").fetchall()
    assert sorted(answer(cluster, query, data)) == sorted(wanted)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="in a query with groups, each use of an alias is a copy")
def test_a_long_chain_of_aliases_of_totals(cluster, data):
    items = ", ".join(f"a{n} + a{n} AS a{n + 1}" for n in range(30))
    assert answer(cluster, f"SELECT count(*) AS a0, {items} FROM 'claims.csv'", data)[0][-1] == 3 << 30


def test_lambda_functions_of_each_other(cluster, data):
    ending = ", lambda v: v % 7 * v + v), lambda v: v > 1 AND v % 2 = 0 OR v < 9)"
    query = "SELECT " + "list_filter(list_transform(" * 4 + "[1, 2, 3]" + ending * 4
    assert answer(cluster, query, data) == by_duckdb(query, data)


@pytest.mark.parametrize(
    "call",
    [
        "sum(paid) OVER (ORDER BY {})",
        "row_number() OVER (PARTITION BY year({}) ORDER BY paid)",
        "sum(paid) FILTER (WHERE year({}) = 2026)",
    ],
)
def test_a_cast_to_a_timestamp_in_a_call_does_not_rename_it(call, cluster, data):
    time = "CAST(DATE '2025-12-29' + CAST(days AS INTEGER) AS TIMESTAMP)"
    query = f"SELECT {call.format(time)} FROM 'claims.csv' ORDER BY 1"
    assert answer(cluster, query, data) == by_duckdb(query, data)


def test_distinct_rows_of_many_columns_are_planned_within_the_limit(cluster, tmp_path):
    pq.write_table(
        pa.table({f"c{n}": [row % 500 * (n + 1) % 501 for row in range(1000)] for n in range(800)}),
        tmp_path / "t.parquet",
    )
    assert len(answer(cluster, "SELECT DISTINCT * FROM 't.parquet'", tmp_path)) == 500
