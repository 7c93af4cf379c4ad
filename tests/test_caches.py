"""Keys that once left something out, each with the runs that showed it. test_pairs.py looks for more at random."""

import duckdb
import pytest
import yaml

import oracle
from harness import Cluster, write_data
from harness.data import damage

NUMBERS = {"t/": "SELECT i AS id, i % 3 AS d, [i * 10 + 1, i * 10 + 2, i * 10 + 3] AS items FROM range(6) AS t(i)"}
# As a constant of a plan, it had the same XXH3 digest as 'phone'.
TWIN_OF_PHONE = (
    "iK2ZWeqhFWCEPyYngFb51yBMWXaSCrUZoL8g5ubbbPIa84yRHzGc5l5rKupFswgPxNFKdG31uC8UpeM6NS4L5NXD"
    "vmWAcM1MKHx5AbZXkAFuLNJtM1HA7VTtSkCNQHmxr5oEdw9T9NWBwuNWRKzRXZA7M5FULqDNGmuxZ40sY4pqGk34"
    "HaRyLBzv3NLUS59V5o5qQfHZDeTtbgumbAuhUyuUEM5xWT1PzsJ2N49hFWktIfnreFVpO9PsObAUOjOXoriO8BkD"
    "dHxZvl2Q4Te7t121JeSt6D0rP9JrvjBA2GdDWhWc7zYr2lXe0XMaw6qZDJVkLqYDYMFopR6qN8NAXnLuN4tZvmPJ"
    "Cc3pGrigSchEGl9YcymwgnKR5BLmFg8QysGFbuN3z5sbkm2uZKYivBnrRg1y7Jw641RIFXIpeUcfikk6InrWvMG1"
    "qxvvhsp38MX9T4FiLJXgucAey3Yj1ivhNLY7yeKJoKf8rx5sczzJ\u0374Y1Yc0saNQafAh04YcmpYLAkhCkRpkV2gB69"
    "yZI60sJqTEugnPu7>w%\u0374Y1\u021f~\u026d:01uMDhqnYNX5I3SEQwqlIntmpxf0rfWCfPKPv8oy9t_)j+\u0374Y1\u021f~\u0276s0dZMfpobZ"
    "pzerJ3eUebOasWYwFE32jgGXYueG8QllXF=b(\u0374Y1\u021f~\u0246tiNjI6UcXu05NZR6J18VSnltBIkdT3QpqXeR9CZBJqI:A"
    "+a\u0374Y1\u021f~\u026f-.wKbdSwLiLiiq1rzKzlNfoFalHuG5P6C7ROUopuFREW?cA\u0374Y1\u021f~\u0249kl@eWGP4xkGXY4nttSt2JxkSSVD"
    "Mf2h5M9GKyljqBn8/&J>\u0374Y1\u021f~\u026czbcUcHfZqOgrV6f9iXN19QRSfC27p2y8Z5Bzk6uCiN6F9nhBMIA\u021f~\u0241n65Ja9mH"
    "CLbbOMp1qnlsjImrtLWq1RCY3Z2kIwFA2hXnK4ynsZg5ZbhKVaIs9RWUPieGxKZtBGRwWHuahCTCwtIzvYURKFhP"
    "6yynJarOMU4V1UGm7D"
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A run has one thread of one worker, so it is likely to meet all that the run before has left."""
    with Cluster(tmp_path_factory.mktemp("cluster"), 2, threads=1) as cluster:
        cluster.width = 1
        yield cluster


@pytest.fixture
def answer(cluster, tmp_path):
    """Runs a query before the loop, and gives the rows that the loop reads of it, or the error."""
    write_data(tmp_path / "data", NUMBERS)

    def run(sql, inputs=None):
        steps = {"fixed": sql, "out": "SELECT * FROM fixed WHERE $iteration > 0"}
        file = {"inputs": inputs or {"t": "t/"}, "loop": {"iterations": 2}, "steps": steps}
        (tmp_path / "workflow.yaml").write_text(yaml.safe_dump(file | {"sinks": {"answer": {"from": "out"}}}))
        out = tmp_path / f"out-{len(list(tmp_path.iterdir()))}"
        done = cluster.run(tmp_path / "workflow.yaml", tmp_path / "data", out, check=False)
        if done.returncode != 0:
            return done.output
        rows = oracle.read_output(out)["sinks/answer"].to_pylist()
        return [tuple(row.values()) for row in rows if row.pop("_version") == 2]

    return run


def test_two_unnests_of_one_list_are_different_columns(answer):
    pairs = "FROM t, unnest(items) a(low), unnest(items) b(high) WHERE low < high AND id = 0"
    assert answer(f"SELECT DISTINCT low AS item {pairs}") == [(1,), (2,)]
    assert answer(f"SELECT DISTINCT high AS item {pairs}") == [(2,), (3,)]


def test_a_constant_that_is_made_to_collide_does_not_take_the_place_of_another(answer):
    watched = "SELECT channel FROM (VALUES ('{}'), ('mail')) AS w(channel)"
    assert (TWIN_OF_PHONE,) in answer(watched.format(TWIN_OF_PHONE))
    assert answer(watched.format("phone")) == [("mail",), ("phone",)]


def test_one_instant_in_two_time_zones_is_two_values(answer):
    new_york, tokyo = (
        f"date_part('hour', from_unixtime(1700000000, '{zone}'))" for zone in ("America/New_York", "Asia/Tokyo")
    )
    assert answer(f"SELECT {new_york} AS hour") == [(17,)]
    assert answer(f"SELECT {tokyo} AS hour") == [(7,)]
    assert answer(f"SELECT {new_york} AS new_york, {tokyo} AS tokyo") == [(17, 7)]


@pytest.mark.parametrize(
    ("first", "second", "want"),
    [
        ("(id + 1) * d", "id + 1 * d", (12, 7)),
        ("CAST(id / 2.0 AS INT)", "id / 2.0", (2, 2.5)),
        ("(SELECT max(d) FROM t)", "(SELECT max(d) FROM t WHERE d < 2)", (2, 1)),
        ("'a' IN ('a', 'b')", """'a' IN ('a"), Utf8("b')""", (True, False)),
    ],
)
def test_expressions_that_datafusion_names_alike_stay_apart(answer, first, second, want):
    assert answer(f"SELECT unnest([{first}]) AS a, unnest([{second}]) AS b FROM t WHERE id = 5") == [want]
    assert answer(f"SELECT a, b FROM t, unnest([{first}], [{second}]) u(a, b) WHERE id = 5") == [want]
    assert answer(f"SELECT max({first}) AS a, max({second}) AS b FROM t WHERE id = 5") == [want]


@pytest.mark.parametrize("key", ["CAST(f AS INT)", "whole", "1"])
def test_order_by_is_not_taken_for_a_group_key_that_datafusion_names_alike(answer, key):
    groups = f"(SELECT id, id / 4.0 AS f FROM t) s GROUP BY {key}, f HAVING CAST(f AS INT) < 1"
    assert answer(f"SELECT CAST(f AS INT) AS whole, max(id) AS id FROM {groups} ORDER BY f DESC LIMIT 1") == [(0, 2)]


def test_an_earlier_run_does_not_hide_an_error(answer):
    """A division before a filter and the same one after it give the same rows, if both succeed."""
    halves = "SELECT {0} FROM {1} WHERE d = 1 UNION ALL SELECT {0} FROM {1} WHERE d = 2"
    before = "WITH s AS (SELECT 6 // d AS q, d FROM t) " + halves.format("q", "s")
    fresh = answer(before)
    assert answer(halves.format("6 // d AS q", "t")) == [(3,), (3,), (6,), (6,)]
    assert isinstance(answer(before), str) == isinstance(fresh, str)


def test_a_file_that_two_inputs_read_differently_is_prepared_for_each(answer, tmp_path):
    """The folder has its columns in the order of its first file, and the second file alone has them in its own."""
    (tmp_path / "data/wide").mkdir()
    # Small files would share a split. With three, both splits of the second go to one worker.
    for name, columns in (("1", "1 AS a, 2 AS b"), ("2", "4 AS b, 3 AS a"), ("3", "5 AS a, 6 AS b")):
        rows = f"SELECT {columns}, hash(i) AS filler FROM range(600000) AS t(i)"
        duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/data/wide/{name}.parquet'")
    union = "SELECT a AS first FROM folder UNION ALL SELECT b FROM file"
    sql = f"SELECT first, count(*) AS n FROM ({union}) u WHERE first < 9 + $iteration GROUP BY first"
    for _ in range(2):
        assert answer(sql, {"folder": "wide/", "file": "wide/2.parquet"}) == [(n, 600000) for n in (1, 3, 4, 5)]


def test_a_prepared_table_does_not_hide_damage_in_a_column_that_only_breaks_ties(cluster, tmp_path):
    claims = "SELECT i AS id, i % 7 AS shop, i % 5 AS day, 'seen ' || i AS notes FROM range(300) t(i)"
    write_data(tmp_path / "data", {"claims/": claims})
    for file in (tmp_path / "data/claims").glob("*.parquet"):
        damage(file, "notes")
    for name, columns in {"without": "id, shop, day", "with": "id, shop, day, notes"}.items():
        place = "row_number() OVER (PARTITION BY shop ORDER BY (day + $iteration) % 5)"
        steps = {"described": f"SELECT {columns} FROM claims", "placed": f"SELECT id, {place} AS place FROM described"}
        file = {"inputs": {"claims": "claims/"}, "loop": {"iterations": 2}, "steps": steps}
        (tmp_path / "workflow.yaml").write_text(yaml.safe_dump(file | {"sinks": {"placed": {"from": "placed"}}}))
        done = cluster.run(tmp_path / "workflow.yaml", tmp_path / "data", tmp_path / name, check=False)
        assert ("is damaged" in done.output, bool(done.returncode)) == (name == "with",) * 2, done.output
