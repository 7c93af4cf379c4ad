"""Every type goes in and comes out with its meaning, as pyarrow and DuckDB read it, or is refused by name."""

import json
import re
import subprocess
import urllib.request
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import yaml

from harness import BATON, Cluster, baton, wait_for
from harness.command import TIMEOUT_S
from harness.postgres import Postgres
from harness.types import GREATEST, LEAST, NEW_YORK, REFUSED, SUPPORTED, ZONED, duck


def write_workflow(folder, **sections):
    path = folder / "workflow.yaml"
    path.write_text(yaml.safe_dump({"loop": {"iterations": 1}} | sections))
    return path


def copy_of(path, query="SELECT * FROM t"):
    return {"inputs": {"t": path}, "steps": {"s": query}, "sinks": {"s": {"from": "s"}}}


def read(out, table, version=None):
    rows = pq.read_table(out / table, filters=version and [("_version", "=", version)])
    return rows.drop_columns("_version")


def answer(cluster, folder, **sections):
    cluster.run(write_workflow(folder, **sections), folder, folder / "out")
    return read(folder / "out", "sinks/s")


def refusal(cluster, folder, **sections):
    done = cluster.run(write_workflow(folder, **sections), folder, folder / "out", check=False)
    assert done.returncode != 0
    return done.output


def assert_same(got, want, where):
    """pyarrow's comparison includes the unit and the zone."""
    got = got.combine_chunks()
    assert got.type == want.type, where
    assert got.equals(want), where


def rows_in_duckdb(files):
    return duckdb.connect().sql(f"SELECT DISTINCT typeof(x), x::VARCHAR FROM '{files}' ORDER BY ALL").fetchall()


@pytest.fixture(scope="module")
def strained(tmp_path_factory):
    """It shuffles every table, so that each value crosses the wire, and it has little memory."""
    with Cluster(tmp_path_factory.mktemp("strained"), 3, "--memory", "1MiB", BATON_STRATEGY="shuffle") as cluster:
        yield cluster


# Each step has the rows of `t` again, if the operator treats the type rightly.
WAYS_THROUGH = {
    "copied": "SELECT x FROM t",
    "from_state": "SELECT x FROM kept",
    "from_carried": "SELECT x FROM keyed UNION ALL SELECT x FROM t WHERE x IS NULL",
    "grouped": "SELECT x FROM (SELECT x FROM t UNION ALL SELECT x FROM kept) GROUP BY x",
    "joined": "SELECT b.x FROM t a LEFT JOIN keyed b ON a.x = b.x",
    "top": "SELECT x FROM t ORDER BY x DESC LIMIT 4",
    "windowed": "SELECT first_value(x) OVER (PARTITION BY x ORDER BY x ROWS CURRENT ROW) AS x FROM t",
    "chosen": "SELECT CASE WHEN $iteration > 0 THEN coalesce(x, x) END AS x FROM t",
}


