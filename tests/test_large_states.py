"""A large state keeps its workers within their budget, whether its run fits or not."""

import hashlib

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from faults.fleet import Fleet
from harness import Cluster
from harness.client import Client, is_settled
from test_memory import OWN_MIB, size_mib, sizes_mib

NOTES = """
inputs: {{claims: claims.parquet}}
loop: {{iterations: {iterations}, in_flight: 2, max_state_bytes: 100000000}}
state: {{notes: {{start: 'SELECT id, note FROM claims', next: 'SELECT id + 1, note FROM notes'}}}}
steps: {{total: 'SELECT sum(id) AS ids FROM notes'}}
sinks: {{total: {{from: total}}}}
"""
ROWS, ITERATIONS = 900_000, 12


def write_claims(folder, rows):
    duckdb.sql(f"COPY (SELECT id, sha1(id::TEXT) AS note FROM range({rows}) t(id)) TO '{folder}/claims.parquet'")


@pytest.mark.parametrize(("budget_mib", "phase"), [(256, "paused"), (1024, "finished")])
def test_a_state_of_45_mib_stays_within_the_budget(tmp_path, budget_mib, phase):
    write_claims(tmp_path, ROWS)
    (workflow := tmp_path / "notes.yaml").write_text(NOTES.format(iterations=ITERATIONS))
    with Cluster(tmp_path / "cluster", 3, "--memory", f"{budget_mib}MiB", threads=1) as cluster:
        run = cluster.submit(workflow, tmp_path)
        status = cluster.wait_for_status(run, "its end", is_settled)
        assert max(sizes_mib(cluster, "VmHWM")) <= budget_mib + OWN_MIB
        assert status["phase"] == phase
        if phase == "paused":
            assert status["reason_code"] == "too_little_room"
        else:
            totals = cluster.command("table", run, "sinks/total", "--format", "csv").stdout.splitlines()
            assert totals[-1] == f"{ITERATIONS},{sum(range(ROWS)) + ROWS * (ITERATIONS - 2)}"


@pytest.mark.parametrize("attempt", range(3))
def test_so_it_does_in_a_longer_loop_that_no_sink_holds_back(tmp_path, attempt):
    notes = [hashlib.sha256(b"%d" % number).hexdigest()[:40] for number in range(ROWS)]
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"id": range(ROWS), "note": notes}), data / "claims.parquet", row_group_size=50_000)
    (workflow := tmp_path / "notes.yaml").write_text(NOTES.format(iterations=30).partition("steps:")[0])
    fleet = Fleet(tmp_path, 3, members=1, threads=1)
    for worker in fleet.workers:
        worker.arguments += ["--memory", "256MiB"]
    with fleet:
        fleet.wait_for_status(fleet.submit(workflow, data), "its end", is_settled)
        assert max(size_mib(worker.process.pid, "VmHWM") for worker in fleet.workers) <= 256 + OWN_MIB


@pytest.mark.alone
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/R2-H12-a-large-state-takes-a-worker-far-past-its-budget.md"
)
def test_so_does_a_worker_with_a_far_smaller_budget_than_its_coordinators(tmp_path):
    write_claims(tmp_path, 2 * ROWS)
    joined = NOTES.replace("AS ids FROM notes", "AS ids FROM notes JOIN claims USING (id, note)")
    (workflow := tmp_path / "notes.yaml").write_text(joined.format(iterations=2))
    fleet = Fleet(tmp_path, 3, members=1, threads=1)
    *large, small = fleet.workers
    for worker in fleet.workers:
        worker.arguments += ["--memory", "16MiB" if worker is small else "2GiB"]
    with fleet:
        for worker in large:
            run = Client(worker.address, 3).submit(workflow, tmp_path)
            fleet.wait_for_status(run, "its end", is_settled)
            assert size_mib(small.process.pid, "VmHWM") <= 16 + OWN_MIB
