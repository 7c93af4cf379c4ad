"""What becomes of a run that lacks room or time even after it has done without its optimizations."""

import contextlib

import numpy as np

import oracle
from harness import Cluster, wait_for
from harness.client import is_settled

from .make.optimizing import text, write
from .watch import Watch

# The optimizer moves the filter below the join, where it meets a note that takes hours and that no version watches.
WORKFLOW = """
inputs: {{claims: claims/, today: "days/{{iteration}}/"}}
loop: {{iterations: 3, in_flight: 1}}
state:
  watched: {{start: SELECT {first} AS id, next: SELECT id + 1 AS id FROM watched}}
steps:
  edited: >
    SELECT count(*) AS n FROM claims c JOIN watched w ON w.id = c.id WHERE levenshtein(c.notes, reverse(c.notes)) > 3
  other: {other}
sinks: {{edited: {{from: edited}}, other: {{from: other}}}}
"""
SLOW_CLAIM = 1500
# Rows in the order of a text are not cut into ranges, so no number of shards makes them fit.
TOO_LARGE_IN_VERSION_3 = """>
    SELECT max(length(before)) AS n FROM (
      SELECT lag(repeat('x', 1000000) || c.id) OVER (ORDER BY CAST(c.id AS TEXT)) AS before
      FROM claims c, today WHERE day = 3 OR c.id = 0)"""


@contextlib.contextmanager
def submitted(folder, first, other="SELECT day FROM today"):
    notes = [text(12, claim) for claim in range(2000)]
    notes[SLOW_CLAIM], notes[-1] = text(75_000, 2), text(1_500_000, 1)
    (data := folder / "data").mkdir()
    write(data / "claims", {"id": range(len(notes)), "notes": notes})
    (data / "days").mkdir()
    for day in (1, 2, 3):
        write(batch := data / f"days/{day}" if day < 3 else folder / "last", {"day": [day]})
        (batch / "_SUCCESS").touch()
    (workflow := folder / "workflow.yaml").write_text(WORKFLOW.format(first=first, other=other))
    with Cluster(folder / "cluster", 2, "--memory", "512MiB") as cluster, Watch(cluster, 1536 << 20):
        yield cluster, cluster.submit(workflow, data)


def settled(cluster, run):
    def status():
        return is_settled(status := cluster.status(run)) and status

    return wait_for("the run to end or pause", status, 300)


def test_a_halt_that_a_plainer_plan_has_overcome_is_not_blamed_for_a_later_pause(tmp_path):
    with submitted(tmp_path, 1, TOO_LARGE_IN_VERSION_3) as (cluster, run):
        cluster.wait_for_version(run, 2)
        (tmp_path / "last").rename(tmp_path / "data/days/3")
        reason = cluster.wait_for_status(run, "a pause", lambda status: "resume" in (status["reason"] or ""))["reason"]
        assert reason.startswith("too little room")


def test_a_resumed_run_does_no_slow_work_that_the_optimizer_has_added(tmp_path):
    """Only a very fast machine is done with the watched note before the run is halted."""
    with submitted(tmp_path, SLOW_CLAIM) as (cluster, run):
        (tmp_path / "last").rename(tmp_path / "data/days/3")
        if (status := settled(cluster, run))["phase"] == "paused":
            assert status["reason"].startswith("halted")
            cluster.command("resume", run)
        wait_for("the run to finish", lambda: cluster.status(run)["phase"] == "finished", 300)
        cluster.command("results", run, "--out", tmp_path / "got")
        assert oracle.read_output(tmp_path / "got")["sinks/edited"]["n"].to_pylist() == [1, 1, 1]


# The planner finds it cheapest to copy `w` to every worker, where its 300 MB do not fit.
WIDE_NOTES = """
inputs: {claims: claims/, small: small/}
loop: {iterations: 2}
steps:
  w: SELECT k, repeat('x', 3000) || k AS t FROM small
  s: SELECT count(*) AS n FROM claims c JOIN w ON w.k = c.k WHERE right(w.t, CAST(1 + c.id % 2 AS BIGINT)) = '4'
sinks: {o: {from: s}}
"""


def test_a_table_that_is_too_large_for_each_worker_is_sharded(tmp_path):
    (data := tmp_path / "data").mkdir()
    ids = np.arange(3_000_000)
    claims = {"id": ids, "k": ids * 7919 % 100_000, "p": np.where(ids % 2 == 0, 0, ids)}
    write(data / "claims", claims, files=8)
    write(data / "small", {"k": np.arange(100_000)}, files=8)
    (workflow := tmp_path / "workflow.yaml").write_text(WIDE_NOTES)
    with Cluster(tmp_path / "cluster", 4, "--memory", "512MiB") as cluster, Watch(cluster, 1536 << 20):
        status = settled(cluster, run := cluster.submit(workflow, data))
        assert status["phase"] == "finished", status
        cluster.command("results", run, "--out", tmp_path / "got")
        assert oracle.read_output(tmp_path / "got")["sinks/o"]["n"].to_pylist() == [300_000] * 2
