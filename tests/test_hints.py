"""A hint that recommends a formula is right: it is run on awkward data, and compared with DuckDB's function."""

import json
import re

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import yaml

from harness import ROOT, baton
from peers.engines import Baton, parts

GROUPS = {
    "a large mean": [1e9, 1e9 + 1, 1e9 + 2],
    "a larger one": [4e14 + n % 7 for n in range(70)],
    "all alike": [1e8 + 0.1] * 3,
    "an even count": [1, 2, 3, 10],
    "NULLs": [None, 5, None, 1, None, 2, None],
    "NULLs and an even count": [None, None, None, -4, 8],
    "only NULLs": [None, None],
    "one value": [7],
    "ties": [2, 2, 2, 9, 9, -3, -3, 0],
    "ten": list(range(10)),
    "eleven": list(range(11)),
}


def per_key(call):
    return f"SELECT key, {call} FROM t GROUP BY key"


# What an analyst wrote, and what DuckDB gives for each formula of the hint. With no entry it must recommend nothing.
MEANINGS = {
    "dateadd": ["date_add(date, to_days(days))::DATE", "date_add(date, INTERVAL 1 MONTH)::DATE"],
    "percentile_disc": [per_key("quantile_disc(x, 0.9)")],
    "percentile_cont": [per_key("quantile_cont(x, 0.9)")],
}
# Every name that has a hint is in a pattern of this file's `match`.
PATTERNS = re.findall(r'^ +("\w+"(?:\s+\| "\w+")*) =>', (ROOT / "crates/sql/src/dialects.rs").read_text(), re.M)
FUNCTIONS = sorted({*MEANINGS, *re.findall(r"\w+", " ".join(PATTERNS))})


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("hints")
    pairs = [(key, x) for key, values in GROUPS.items() for x in values]
    keys, values = zip(*pairs, strict=True)
    rows = pa.table({"id": range(-50, len(pairs) - 50), "key": keys, "x": pa.array(values, pa.float64())})
    table = duckdb.from_arrow(rows).query(
        "rows",
        """
        SELECT *, CASE WHEN id % 4 <> 0 THEN id % 7 * 2 + 1 END::DOUBLE AS y,
            x > 2 AS condition, nullif(repeat('é', id % 4), 'é') AS text,
            CASE WHEN id <> 3 THEN list_resize([1, NULL], abs(id) % 4) END AS list, nullif(id, 9)::INT AS days,
            DATE '2024-01-31' + nullif(id, 5)::INT AS date, DATE '1969-12-01' + id::INT AS earlier,
            DATE '1970-01-01' - nullif(id, 0)::INT AS later
        FROM rows""",
    )
    pq.write_table(table.to_arrow_table(), folder / "t.parquet")
    return folder


def workflow_of(sql, file):
    sections = {"inputs": {"t": "t.parquet"}, "loop": {"iterations": 1}, "steps": {"s": sql}}
    file.write_text(yaml.safe_dump(sections | {"sinks": {"answer": {"from": "s"}}}))
    return file


def formulas_recommended_for(expression, data, folder):
    refused = workflow_of(f"SELECT {expression} AS v FROM t", folder / "refused.yaml")
    checked = baton("check", refused, "--data", data, "--json", check=False)
    return re.findall(r"`([^`]+)`", json.loads(checked.stdout.splitlines()[0])["hint"])


def as_query(formula):
    if formula.startswith("SELECT"):
        return formula
    return f"SELECT 0, {formula} FROM t" if formula.startswith("count") else f"SELECT id, {formula} FROM t"


def assert_means(formula, meaning, data, cluster, out):
    sql = f"SELECT * FROM ({as_query(formula)}) AS q(k, v)"
    cluster.run(workflow_of(sql, out.with_suffix(".yaml")), data, out)
    got = {row["k"]: row["v"] for row in pq.read_table(out / "sinks/answer").to_pylist()}
    want = dict(duckdb.connect().sql(f"WITH t AS (FROM '{data}/t.parquet') {as_query(meaning)}").fetchall())
    assert got.keys() == want.keys()
    for key, value in want.items():
        assert got[key] == (pytest.approx(value, abs=1e-7) if isinstance(value, float) else value), f"{formula}: {key}"


@pytest.mark.parametrize("function", FUNCTIONS)
def test_formula_for_a_missing_function(function, data, cluster, tmp_path):
    formulas = formulas_recommended_for(f"{function}(x)", data, tmp_path)
    for n, (formula, meaning) in enumerate(zip(formulas, MEANINGS.get(function, []), strict=True)):
        assert_means(formula, meaning, data, cluster, tmp_path / f"out-{n}")


def test_formula_for_an_interval_that_varies(data, cluster, tmp_path):
    [formula] = formulas_recommended_for("date + INTERVAL days DAY", data, tmp_path)
    assert_means(formula, "date + INTERVAL (days) DAY", data, cluster, tmp_path / "out")


def test_no_function_of_duckdb_is_taken_for_a_misspelling(tmp_path):
    names = duckdb.sql(
        "SELECT DISTINCT function_name FROM duckdb_functions() WHERE function_type <> 'table'"
    ).fetchall()
    calls, ours = (
        [f'"{name}"(id)' for (name,) in names if name.isidentifier() and name.islower()],
        Baton(None, tmp_path),
    )
    refusals = {call: why for part in parts(calls) for call, why in ours.refusals(part).items()}
    assert {
        call: why for call, why in refusals.items() if re.search(r"did you mean|\w \{ \w+: |UserDefined", why)
    } == {}
