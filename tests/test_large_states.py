"""A large state keeps its workers within their budget, whether its run fits or not."""

import duckdb
import pytest

from harness import Cluster
from harness.client import is_settled
from test_memory import OWN_MIB, sizes_mib

NOTES = """
inputs: {{claims: claims.parquet}}
loop: {{iterations: {iterations}, in_flight: 2, max_state_bytes: 100000000}}
state: {{notes: {{start: 'SELECT id, note FROM claims', next: 'SELECT id + 1, note FROM notes'}}}}
steps: {{total: 'SELECT sum(id) AS ids FROM notes'}}
sinks: {{total: {{from: total}}}}
"""
ROWS, ITERATIONS = 900_000, 12


@pytest.mark.parametrize(("budget_mib", "phase"), [(256, "paused"), (1024, "finished")])
def test_a_state_of_45_mib_stays_within_the_budget(tmp_path, budget_mib, phase):
    duckdb.sql(f"COPY (SELECT id, sha1(id::TEXT) AS note FROM range({ROWS}) t(id)) TO '{tmp_path}/claims.parquet'")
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
