"""An operator's limits on a run's time and stored output."""

import os
import signal
import time

from harness import Cluster, baton, wait_for
from harness.feed import FedRun
from harness.secured import SecuredCluster

CASE = "loop/two_sinks_fed_by_day"


def wait_until_over_quota(client, run):
    status = client.wait_for_status(run.id, "the pause", lambda status: "over its quota" in (status["reason"] or ""))
    assert status["phase"] == "paused" and status["coordinator"] is None
    return status


def test_a_run_that_stores_too_much_is_paused_until_an_admin_lets_it_go_on(tmp_path):
    with SecuredCluster(tmp_path, 2, "--max-run-output", "1") as cluster:
        ann = cluster.analyst("ann")
        (cluster.data / "run").mkdir()
        run = FedRun(ann, cluster.data / "run", case=CASE)
        paused = wait_until_over_quota(ann, run)
        assert paused["saved_version"] == 1 and "--max-run-output is 1." in paused["reason"]
        run.feed(3)

        # Neither a pause of her own nor new processes get her round it.
        ann.command("pause", run.id)
        baton("down", "--dir", cluster.folder)
        cluster.up()
        assert "only an admin" in ann.command("resume", run.id, check=False).stderr
        assert wait_until_over_quota(ann, run)["saved_version"] == 1

        cluster.command("resume", run.id)
        run.finish()


def test_time_adds_up_over_coordinators_and_does_not_count_while_paused(tmp_path):
    with Cluster(tmp_path / "cluster", 3, "--max-run-time", "12s") as cluster:
        run = FedRun(cluster, tmp_path, case=CASE)
        cluster.command("pause", run.id)
        time.sleep(13)
        assert "paused by a user" in cluster.status(run.id)["reason"]
        cluster.command("resume", run.id)

        # No coordinator lasts long enough to see the limit pass by its own clock alone.
        def replace_coordinator():
            status = cluster.status(run.id)
            if status["coordinator"]:
                time.sleep(4)
                os.kill(
                    next(it["pid"] for it in cluster.nodes() if it["name"] == status["coordinator"]), signal.SIGKILL
                )
                cluster.up()
            return "over its quota" in (status["reason"] or "")

        wait_for("the pause", replace_coordinator)
        paused = wait_until_over_quota(cluster, run)
        assert "--max-run-time is 12s" in paused["reason"]
        cluster.command("resume", run.id)
        run.finish()


def test_up_remembers_the_limits_and_changes_them_only_for_all_workers(tmp_path):
    with Cluster(tmp_path / "cluster", 2, "--max-run-output", "1") as cluster:
        cluster.options = ["--max-run-output", "none"]
        assert "run `baton down` first" in cluster.up(check=False).stderr
        baton("down", "--dir", cluster.folder)
        cluster.options = []
        cluster.up()
        run = FedRun(cluster, tmp_path, case=CASE)
        wait_until_over_quota(cluster, run)
