"""Files and row groups that a workflow's constant filters exclude are not read, and no answer or error changes."""

import json
import re
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

ROWS, FILE_ROWS, GROUP_ROWS = 24_576, 6144, 2048
LONG = "é" * 200
PRUNING = [
    "id BETWEEN 3000 AND 3100",
    "id IN (0, 2047, 2048, 24575, NULL)",
    "NOT (id < 6144 OR id > 6144)",
    "id > 20479.5",
    "id * 2 + 1 <= 4097",
    "small = -20",
    "day >= DATE '2026-01-01' - INTERVAL '30 days' AND day < '2026-01-03'",
    "date_part('year', day) = 2025",
    "CAST(filed AS DATE) = '2026-01-02'",
    "date_trunc('month', filed) = '2026-03-01'",
    "filed >= TIMESTAMP '2026-02-03 23:45:00.000999'",
    "instant > TIMESTAMPTZ '2026-02-04 05:15:00.000998+05:30' AND instant < DATE '2026-02-06'",
    "paid < -102.405",
    "huge >= 12287000000000000000000",
    "score < 100",
    "score = 0",
    "name LIKE 'claim 0307%'",
    "name > 'claim 20000'",
    "sparse IS NOT NULL",
    "sparse <> 7",
    "region IS NULL",
    "region = 'north'",
    "region NOT IN ('north', 'south')",
    "'all' = 'north' OR region = 'south' AND 10 // (id + 1) >= 0",
    "1 = 2",
]
# Statistics mislead about these.
TRAPS = [
    "score > 1e9",
    "score <> score + 0 OR score = 'NaN'::DOUBLE",
    "NOT score < 1e9",
    f"note > '{LONG}z'",
    f"note = '{LONG}\U0010ffff24575'",
    "sparse IS NULL",
    "region IS DISTINCT FROM 'north'",
    "CAST(id AS FLOAT) / 1000 = 3",
    "id % 1000 = 7",
    "-id > -5",
    "CAST(id AS VARCHAR) < '11'",
    "date_part('month', day) = 1",
    "day > '9000-01-01' AND date_part('year', day) = 9999",
    "id < 5 OR small > id - 24500",
]


