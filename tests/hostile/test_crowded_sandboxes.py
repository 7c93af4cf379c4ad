"""Sandboxes that each keep to their own limit, and together pass the common one."""

import oracle
from harness import Cluster

from .make.parquet import large_pages_in_many_files

WORKFLOW = """
inputs: {t: many/}
loop: {iterations: 1}
steps: {s: "SELECT count(x) + sum(x) AS n FROM t"}
sinks: {o: {from: s}}
"""


def test_files_that_cannot_all_be_decoded_at_once_take_turns(tmp_path):
    (data := tmp_path / "data").mkdir()
    large_pages_in_many_files(data)
    (workflow := tmp_path / "workflow.yaml").write_text(WORKFLOW)
    with Cluster(tmp_path / "cluster", 2, "--memory", "512MiB", threads=4, BATON_SPLIT_BYTES="1KiB") as cluster:
        run = cluster.submit(workflow, data)
        status = cluster.wait_for_status(
            run, "the end", lambda it: it["phase"] == "finished" or "read" in (it["reason"] or "")
        )
        assert status["phase"] == "finished", status
        cluster.command("results", run, "--out", tmp_path / "got")
    assert oracle.read_output(tmp_path / "got")["sinks/o"]["n"].to_pylist() == [8 * 60_000]
    assert not any("child processes" in log.read_text() for log in (tmp_path / "cluster/logs").iterdir())
