"""An expression has one value wherever it stands."""

import json
import random
import shutil
from datetime import date
from decimal import Decimal

import pyarrow.parquet as pq
import pytest

from peers.table import TABLE

VALUES = ["m", "r", "f", "x", "w", "i", "m + r"]
CONSTANTS = ["0.1", "0.7", "0.70", "2.01", "100 * 1.15", "0.67 * 3", "1.005", "-2.5", "35", "1 + 0.15"]
PLACES = {
    "a function's result": "{value} {op} limit_{n}()",
    "a function's argument": "{value} {op} same({constant})",
    "a row": "({value}, 1) {op} ({constant}, 1)",
    "a row in a row": "(1, ({value}, 1)) {op} (1, ({constant}, 1))",
    "a list": "[{value}] {op} [{constant}]",
    "a subquery": "{value} {op} (SELECT {constant})",
    "ALL": "{value} {op} ALL (SELECT {constant})",
    "a subquery with a FROM": "{value} {op} (SELECT {constant} FROM t WHERE id = 0)",
    "VALUES": "{value} {op} ALL (SELECT {constant} UNION ALL VALUES ({constant}))",
    "a UNION": "{value} {op} ALL (SELECT {constant} UNION SELECT {constant})",
    "a struct": "{{a: {value}, b: 1}} {op} {{a: {constant}, b: 1}}",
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
        shutil.rmtree(tmp_path / "out", ignore_errors=True)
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
        "t GROUP BY h = 0, nullif(12 // h * 0, 0)",
        "(SELECT id, h, nullif(12 // h * 0, 0) AS key FROM t) GROUP BY h = 0, key",
    ],
)
def test_an_error_in_a_dropped_groups_key_spoils_no_other_median(rows, source):
    assert rows(f"SELECT median(id) AS v FROM {source} HAVING NOT (h = 0)") == {"v": [2]}


