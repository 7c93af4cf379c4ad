"""What an analyst gives arrives unchanged or is refused, and `why` and `diff` go by values."""

import datetime as dt
from decimal import Decimal

import numpy
import pandas
import polars
import pyarrow as pa
import pytest

import baton
from harness.secured import request
from test_python import command_on_the_path  # noqa: F401

DAY, NOON = dt.date(2024, 6, 1), dt.datetime(2024, 6, 1, 12)
BAND, REAL = {"low": 10, "high": 90}, pa.array([1], pa.float32())


@pytest.fixture
def client(cluster, tmp_path):
    return baton.Cluster(cluster.file, staging=tmp_path / "staging")


def workflow(query, **more):
    return {"loop": {"iterations": 1}, "steps": {"s": query}, "sinks": {"out": {"from": "s"}}} | more


def finished(run):
    run.wait(progress=False)
    return run


def over(client, table, query="SELECT * FROM t"):
    return finished(client.submit(workflow(query, inputs={"t": "t/"}), {"t/": table}))


def holding(client, values):
    parts = {"inputs": {"t": "t/"}, "loop": {"iterations": 2}, "state": {"s": {"start": "SELECT * FROM t"}}}
    return finished(client.submit(parts, {"t/": pa.table({"v": values})}))


def rows(read):
    return read.to_arrow().drop_columns("_version").to_pylist()


def fork_with(run, given, folder):
    if isinstance(given, str):
        (folder / "s.csv").write_text(given)
        given = folder / "s.csv"
    return finished(run.fork(1, state={"s": given}))


@pytest.mark.parametrize(
    "table, wanted",
    [
        ([{"a": 1}, {"a": 2, "b": True}], [{"a": 1, "b": None}, {"a": 2, "b": True}]),
        (pandas.DataFrame({"a": [1]}, pandas.RangeIndex(7, 8, name="id")), [{"a": 1, "id": 7}]),
        (
            pandas.DataFrame({"id": [1, 2, 7]}).set_index("id", drop=False).convert_dtypes(),
            [{"id": 1}, {"id": 2}, {"id": 7}],
        ),
        (pandas.DataFrame({"a": [1]}, ["north"]), [{"a": 1, "index": "north"}]),
        (polars.DataFrame({"a": ["web"]}, {"a": polars.Categorical}), [{"a": "web"}]),
        (polars.DataFrame({"a": [["web"]]}, {"a": polars.List(polars.Enum(["web"]))}), [{"a": ["web"]}]),
    ],
)
def test_every_column_of_a_table_arrives(client, table, wanted):
    assert rows(over(client, table).results("out")) == wanted


@pytest.mark.parametrize(
    "table",
    [
        [{"odd": DAY}, {"odd": NOON}],
        {"odd": [[{"at": NOON}], [{"at": NOON.replace(tzinfo=dt.timezone(dt.timedelta(hours=2)))}]]},
        pandas.DataFrame({"odd": [DAY, NOON]}),
        pandas.DataFrame({"odd": ["E11", 250]}),
        polars.DataFrame({"odd": [object()]}),
    ],
)
def test_a_column_that_would_change_is_refused_by_name(client, table):
    with pytest.raises(baton.BatonError, match="odd"):
        over(client, table)


def test_a_parameter_is_not_turned_into_a_text(client, tmp_path):
    def given(default):
        return workflow("SELECT $x AS x", params={"x": default}), tmp_path

    for value in None, ["b"], float("nan"), pandas.NaT, b"b":
        with pytest.raises(baton.BatonError, match="`x` cannot be"):
            client.submit(*given("a"), params={"x": value})
    for listed in [], "abc", [None]:
        with pytest.raises(baton.BatonError, match="`x`"):
            client.sweep(*given("a"), {"x": listed})
    for default in float("inf"), NOON, numpy.datetime64(NOON, "ns"):
        with pytest.raises(baton.BatonError, match="cannot hold"):
            client.submit(*given(default))
    assert rows(finished(client.submit(*given(numpy.int64(7)))).results("out")) == [{"x": 7}]