@pytest.mark.parametrize("column", SUPPORTED)
def test_a_column_keeps_its_meaning(column, strained, tmp_path):
    column.write(source := tmp_path / "t.parquet")
    want, keys = column.expected(source), "SELECT DISTINCT x FROM t WHERE x IS NOT NULL"
    workflow = write_workflow(
        tmp_path,
        inputs={"t": source.name},
        loop={"iterations": 2},
        state={"kept": {"start": "SELECT x FROM t", "next": "SELECT x FROM kept"}},
        carry={"keyed": {"key": ["x"], "start": keys, "update": keys}},
        steps=WAYS_THROUGH,
        sinks={name: {"from": name} for name in WAYS_THROUGH},
    )
    run, out = strained.submit(workflow, tmp_path), tmp_path / "out"
    strained.command("results", run, "--out", out, "--follow")
    for table in ["state/kept", *(f"sinks/{name}" for name in WAYS_THROUGH)]:
        # A boolean has only two values, and these two steps give each once.
        is_shorter = want.type == pa.bool_() and table in ("sinks/grouped", "sinks/from_carried")
        assert_same(read(out, table, 2)["x"], want.unique() if is_shorter else want, table)
    # DuckDB has a type of its own for JSON, and cuts every INT96 to microseconds.
    if not column.values and not any(word in column.name.upper() for word in ("JSON", "INT96")):
        assert rows_in_duckdb(out / "sinks/copied/*.parquet") == rows_in_duckdb(source)

    baton("digest", out)
    assert "NULL" in strained.command("state", run).stdout
    shown = json.loads(strained.command("state", run, "--json").stdout)["tables"]["kept"]
    assert len({json.dumps(row) for row in shown}) == (3 if want.type == pa.bool_() else 4)
    # This is the stream that the Python client reads.
    command = [BATON, "table", run, "sinks/copied", "--from", "2", "--cluster", strained.addresses]
    stream = subprocess.run(command, capture_output=True, check=True).stdout
    assert_same(pa.ipc.open_stream(stream).read_all()["x"], want, "baton table")


@pytest.mark.parametrize(("column", "words"), REFUSED)
def test_other_types_are_refused_by_name(column, words, cluster, tmp_path):
    column.write(tmp_path / "t.parquet")
    assert words in refusal(cluster, tmp_path, **copy_of("t.parquet"))


def test_dates_are_those_of_the_columns_zone(cluster, tmp_path):
    pq.write_table(pa.table({"x": pa.array([datetime(2020, 1, 1, tzinfo=UTC)], ZONED)}), tmp_path / "t.parquet")
    query = "SELECT date_part('year', x) AS year, CAST(x AS DATE) AS day, CAST(x AS VARCHAR) AS text FROM t"
    want = {"year": 2019, "day": date(2019, 12, 31), "text": "2019-12-31 19:00:00-05"}
    assert answer(cluster, tmp_path, **copy_of("t.parquet", query)).to_pylist() == [want]


def test_keys_of_other_units_and_zones_are_compared_as_instants(strained, tmp_path):
    moments = [datetime(2020, 1, 1, hour, tzinfo=UTC) for hour in range(24)]
    waits = [timedelta(seconds=hour) for hour in range(24)]
    for name, unit, zone in [("a", "ms", NEW_YORK), ("b", "ns", "Asia/Tokyo")]:
        columns = {"x": pa.array(moments, pa.timestamp(unit, zone)), "wait": pa.array(waits, pa.duration(unit))}
        pq.write_table(pa.table(columns | {"n": range(24)}), tmp_path / f"{name}.parquet")
    query = "SELECT count(*) AS pairs FROM a JOIN b ON a.x = b.x AND a.wait = b.wait WHERE a.n = b.n"
    sections = copy_of("", query) | {"inputs": {"a": "a.parquet", "b": "b.parquet"}}
    assert answer(strained, tmp_path, **sections).to_pylist() == [{"pairs": 24}]


@pytest.mark.parametrize("zone", [NEW_YORK, "Australia/Lord_Howe", "+05:30"])
def test_calendar_arithmetic_goes_past_a_change_of_the_clocks(zone, cluster, tmp_path):
    """Every half hour of a year, so some sums land on a time that the clocks skip, and some on one that they repeat."""
    seconds = [1_577_836_800 + 1800 * step for step in range(366 * 48)]
    pq.write_table(pa.table({"x": pa.array(seconds, pa.timestamp("s", zone))}), tmp_path / "t.parquet")
    query = """
        SELECT x, x + INTERVAL '1 day' AS a, x - INTERVAL '30 days' AS b, INTERVAL '1 month' + x AS c,
               x - INTERVAL '90 minutes' AS d, count(*) OVER (ORDER BY x RANGE INTERVAL '2 days' PRECEDING) AS recent
        FROM t ORDER BY x"""
    got = answer(cluster, tmp_path, **copy_of("t.parquet", query))
    db = duckdb.connect()
    db.sql(f"SET TimeZone = '{'Asia/Kolkata' if zone == '+05:30' else zone}'")
    db.read_parquet(str(tmp_path / "t.parquet")).create_view("t")
    assert got.equals(db.sql(query).to_arrow_table().cast(got.schema))


