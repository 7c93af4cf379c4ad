"""Sinks that go to Delta tables: what readers find there, and what is refused."""

import datetime
import decimal
import json
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, Field, write_deltalake

from harness import ROOT, Cluster, baton, wait_for
from harness.other_host import on_host
from harness.secured import SecuredCluster
from harness.small_runs import SmallRuns
from test_postgres import delivery, wait_for_reason

ADDED = {"_run": ["theirs"], "_uid": ["theirs"], "_version": [0], "_row": [0]}
IDS = "SELECT value AS id FROM range(3)"


def to_table(query, path, iterations=1, partition_by=(), **more):
    sink = {"from": "rows", "delta": {"path": str(path), "partition_by": partition_by}}
    return {"loop": {"iterations": iterations}, "steps": {"rows": query}, "sinks": {"out": sink}} | more


def read(path, **options):
    rows = DeltaTable(str(path), **options).to_pyarrow_table()
    return rows.sort_by([("_version", "ascending"), ("_row", "ascending")])


def commits(path):
    files = sorted(path.glob("_delta_log/*.json"))
    return [[json.loads(line) for line in file.read_text().splitlines()] for file in files]


def added(path):
    return [action["add"] for commit in commits(path) for action in commit if "add" in action]


def deliver(runs, workflow, *options):
    run = runs.submit(workflow, *options)
    runs.cluster.command("status", run, "--follow")
    return run


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("delta-sinks"), 3) as cluster:
        yield cluster


@pytest.fixture
def runs(cluster, tmp_path):
    return SmallRuns(cluster, tmp_path)


def test_the_manuals_workflow_without_a_cluster(tmp_path):
    text = re.search(r"```yaml\n(.*?)```", (ROOT / "docs/delta.md").read_text(), re.DOTALL)[1]
    runs = SmallRuns(None, tmp_path)
    runs.put("claims.parquet", {"claim_id": [1, 2, 3], "region": ["a b/c=%20ü", None, "NULL"], "amount": [5, 6, 7]})
    file = runs.file(text.replace("s3://lake", str(tmp_path)))
    for night in "ab":
        baton("run", file, "--data", runs.data, "--out", tmp_path / night)
    rows = read(tmp_path / "scores").sort_by("_uid").to_pydict()
    assert (len(set(rows["_uid"])), rows["_row"]) == (2, [1, 2, 3] * 2)
    assert (rows["claim_id"], rows["region"]) == ([1, 2, 3] * 2, ["a b/c=%20ü", None, "NULL"] * 2)


def test_every_type_arrives_and_no_statistic_hides_a_row(runs):
    instant, day = datetime.datetime(2026, 1, 1, 0, 0, 0, 123456), datetime.date(1969, 12, 31)
    same = {
        "flag": [True, False, None],
        "tiny": pa.array([-128, 127, None], pa.int8()),
        "single": pa.array([0.1, -0.3, None], pa.float32()),
        "wide": [float("inf"), 1e-300, None],
        "amount": pa.array([decimal.Decimal("1" * 30 + ".25"), decimal.Decimal("-0.01"), None], pa.decimal128(38, 2)),
        "text": ['a"\0', "\U0010ffff" * 100, None],
        "bytes": [b"\xff", b"", None],
        "day": [day, datetime.date(9999, 12, 31), None],
        "clock": [instant, instant.replace(year=1960), None],
        "nothing": pa.array([None] * 3, pa.string()),
        "items": [[1, None], [], None],
        "pair": [{"a": 1, "b": ["x"]}, {"a": None, "b": None}, None],
        "map": pa.array([[("k", 1)], [], None], pa.map_(pa.string(), pa.int64())),
    }
    changed = {
        "huge": pa.array([2**64 - 1, 0, None], pa.uint64()),
        "nanos": pa.array([1500, -2500, 3000], pa.timestamp("ns", "Asia/Tokyo")),
        "odd": [float("nan"), 1.0, None],
    }
    runs.put("t.parquet", {"id": [0, 1, 2]} | same | changed)
    run = deliver(runs, to_table("SELECT * FROM t", path := runs.data / "table", inputs={"t": "t.parquet"}))
    rows = read(path)
    assert rows.select(list(same)).to_pydict() == pa.table(same).to_pydict()
    assert (rows["huge"][0].as_py(), rows["nanos"].cast("int64").to_pylist()) == (2**64 - 1, [2, -2, 3])
    assert delivery(runs.cluster, run)["values_adjusted"] == 2
    [statistics] = [json.loads(file["stats"], parse_float=str) for file in added(path)]
    least, greatest = statistics["minValues"], statistics["maxValues"]
    assert (statistics["numRecords"], statistics["nullCount"]["nothing"], least["_run"]) == (3, 3, run)
    assert (least["clock"], greatest["clock"]) == ("1960-01-01T00:00:00.123", "2026-01-01T00:00:00.124")
    assert (least["day"], greatest["amount"]) == ("1969-12-31", "1" * 30 + ".25")
    assert not {"odd", "wide", "nothing"} & set(greatest)
    for name in "flag", "wide", "bytes", "tiny", "single", "amount", "text", "day", "clock", "huge", "nanos":
        for row in 0, 1:
            found = DeltaTable(path).to_pyarrow_table(filters=pc.field(name) == rows[name][row])
            assert found["id"].to_pylist() == [row], name
    back = {"inputs": {"t": "table"}, "steps": {"s": "SELECT id, _uid AS uid, pair, text FROM t WHERE tiny > 0"}}
    back = runs.submit(back | {"sinks": {"out": {"from": "s"}}})
    assert runs.column(back, "uid") == [runs.cluster.status(run)["uid"]]


