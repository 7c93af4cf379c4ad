"""What `baton check` accepts does not fail for its types later: every operator, with a column of every type.

crates/sql/tests/functions does the same for scalar functions, operators and casts.
"""

import json

import pytest
import yaml

from harness import baton, write_data

# A harmless value of each type, made from the BIGINT `n`, which is 1, 2 or NULL.
TYPES = {
    "null": "NULL",
    "boolean": "n = 1",
    "tinyint": "CAST(n AS TINYINT)",
    "unsigned": "CAST(n AS BIGINT UNSIGNED)",
    "float": "CAST(n AS FLOAT)",
    "half_float": "arrow_cast(n, 'Float16')",
    "small_decimal": "arrow_cast(n, 'Decimal32(5, 2)')",
    "decimal": "CAST(n AS DECIMAL(12, 2))",
    "wide_decimal": "CAST(n AS DECIMAL(50, 2))",
    "text": "CAST(n AS VARCHAR)",
    "bytes": "digest(CAST(n AS VARCHAR), 'sha256')",
    "fixed_bytes": "arrow_cast(digest(CAST(n AS VARCHAR), 'sha256'), 'FixedSizeBinary(32)')",
    "date": "DATE '2024-01-01' + n",
    "date_in_milliseconds": "arrow_cast(DATE '2024-01-01' + n, 'Date64')",
    "time": "CAST(to_timestamp(n) AS TIME)",
    "timestamp": "arrow_cast(n, 'Timestamp(Second, None)')",
    "zoned_timestamp": "to_timestamp(n) AT TIME ZONE 'Asia/Tokyo'",
    "duration": "to_timestamp(n) - to_timestamp(0)",
    "interval": "CASE WHEN n = 1 THEN INTERVAL '1' DAY WHEN n = 2 THEN INTERVAL '1' MONTH END",
    "list": "[n, 7]",
    "list_of_nulls": "CASE WHEN n = 1 THEN [NULL] ELSE [] END",
    "list_of_lists": "[[n * 0.5], []]",
    "struct": "named_struct('a', n * 0.5, 'b', [n])",
    "map": "map(['a'], [n * 0.5])",
}
AGGREGATES = [f"{name}({how}x)" for name in ("count", "sum", "avg", "min", "bool_or") for how in ("", "DISTINCT ")]
FRAMES = ["", "ORDER BY id", "ORDER BY id ROWS 1 PRECEDING"]
QUERIES = [
    *(f"SELECT {call} AS v FROM t" for call in AGGREGATES),
    *(f"SELECT {call} AS v FROM t GROUP BY id % 2" for call in AGGREGATES),
    *(f"SELECT {call} OVER ({frame}) AS v FROM t" for call in AGGREGATES for frame in FRAMES),
    *(f"SELECT {call} OVER (ORDER BY id) AS v FROM t" for call in ("lag(x)", "lead(x, 1, x)", "last_value(x)")),
    *(f"SELECT count(*) OVER ({window}) AS v FROM t" for window in ("PARTITION BY x", "ORDER BY x DESC")),
    *(
        f"SELECT count(*) OVER (ORDER BY x {frame} PRECEDING) AS v FROM t"
        for frame in ("RANGE 1", "RANGE INTERVAL '1' DAY", "GROUPS 1")
    ),
    *(f"SELECT x AS v FROM t {operation} SELECT x FROM t" for operation in ("UNION", "INTERSECT", "EXCEPT ALL")),
    *(f"SELECT u.x AS v FROM t FULL JOIN t u ON t.x {test} u.x" for test in ("=", "<", "IS NOT DISTINCT FROM")),
    *(f"SELECT x {test} (SELECT x FROM t) AS v FROM t" for test in ("NOT IN", "> ANY")),
    "SELECT x AS v FROM t",
    "SELECT x AS v FROM t GROUP BY ROLLUP (x, id)",
    "SELECT x AS v FROM t ORDER BY x LIMIT 2",
    "SELECT DISTINCT ON (x) x AS v FROM t",
    "SELECT rank() OVER (ORDER BY x) AS v FROM t",
    "SELECT (SELECT x FROM t WHERE id = 1) AS v",
    "SELECT (SELECT u.x FROM t u WHERE u.id = t.id) AS v FROM t",
    "SELECT (SELECT t.x FROM t u ORDER BY u.id LIMIT 1) AS v FROM t",
    "SELECT unnest([x, x]) AS v FROM t",
    "SELECT coalesce(x, CASE WHEN id > 1 THEN x END) AS v FROM t",
    "SELECT x BETWEEN x AND x AS v FROM t",
]


def write_workflow(value, queries, file):
    """One line for each step, so that a mistake's line says which it is in. A sink cannot hold every type."""
    lines = ["inputs: {numbers: numbers/}", "loop: {iterations: 1}", "steps:"]
    lines.append(f"  t: {json.dumps(f'SELECT id, {value} AS x FROM numbers')}")
    for n, sql in queries.items():
        lines.append(f"  q{n}: {json.dumps(f'SELECT count(v) AS n FROM ({sql})')}")
    file.write_text("\n".join([*lines, yaml.safe_dump({"sinks": {f"q{n}": {"from": f"q{n}"} for n in queries}})]))
    return file


@pytest.mark.parametrize("name", TYPES)
def test_an_accepted_query_runs(name, cluster, tmp_path):
    write_data(tmp_path / "data", {"numbers/": "SELECT i AS id, nullif(i % 3, 0) AS n FROM range(6) t(i)"})
    workflow = write_workflow(TYPES[name], dict(enumerate(QUERIES)), tmp_path / "all.yaml")
    checked = baton("check", workflow, "--data", tmp_path / "data", "--json", check=False)
    refused = {json.loads(line)["line"] - 5 for line in checked.stdout.splitlines() if checked.returncode}
    accepted = {n: sql for n, sql in enumerate(QUERIES) if n not in refused}
    assert len(accepted) > 20, checked.output

    def run(queries, label):
        workflow = write_workflow(TYPES[name], queries, tmp_path / f"{label}.yaml")
        return cluster.run(workflow, tmp_path / "data", tmp_path / label, check=False)

    if (together := run(accepted, "accepted")).returncode:
        alone = {sql: run({n: sql}, f"q{n}") for n, sql in accepted.items()}
        failures = [f"{sql}: {done.stderr.strip()[-200:]}" for sql, done in alone.items() if done.returncode]
        pytest.fail("\n".join(failures) or together.stderr)
