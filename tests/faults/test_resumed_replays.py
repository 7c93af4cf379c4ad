"""Versions that are computed again are kept as they come, so a fault does not send their replay back to the first."""

import threading

import pytest

import oracle
from harness import wait_for
from harness.data import write_data

from . import trace
from .fleet import Fleet, start
from .test_pauses import fleet_with, lose_saved_files

DAYS, HELD = 8, 6
WORKFLOW = f"""
inputs: {{today: "days/{{iteration}}/"}}
loop: {{iterations: {DAYS}}}
state:
  total:
    start: SELECT 1 AS cents
    next: SELECT CAST((t.cents * 31 + p.cents) % 100003 AS BIGINT) FROM total t CROSS JOIN paid p
steps:
  paid: SELECT sum(cents) AS cents FROM today
sinks:
  totals: {{from: total}}
"""


def prepare(s3, tmp_path):
    """Gives the workflow, its bucket, and a fault that holds one batch back until the event is set."""
    days = {f"days/{day}/": f"SELECT i * {day} AS cents FROM range(100) t(i)" for day in range(1, DAYS + 1)}
    write_data(tmp_path / "data", days, files=1)
    for day in days:
        (tmp_path / "data" / day / "_SUCCESS").touch()
    s3.upload(tmp_path / "data", bucket := s3.new_bucket(), "data")
    (workflow := tmp_path / "workflow.yaml").write_text(WORKFLOW)
    may_go = threading.Event()

    def hold(_, path):
        if f"days/{HELD}/part" in path:
            may_go.wait()

    return workflow, bucket, may_go, hold


@pytest.mark.parametrize("loses_its_files", [False, True])
def test_a_replay_goes_on_where_the_death_of_its_coordinator_has_stopped_it(s3, proxy, tmp_path, loses_its_files):
    workflow, bucket, may_go, hold = prepare(s3, tmp_path)
    with Fleet(tmp_path, 5, members=1, BATON_TRACE="1", **proxy.environment) as fleet:
        run = fleet.submit(workflow, f"s3://{bucket}/data")
        finished = fleet.wait_for_phase(run, "finished")
        fleet.command("results", run, "--out", tmp_path / "want")
        lose_saved_files(fleet)
        proxy.fault = hold
        try:
            start(fleet.workers)
            fleet.wait_for_workers()

            def holder():
                fleet.command("results", run, "--out", tmp_path / "early", "--timeout", 1, check=False)
                events = trace.events(fleet.workers, run, "replayed")
                return next((it for it in events if it["last"] == HELD - 1), None)

            replayed = wait_for("the versions before the held batch", holder)
            if loses_its_files:
                lose_saved_files(fleet)
                start(fleet.workers)
            else:
                fleet.worker(replayed["worker"]).kill()
        finally:
            may_go.set()
        got = ("results", run, "--out", tmp_path / "got")
        wait_for("the results", lambda: fleet.command(*got, check=False).returncode == 0)
        oracle.compare(tmp_path / "want", tmp_path / "got")
        opened = trace.events(fleet.workers, run, "opened")
        later = {it["version"] for it in opened if it["epoch"] > replayed["epoch"] > finished["epoch"]} - {0}
        assert min(later) == (1 if loses_its_files else HELD)


def test_a_replay_takes_turns_and_goes_on_where_it_has_given_way(s3, proxy, tmp_path):
    """The workers have room for only one run at a time."""
    workflow, bucket, may_go, hold = prepare(s3, tmp_path)
    (short := tmp_path / "short.yaml").write_text(WORKFLOW.replace(f"iterations: {DAYS}", "iterations: 1"))
    with fleet_with("1MiB", tmp_path, 3, BATON_TRACE="1", **proxy.environment) as fleet:
        run = fleet.submit(workflow, f"s3://{bucket}/data")
        fleet.wait_for_phase(run, "finished")
        fleet.command("results", run, "--out", tmp_path / "want")
        lose_saved_files(fleet)
        proxy.fault = hold
        try:
            start(fleet.workers)
            fleet.wait_for_workers()

            def is_held():
                fleet.command("results", run, "--out", tmp_path / "early", "--timeout", 1, check=False)
                return any(it["last"] == HELD - 1 for it in trace.events(fleet.workers, run, "replayed"))

            wait_for("the versions before the held batch", is_held)
            before, other = fleet.status(run)["epoch"], fleet.submit(short, tmp_path / "data")
            fleet.wait_for_phase(other, "finished")
            wait_for("the replay's next turn", lambda: fleet.status(run)["epoch"] > before)
        finally:
            may_go.set()
        got = ("results", run, "--out", tmp_path / "got")
        wait_for("the results", lambda: fleet.command(*got, check=False).returncode == 0)
        oracle.compare(tmp_path / "want", tmp_path / "got")
        opened = trace.events(fleet.workers, run, "opened")
        assert min({it["version"] for it in opened if it["epoch"] > before} - {0}) == HELD
        assert any("has had its turn" in file.read_text() for file in tmp_path.rglob("*.log"))