def test_a_far_timestamp_can_be_compared_with_a_constant(cluster, tmp_path):
    ends = [datetime(1, 1, 1), datetime(2020, 1, 1), datetime(9999, 12, 31)]
    pq.write_table(pa.table({"x": ends}), tmp_path / "t.parquet")
    query = """
        SELECT x, x > DATE '2020-01-01' AS a, '2020-01-01' <= x AS b,
               x BETWEEN TIMESTAMP '2019-01-01' AND TIMESTAMP '2020-01-01' AS c FROM t"""
    got = answer(cluster, tmp_path, **copy_of("t.parquet", query)).drop_columns("x").to_pydict()
    assert got == {"a": [False, False, True], "b": [False, True, True], "c": [False, True, False]}


@pytest.mark.parametrize("values", [[1001, 1002], [[1000], None, [None, -1]]])
def test_an_int96_is_not_cut_to_microseconds(values, cluster, tmp_path):
    data_type = pa.timestamp("ns") if values[0] == 1001 else pa.list_(pa.timestamp("ns"))
    table = pa.table({"x": pa.array(values, data_type)})
    pq.write_table(table, tmp_path / "t.parquet", use_deprecated_int96_timestamps=True, store_schema=False)
    said = refusal(cluster, tmp_path, **copy_of("t.parquet"))
    assert all(words in said for words in ("t.parquet", "`x`", "finer than a microsecond")), said


def test_an_interval_keeps_its_months(cluster, tmp_path):
    duck("INTERVAL", ["'1 month 2 days 3 seconds'"]).write(tmp_path / "t.parquet")
    query = "SELECT TIMESTAMP '2024-01-01' + x AS due FROM t WHERE x IS NOT NULL"
    assert answer(cluster, tmp_path, **copy_of("t.parquet", query))["due"].to_pylist() == [
        datetime(2024, 2, 3, 0, 0, 3)
    ]


# Types that only a query can make: the expression, and then what pyarrow and DuckDB read.
COMPUTED = {
    "seconds": ("arrow_cast(1704067200, 'Timestamp(Second, None)')", datetime(2024, 1, 1), "TIMESTAMP"),
    "zoned": (
        """arrow_cast(1704067200, 'Timestamp(Second, Some("+0530"))')""",
        datetime(2024, 1, 1, tzinfo=UTC),
        "TIMESTAMP WITH TIME ZONE",
    ),
    "nested": (
        "[named_struct('t', arrow_cast(1, 'Timestamp(Second, None)'))]",
        [{"t": datetime(1970, 1, 1, 0, 0, 1)}],
        "STRUCT(t TIMESTAMP)[]",
    ),
    "mapped": (
        "map(['a'], [arrow_cast(0, 'Timestamp(Second, None)')])",
        [("a", datetime(1970, 1, 1))],
        "MAP(VARCHAR, TIMESTAMP)",
    ),
    "date64": ("arrow_cast(DATE '1969-02-03', 'Date64')", date(1969, 2, 3), "DATE"),
    "time32": ("arrow_cast(TIME '01:02:03', 'Time32(Second)')", time(1, 2, 3), "TIME"),
    "wait": ("from_unixtime(7) - from_unixtime(2)", timedelta(seconds=5), "BIGINT"),
    "half": ("arrow_cast(0.5, 'Float16')", 0.5, "FLOAT"),
    "narrow": ("arrow_cast(1.25, 'Decimal32(5, 2)')", Decimal("1.25"), "DECIMAL(5,2)"),
    "view": ("arrow_cast('a', 'Dictionary(Int8, Utf8)')", "a", "VARCHAR"),
}