def test_the_holders_of_a_large_sink_write_it_and_one_commit_has_it_all(runs):
    runs.put("t.parquet", {"id": range(1_500_000)}, row_group_size=100_000)
    query = "SELECT id, sqrt(id + $iteration) AS x, ln(id + 1) AS y, id % 2 = 0 AS even FROM t"
    deliver(runs, to_table(query, path := runs.data / "table", 2, ["even"], inputs={"t": "t.parquet"}))
    rows = read(path)
    for version in 0, 1:
        part = rows.slice(version * 1_500_000, 1_500_000)
        assert part["id"].to_numpy().tolist() == list(range(1_500_000))
        assert (part["_row"].to_numpy() == part["id"].to_numpy() + 1).all()
        assert (part["even"].to_numpy() == (part["id"].to_numpy() % 2 == 0)).all()
    counts = [DeltaTable(path, version=at).count() for at in range(len(commits(path)))]
    assert counts in ([0, 3_000_000], [0, 1_500_000, 3_000_000])
    assert len(added(path)) >= 4
    assert not any("has not written" in log.read_text() for log in runs.cluster.folder.glob("logs/worker*"))


def test_small_versions_share_commits_and_each_table_has_its_own_progress(runs):
    write_deltalake(blocked := runs.data / "blocked", pa.table(ADDED | {"other": [1]}))
    workflow = to_table("SELECT $iteration AS id WHERE $iteration % 3 > 0", blocked, 300, params={"name": "a"})
    workflow["sinks"]["second"] = {"from": "rows", "delta": {"path": f"{runs.data}/t=${{name}}/"}}
    run = runs.finish(workflow, "--set", "name=b")
    wait_for("the second table", lambda: runs.cluster.status(run)["deliveries"][1]["version"] == 300)
    assert read(path := runs.data / "t=b")["id"].to_pylist() == [it for it in range(301) if it % 3]
    assert len(added(path)) <= len(commits(path)) < 150
    assert wait_for_reason(runs.cluster, run, "has a column `other`")["version"] == 0
    assert "may never get" in runs.refusal("delete", run)
    runs.cluster.command("delete", run, "--force")


def test_forks_and_sweeps_write_only_when_told(runs):
    workflow = to_table("SELECT $n AS n", path := runs.data / "table", 2, params={"n": 0})
    run = deliver(runs, workflow)
    silent = runs.fork(run, 1, "--set", "n=1")
    assert runs.cluster.wait_for_phase(silent, "finished")["deliveries"] == []
    runs.cluster.command("sweep", runs.file(workflow), "--data", runs.data, "--set", "n=2,3")
    runs.cluster.command("status", runs.fork(run, 1, "--set", "n=4", "--deliver"), "--follow")
    assert sorted(zip(*read(path).select(["_version", "n"]).to_pydict().values(), strict=True)) == [
        (1, 0),
        (2, 0),
        (2, 4),
    ]


def with_feature(path):
    protocol = {"minReaderVersion": 1, "minWriterVersion": 7, "writerFeatures": ["tomorrow"]}
    (path / f"_delta_log/{1:020}.json").write_text(json.dumps({"protocol": protocol}))


