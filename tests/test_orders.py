"""An order takes effect at most once, on the run that it was meant for, and is shown only once it cannot be lost."""

import contextlib
import json
import os
import signal
import subprocess

import pytest

from harness import BATON, Cluster, wait_for
from harness.feed import FedRun
from harness.lossy import LossyPath
from harness.secured import request


@pytest.fixture
def submission(tmp_path):
    """The arguments that submit a run which goes on until it is stopped."""
    inputs = 'inputs: {today: {path: "days/{iteration}/", columns: {id: BIGINT}}}'
    workflow = f"loop: {{iterations: 2}}\n{inputs}\nsinks: {{out: {{from: today}}}}"
    (tmp_path / "waiting.yaml").write_text(workflow)
    (batch := tmp_path / "days/1").mkdir(parents=True)
    (batch / "rows.csv").write_text("id\n1\n")
    (batch / "_SUCCESS").touch()
    return ["submit", tmp_path / "waiting.yaml", "--data", tmp_path, "--id", tmp_path.name]


@contextlib.contextmanager
def losing_the_answer(cluster, *command):
    """The block runs once the command has been carried out. Then its connection breaks, and it runs to its end."""
    with contextlib.closing(LossyPath(cluster.nodes("worker")[0]["address"])) as path:
        arguments = [BATON, *map(str, command), "--cluster", path.address, "--timeout", "120"]
        with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert path.has_lost_answer.wait(60)
                yield process
                path.break_connection()
                process.complaint = process.communicate(timeout=120)[1]
            finally:
                process.kill()


def test_a_delete_spares_the_next_run_with_that_id(cluster, submission):
    run = cluster.command(*submission).stdout.strip()
    first = cluster.status(run)["uid"]
    with losing_the_answer(cluster, "delete", run) as delete:
        second = json.loads(cluster.command(*submission, "--json").stdout)["uid"]
    assert delete.returncode == 0 and cluster.status(run)["uid"] == second

    for order in ("pause", "delete"):
        assert "another has its id" in cluster.command(order, run, "--uid", first, check=False).stderr
    assert request(cluster.nodes("worker")[0]["address"], "DELETE", f"/v1/runs/{run}?uid={first}").status == 404
    cluster.command("delete", run, "--uid", second)


@pytest.mark.parametrize("earlier_runs", [0, 1])
def test_a_submission_is_not_repeated_after_a_delete(earlier_runs, cluster, submission):
    run = submission[-1]
    for _ in range(earlier_runs):
        # Then the lost answer only says that the id has been used, and the command has yet to be carried out.
        cluster.command(*submission)
        cluster.command("delete", run)
    with losing_the_answer(cluster, *submission) as submit:
        cluster.command("delete", run, check=not earlier_runs)
    if earlier_runs:
        assert submit.returncode == 0
        cluster.command("delete", run)
    else:
        assert "has been deleted since" in submit.complaint
        assert "there is no run" in cluster.command("status", run, check=False).stderr


def test_a_pause_does_not_undo_a_later_resume(cluster, submission):
    run = cluster.command(*submission).stdout.strip()
    with losing_the_answer(cluster, "pause", run) as pause:
        orders = json.loads(cluster.command("resume", run, "--json").stdout)["orders"]
    status = cluster.status(run)
    assert pause.returncode == 0 and status["orders"] == orders and "paused by a user" not in (status["reason"] or "")
    cluster.command("delete", run)


def test_the_last_machine_shows_no_order_that_was_not_acknowledged(submission, tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run = cluster.command(*submission).stdout.strip()
        cluster.wait_for_version(run, 1)
        last, other = cluster.nodes("worker")
        os.kill(other["pid"], signal.SIGKILL)

        def get(path):
            return wait_for(path, lambda: (answer := request(last["address"], "GET", path)).status == 200 and answer)

        for orders, order in enumerate(("pause", "cancel"), 2):

            def is_written(order=order, orders=orders):
                assert request(last["address"], "POST", f"/v1/runs/{run}/{order}").status == 503
                return get(f"/v1/runs/{run}").json["orders"] >= orders

            wait_for(f"the {order} to be in the catalog", is_written)
            for status in (get(f"/v1/runs/{run}").json, *get("/v1/runs").json):
                assert status["phase"] == "paused" and status["reason"].startswith("too few workers"), status
            assert b'baton_runs{phase="cancelled"} 0' in get("/metrics/cluster").content


def test_repeated_orders_keep_no_dead_coordinator_in_office(tmp_path):
    with Cluster(tmp_path / "cluster", 3) as cluster:
        run = FedRun(cluster, tmp_path)
        run.advance(1)
        before = cluster.status(run.id)
        dead, other, _ = sorted(cluster.nodes("worker"), key=lambda node: node["name"] != before["coordinator"])

        def is_replaced():
            answer = request(other["address"], "POST", f"/v1/runs/{run.id}/resume")
            return answer.status == 200 and answer.json["coordinator"] not in (dead["name"], None)

        os.kill(dead["pid"], signal.SIGSTOP)
        try:
            wait_for("another coordinator", is_replaced)
        finally:
            os.kill(dead["pid"], signal.SIGCONT)
        run.finish()
