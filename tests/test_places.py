"""Whatever has a place takes turns, and a run that waits is told what it waits behind.

With `BATON_LARGE_RUNS=1` a worker takes one run of over 64 MiB at a time, which is 1.4 million rows by the guess.
"""

import subprocess
import time

import duckdb
import pytest

from harness import Cluster, wait_for
from harness.client import Client
from harness.secured import SecuredCluster

ROWS = 1_500_000
WORKFLOW = """
inputs: {{t: {table}.parquet, {live}}}
loop: {{iterations: {iterations}}}
steps: {{total: SELECT sum(id % (100 + $iteration)) {more} AS total FROM t}}
sinks: {{total: {{from: total}}}}
"""
LIVE = "live: {path: 'live/{iteration}/', columns: {x: BIGINT}}"
LONG = "SELECT id, repeat(note, 5) AS note FROM 'a.parquet' ORDER BY id"
SLOW = "SELECT sum(levenshtein(repeat(note, 8), repeat(reverse(note) || k, 8))) FROM 'a.parquet', range(20) r(k)"


def write_data(folder):
    """Two tables, and the first batch of a stream."""
    (folder / "live/1").mkdir(parents=True)
    (folder / "live/1/0.csv").write_text("x\n1\n")
    (folder / "live/1/_SUCCESS").touch()
    for name in "ab":
        rows = f"SELECT i AS id, 'note {name} ' || hash(i) AS note FROM range({ROWS}) r(i)"
        duckdb.sql(f"SET threads = 2; COPY ({rows}) TO '{folder}/{name}.parquet'")
    return folder


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return write_data(tmp_path_factory.mktemp("places"))


def submit(cluster, data, id, table, is_stream=False):
    stream = {"live": LIVE, "iterations": "endless", "more": "+ (SELECT sum(x) FROM live)"}
    plain = {"live": "", "iterations": 1, "more": ""}
    file = cluster.folder / f"{id}.yaml"
    file.write_text(WORKFLOW.format(table=table, **stream if is_stream else plain))
    return cluster.submit(file, data, "--id", id)


def wait_behind(cluster, run, words):
    return cluster.wait_for_status(run, words, lambda status: (status["reason"] or "").endswith(words))


def test_a_query_that_computes_gives_way(tmp_path, data):
    with Cluster(tmp_path / "cluster", 2, "--memory", "1GiB", threads=1, BATON_LARGE_RUNS="1") as cluster:
        query = cluster.stream("sql", SLOW, "--data", data, "--workers", 2, stderr=subprocess.DEVNULL)
        try:
            ids = (f"short-{number}" for number in range(1000))

            def is_queued(run):
                status = cluster.wait_for_status(run, "a place", lambda it: it["place"] or it["phase"] == "finished")
                return status["reason"] and status["reason"].endswith("is a query")

            run = next(run for id in ids if is_queued(run := submit(cluster, data, id, "b")))
            cluster.wait_for_phase(run, "finished")
            assert query.poll() is None
        finally:
            query.kill()
            query.wait()


def test_an_answer_outlasts_a_reader_that_pauses_and_keeps_no_run_waiting(tmp_path, data):
    with Cluster(tmp_path / "cluster", 2, "--memory", "512MiB", threads=1, BATON_LARGE_RUNS="1") as cluster:
        query = cluster.stream("sql", LONG, "--data", data, "--format", "csv")
        assert query.stdout.readline() == b"id,note\n"
        paused_at = time.monotonic()
        submit(cluster, data, "short", "b")
        wait_behind(cluster, "short", "is a query whose answer is being read")
        cluster.wait_for_phase("short", "finished")
        # Other answers are cut off after 30 s.
        time.sleep(max(0, paused_at + 40 - time.monotonic()))
        assert [int(line.split(b",")[0]) for line in query.stdout] == list(range(ROWS))
        assert query.wait() == 0


def test_a_reader_that_pauses_holds_up_no_drain(tmp_path, data):
    with Cluster(tmp_path / "cluster", 3, "--memory", "512MiB", threads=1) as cluster:
        asked = cluster.nodes("worker")[0]
        query = Client(asked["address"], 3).stream("sql", LONG, "--data", data, "--format", "csv")
        try:
            assert query.stdout.readline() == b"id,note\n"
            cluster.command("drain", asked["name"])
        finally:
            query.kill()
            query.wait()


def test_a_run_keeps_its_place_when_its_coordinator_leaves(tmp_path, data):
    with Cluster(tmp_path / "cluster", 4, "--memory", "1GiB", threads=1, BATON_LARGE_RUNS="1") as cluster:
        cluster.wait_for_version(submit(cluster, data, "stream", "a", is_stream=True), 1)
        cluster.command("prioritize", "stream")
        submit(cluster, data, "short", "b")
        wait_behind(cluster, "short", "waits for its next batch (run stream)")
        before = cluster.status("stream")
        cluster.command("drain", before["coordinator"])
        assert cluster.status("stream")["coordinator"] != before["coordinator"]
        wait_for("the same reason", lambda: "(run stream)" in (cluster.status("short")["reason"] or ""))
        assert cluster.status("short")["saved_version"] == 0


def test_a_reason_names_no_run_over_restricted_data(tmp_path):
    restricted, public = write_data(tmp_path / "data/siu"), write_data(tmp_path / "data/open")
    restriction = ["--restrict-data", f"{restricted}=siu"]
    with SecuredCluster(tmp_path, 2, "--memory", "1GiB", *restriction, BATON_LARGE_RUNS="1") as cluster:
        cluster.wait_for_version(submit(cluster, restricted, "secret", "a", is_stream=True), 1)
        cluster.command("prioritize", "secret")
        submit(cluster, public, "short", "b")
        wait_behind(cluster, "short", "the largest of them waits for its next batch")
        assert "secret" not in cluster.analyst("bob").command("status").stdout
