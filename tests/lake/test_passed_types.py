"""A text that stands in for another type compares as that does, or not at all, also in the next run."""

import pytest

from harness.queries import rows, rows_of, write

from .test_captured import table
from .test_postgres_values import connected, database, values  # noqa: F401

# ruff: noqa: F811


def test_the_padding_of_a_char_counts_as_in_postgresql(connected, database):
    database.query(
        """CREATE TABLE legacy (policy char(8), hold char(1), exported varchar(8));
        INSERT INTO legacy VALUES ('P1', ' ', 'P1      '), ('P2', NULL, 'P2'), ('P3', 'Y', ' P3')"""
    )
    for condition in [
        "hold = ' '",
        "' ' <> hold",
        "hold > ' ' OR policy >= 'P2  '",
        "hold IN (' ', 'A', 'B', 'C', 'D')",
        "hold NOT IN (' ', '1', '2', '3', '4')",
        "coalesce(hold, ' ') = ' '",
        "nullif(hold, ' ') IS NULL",
        "CASE hold WHEN ' ' THEN true END",
        "lower(policy) = lower(exported)",
        "policy || '' = exported",
        "policy LIKE 'P%' AND hold = 'Y'",
    ]:
        query = f"SELECT count(*) AS n FROM t WHERE {condition}"
        ((wanted,),) = database.query(f"WITH t AS (TABLE legacy) {query}")
        assert values(connected, "legacy", query) == [wanted], condition
    rules = {"rules": {"start": "SELECT 1 AS rule_id, 'hold = '' ''' AS predicate, 5 AS weight"}}
    scored = "SELECT sum(rule_score(rules)) AS score FROM t"
    flow = write(connected.folder, {}, scored, inputs={"t": table("legacy")}, state=rules, loop={"iterations": 3})
    assert rows(connected.cluster, *flow) == [(5,)] * 3


def test_a_pattern_sees_the_padding_of_a_char(connected, database):
    database.query("CREATE TABLE padded AS SELECT 'P1'::char(4) AS policy")
    query = "SELECT count(*) AS n FROM t WHERE policy LIKE 'P1__'"
    ((wanted,),) = database.query(f"WITH t AS (TABLE padded) {query}")
    assert values(connected, "padded", query) == [wanted]


@pytest.fixture
def agrees(connected, database):
    database.query(
        """CREATE TABLE IF NOT EXISTS held AS
        SELECT id, policy::char(3), hold::char(1), note::text, note::varchar(3) AS exported
        FROM (VALUES (1, 'P1', ' ', 'P1 '), (2, 'P2', NULL, 'P1'), (4, 'P3', 'Y', NULL)) v (id, policy, hold, note)"""
    )

    def check(source):
        query = f"SELECT coalesce(sum(id), 0) AS n FROM {source}"
        ((wanted,),) = database.query(f"WITH t AS (TABLE held) {query}")
        assert values(connected, "held", query) == [wanted]

    return check


def joined_with_its_groups(query):
    return f"({query}) a JOIN (SELECT k FROM ({query}) b GROUP BY k) g USING (k)"


@pytest.mark.parametrize(
    "source",
    [
        joined_with_its_groups("SELECT id, coalesce(hold, ' ') AS k FROM t"),
        joined_with_its_groups("SELECT id, policy AS k FROM t UNION ALL SELECT id, exported FROM t"),
        "t WHERE (SELECT sum(e.id) FROM t e WHERE e.exported = t.policy) > 0",
        "(SELECT 1 AS id, note FROM t INTERSECT SELECT 1, policy FROM t) a",
        "(SELECT 1 AS id, policy FROM t UNION SELECT 1, note FROM t) a WHERE policy = 'P1'",
        "(SELECT id, note FROM t UNION ALL SELECT id, policy FROM t) a WHERE note = 'P1 '",
        "t WHERE policy = note",
        "t WHERE length(nullif(note, policy)) = 3",
        "t WHERE coalesce(note, policy) <> rtrim(coalesce(note, policy))",
        "t WHERE coalesce(note, policy) = 'P1 '",
        "t WHERE CAST(policy AS TEXT) = 'P1 '",
        "t WHERE policy = CAST('P1 ' AS TEXT)",
        "t WHERE policy = 'P1' || ' '",
        "t WHERE policy IN (rpad('P1', 3)) OR policy BETWEEN rpad('P2', 3) AND 'P3 '",
        "t WHERE nullif(policy, 'P1' || ' ') IS NULL OR CASE policy WHEN 'P2' || ' ' THEN true END",
        "(SELECT id, policy, 'P1 ' AS k FROM t) a WHERE policy = k",
        "t JOIN (SELECT policy::text AS k FROM t GROUP BY 1) g ON k = policy::text AND hold = ' '",
        "t WHERE policy LIKE 'P1  '",
        "t WHERE policy IN (SELECT 'P1 ')",
        "(SELECT id, policy::varchar AS k FROM t) a WHERE k = 'P1 ' OR k = 'P2'",
        "(SELECT id, max(hold) AS k FROM t GROUP BY id) a WHERE k = ' '",
        "(SELECT id, lag(policy, 1, ' ') OVER (ORDER BY id) AS k FROM t) a WHERE k = ' '",
    ],
)
def test_only_a_constant_beside_a_char_loses_its_spaces(agrees, source):
    agrees(source)


@pytest.mark.parametrize(
    "source",
    [
        "t WHERE policy = exported",
        "t WHERE policy IN (SELECT exported FROM t WHERE id = 1)",
        "(SELECT DISTINCT id, coalesce(hold, ' ') AS k FROM t) a WHERE k = ' '",
    ],
)
def test_a_char_equals_a_padded_value_that_is_no_constant(agrees, source):
    agrees(source)


@pytest.mark.parametrize("output", ["sinks/out", "state/kept"])
def test_what_one_run_may_not_order_the_next_may_not_either(connected, database, tmp_path, output):
    def passed_on(source):
        query = "SELECT id, a AS b FROM t WHERE id < 3"
        flow = write(tmp_path, {}, query, inputs={"t": source}, state={"kept": {"start": query}})
        rows_of(connected.cluster, run := connected.cluster.submit(*flow))
        return {"t": {"run": run, "table": output}}

    def refusal(inputs):
        file, data = write(tmp_path, {}, "SELECT max(b) AS most FROM t", inputs=inputs)
        return connected.cluster.command("submit", file, "--data", data, check=False).output

    write(tmp_path, {"a.csv": "id,a\n1,9.5\n2,100\n3,#N/A\n"}, "")
    assert "`a.csv` of the run" in refusal(amounts := passed_on("a.csv"))
    cast = "SELECT id FROM t WHERE CAST(b AS DOUBLE) > 10"
    assert rows(connected.cluster, *write(tmp_path, {}, cast, inputs=amounts)) == [(2,)]

    name = output.replace("/", "_")
    database.query(f"CREATE TYPE {name}_risk AS ENUM ('low'); CREATE TABLE {name} (id int, a {name}_risk)")
    assert f"its type {name}_risk does" in refusal(passed_on(table(name)))