@pytest.mark.parametrize(
    ("columns", "options", "change", "words"),
    [
        ({}, {}, None, "lacks the column `id`"),
        ({"id": ["a"]}, {}, None, "`id` is string in the table, and long in the sink"),
        ({"id": [1]}, {"partition_by": ["id"]}, None, r"partitioned by [id], and the sink by []"),
        ({"id": [1]}, {}, lambda it: DeltaTable(it).alter.add_constraint({"c": "id > 0"}), "delta.constraints.c"),
        ({"id": [1]}, {}, with_feature, "the feature tomorrow"),
        ({"id": [1]}, {}, lambda it: (it / f"_delta_log/{0:020}.json").unlink(), "has other files"),
        ({"id": [1]}, {}, lambda it: (it / f"_delta_log/{1:020}.json").write_text("{"), "cannot be read"),
    ],
)
def test_a_table_that_cannot_take_the_rows_is_not_changed(columns, options, change, words, runs):
    write_deltalake(path := runs.data / "table", pa.table(ADDED | columns), **options)
    if change:
        change(path)
    before = set(path.rglob("*"))
    wait_for_reason(runs.cluster, run := runs.finish(to_table(IDS, path)), words)
    assert set(path.rglob("*")) == before
    runs.cluster.command("delete", run, "--force")


def test_a_null_waits_for_the_table_to_allow_it_and_leaves_no_file(runs):
    schema = pa.schema([*pa.table(ADDED).schema, pa.field("id", pa.int64(), nullable=False)])
    table = DeltaTable.create(path := runs.data / "table", schema, configuration={"delta.enableChangeDataFeed": "true"})
    run = runs.finish(to_table("SELECT nullif(value, 1) AS id FROM range(3)", path))
    wait_for_reason(runs.cluster, run, "no NULL in the column `id`")
    wait_for("the files to go", lambda: not list(path.glob("*.parquet")))
    write_deltalake(path, pa.table(ADDED | {"id": [9]}), mode="overwrite", schema_mode="overwrite")
    runs.cluster.command("status", run, "--follow")
    assert read(path)["id"].to_pylist() == [9, 0, 2, None]
    table.update_incremental()
    table.alter.add_columns([Field("verdict", "string")])
    assert delivery(runs.cluster, run)["reason"] is None


def test_no_table_is_made_inside_another_and_an_empty_partition_fails_its_iteration(runs):
    write_deltalake(outer := runs.data / "outer", pa.table(ADDED))
    wait_for_reason(runs.cluster, run := runs.finish(to_table(IDS, outer / "a/b")), "inside another Delta table")
    runs.cluster.command("delete", run, "--force")
    run = runs.submit(to_table("SELECT repeat('a', 2 - $iteration) AS p", path := runs.data / "table", 3, ["p"]))
    assert "iteration 2: sink `out`: a Delta table would read an empty text" in runs.failure(run)
    runs.cluster.command("status", run, "--follow", check=False)
    assert read(path)["p"].to_pylist() == ["a"]


def test_beside_other_writers_a_compaction_a_vacuum_and_a_cleanup_of_the_log(runs):
    properties = {"delta.checkpointInterval": "3", "delta.logRetentionDuration": "interval 0 seconds"}
    write_deltalake(path := runs.data / "table", pa.table(ADDED | {"id": [0]}), configuration=properties)
    runs.batch(1, {"id": [1]})
    ids = [runs.submit(to_table("SELECT id FROM days", path, 5, inputs={"days": "days/{iteration}/"})) for _ in "ab"]

    # Each commit of `deltalake` cleans the log at once, which its own readers do not survive. Only Baton's have to.
    other_writer = threading.Lock()

    def append():
        for _ in range(4):
            with other_writer:
                write_deltalake(path, pa.table(ADDED | {"id": [0]}), mode="append")

    for version in range(1, 6):
        with ThreadPoolExecutor() as pool:
            appending = pool.submit(append)
            if version > 1:
                runs.batch(version, {"id": [version]})
            with other_writer:
                DeltaTable(path).optimize.compact()
            appending.result()
        wait_for(
            "the version", lambda version=version: all(delivery(runs.cluster, it)["version"] == version for it in ids)
        )
        DeltaTable(path).vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
        DeltaTable(path).create_checkpoint()
        DeltaTable(path).cleanup_metadata()
    assert not (path / f"_delta_log/{0:020}.json").exists()
    assert read(path)["id"].to_pylist() == [0] * 21 + [1, 1, 2, 2, 3, 3, 4, 4, 5, 5]


def test_batons_own_checkpoint_stands_for_the_commits_before_it(runs):
    write_deltalake(
        path := runs.data / "table", pa.table(ADDED | {"id": [9]}), configuration={"delta.checkpointInterval": "2"}
    )
    run = deliver(runs, to_table(IDS, path))
    wait_for("the checkpoint", (path / "_delta_log/_last_checkpoint").exists)
    assert pq.read_table(path / f"_delta_log/{2:020}.checkpoint.parquet").num_rows > 4
    for version in 0, 1:
        (path / f"_delta_log/{version:020}.json").unlink()
    assert read(path)["id"].to_pylist() == [9, 0, 1, 2]
    assert DeltaTable(path).transaction_version(f"baton {runs.cluster.status(run)['uid']} delta.1") == 1


