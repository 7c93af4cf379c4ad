"""Rows do not outlast their runs."""

import contextlib

import pytest

from harness.command import find, wait_for
from harness.secured import SecuredCluster
from harness.small_runs import SmallRuns

NAMES = ["Quentin Zabrowski", "Xenia Vandeleur"]


def reading(source, query="SELECT count(*) AS n FROM t"):
    return {"inputs": {"t": source}, "loop": {"iterations": 2}, "steps": {"s": query}, "sinks": {"out": {"from": "s"}}}


def stored(cluster, role):
    contents = b""
    for file in (file for node in cluster.nodes(role) for file in find(node["dir"], "**")):
        with contextlib.suppress(OSError):
            contents += file.read_bytes()
    return contents


def has_a_name(cluster, role):
    return NAMES[0].encode() in stored(cluster, role)


@pytest.fixture
def runs(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        yield SmallRuns(cluster, tmp_path)


def test_cached_rows_leave_the_disks_with_the_last_run_that_used_them(runs):
    runs.put("t/a.parquet", {"name": NAMES})
    run = runs.finish(reading("t/", "SELECT max(length(name)) AS n FROM t"))
    wait_for("the cache to be written", lambda: has_a_name(runs.cluster, "worker"))
    runs.cluster.command("delete", run)
    wait_for("the rows to go", lambda: not has_a_name(runs.cluster, "worker"), timeout=10)
