"""An expression has one value wherever it stands."""

import json
import random

import pyarrow.parquet as pq
import pytest

from peers.table import TABLE

VALUES = ["m", "r", "f", "x", "w", "i", "m + r"]
CONSTANTS = ["0.1", "0.7", "2.01", "100 * 1.15", "0.67 * 3", "1.005", "-2.5", "35", "1 + 0.15"]
PLACES = {
    "a function's result": "{value} {op} limit_{n}()",
    "a function's argument": "{value} {op} same({constant})",
    "a row": "({value}, 1) {op} ({constant}, 1)",
    "a row in a row": "(1, ({value}, 1)) {op} (1, ({constant}, 1))",
    "a list": "[{value}] {op} [{constant}]",
    "a subquery": "{value} {op} (SELECT {constant})",
    "ALL": "{value} {op} ALL (SELECT {constant})",
    "a rule": "array_has(rules_hit(rules), {n})",
    "an aggregate": "bool_or({value} {op} {constant}) OVER (PARTITION BY id)",
    "a filter": "count(*) FILTER (WHERE {value} {op} {constant}) OVER (PARTITION BY id) = 1",
}


@pytest.fixture
def rows(cluster, tmp_path):
    def run(query, **sections):
        pq.write_table(TABLE.slice(0, 6), tmp_path / "t.parquet")
        workflow = {"inputs": {"t": "t.parquet"}, "loop": {"iterations": 1}, "steps": {"s": query}}
        (tmp_path / "w.yaml").write_text(json.dumps(workflow | {"sinks": {"s": {"from": "s"}}} | sections))
        cluster.run(tmp_path / "w.yaml", tmp_path, tmp_path / "out")
        return pq.read_table(tmp_path / "out/sinks/s").drop_columns("_version").to_pydict()

    return run


@pytest.mark.parametrize("seed", range(4))
def test_a_comparison_is_the_same_in_every_place(rows, seed):
    draw = random.Random(seed).choice
    drawn = [{"n": n, "value": draw(VALUES), "op": draw("=<>"), "constant": draw(CONSTANTS)} for n in range(25)]
    places = {"plain": "{value} {op} {constant}"} | PLACES
    items = [f'{sql.format(**it)} AS "{it["n"]} {place}"' for it in drawn for place, sql in places.items()]
    rules = ", ".join("({n}, '{value} {op} {constant}', 1)".format(**it) for it in drawn)
    got = rows(
        f"SELECT id, {', '.join(items)} FROM t",
        functions={"same": {"args": ["it"], "sql": "it"}}
        | {f"limit_{it['n']}": {"args": [], "sql": it["constant"]} for it in drawn},
        state={"rules": {"start": f"SELECT * FROM (VALUES {rules}) AS v(rule_id, predicate, weight)"}},
    )
    assert not [(it, at) for it in drawn for at in PLACES if got[f"{it['n']} {at}"] != got[f"{it['n']} plain"]]


@pytest.mark.parametrize("keys", ["one(), id % 2", "ROLLUP (one(), id % 2)"])
def test_a_function_that_gives_a_number_is_no_columns_position(rows, keys):
    query = f"SELECT -sum(id) AS v FROM t GROUP BY {keys} ORDER BY one(), id % 2 LIMIT 1"
    assert rows(query, functions={"one": {"args": [], "sql": "1"}}) == {"v": [-6]}


@pytest.mark.parametrize(
    "source",
    [
        "t GROUP BY h = 0, nullif(12 / h * 0, 0)",
        pytest.param(
            "(SELECT id, h, nullif(12 / h * 0, 0) AS key FROM t) GROUP BY h = 0, key",
            marks=pytest.mark.xfail(strict=True, reason="Q9: the key's error comes from an earlier query"),
        ),
    ],
)
def test_an_error_in_a_dropped_groups_key_spoils_no_other_median(rows, source):
    assert rows(f"SELECT median(id) AS v FROM {source} HAVING NOT (h = 0)") == {"v": [2]}


@pytest.mark.xfail(strict=True, reason="Q10")
@pytest.mark.parametrize(
    ("item", "value"),
    [
        ("~n + 1", -4),
        ("extract(hour FROM (closed - opened) * 20)", 30),
        ("extract(month FROM opened + INTERVAL '1.3 years')", 5),
        ("split_part('a:::b', '::', 1 - n)", ":b"),
        ("power(CAST(10 AS FLOAT8), -n - 9)", 1e-11),
    ],
)
def test_a_rare_expression_gives_what_both_peers_give(rows, item, value):
    assert rows(f"SELECT {item} AS v FROM t WHERE id = 0") == {"v": [value]}


def test_a_key_in_parentheses_is_not_taken_for_the_total_of_its_name(rows):
    with pytest.raises(AssertionError, match="nothing was run"):
        rows("SELECT sum(-id) AS id FROM t GROUP BY (id, ok) ORDER BY -id LIMIT 1")


@pytest.mark.xfail(strict=True, reason="Q5")
@pytest.mark.parametrize(
    "condition",
    [
        "m IN (VALUES (100 * 1.15))",
        "m IN (SELECT 100 * 1.15 UNION ALL SELECT 0.5)",
        "(m, 1) IN (SELECT 100 * 1.15, 1)",
        "m = (SELECT 100 * 1.15 FROM t WHERE id = 0)",
    ],
)
def test_a_constant_is_exact_in_any_subquery(rows, condition):
    assert rows(f"SELECT count(*) AS v FROM t WHERE {condition}") == {"v": [1]}
