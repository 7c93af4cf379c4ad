"""Leaks that are still open. Each test demands the right behaviour, and fails at its last line."""

import contextlib

import lightgbm
import pandas as pd
import pytest

from harness.command import find, wait_for
from harness.secured import SecuredCluster
from harness.small_runs import SmallRuns

NAMES = ["Quentin Zabrowski", "Xenia Vandeleur"]


def still_open(entry):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/R2-{entry}.md")


in_the_catalog = still_open("S11-values-of-rows-reach-the-catalog")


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


@in_the_catalog
def test_the_catalog_has_no_category_of_a_model(runs):
    runs.put("t.parquet", {"name": ["Joe"]})
    rows = lightgbm.Dataset(pd.DataFrame({"name": pd.Categorical(NAMES * 100)}), [1, 0] * 100)
    lightgbm.train({"verbose": -1, "num_threads": 1}, rows, 3).save_model(runs.data / "model.txt")
    runs.finish(reading("t.parquet", "SELECT predict(m, name) AS risk FROM t") | {"models": {"m": "model.txt"}})
    assert not has_a_name(runs.cluster, "catalog")


@in_the_catalog
def test_the_catalog_has_no_key_of_a_why_not(runs):
    runs.put("t.parquet", {"name": NAMES, "n": [2, 1]})
    run = runs.finish(reading("t.parquet", "SELECT * FROM t WHERE n % 2 = 1"))
    runs.cluster.command("why", run, "out", f"name={NAMES[0]}", "--not")
    assert not has_a_name(runs.cluster, "catalog")


@in_the_catalog
def test_the_catalog_has_no_first_row_of_a_csv_file(runs):
    (runs.data / "t.csv").write_text("".join(f"{name},arson\n" for name in NAMES))
    runs.cluster.command("submit", runs.file(reading("t.csv")), "--data", runs.data, check=False)
    assert not has_a_name(runs.cluster, "catalog")


@in_the_catalog
def test_the_catalog_has_no_extreme_of_a_column(runs):
    def varint(number):
        return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)

    most = 987_654_321_500
    runs.put("t.parquet", {"cents": [most - 500, most, most - 400]})
    runs.finish(reading("t.parquet", f"SELECT count(*) AS n FROM t WHERE cents > {most - 150}"))
    contents, near = stored(runs.cluster, "catalog"), range(most - 20, most + 21)
    assert not [n for n in near if any(it in contents for it in (varint(2 * n), n.to_bytes(8), b"%d" % n))]


def test_cached_rows_leave_the_disks_with_the_last_run_that_used_them(runs):
    runs.put("t/a.parquet", {"name": NAMES})
    run = runs.finish(reading("t/", "SELECT max(length(name)) AS n FROM t"))
    wait_for("the cache to be written", lambda: has_a_name(runs.cluster, "worker"))
    runs.cluster.command("delete", run)
    wait_for("the rows to go", lambda: not has_a_name(runs.cluster, "worker"))