def test_computed_types_are_written_with_their_meaning_and_keep_their_digest(cluster, tmp_path):
    query = "SELECT " + ", ".join(f"{sql} AS {name}" for name, (sql, _, _) in COMPUTED.items())
    got = answer(cluster, tmp_path, steps={"s": query}, sinks={"s": {"from": "s"}})
    assert got.to_pylist() == [{name: value for name, (_, value, _) in COMPUTED.items()}]
    types = duckdb.connect().sql(f"DESCRIBE FROM '{tmp_path}/out/sinks/s/*.parquet'").fetchall()
    assert [column[1] for column in types[1:]] == [name for _, _, name in COMPUTED.values()]
    # It goes by the types that the run gave the columns, and not by how a release writes them to Parquet.
    assert baton("digest", tmp_path / "out").stdout.strip() == "970e5502cb6cdc33699572883161b7fe"


def test_the_same_bits_with_another_meaning_have_another_digest(cluster, tmp_path):
    values = ["CAST(12.34 AS DECIMAL(10, 2))", "CAST(1.234 AS DECIMAL(10, 3))", "0", "0e0", "CAST(0 AS INT)"]
    values += ["DATE '1970-01-01'", "to_timestamp_seconds(0)", "to_timestamp_millis(0)"]
    values += ["CAST(to_timestamp_millis(0) AS TIMESTAMP(3))", f"[{values[0]}]", f"[{values[1]}]"]
    values += ["named_struct('a', 0)", "named_struct('b', 0)"]
    digests = set()
    for number, column in enumerate([*(f"{value} AS x" for value in values), "0 AS y"]):
        (folder := tmp_path / str(number)).mkdir()
        answer(cluster, folder, steps={"s": f"SELECT {column}"}, sinks={"s": {"from": "s"}})
        digests.add(baton("digest", folder / "out").stdout)
    assert len(digests) == len(values) + 1


@pytest.mark.parametrize(
    ("sql", "words"),
    [
        ("arrow_cast(100, 'Decimal128(5, -2)')", "Decimal128(5, -2)"),
        ("""arrow_cast(1, 'Timestamp(Second, Some("Mars/Olympus"))')""", "Mars/Olympus"),
        (f"arrow_cast({GREATEST}, 'Timestamp(Second, None)')", "Parquet cannot hold a value of `x`"),
    ],
)
def test_what_parquet_cannot_hold_is_an_error(sql, words, cluster, tmp_path):
    assert words in refusal(cluster, tmp_path, steps={"s": f"SELECT {sql} AS x"}, sinks={"s": {"from": "s"}})


def write_batches(folder, *types):
    for number, data_type in enumerate(types, 1):
        (batch := folder / str(number)).mkdir(parents=True)
        pq.write_table(pa.table({"x": pa.array([1000], data_type)}), batch / "t.parquet")
        (batch / "_SUCCESS").touch()
        (folder / "all").mkdir(exist_ok=True)
        (folder / f"all/{number}.parquet").hardlink_to(batch / "t.parquet")


@pytest.mark.parametrize("path", ["all/", "{iteration}/"])
@pytest.mark.parametrize(
    ("first", "second", "words"),
    [
        (ZONED, pa.timestamp("us", "Asia/Tokyo"), "Asia/Tokyo"),
        (ZONED, pa.timestamp("us"), NEW_YORK),
        (pa.duration("s"), pa.int64(), "Duration(s)"),
    ],
    ids=str,
)
def test_files_that_differ_in_zone_or_kind_are_refused(first, second, words, path, cluster, tmp_path):
    write_batches(tmp_path, first, second)
    message = refusal(cluster, tmp_path, **copy_of(path), loop={"iterations": 2})
    assert words in message and "`x`" in message


