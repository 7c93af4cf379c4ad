"""The Python client."""

import os
import signal
from concurrent import futures

import duckdb
import pandas
import polars
import pytest
import yaml

import baton
import oracle
from harness import BATON, Cluster, load_case
from harness.feed import FedRun
from harness.secured import SecuredCluster

COUNT = {"loop": {"iterations": 3}, "steps": {"one": "SELECT $iteration AS n"}, "sinks": {"out": {"from": "one"}}}


@pytest.fixture(autouse=True)
def command_on_the_path(monkeypatch):
    monkeypatch.setenv("PATH", str(BATON.parent), prepend=os.pathsep)


@pytest.mark.parametrize("form", ["file", "dict"])
def test_a_run_gives_the_rows_that_the_command_writes(form, cluster, tmp_path, capsys):
    workflow, data = load_case("loop/carry_in_flight").write(tmp_path)
    client = baton.Cluster(cluster.file)
    run = client.submit(workflow if form == "file" else yaml.safe_load(workflow.read_text()), data, workers=2)
    status = run.wait()
    assert (status.phase, status.saved_version) == ("finished", 12) and "12/12" in capsys.readouterr().err
    assert status in client.runs() and client.run(run.id).status() == status

    cluster.command("results", run.id, "--out", tmp_path / "want")
    want = oracle.read_output(tmp_path / "want")
    rows = run.results("so_far")
    assert rows.to_arrow().equals(want["sinks/so_far"]) and run.history("knob").to_arrow().equals(want["state/knob"])
    assert rows.to_pandas().to_dict("records") == rows.to_polars().to_dicts() == want["sinks/so_far"].to_pylist()
    assert duckdb.sql("SELECT count(*) FROM rows").fetchall() == [(len(rows),)]
    assert run.results("so_far", 5).to_polars().to_dicts() == [
        r for r in rows.to_polars().to_dicts() if r["_version"] == 5
    ]
    assert run.state("knob").to_arrow().to_pylist() == want["state/knob"].to_pylist()[-1:]


def test_a_run_tells_what_it_was_given_and_when_it_ran(cluster, tmp_path):
    (tmp_path / "t.csv").write_text("note\n=1+1\n")
    given = {"params": {"n": -1}, "inputs": {"t": "t.csv"}, "steps": {"one": "SELECT $n AS n, note FROM t"}}
    run = baton.Cluster(cluster.file).submit(COUNT | given, tmp_path)
    status, shown = run.wait(progress=False), run.show()
    assert status.began_at_ms <= status.ended_at_ms
    assert (yaml.safe_load(shown.workflow), shown.params, shown.inputs[0].rows) == (COUNT | given, {"n": -1}, 1)
    assert [(file.input, file.path, file.bytes) for file in run.files()] == [("t", "t.csv", 10)]
    assert run.csv("sinks/out", "newest") == "_version,n,note\n3,-1,'=1+1\n"


def test_tables_in_memory_are_checked_explained_and_run(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "one.sql").write_text("SELECT sum(a.x * b.y) AS n\nFROM a JOIN b USING (k)")
    workflow = COUNT | {"inputs": {"a": "a/", "b": "in/b.parquet"}, "steps": {"one": {"file": "one.sql"}}}
    frame = pandas.DataFrame({"k": pandas.Categorical(["p", "q", "r"]), "x": [1, 2, 3]})
    tables = {"a/": frame[frame.x != 2], "in/b.parquet": polars.DataFrame({"k": ["p", "q", "r"], "y": [10, 20, 30]})}
    baton.check(workflow, tables)
    assert "join" in baton.explain(workflow, tables).lower()
    with pytest.raises(baton.WorkflowError) as refusal:
        baton.check(workflow, tables | {"a/": frame[["x"]]})
    assert [(it.file, it.line) for it in refusal.value.diagnostics] == [(str(tmp_path / "one.sql"), 2)]
    with pytest.raises(baton.BatonError, match="staging"):
        baton.Cluster(cluster.file).submit(workflow, tables)

    client = baton.Cluster(cluster.file, staging="staged")
    run, again = (client.submit(workflow, tables, id="from-memory") for _ in range(2))
    assert run.wait(progress=False).uid == again.status().uid
    assert run.results("out", "newest").to_arrow()["n"].to_pylist() == [100]
    assert run.explain()
    with pytest.raises(baton.BatonError, match="not the path"):
        client.submit(workflow, {"../a": frame})