@pytest.mark.parametrize(
    "first, given, cause",
    [
        ([1], [{"v": 1}, {"w": 2}], "no column `w`"),
        ([BAND], [{"v": {"max": 90, "min": 10}}], "no field `max`"),
        ([[BAND]], [{"v": [{"high": 90, "lo": 10}]}], "no field `lo`"),
        ([NOON], "v\n2024-06-01T12:00:00+02:00\n", "`v`: `2024"),
        ([dt.time(1)], "v\n0930\n", "`v`: `0930`"),
        ([dt.timedelta(1)], "v\n30\n", "`v`: `30`"),
        (REAL, "v\n1e39\n", "`v`: `1e39`"),
        (REAL, "v\n1e-60\n", "`v`: `1e-60`"),
        (REAL, [{"v": 1e39}], "cannot hold `1e39`"),
        ([1], "_version,v\n1,5\n2,6\n", "both 1 and 2"),
        ([1], "v\n5\n\n", "last line is empty"),
    ],
)
def test_state_that_would_change_is_refused(client, tmp_path, first, given, cause):
    run = holding(client, first)
    with pytest.raises(baton.BatonError, match=cause):
        fork_with(run, given, tmp_path)


def test_a_float_gives_a_decimal_its_own_digits(client, tmp_path):
    kind = pa.struct({"low": pa.decimal128(38, 18), "high": pa.int8()})
    run = holding(client, pa.array([BAND], kind))
    fork = fork_with(run, [{"v": {"high": 90, "low": 123456.78}}], tmp_path)
    assert rows(fork.state("s")) == [{"v": {"low": Decimal("123456.78"), "high": 90}}]


@pytest.mark.parametrize(
    "kind", [pa.duration("us"), pa.timestamp("us"), pa.timestamp("ms", "America/St_Johns"), pa.time64("us")], ids=str
)
def test_every_time_that_table_writes_can_be_given_back(client, tmp_path, kind):
    run = holding(client, pa.array([0, -1500, 86_400_000_000, 1_717_243_200_123, 2**63 - 1, 1 - 2**63]).view(kind))
    written = run.csv("state/s", 2)
    assert fork_with(run, written, tmp_path).csv("state/s", 2) == written


AWKWARD = ["a", "a, b", "", " c", "NULL", None, 'say "hi" \\', "[x", "{y: z}", "it's", "1:2", "k:", "two\nlines", "=1"]


@pytest.mark.parametrize(
    "values",
    [
        pa.array([AWKWARD, [], None, [""], [None]]),
        pa.array([[[0.1, None], [], None], [[float("-inf")]]]),
        pa.array([[b"", b"\x00,"]]),
        pa.array([{"at": NOON, "tags": AWKWARD, "inner": {"paid": Decimal("1.50")}}, {"at": None}, None]),
        pa.array([[(it, it) for it in AWKWARD if it is not None], [("k", None)], [], None], pa.map_("str", "str")),
        pa.array([[(NOON, [1, 2])]], pa.map_(pa.timestamp("us"), pa.list_(pa.int64()))),
    ],
    ids=range(6),
)
def test_every_nested_value_that_table_writes_can_be_given_back(client, tmp_path, values):
    run = holding(client, values)
    assert rows(fork_with(run, run.csv("state/s", 2), tmp_path).state("s")) == rows(run.state("s"))


def test_a_nested_value_in_csv_can_be_edited_but_not_garbled(client, tmp_path):
    run = holding(client, pa.array([{"low": 1, "tags": ["a", "b"]}]))
    assert '"{low: 1, tags: [a, b]}"' in run.csv("state/s", 2)
    fork = fork_with(run, 'v\n"{tags: [c,d e], low: 2}"\n', tmp_path)
    assert rows(fork.state("s")) == [{"v": {"low": 2, "tags": ["c", "d e"]}}]
    for text, words in {
        "{low: 1}": "lack the field `tags`",
        "{low: 1.5, tags: []}": "`1.5` is no value",
        "{low: 1, tags: [a,,b]}": "is not written like",
        "{low: 1, tags: [a}": "is not written like",
    }.items():
        with pytest.raises(baton.BatonError, match=words):
            fork_with(run, f'v\n"{text}"\n', tmp_path)


def test_python_warns_of_versions_that_are_gone(client, cluster, tmp_path):
    endless = workflow("SELECT $iteration AS n", loop={"iterations": "endless"}, retain={"versions": 100})
    run = client.submit(endless, tmp_path)
    cluster.wait_for_status(run.id, "versions to go", lambda status: status["oldest_version"] > 1)
    run.cancel()
    with pytest.warns(UserWarning, match="version"):
        assert rows(run.results("out"))[0]["n"] > 1