@pytest.mark.parametrize(
    ("query", "delta", "words"),
    [
        (IDS, {"path": "scores"}, "neither an absolute path"),
        (IDS, {"path": "gs://lake/scores"}, "neither an absolute path"),
        (IDS, {"path": "/lake/../scores"}, "may have no `.`"),
        (IDS, {"path": "/lake/${day}"}, "cannot be `a/b`"),
        (IDS, {"path": "/" + "a" * 800}, "800 bytes"),
        (IDS, {"path": "/a", "partition_by": ["di"]}, "no column `di`"),
        ("SELECT 0.5::DOUBLE AS x", {"path": "/a", "partition_by": ["x"]}, "cannot be partitioned by `x`"),
        ('SELECT 1 AS "a b"', {"path": "/a"}, "column or field `a b`"),
        ('SELECT 1 AS "_Row"', {"path": "/a"}, "column or field `_Row`"),
        ("SELECT TIME '10:00:00' AS t", {"path": "/a"}, "a Delta table cannot hold"),
    ],
)
def test_mistakes_are_found_before_a_run(query, delta, words, tmp_path):
    workflow = {"params": {"day": "a/b"}, "steps": {"s": query}, "sinks": {"out": {"from": "s", "delta": delta}}}
    assert words in baton("check", SmallRuns(None, tmp_path).file(workflow), "--data", tmp_path, check=False).output


def test_without_a_root_only_an_unconfined_cluster_on_one_host_writes(cache, tmp_path):
    workflow = to_table(IDS, tmp_path / "table")
    with Cluster(tmp_path / "confined", 2, "--allow-data", SmallRuns(None, tmp_path).data) as cluster:
        runs = SmallRuns(cluster, tmp_path)
        assert "--allow-write" in runs.refusal("submit", runs.file(workflow), "--data", runs.data)
    with Cluster(tmp_path / "spread", 2) as cluster:
        cluster.processes.env |= on_host(cache, "elsewhere")
        cluster.options[1] = 3
        cluster.up()
        runs = SmallRuns(cluster, tmp_path)
        runs.cluster.addresses = cluster.nodes("worker")[2]["address"]
        assert "--allow-write" in runs.refusal("submit", runs.file(workflow), "--data", runs.data)
    assert not (tmp_path / "table").exists()


def test_rows_go_only_below_the_roots_and_where_as_few_may_read_them(tmp_path):
    data = tmp_path / "data"
    for folder in "open", "siu", "later", "lake/siu", "lake/both", "lake/late":
        (data / folder).mkdir(parents=True)
    for link, target in ("out", data), ("siu/open", data / "lake"), ("in", data / "lake/siu"):
        (data / "lake" / link).symlink_to(target)
    groups = {"siu": "siu", "lake/siu": "siu", "lake/both": "siu,audit"}
    options = [word for folder, it in groups.items() for word in ("--restrict-data", f"{data / folder}={it}")]
    with SecuredCluster(tmp_path, 2, "--allow-write", data / "lake", *options) as cluster:
        ann, bob = (SmallRuns(cluster.analyst(*who), tmp_path) for who in (("ann", "--groups", "siu"), ("bob",)))
        ann.put("siu/a.parquet", {"id": [1]})

        def restricted(path):
            return to_table("SELECT id FROM t", data / path, inputs={"t": "siu/"})

        for who, workflow, words in [
            (bob, to_table(IDS, data / "lakeside"), "not below a root"),
            (bob, to_table(IDS, data / "lake/out/t"), "not below a root"),
            (bob, to_table(IDS, data / "lake/siu/t"), "only for the group siu"),
            (bob, to_table(IDS, data / "lake/in/t"), "only for the group siu"),
            *((ann, restricted(f"lake/{it}"), "more groups may read") for it in ("t", "both/t", "siu/open/t")),
        ]:
            assert words in who.refusal("submit", who.file(workflow), "--data", data / "open" if who is bob else data)
        deliver(ann, restricted("lake/siu/t"))
        assert read(data / "lake/siu/t")["id"].to_pylist() == [1]
        # A restriction that comes after the submission.
        ann.batch(1, {"id": [1]}, "later")
        run = ann.submit(to_table("SELECT id FROM t", data / "lake/late", 2, inputs={"t": "later/{iteration}/"}))
        wait_for("the first version", lambda: delivery(cluster, run)["version"] == 1)
        baton("down", "--dir", cluster.folder)
        cluster.options += ["--restrict-data", f"{data / 'later'}=siu"]
        cluster.up()
        ann.batch(2, {"id": [2]}, "later")
        wait_for_reason(cluster, run, "more groups may read")
        assert read(data / "lake/late")["id"].to_pylist() == [1]