def test_values_and_columns_survive(cluster, tmp_path):
    odd = "SELECT * FROM (VALUES (9007199254740993, '🦀: #\"\n', [1, 2]), (NULL, NULL, NULL)) t(id, text, list)"
    steps = {"odd": odd, "none": "SELECT * FROM odd WHERE false"}
    workflow = {"loop": {"iterations": 1}, "steps": steps, "sinks": {name: {"from": name} for name in steps}}
    run = baton.Cluster(cluster.file).submit(workflow, tmp_path)
    run.wait(progress=False)
    frame = run.results("odd").to_pandas()
    assert (frame.id[0], frame.text[0], list(frame["list"][0])) == (9007199254740993, '🦀: #"\n', [1, 2])
    assert frame.iloc[1, 1:].isna().all()
    assert run.results("none").to_polars().columns == ["_version", "id", "text", "list"]


@pytest.mark.parametrize(
    ("library", "value"),
    [
        ("polars", "arrow_cast(9223372036854775807, 'Timestamp(Second, None)')"),
        ("polars", "{a: [arrow_cast(100000000000000000, 'Duration(Second)')]}"),
        ("polars", "arrow_cast(arrow_cast(86400, 'Int32'), 'Time32(Second)')"),
        ("polars", "CAST(1 AS DECIMAL(60, 2))"),
        ("pandas", "arrow_cast(-9223372036854775808, 'Timestamp(Nanosecond, None)')"),
        ("pandas", "arrow_cast(arrow_cast(3000000, 'Int32'), 'Date32')"),
        ("pandas", "arrow_cast(-1, 'Date64')"),
    ],
)
def test_a_value_that_a_library_cannot_hold_is_an_error(library, value, cluster, tmp_path):
    run = baton.Cluster(cluster.file).submit(COUNT | {"steps": {"one": f"SELECT {value} AS x"}}, tmp_path)
    run.wait(progress=False)
    with pytest.raises(baton.BatonError, match="to_arrow"):
        getattr(run.results("out"), f"to_{library}")()


def test_ids_inside_lists_structs_and_maps_reach_pandas_whole(cluster, tmp_path):
    rows = "(VALUES (9007199254740993), (NULL)) t(id)"
    query = f"SELECT id, [id] AS many, named_struct('id', id) AS one, MAP {{'id': id}} AS named FROM {rows}"
    workflow = {"loop": {"iterations": 1}, "steps": {"s": query}, "sinks": {"s": {"from": "s"}}}
    run = baton.Cluster(cluster.file).submit(workflow, tmp_path)
    run.wait(progress=False)
    frame = run.results("s").to_pandas()
    ids = frame.many[0][0], frame.one[0]["id"], dict(frame.named[0])["id"]
    assert [int(it) for it in ids] == [9007199254740993] * 3


def test_zones_and_units_survive(cluster, tmp_path):
    filed = pandas.Series([pandas.Timestamp("2019-12-31 19:00", tz="America/New_York"), None])
    frame = pandas.DataFrame({"filed": filed, "wait": pandas.Series([5, None], dtype="timedelta64[ms]")})
    frame.to_parquet(tmp_path / "t.parquet")
    workflow = {"inputs": {"t": "t.parquet"}, "loop": {"iterations": 1}, "sinks": {"t": {"from": "t"}}}
    run = baton.Cluster(cluster.file).submit(workflow, tmp_path)
    run.wait(progress=False)
    pandas.testing.assert_frame_equal(run.results("t").to_pandas().drop(columns="_version"), frame)
    assert run.results("t").to_polars().drop("_version").equals(polars.read_parquet(tmp_path / "t.parquet"))


