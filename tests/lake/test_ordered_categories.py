"""An ordered category is read as text, so it may be ordered only where that comes to the same."""

import pandas as pd
import polars as pl
import pytest

from harness.queries import refusal, rows, rows_of, write

LEVELS = ["low", "medium", "high"]
FILE = {"path": "t.parquet"}


@pytest.mark.parametrize("writer", ["pyarrow", "fastparquet", "polars"])
def test_a_category_with_an_order_of_its_own_is_not_ordered_as_text(writer, readers, tmp_path):
    (data := tmp_path / "data").mkdir()
    values = sorted(LEVELS)
    if writer == "polars":
        types = {"risk": pl.Enum(LEVELS), "grade": pl.String, "kind": pl.Categorical}
        pl.DataFrame(dict.fromkeys(types, values), schema=types).write_parquet(data / "t.parquet")
    else:
        types = {"risk": (LEVELS, True), "grade": (values, True), "kind": (LEVELS, False)}
        frame = pd.DataFrame({name: pd.Categorical(values, *it) for name, it in types.items()})
        frame.to_parquet(data / "t.parquet", engine=writer)
    for sql in ("SELECT max(risk) AS m FROM t", "SELECT kind FROM t WHERE risk >= 'medium'"):
        assert "an ordered category" in refusal(*write(tmp_path, {}, sql, FILE))
    sql = "SELECT risk, max(grade) AS g, max(kind) AS k, max(risk || '') AS r FROM t WHERE risk = 'low' GROUP BY risk"
    assert rows(readers, *write(tmp_path, {}, sql, FILE)) == [("low",) * 4]
    declared = FILE | {"columns": {"risk": "VARCHAR"}}
    assert rows(readers, *write(tmp_path, {}, "SELECT max(risk) AS m FROM t", declared)) == [("medium",)]


def flow(folder, sql, **sections):
    file, data = write(folder, {}, sql, FILE, **sections)
    pd.DataFrame({"id": [1, 2, 3], "risk": pd.Categorical(LEVELS, LEVELS, True)}).to_parquet(data / "t.parquet")
    return file, data


@pytest.mark.parametrize(
    ("sql", "wanted"),
    [
        ("SELECT arg_max(risk, id) AS v FROM t", "high"),
        ("SELECT arg_min(risk, 'P' || id) AS v FROM t", "low"),
        ("SELECT string_agg(risk, ',' ORDER BY id) AS v FROM t", "low,medium,high"),
        ("SELECT array_agg(risk ORDER BY id)[2] AS v FROM t", "medium"),
        ("SELECT DISTINCT ON (id > 0) risk FROM t ORDER BY id > 0, id", "low"),
        ("SELECT risk FROM t ORDER BY id LIMIT (SELECT min(id) FROM t)", "low"),
        ("SELECT DISTINCT first_value(risk) OVER (ORDER BY id) AS v FROM t", "low"),
        ("SELECT max(CASE risk WHEN 'high' THEN 3 WHEN 'medium' THEN 2 ELSE 1 END) AS v FROM t", 3),
        ("SELECT max(length(risk)) AS v FROM t", 6),
    ],
)
def test_a_category_is_taken_where_its_order_changes_nothing(sql, wanted, readers, tmp_path):
    assert rows(readers, *flow(tmp_path, sql)) == [(wanted,)]


@pytest.mark.parametrize(
    ("sql", "sections"),
    [
        ("SELECT arg_max(id, risk) AS v FROM t", {}),
        ("SELECT array_agg(id ORDER BY risk) AS v FROM t", {}),
        ("SELECT quantile_disc(risk, 0.5) AS v FROM t", {}),
        ("SELECT rank() OVER (ORDER BY risk) AS v FROM t", {}),
        ("SELECT id FROM t ORDER BY coalesce(risk, 'low') LIMIT 1", {}),
        ("SELECT DISTINCT ON (id > 0) id FROM t ORDER BY id > 0, risk", {}),
        ("SELECT t.id FROM t LEFT JOIN t u ON t.id = u.id AND 'low' < u.risk", {}),
        ("SELECT max(r) AS v FROM (SELECT 'a' AS r UNION ALL SELECT arg_max(risk, id) FROM t)", {}),
        ("SELECT greatest({r: risk}['r'], 'low') AS v FROM t", {}),
        ("SELECT * FROM t", {"sinks": {"out": {"from": "q", "order_by": "risk"}}}),
        (
            "",
            {
                "state": {"s": {"start": "SELECT 'a' AS r", "next": "SELECT risk FROM risks"}},
                "steps": {"risks": "SELECT risk FROM t", "q": "SELECT max(r) AS v FROM s"},
            },
        ),
        (
            "SELECT rule_score(s) AS v FROM t",
            {"state": {"s": {"start": "SELECT 1 AS rule_id, 'risk > ''low''' AS predicate, 1 AS weight"}}},
        ),
    ],
)
def test_the_input_is_refused_wherever_its_order_is_asked_for(sql, sections, tmp_path):
    assert "input `t`: `risk` is read as text" in refusal(*flow(tmp_path, sql, **sections))


def rule(predicate):
    return {"s": {"start": f"SELECT 1 AS rule_id, {predicate} AS predicate, 1 AS weight"}}


def test_a_rule_that_a_query_builds_may_compare_it_but_not_order_it(readers, tmp_path):
    def with_rule(operator):
        built = f"(SELECT 'r {operator} ''' || risk || '''' FROM t WHERE id = 2)"
        sql = "SELECT id FROM (SELECT id, coalesce(risk, 'low') AS r FROM t) WHERE rule_score(s) > 0"
        return flow(tmp_path, sql, state=rule(built))

    assert rows(readers, *with_rule("=")) == [(2,)]
    assert rows(readers, *with_rule("|| '''' <")) == [(1,), (3,)]
    ended = readers.command("status", readers.submit(*with_rule(">=")), "--follow", check=False)
    assert ended.returncode and "`r` cannot be ordered" in ended.output


def test_nor_may_an_amendment_order_it(readers, tmp_path):
    sql = "SELECT id FROM t WHERE rule_score(s) > 0"
    run = readers.submit(*flow(tmp_path, sql, state=rule("'id > 1'"), loop={"iterations": "endless"}))
    (tmp_path / "s.csv").write_text("rule_id,predicate,weight\n1,risk > 'low',1\n")
    refused = readers.command("amend", run, "--state", f"s={tmp_path / 's.csv'}", check=False)
    readers.command("cancel", run)
    assert refused.returncode and "`risk` cannot be ordered" in refused.output


@pytest.mark.parametrize("table", ["sinks/out", "state/kept"])
def test_nor_may_the_runs_that_read_it_from_this_one(table, readers, tmp_path):
    def submitted(sql, source):
        return write(tmp_path, {}, sql, inputs={"t": source}, state={"kept": {"start": sql}})

    def passed_on(sql, source):
        rows_of(readers, run := readers.submit(*submitted(sql, source)))
        return {"run": run, "table": table}

    flow(tmp_path, "")
    first = passed_on("SELECT id, risk AS r, risk || '' AS word FROM t", FILE)
    second = passed_on("SELECT * FROM t WHERE r <> 'low'", first)
    for source in first, second:
        file, data = submitted("SELECT max(r) AS v FROM t", source)
        assert "`r` is read as text" in readers.command("submit", file, "--data", data, check=False).output
    assert rows(readers, *submitted("SELECT max(word) AS v, min(r || '') AS w FROM t", second)) == [("medium", "high")]
