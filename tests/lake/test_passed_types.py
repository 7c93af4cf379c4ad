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
        "policy = exported",
        "policy IN (SELECT exported FROM t)",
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


@pytest.mark.xfail(strict=True, reason="journal/bugs/R2-N-postgres-a-blank-char-equalled-nothing.md")
def test_a_pattern_sees_the_padding_of_a_char(connected, database):
    database.query("CREATE TABLE padded AS SELECT 'P1'::char(4) AS policy")
    query = "SELECT count(*) AS n FROM t WHERE policy LIKE 'P1__'"
    ((wanted,),) = database.query(f"WITH t AS (TABLE padded) {query}")
    assert values(connected, "padded", query) == [wanted]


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