@pytest.mark.parametrize(("zone", "hours"), [("+02", 2), ("-0500", -5)])
def test_an_offset_is_read_however_the_query_spells_it(zone, hours, cluster, tmp_path):
    filed = f"TIMESTAMP '2020-07-01 10:00:00' AT TIME ZONE '{zone}'"
    workflow = COUNT | {"steps": {"one": f"SELECT {filed} AS filed, [{filed}] AS dates"}}
    run = baton.Cluster(cluster.file).submit(workflow, tmp_path)
    run.wait(progress=False)
    row = run.results("out").to_arrow().to_pylist()[0]
    assert row["filed"].isoformat() == f"2020-07-01T10:00:00{hours:+03}:00" and row["dates"] == [row["filed"]]
    assert run.results("out").to_pandas().filed[0] == row["filed"]


def test_failures_are_exceptions_that_say_what_to_do(cluster, tmp_path):
    client = baton.Cluster(cluster.file)
    with pytest.raises(baton.WorkflowError, match="SELECT nothing") as refused:
        client.submit(COUNT | {"steps": {"one": "SELECT nothing"}}, tmp_path)
    assert "nothing" in refused.value.diagnostics[0].cause

    run = client.submit(COUNT | {"steps": {"one": "SELECT 1 // (3 - $iteration) AS n"}}, tmp_path, id="-python")
    with pytest.raises(baton.RunError, match="zero") as failed:
        run.wait(progress=False)
    assert failed.value.status.saved_version == 2 and len(run.results("out")) == 2
    with pytest.raises(baton.BatonError, match="it has sinks/out"):
        run.results("other")
    with pytest.raises(baton.BatonError, match="only up to version 2"):
        run.results("out", 3)

    run.delete()
    with pytest.raises(baton.BatonError, match="no run"):
        run.status()
    client.submit(COUNT, tmp_path, id=run.id).wait(progress=False)
    for call in (run.status, run.delete, lambda: run.results("out")):
        with pytest.raises(baton.BatonError, match="another has its id"):
            call()
    with pytest.raises(baton.BatonError, match="no worker is running"):
        baton.Cluster("127.0.0.1:1", timeout_s=0).runs()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_it_leaves_a_failed_node(fault, tmp_path):
    with Cluster(tmp_path / "cluster", 3) as cluster:
        fed, workers = FedRun(cluster, tmp_path), cluster.nodes("worker")
        run = baton.Cluster([node["address"] for node in workers]).run(fed.id)
        assert run.pause().phase == "paused" and run.resume().phase != "paused"
        seen = []
        for status in run.follow():
            if not seen:
                os.kill(workers[0]["pid"], fault)
                fed.feed(fed.last)
            seen.append(status.saved_version)
        assert seen == sorted(seen) and seen[-1] == fed.last
        want = oracle.read_output(fed.want)["sinks/so_far"]
        assert run.results("so_far").to_arrow().to_pylist() == want.to_pylist()


def test_a_wait_that_begins_in_an_outage_outlasts_it(tmp_path):
    with futures.ThreadPoolExecutor(1) as pool, Cluster(tmp_path / "cluster", 2) as cluster:
        fed = FedRun(cluster, tmp_path)
        run = baton.Cluster(cluster.file, timeout_s=1).run(fed.id)
        for worker in cluster.nodes("worker"):
            os.kill(worker["pid"], signal.SIGKILL)
        waiting = pool.submit(run.wait, progress=False)
        futures.wait([waiting], timeout=5)  # The outage, which is longer than other calls would wait.
        cluster.up()
        fed.feed(fed.last)
        assert waiting.result().phase == "finished"


def test_tokens_and_the_authority(tmp_path, monkeypatch):
    with SecuredCluster(tmp_path, 2) as cluster:
        run = baton.Cluster(cluster.workers(), ca=cluster.ca, token=cluster.token("ann")).submit(COUNT, cluster.data)
        assert run.wait(progress=False).owner == "ann"
        with pytest.raises(baton.BatonError, match="token"):
            baton.Cluster(cluster.workers(), ca=cluster.ca).runs()

        monkeypatch.setenv("BATON_CLUSTER", cluster.workers()[0])
        monkeypatch.setenv("BATON_CA", str(cluster.ca))
        monkeypatch.setenv("BATON_TOKEN", cluster.token("bob"))
        anns = baton.Cluster().run(run.id)
        assert len(anns.results("out")) == 3
        with pytest.raises(baton.BatonError, match="ann"):
            anns.delete()