@pytest.mark.parametrize("kind", [pa.timestamp, pa.duration])
def test_files_that_differ_in_unit_get_the_finer_unless_it_comes_in_a_later_batch(kind, cluster, tmp_path):
    for name, units in {"finer": ("ms", "us"), "coarser": ("us", "ms")}.items():
        write_batches(tmp_path / name, *map(kind, units))
    for name, path in [("finer", "all/"), ("coarser", "{iteration}/")]:
        got = answer(cluster, tmp_path / name, **copy_of(path), loop={"iterations": 1 if path == "all/" else 2})
        assert got["x"].type == kind("us") and sorted(got["x"].cast(pa.int64()).to_pylist()) == [1000, 10**6]
    (tmp_path / "finer/out").rename(tmp_path / "finer/first")
    message = refusal(cluster, tmp_path / "finer", **copy_of("{iteration}/"), loop={"iterations": 2})
    assert "(ms)" in message and "`x`" in message


def test_utc_has_several_names(cluster, tmp_path):
    write_batches(tmp_path, *(pa.timestamp("ms", zone) for zone in ("UTC", "+00:00", "Etc/UTC")))
    assert answer(cluster, tmp_path, **copy_of("all/"))["x"].to_pylist() == [datetime.fromtimestamp(1, UTC)] * 3


# A column's two fields, its type, and its values if it is not text. One that could be meant otherwise is declared.
CSV = {
    "zeros": (["-007", "1"], pa.string()),
    "huge": (["1", "1" * 23], pa.decimal128(38, 0), [1, int("1" * 23)]),
    "huger": (["1", "1" * 39], pa.string()),
    "code": (["1", "12E345"], pa.string()),
    "floats": (["1", "inf"], pa.float64(), [1, float("inf")]),
    "offsets": (["1970-01-01 02:00:00+02:00", "1970-01-01T00:00:01Z"], pa.timestamp("us", "UTC"), [0, 10**6]),
    "some_offsets": (["1970-01-01 02:00:00+02:00", "1970-01-01 00:00:01"], pa.string()),
    "fine": (["1970-01-01", "1970-01-01 00:00:00.000000001"], pa.timestamp("ns"), [0, 1]),
    "far": (["1970-01-01", "9999-12-31 00:00:00"], pa.timestamp("us"), [0, 253_402_214_400 * 10**6]),
    "far_and_fine": (["9999-12-31", "1970-01-01 00:00:00.000000001"], pa.string()),
}


def test_a_csv_column_gets_a_type_that_loses_nothing(cluster, tmp_path):
    lines = [["row", *CSV], *([str(row), *(fields[row] for fields, *_ in CSV.values())] for row in range(2))]
    (tmp_path / "t.csv").write_text("\n".join(",".join(line) for line in lines))
    texts = {name: "VARCHAR" for name, (_, data_type, *_) in CSV.items() if data_type == pa.string()}
    message = refusal(cluster, tmp_path, **copy_of("t.csv"))
    assert [name for name in CSV if re.search(rf"\b{name}: VARCHAR", message)] == list(texts)
    got = answer(cluster, tmp_path, **copy_of({"path": "t.csv", "columns": texts}))
    for name, (fields, data_type, *values) in CSV.items():
        assert_same(got[name], pa.array(values[0] if values else fields, data_type), name)


ODD = """arrow_cast(8210266876799, 'Timestamp(Second, Some("+23:00"))')"""
EXTREMES = {
    "odd": (ODD, "+262143-01-01T22:59:59+23:00"),
    "listed": (f"[{ODD}]", ["+262143-01-01T22:59:59+23:00"]),
    "keyed": (f"map([1], [{ODD}])", {"1": "+262143-01-01T22:59:59+23:00"}),
    "latest": (f"arrow_cast({GREATEST}, 'Timestamp(Second, None)')", "+292277026596-12-04T15:30:07"),
    "text": (f"CAST({ODD} AS VARCHAR)", "+262143-01-01 22:59:59+23"),
    "day": ("arrow_cast(CAST(2147483647 AS INT), 'Date32')", "+5881580-07-11"),
    "wait": (f"arrow_cast({LEAST + 1}, 'Duration(Second)')", f"-PT{GREATEST}S"),
}


