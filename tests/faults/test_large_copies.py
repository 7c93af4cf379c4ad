"""A huge row is not copied where that would hold up the answers to probes. `large_copies.c` tells who copies what."""

import itertools

import pyarrow as pa
import pyarrow.parquet as pq
import yaml

import oracle
from harness import Cluster, wait_for

from .fleet import preloaded

NOTE_BYTES = 20_000_000
WORKFLOW = {
    "inputs": {"claims": "claims.parquet"},
    "loop": {"iterations": 1},
    "steps": {
        "notes": f"SELECT repeat('7', {NOTE_BYTES} + max(id) % 2) AS note FROM claims",
        "out": "SELECT id FROM claims, notes WHERE starts_with(note, CAST(id AS VARCHAR))",
    },
    "sinks": {"out": {"from": "out"}},
}


def test_the_sender_of_a_huge_row_copies_it_on_no_thread_that_answers_probes(cache, tmp_path):
    """Its receiver does, but has another thread run the tasks meanwhile."""
    pq.write_table(pa.table({"id": range(100)}), tmp_path / "claims.parquet")
    (tmp_path / "workflow.yaml").write_text(yaml.safe_dump(WORKFLOW))
    variables = preloaded(cache, "large_copies") | {"BATON_CACHE_DISK": "0"}
    folders = (tmp_path / str(number) for number in itertools.count())

    def logs_of_a_calm_run():
        """If the host holds a worker up, the row may go both ways, or neither."""
        with Cluster((folder := next(folders)) / "cluster", 2, "--memory", "2GiB", **variables) as cluster:
            run = cluster.submit(tmp_path / "workflow.yaml", tmp_path)
            cluster.command("results", run, "--out", folder / "got", "--follow")
            status = cluster.status(run)
        assert oracle.read_output(folder / "got")["sinks/out"]["id"].to_pylist() == [7, 77]
        is_calm = status["epoch"] == 1 and len(status["workers"]) == 2
        return is_calm and [file.read_text() for file in (cluster.folder / "logs").glob("worker-*")]

    logs = wait_for("a run of one epoch on both workers", logs_of_a_calm_run)
    assert sorted("a large copy on baton-io" in log for log in logs) == [False, True]