def test_why_and_diff_keep_every_digit(client):
    share = Decimal("33.366666666666666666")
    one, other = (over(client, [{"k": 1, "v": it, "rate": 0.1}]) for it in (share, share + Decimal("1e-18")))
    assert one.why("out", 1)[0]["found"]["rows"] == [{"k": 1, "v": share, "rate": 0.1}]
    assert [it["after"]["v"] - it["before"]["v"] for it in one.diff(other, "out", "k")] == [Decimal("1e-18")]


def test_diff_compares_values_whatever_their_types(client):
    instant = pa.array([NOON], pa.timestamp("us", "Europe/Berlin"))
    # Two that are equal, and one that is not.
    columns = {
        "zero": (-0.0, 0.0, 1e-300),
        "zeros": ([-0.0], [0.0], [None]),
        "numbers": ([1, 2], [1.0, 2.0], [1.0, 2.5]),
        "large": (10**18, 1e18, 1e17),
        "day": (DAY, dt.datetime(2024, 6, 1), NOON),
        "band": (BAND, {"high": 90.0, "low": Decimal("10.0")}, {"high": 10, "low": 90}),
    }
    first, equal = ({name: [values[side]] for name, values in columns.items()} for side in (0, 1))
    run, key = over(client, {"k": instant} | first), {"k": instant.cast(pa.timestamp("ms", "UTC"))}
    assert run.diff(over(client, key | equal), "out", "k") == []
    for name, (*_, other) in columns.items():
        assert [it["change"] for it in run.diff(over(client, key | equal | {name: [other]}), "out", "k")] == ["changed"]


@pytest.mark.parametrize("kind", [pa.binary(), pa.binary(2)], ids=str)
def test_why_not_follows_a_key_of_bytes(client, kind):
    run = over(client, {"k": pa.array([b"\1\xab", b"\2\xab"], kind), "paid": [1, 9]}, "SELECT k FROM t WHERE paid > 5")
    assert [run.why_not("out", key)["from"] for key in ("01ab", b"\1\xab")] == ["t", "t"]
    with pytest.raises(baton.BatonError, match="has that row"):
        run.why_not("out", "02ab")


def test_a_key_that_is_no_time_is_an_error(client):
    with pytest.raises(baton.BatonError, match="no value of `k`"):
        over(client, [{"k": DAY}]).why("out", "1 June")


def test_state_in_json_is_exact_inside_a_struct(client, cluster):
    run = holding(client, [BAND])

    def fork(band):
        body = {"id": f"{run.id}-json", "version": 1, "state": {"s": {"json": [{"_version": 1, "v": band}]}}}
        return request(cluster.nodes("worker")[0]["address"], "POST", f"/v1/runs/{run.id}/fork", body=body).status

    assert [fork(it) for it in ({"lo": 1, "high": 2}, {"low": 1.5, "high": 2}, {"high": 2, "low": 1})] == [
        400,
        400,
        200,
    ]
    assert rows(finished(client.run(f"{run.id}-json")).state("s")) == [{"v": {"low": 1, "high": 2}}]


@pytest.mark.parametrize("column", ["100 // items", "INTERVAL '30 days'"])
def test_why_not_names_the_guard_that_dropped_a_row(client, column):
    steps = {"scored": f"SELECT *, {column} AS odd FROM t", "s": "SELECT k FROM scored WHERE items <> 0"}
    run = finished(client.submit(workflow("", inputs={"t": "t/"}, steps=steps), {"t/": [{"k": 1, "items": 0}]}))
    answer = run.why_not("out", 1)
    assert (answer["step"], answer["found"]["rows"]) == ("s", [{"k": 1, "items": 0}])


def test_a_list_that_table_writes_can_be_given_back(client, tmp_path):
    run = holding(client, [["a, b"]])
    assert rows(fork_with(run, run.csv("state/s", 2), tmp_path).state("s")) == [{"v": ["a, b"]}]


@pytest.mark.parametrize(
    "paid",
    [[5, float("nan")], list(numpy.float32([5, float("nan")])), pandas.Series([5, float("nan")]).array],
    ids=range(3),
)
def test_a_column_with_a_nan_stays_one_of_floats(client, paid):
    found = over(client, {"k": [1, 2], "paid": paid}).results("out")
    first, second = (row["paid"] for row in rows(found))
    assert isinstance(first, float) and (first, second) == (5, None)
