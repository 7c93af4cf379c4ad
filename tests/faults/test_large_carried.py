"""A large carried table is saved only now and then. No update is lost or applied twice, and no version is missing."""

import csv
import os
import signal

import pytest

from harness import Cluster

ROWS, ITERATIONS = 1_000_000, 400
# Each iteration adds its number to every row, and deletes one key. `late` changes a few rows, in place, and grows.
WORKFLOW = f"""
params: {{bad: 0}}
loop: {{iterations: {ITERATIONS}, in_flight: 2}}
carry:
  totals:
    key: [k]
    start: SELECT k, CAST(0 AS DOUBLE) AS total FROM keys
    update: SELECT k, total + $iteration FROM totals WHERE k <> $iteration
    delete: SELECT k FROM totals WHERE k = $iteration AND k % 100 = 7
  late:
    key: [k]
    start: SELECT k, 0 AS visits FROM keys WHERE k <= 1000
    update: SELECT k, visits + 1 FROM late WHERE k % 10 = $iteration % 10 UNION ALL SELECT -$iteration, 0
steps:
  keys: SELECT k FROM generate_series(1, {ROWS}) AS t(k)
  sums: >
    SELECT count(*) AS n, sum(total) AS total, (SELECT sum(visits) FROM late WHERE k > 0) AS visits,
           0 // ($iteration - $bad) AS zero
    FROM totals
sinks:
  sums: {{from: sums}}
"""


def row_of(version):
    """What that version sees."""
    done, all_steps = range(1, version), version * (version - 1) // 2
    deleted = [k for k in done if k % 100 == 7]
    total = (ROWS - len(deleted)) * all_steps - sum(k for k in done if k not in deleted)
    return {"n": ROWS - len(deleted), "total": total, "visits": 100 * len(done), "zero": 0}


def assert_rows(cluster, run, first, last):
    text = cluster.command("table", run, "sinks/sums", "--from", first, "--to", last, "--format", "csv").stdout
    found = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(text.splitlines())]
    assert found == [{"_version": version, **row_of(version)} for version in range(first, last + 1)]


@pytest.fixture
def submit(tmp_path):
    (tmp_path / "w.yaml").write_text(WORKFLOW)
    with Cluster(tmp_path / "cluster", 3) as cluster:
        yield lambda *options: (cluster, cluster.submit(tmp_path / "w.yaml", tmp_path, *options))


def test_a_worker_is_killed_between_two_snapshots(submit):
    cluster, run = submit()
    cluster.wait_for_version(run, 1)
    coordinator = cluster.status(run)["coordinator"]
    os.kill(next(it["pid"] for it in cluster.nodes() if it["name"] == coordinator), signal.SIGKILL)
    cluster.wait_for_phase(run, "finished")
    assert_rows(cluster, run, 1, ITERATIONS)


def test_a_run_that_fails_has_saved_every_version_before_and_is_forked_at_any(submit):
    cluster, run = submit("--set", "bad=12")
    assert cluster.wait_for_phase(run, "failed")["saved_version"] == 11
    assert_rows(cluster, run, 1, 11)
    for version in 5, 11:
        fork = cluster.command("fork", run, "--at", version, "--set", "bad=20").stdout.strip()
        assert cluster.wait_for_phase(fork, "failed")["saved_version"] == 19
        assert_rows(cluster, fork, version + 1, 19)