def test_extreme_values_are_shown(cluster, tmp_path):
    start = "SELECT 1 AS k, " + ", ".join(f"{sql} AS {name}" for name, (sql, _) in EXTREMES.items())
    workflow = write_workflow(tmp_path, state={"t": {"start": start}}, sinks={"o": {"from": "t"}})
    run = cluster.submit(workflow, tmp_path)
    cluster.wait_for_phase(run, "finished")
    want = {"k": 1} | {name: text for name, (_, text) in EXTREMES.items()}
    assert json.loads(cluster.command("state", run, "--json").stdout)["tables"]["t"] == [want]
    for command in [("state", run), ("why", run, "o", 1), ("why", run, "o", 1, "--json")]:
        assert want["odd"] in cluster.command(*command).stdout
    cluster.command("explain", run)


def test_a_plan_can_show_an_extreme_constant(cluster, tmp_path):
    zoned = 'Timestamp(s, "+23:00")'
    query = f"""
        SELECT value FROM generate_series(1, 2)
        WHERE NOT array_has(arrow_cast(8210266876799, 'List({zoned})'), arrow_cast(value, '{zoned}'))"""
    run = cluster.submit(write_workflow(tmp_path, steps={"s": query}, sinks={"s": {"from": "s"}}), tmp_path)
    cluster.wait_for_phase(run, "finished")
    assert "[+262143-01-01" in cluster.command("explain", run).stdout


def test_an_error_can_quote_an_extreme_key(cluster, tmp_path):
    carry = {"c": {"key": ["x"], "start": f"SELECT {ODD} AS x FROM generate_series(1, 2)"}}
    assert "+262143-01-01" in refusal(cluster, tmp_path, carry=carry, sinks={"c": {"from": "c"}})