@pytest.mark.parametrize(
    ("item", "value"),
    [
        ("~n + 1", -4),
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


@pytest.mark.parametrize(("inner", "outer", "value"), [("(closed - opened) * 20", "extract(hour FROM v)", 6)])
def test_a_column_of_an_earlier_query_gives_what_its_expression_would(rows, inner, outer, value):
    assert rows(f"SELECT {outer} AS v FROM (SELECT {inner} AS v FROM t WHERE id = 0)") == {"v": [value]}


def test_it_stays_an_integer_beside_a_quotient_of_other_values(rows):
    query = "SELECT concat(floor(i), '/', count(*) // 1) AS v FROM t WHERE id = 0 GROUP BY floor(i)"
    assert rows(query) == {"v": ["7/1"]}


@pytest.mark.parametrize("test", ["= -0.10", "= -(0.1)", "BETWEEN -0.10 AND 0.10", "IN (-0.50, -0.1)"])
def test_a_negative_constant_with_a_last_zero_matches_a_float(rows, test):
    assert rows(f"SELECT CAST(id - 0.1 AS FLOAT) {test} AS v FROM t WHERE id = 0") == {"v": [True]}


EVENING = "(TIMESTAMP '2024-11-03 23:30' + id * INTERVAL '1 hour') AT TIME ZONE 'America/New_York'"


@pytest.mark.parametrize(
    ("item", "value"),
    [
        ("extract(epoch FROM at - day) / 3600.0", 24.5),
        ("extract(epoch FROM DATE '2024-11-03' - at) / 3600.0", -24.5),
        ("CAST(coalesce(at, TIMESTAMPTZ '2024-01-01 00:00-05') AS DATE)", date(2024, 11, 3)),
        ("CAST(CASE WHEN at > day THEN at ELSE '2024-01-01 00:00-05'::TIMESTAMPTZ END AS DATE)", date(2024, 11, 3)),
    ],
)
def test_a_time_keeps_its_zone_on_the_day_that_the_clocks_go_back(rows, item, value):
    source = f"SELECT {EVENING} AS at, DATE '2024-11-03' + id AS day FROM t WHERE id = 0"
    assert rows(f"SELECT {item} AS v FROM ({source})") == {"v": [value]}


def decaying(rows, start):
    state = {"w": {"start": f"SELECT {start} AS v", "next": "SELECT v * 0.98 FROM w"}}
    return rows("SELECT v FROM w", state=state, loop={"iterations": 3})["v"]


def test_the_last_zeros_of_a_constant_give_a_state_its_places(rows):
    assert decaying(rows, "CAST(1 AS DECIMAL(9, 0)) * 1.0000") == [1, Decimal("0.98"), Decimal("0.9604")]


def test_a_next_loses_no_fraction_to_a_decimal_without_places(rows):
    with pytest.raises(AssertionError, match="does not fit `v`"):
        decaying(rows, "CAST(1 AS DECIMAL(38, 0))")


def test_the_cast_of_a_near_half_does_not_depend_on_its_neighbours(rows):
    def halves(neighbour):
        value = f"CASE WHEN value = 0 THEN {neighbour} ELSE value / 1000.0 END"
        return rows(f"SELECT value, CAST({value} AS DECIMAL(30, 2)) AS v FROM generate_series(0, 9000, 5)")["v"][1:]

    assert halves("1.0") == halves("1e18")


@pytest.mark.parametrize(
    "keys", [("(i + 1) * k", "i + 1 * k"), ("i", "CAST(i AS VARCHAR)"), ("i // 20", "i::DOUBLE / 20")]
)
def test_keys_and_windows_may_differ_only_in_brackets_or_casts(rows, keys):
    def ranks(first, second):
        return f"SELECT id, rank() OVER {first} AS a, rank() OVER {second} AS b FROM t"

    items, (first, second) = "{} AS a, {} AS b".format(*keys), (f"(ORDER BY {key})" for key in keys)
    assert rows(f"SELECT {items} FROM t GROUP BY {', '.join(keys)}") == rows(f"SELECT DISTINCT {items} FROM t")
    assert rows(f"{ranks('v', 'y')} WINDOW v AS {first}, y AS {second}") == rows(ranks(first, second))


def test_any_step_has_a_preview(cluster, tmp_path):
    steps = {"terms": "SELECT 7 AS _version, INTERVAL '3 days' AS grace", "s": "SELECT 1 AS v FROM terms"}
    (tmp_path / "w.yaml").write_text(
        json.dumps({"loop": {"iterations": 1}, "steps": steps, "sinks": {"s": {"from": "s"}}})
    )
    run = cluster.submit(tmp_path / "w.yaml", tmp_path)
    cluster.command("status", run, "--follow")
    shown = cluster.command("preview", run, "terms").stdout
    assert "_version:1" in shown and "3 days" in shown


@pytest.mark.parametrize("base", [0, 10**17])
@pytest.mark.parametrize("over", ["", "OVER ()"])
def test_a_mean_of_decimals_is_rounded_as_their_quotient_is(rows, base, over):
    thirds = f"SELECT CAST({base} + least(value, 1) AS DECIMAL(20, 2)) AS v FROM range(3)"
    got = rows(f"SELECT DISTINCT avg(v) {over} AS a, -avg(-v) {over} AS b, sum(v) {over} / 3 AS c FROM ({thirds})")
    assert list(got.values()) == [[Decimal(f"{base}.666666666666666667")]] * 3


@pytest.mark.parametrize("item", ["date_trunc('decade', DATE '2024-05-01')", "extract(century FROM DATE '2024-05-01')"])
def test_an_unknown_unit_is_refused_also_for_a_constant(rows, item):
    with pytest.raises(AssertionError, match="nothing was run"):
        rows(f"SELECT {item} AS v FROM t")


@pytest.mark.parametrize(
    "origin", ["'2024-01-01'", "TIMESTAMP '2024-01-01'", "DATE '2024-01-01'", "'2024-01-01 05:00:00+00'"]
)
def test_the_origin_of_bins_is_read_on_the_columns_clock(rows, origin):
    query = f"SELECT CAST(date_bin('1 day', {EVENING}, {origin}) AS TIMESTAMP) || '' AS v FROM t WHERE id = 0"
    # Bins are 24 hours long, so in summer time they begin an hour after midnight.
    assert rows(query) == {"v": ["2024-11-03 01:00:00"]}