def claims():
    ids, start = range(ROWS), datetime(2025, 12, 2, microsecond=999)
    filed = [start + timedelta(minutes=15 * id) for id in ids]
    return pa.table(
        {
            "id": ids,
            "small": pa.array([id // 200 - 60 for id in ids], pa.int8()),
            "day": [date.max if id == 9000 else filed[id].date() for id in ids],
            "filed": filed,
            "instant": [time.replace(tzinfo=UTC) for time in filed],
            "paid": pa.array([Decimal(id - ROWS // 2) / 100 for id in ids], pa.decimal128(9, 2)),
            "huge": pa.array([Decimal((id - ROWS // 2) * 10**18 + 1) for id in ids], pa.decimal128(30, 0)),
            "score": [{0: -0.0, 7000: float("nan"), 13_000: -float("nan")}.get(id, float(id)) for id in ids],
            "name": [f"claim {id:05}" for id in ids],
            "note": [f"{LONG}\U0010ffff{id}" if id % 3 == 2 else LONG for id in ids],
            "sparse": [id % 9 if 5000 < id < 7000 else None for id in ids],
            "region": [["north", None, "south", "west"][id // FILE_ROWS] for id in ids],
        }
    )


def write_with(writer, table, folder):
    if writer == "deltalake":
        for first in range(0, ROWS, GROUP_ROWS):
            write_deltalake(folder, table.slice(first, GROUP_ROWS), mode="append", partition_by=["region"])
        return
    for first in range(0, ROWS, FILE_ROWS):
        (partition := folder / f"region={table['region'][first].as_py() or '__HIVE_DEFAULT_PARTITION__'}").mkdir(
            parents=True
        )
        part, file = table.slice(first, FILE_ROWS).drop_columns("region"), partition / "0.parquet"
        if writer == "pyarrow":
            pq.write_table(part, file, row_group_size=GROUP_ROWS)
        elif writer == "polars":
            pl.from_arrow(part).write_parquet(file, row_group_size=GROUP_ROWS)
        else:
            duckdb.from_arrow(part).write_parquet(str(file), row_group_size=GROUP_ROWS)


def pruning(lake, run):
    """What `explain` says was skipped, by input."""
    text = lake.cluster.command("explain", run).stdout
    return dict(re.findall(r"reads `(\w+)`.*; pruned: skips (.*), [\d.]+%", text))


def run_queries(lake, inputs, steps, *options, **sections):
    """The run's id, and the rows of each step."""
    workflow = lake.workflow(inputs, steps)
    workflow.write_text(json.dumps(json.loads(workflow.read_text()) | sections, ensure_ascii=False))
    run = lake.cluster.submit(workflow, lake.root, *options)
    lake.cluster.command("results", run, "--out", lake.folder / run, "--follow")
    read = {name: pq.read_table(lake.folder / run / "sinks" / name).drop_columns("_version") for name in steps}
    return run, {name: [tuple(row.values()) for row in table.to_pylist()] for name, table in read.items()}


def check_against_whole(lake, queries, source="t/"):
    """Runs each query over an input of its own, and over one that is also counted, and so cannot be pruned."""
    inputs = {f"t{number}": source for number in range(len(queries))}
    steps = {"counted": "SELECT count(*) AS n FROM whole"}
    for step, names in [("pruned", list(inputs)), ("unpruned", ["whole"] * len(inputs))]:
        totals = [
            f"SELECT {number} AS query, count(*) AS n, sum(id) AS ids FROM ({query.replace('@', name)})"
            for number, (query, name) in enumerate(zip(queries, names, strict=True))
        ]
        steps[step] = " UNION ALL ".join(totals)
    run, rows = run_queries(lake, inputs | {"whole": source}, steps)
    assert rows["pruned"] == rows["unpruned"]
    skipped = pruning(lake, run)
    assert "whole" not in skipped
    return {query: skipped[name] for query, name in zip(queries, inputs, strict=True) if name in skipped}


@pytest.mark.parametrize("writer", ["pyarrow", "polars", "duckdb", "deltalake"])
def test_no_condition_gives_other_rows_for_being_pruned_by(writer, folder_lake, tmp_path):
    write_with(writer, claims(), tmp_path / "data/t")
    skipped = check_against_whole(folder_lake, [f"SELECT id FROM @ WHERE {it}" for it in PRUNING + TRAPS])
    assert [it for it in PRUNING if f"SELECT id FROM @ WHERE {it}" not in skipped] == []
    wanted = "11 of 12 files" if writer == "deltalake" else "3 of 4 files and 2 row groups"
    assert skipped[f"SELECT id FROM @ WHERE {PRUNING[0]}"] == wanted


def test_a_condition_prunes_only_through_operators_that_keep_rows_apart(lake, tmp_path):
    write_with("pyarrow", claims(), tmp_path / "made")
    lake.put(tmp_path / "made", "t")
    few = "(VALUES (5), (9000), (99999)) AS few(key)"
    pruned = [
        f"SELECT id FROM @ JOIN {few} ON id = key WHERE id < 10 AND key > 0 OR id > 24000",
        f"SELECT key AS id FROM {few} LEFT JOIN @ ON id = key AND id < 10 WHERE id IS NULL",
        f"SELECT key AS id FROM {few} WHERE NOT EXISTS (SELECT * FROM @ WHERE id = key AND region = 'north')",
        "SELECT id FROM @ WHERE id < 10 UNION SELECT id FROM @ WHERE id > 24000",
        "SELECT * FROM (SELECT region, max(id) AS id FROM @ GROUP BY region) WHERE region = 'west'",
        "SELECT * FROM (SELECT region, max(id) OVER (PARTITION BY region) AS id FROM @) WHERE region = 'west'",
        "SELECT * FROM (SELECT id, CAST(filed AS DATE) AS filed_on FROM @) WHERE filed_on = '2026-01-02'",
    ]
    whole = [
        f"SELECT key AS id FROM {few} LEFT JOIN @ ON id = key WHERE id IS NULL",
        f"SELECT id FROM @ LEFT JOIN {few} ON id = key AND id < 10",
        f"SELECT key AS id FROM @ FULL JOIN {few} ON id = key WHERE region IS NULL",
        "SELECT id FROM @ WHERE id < 10 AND id < (SELECT max(id) - 24570 FROM @)",
        "SELECT * FROM (SELECT region, max(id) OVER () AS id FROM @) WHERE region = 'north'",
        "SELECT * FROM (SELECT id FROM @ ORDER BY id LIMIT 9000) WHERE id > 8000",
        "SELECT * FROM (SELECT small, min(id) AS id FROM @ GROUP BY small) WHERE id >= 2048",
        "SELECT * FROM (SELECT region, count(*) AS id FROM @ GROUP BY ROLLUP (region)) WHERE region IS NULL",
        "SELECT id FROM @ WHERE id < 3000 * $iteration",
    ]
    assert list(check_against_whole(lake, pruned + whole)) == pruned


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM t WHERE CAST(id AS TINYINT) < 5",
        "SELECT id FROM t WHERE id * 1000000000000000 < 5",
        "SELECT id FROM t WHERE NOT (sparse = 1 OR 1 // (id - 20000) = 5)",
        "SELECT * FROM (SELECT id, count(*) OVER (PARTITION BY id, 1 // (id - 20000)) AS n FROM t) WHERE id = 7000",
    ],
)
def test_pruning_hides_no_error(query, folder_lake, tmp_path):
    write_with("pyarrow", claims().select(["id", "sparse", "region"]), tmp_path / "data/t")
    (tmp_path / "data/t/region=north/0.parquet").unlink()
    workflow = folder_lake.workflow({"t": "t/"}, {"s": query})
    result = folder_lake.cluster.run(workflow, folder_lake.root, tmp_path / "out", check=False)
    assert result.returncode != 0 and "failed: step `s`" in result.output


def test_deleted_rows_stay_deleted_behind_pruned_row_groups(lake, spark):
    lake.put(spark / "tables/deletion_vectors", "t")
    queries = ["SELECT id FROM @ WHERE id BETWEEN 2200 AND 2400", "SELECT id FROM @ WHERE id < 20 OR id > 2900"]
    skipped = check_against_whole(lake, queries, {"path": "t/", "version": 3})
    assert all("row group" in skipped[query] for query in queries)


@pytest.mark.parametrize("writer", ["pyarrow", "deltalake"])
def test_a_parameter_excludes_a_damaged_file_which_the_run_still_lists(writer, lake, tmp_path):
    write_with(writer, claims().select(["id", "region"]), tmp_path / "made")
    for file in (tmp_path / "made/region=south").glob("*.parquet"):
        file.write_bytes(b"?" * file.stat().st_size)
    lake.put(tmp_path / "made", "t")
    # A log's statistics exclude a file as its partition does.
    test = "id >= 18432 AND $region = 'west'" if writer == "deltalake" else "region = $region"
    inputs, steps, params = {"t": "t/"}, {"s": f"SELECT min(id) AS id FROM t WHERE {test}"}, {"region": "north"}
    run, rows = run_queries(lake, inputs, steps, "--set", "region=west", params=params)
    assert rows["s"] == [(3 * FILE_ROWS,)]
    files = [json.loads(line) for line in lake.cluster.command("show", run, "--files", "--json").stdout.splitlines()]
    assert len(files) == len(list((tmp_path / "made").rglob("*.parquet")))
    assert all(file["pruned"] == ("west" not in file["path"]) for file in files)
    assert "region=south" in lake.refusal("t/")


def test_only_the_row_groups_that_are_read_are_pinned(folder_lake, tmp_path):
    """A change in any other leaves the file's digest, and its cached rows, as they are."""
    (tmp_path / "data").mkdir()
    file, steps = tmp_path / "data/t.parquet", {"s": "SELECT sum(x) AS x FROM t WHERE id >= 350000"}

    def digest_and_sum(changed_row):
        table = pa.table({"id": range(400_000), "x": [1 if id == changed_row else id % 4 for id in range(400_000)]})
        pq.write_table(table, file, row_group_size=50_000, compression="none", use_dictionary=False)
        run, rows = run_queries(folder_lake, {"t": "t.parquet"}, steps)
        return json.loads(folder_lake.cluster.command("show", run, "--files", "--json").stdout)["digest"], rows["s"]

    first, same, other = map(digest_and_sum, [None, 200_000, 380_000])
    assert first == same and first[1] == [(75_000,)]
    assert other[0] != first[0] and other[1] == [(75_001,)]