def test_a_cast_that_arrow_panics_on_fails_only_its_run(tmp_path):
    """The panic is caught but still logged, so this uses `baton run` on a cluster of its own."""
    workflow = write_workflow(tmp_path, steps={"s": f"SELECT CAST({ODD} AS DATE) AS x"}, sinks={"s": {"from": "s"}})
    command = [BATON, "run", workflow, "--data", tmp_path, "--out", tmp_path / "out"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert done.returncode == 1 and "failed: step `s`" in done.stderr and "out of range" in done.stderr


def spilled_bytes(cluster):
    pages = (urllib.request.urlopen(f"http://{node['address']}/metrics").read() for node in cluster.nodes("worker"))
    return sum(float(re.search(rb"^baton_spilled_bytes_total (\S+)", page, re.MULTILINE)[1]) for page in pages)


def test_types_survive_spilling(strained, tmp_path):
    rows, columns = 20_000, {}
    for column in SUPPORTED:
        column.write(tmp_path / "t.parquet")
        values = column.expected(tmp_path / "t.parquet")
        columns[str(values.type)] = values.take([row % 4 for row in range(rows)])
    want = pa.table({"id": range(rows)} | {f"c{number}": values for number, values in enumerate(columns.values())})
    pq.write_table(want, tmp_path / "t.parquet", row_group_size=1000)
    query = "SELECT DISTINCT b.* FROM t a JOIN t b ON a.id = b.id"
    before = spilled_bytes(strained)
    got = answer(strained, tmp_path, **copy_of("t.parquet", query))
    assert spilled_bytes(strained) > before
    for name, got_column, want_column in zip(["id", *columns], got.columns, want.columns, strict=True):
        assert_same(got_column, want_column.combine_chunks(), name)


def test_types_survive_a_restart_of_every_node(tmp_path):
    columns = {}
    for number, column in enumerate(SUPPORTED):
        column.write(tmp_path / f"{number}.parquet")
        columns[f"t{number}"] = column.expected(tmp_path / f"{number}.parquet")
    write_batches(tmp_path / "days", pa.int64(), pa.int64())
    (tmp_path / "days/2/_SUCCESS").unlink()
    rows = "SELECT row_number() OVER (ORDER BY x ROWS CURRENT ROW) AS k, x FROM {}"
    workflow = write_workflow(
        tmp_path,
        inputs={f"in_{name}": f"{name[1:]}.parquet" for name in columns} | {"days": "days/{iteration}/"},
        loop={"iterations": 2},
        carry={
            name: {"key": ["k"], "start": rows.format(f"in_{name}"), "update": f"SELECT * FROM {name}"}
            for name in columns
        },
        sinks={name: {"from": name} for name in [*columns, "days"]},
    )
    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = cluster.submit(workflow, tmp_path)
        cluster.wait_for_version(run, 1)
        cluster.processes.kill()
        wait_for("the nodes to die", lambda: not cluster.processes.alive())
        (tmp_path / "days/2/_SUCCESS").touch()
        cluster.up()
        cluster.command("results", run, "--out", tmp_path / "out", "--follow")
    for name, want in columns.items():
        assert_same(read(tmp_path / "out", f"sinks/{name}", 2)["x"], want, name)


# The expression, the type that PostgreSQL gets, and a literal of the value there.
DELIVERED = {
    "odd": (ODD, "timestamp with time zone", "262142-12-31 23:59:59+00"),
    "zoned": (f"arrow_cast(0, 'Timestamp(Second, Some(\"{NEW_YORK}\"))')", "timestamp with time zone", "epoch"),
    "ancient": ("arrow_cast(CAST(-719163 AS INT), 'Date32')", "date", "0001-12-31 BC"),
    "far": ("arrow_cast(253402300800, 'Timestamp(Second, None)')", "timestamp without time zone", "10000-01-01"),
    "date64": (COMPUTED["date64"][0], "date", "1969-02-03"),
    "midnight": ("arrow_cast(86400000000, 'Time64(Microsecond)')", "time without time zone", "24:00"),
    "wait": ("arrow_cast(-1500, 'Duration(Millisecond)')", "interval", "-00:00:01.5"),
    "waits": ("[arrow_cast(5, 'Duration(Second)'), NULL]", "interval[]", "{00:00:05,NULL}"),
    "names": ("[['Smith, John'], ['Smith', 'John']]", "text", '[["Smith, John"], ["Smith", "John"]]'),
    "person": ("{a: 'NULL', b: CAST(NULL AS VARCHAR), c: [X'']}", "text", '{a: "NULL", b: NULL, c: [""]}'),
    "notes": (r"""MAP {'a': 'x", "b": "y\'}""", "text", r'{"a": "x\", \"b\": \"y\\"}'),
    "unsigned": (f"arrow_cast('{2**64 - 1}', 'UInt64')", "numeric", 2**64 - 1),
    "wide": (f"arrow_cast('{'9' * 76}', 'Decimal256(76, 0)')", "numeric", "9" * 76),
}


def test_postgres_gets_each_value(tmp_path):
    query = "SELECT " + ", ".join(f"{sql} AS {name}" for name, (sql, _, _) in DELIVERED.items())
    sinks = {"s": {"from": "s", "postgres": {"connection": "claims"}}}
    with Postgres() as database, Cluster(tmp_path / "cluster", 2, BATON_POSTGRES_CLAIMS=database.url) as cluster:
        answer(cluster, tmp_path, steps={"s": query}, sinks=sinks)
        for name, (_, data_type, literal) in DELIVERED.items():
            found = database.query(f"SELECT pg_typeof({name})::text, {name} = '{literal}' FROM s")
            assert found == [(data_type, True)], name
