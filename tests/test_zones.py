"""A column has one time zone, and no value that it meets gives it another."""

from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import queries
from test_everyday import answer, rows

# In New York it is 21:30 on 31 December.
INSTANT = pa.array([datetime(2026, 1, 1, 2, 30)], pa.timestamp("us", "UTC"))
ZONES = {"local": "America/New_York", "tokyo": "Asia/Tokyo", "utc": "UTC", "etc": "Etc/UTC", "zero": "+00:00"}
# Ways for `local` and another value, `@`, to share a column. The value is that of `local`.
MEETINGS = [
    "SELECT coalesce(local, @) AS x FROM t",
    "SELECT CASE WHEN n > 0 THEN local ELSE @ END AS x FROM t",
    "SELECT CASE WHEN n < 0 THEN @ ELSE local END AS x FROM t",
    "SELECT greatest(@, local) AS x FROM t",
    "SELECT [@, local][2] AS x FROM t",
    "SELECT list_prepend(@, [local])[2] AS x FROM t",
    "SELECT ([@] || [local])[2] AS x FROM t",
    "SELECT list_concat([local], [@])[1] AS x FROM t",
    "SELECT (CASE WHEN n > 0 THEN {'a': local} ELSE {'a': @} END)['a'] AS x FROM t",
    "SELECT @ AS x FROM t WHERE false UNION ALL SELECT local FROM t",
    "SELECT @ AS x FROM t WHERE false UNION ALL BY NAME SELECT local AS x FROM t",
    "SELECT @ AS x FROM t WHERE false UNION SELECT @ FROM t WHERE false UNION ALL SELECT local FROM t",
]


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("zones")
    columns = {name: INSTANT.cast(pa.timestamp("us", zone)) for name, zone in ZONES.items()}
    pq.write_table(pa.table(columns | {"n": [1], "plain": INSTANT.cast(pa.timestamp("ns"))}), folder / "t.parquet")
    return folder


def hours(cluster, data, query):
    return rows(answer(cluster, data, f"SELECT hour(x) FROM ({query})"))


@pytest.mark.parametrize(
    "query", [*MEETINGS, "SELECT age(local, @) FROM t", "SELECT date_diff('day', @, local) FROM t"]
)
def test_two_zones_are_refused_in_one_column(cluster, data, query):
    for other in "to_timestamp(n)", "tokyo", "(SELECT max(utc) FROM t)":
        done = cluster.command("sql", query.replace("@", other), "--data", data, "--table", "t=t.parquet", check=False)
        assert done.returncode == 1 and "cannot share a column" in done.stderr and "AT TIME ZONE" in done.stderr


@pytest.mark.parametrize("query", MEETINGS)
def test_a_constant_or_a_time_without_a_zone_takes_the_columns(cluster, data, query):
    constants = ["TIMESTAMPTZ '2020-01-01 00:00Z'", "to_timestamp(0)", "DATE '2020-01-01' AT TIME ZONE 'Asia/Tokyo'"]
    for other in *constants, "(to_timestamp(n) AT TIME ZONE 'America/New_York')":
        assert hours(cluster, data, query.replace("@", other)) == [[21]], other


@pytest.mark.parametrize(
    ("query", "hour"),
    [
        ("SELECT coalesce(utc, etc, zero, to_timestamp(n)) AS x FROM t", 2),
        ("SELECT etc AS x FROM t WHERE date_diff('hour', zero, utc) = 0 UNION SELECT zero FROM t", 2),
        ("SELECT local AS x FROM t WHERE local = tokyo AND utc IN (local, tokyo)", 21),
        ("SELECT nullif(local, to_timestamp(n)) AS x FROM t", 21),
        ("SELECT local AS x FROM t INTERSECT SELECT tokyo FROM t", 21),
        ("SELECT local AS x FROM t EXCEPT SELECT to_timestamp(n) FROM t", 21),
        ("SELECT min(x) AS x FROM (SELECT local AS x FROM t UNION VALUES (TIMESTAMPTZ '2020-01-01 00:00Z'))", 19),
        ("SELECT list_intersect([local], [tokyo])[1] AS x FROM t", 21),
        ("SELECT coalesce(CAST(local AS TIMESTAMPTZ), CAST(tokyo AS TIMESTAMPTZ)) AS x FROM t", 2),
    ],
)
def test_utc_has_several_names_and_any_instants_can_be_compared(cluster, data, query, hour):
    assert hours(cluster, data, query) == [[hour]]


def test_describe_gives_a_timestamps_zone_and_unit(cluster, data):
    described = answer(cluster, data, "DESCRIBE SELECT local, [etc], plain, CAST(local AS TIMESTAMP) FROM t")
    assert described["column_type"].to_pylist() == [
        "TIMESTAMP WITH TIME ZONE 'America/New_York'",
        "TIMESTAMP WITH TIME ZONE[]",
        "TIMESTAMP(9)",
        "TIMESTAMP",
    ]


def looping(folder, start, then, kind="state"):
    """The hour of the one instant that a table has in its second iteration."""
    table = pa.table({name: INSTANT.cast(pa.timestamp("us", ZONES[name])) for name in ("local", "tokyo")})
    own = {"start": f"SELECT 1 AS k, {start}"} | (
        {"next": "FROM r"} if kind == "state" else {"update": "FROM r", "key": ["k"]}
    )
    steps = {"q": "SELECT hour(x) FROM s WHERE $iteration = 2", "r": f"SELECT 1 AS k, {then} AS x FROM t"}
    return queries.write(folder, {"t.parquet": table}, None, steps=steps, loop={"iterations": 2}, **{kind: {"s": own}})


@pytest.mark.parametrize("kind", ["state", "carry"])
@pytest.mark.parametrize(
    ("start", "then"),
    [
        ("CAST(NULL AS TIMESTAMPTZ) AS x", "local"),
        ("TIMESTAMPTZ '2020-01-01 00:00Z' AS x FROM t", "local"),
        ("local AS x FROM t", "TIMESTAMPTZ '2020-01-01 02:30Z'"),
    ],
)
def test_a_constant_of_a_loops_table_takes_the_zone_of_its_other_rows(start, then, kind, cluster, tmp_path):
    assert queries.rows(cluster, *looping(tmp_path, start, then, kind)) == [(21,)]


@pytest.mark.parametrize("kind", ["state", "carry"])
def test_two_zones_do_not_meet_in_a_loops_table(kind, cluster, tmp_path):
    said = queries.refusal(*looping(tmp_path, "tokyo AS x FROM t", "local", kind))
    assert "in America/New_York for `x`, whose zone is Asia/Tokyo" in said
