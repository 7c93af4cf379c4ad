"""A submission that may have values of rows outlasts as many machines as any other."""

import shutil

import pytest

from harness import baton, wait_for
from harness.command import find
from harness.queries import write
from harness.secured import SecuredCluster

from .fleet import Fleet, kill, start

CHECKED = "the copies of the submissions have been checked"


def test_every_machine_gets_a_submission_with_partitions(tmp_path):
    workflow = write(tmp_path, {"t/name=Ann/a.csv": "n\n1\n"}, "SELECT name FROM t", {"path": "t/"})
    with Fleet(tmp_path, 7, members=1, threads=1) as fleet:
        uid = fleet.wait_for_phase(fleet.submit(*workflow), "finished")["uid"]
        wait_for("all copies", lambda: all(find(worker.dir, f"**/*{uid}*") for worker in fleet.workers))
        for worker in fleet.workers:
            fleet.command("drain", worker.name)
            worker.kill()
            worker.start()
            fleet.wait_until_ready()
        wait_for("them again", lambda: all(find(worker.dir, f"**/*{uid}*") for worker in fleet.workers))


@pytest.mark.parametrize("file", ["t/a.csv", "t/year=2026/a.csv"])
def test_a_run_is_computed_again_after_the_loss_of_all_workers_disks(tmp_path, file):
    workflow = write(tmp_path, {file: "n\n7\n"}, "SELECT n FROM t", {"path": "t/"})
    with Fleet(tmp_path, 3, members=1, threads=1) as fleet:
        fleet.wait_for_phase(run := fleet.submit(*workflow), "finished")
        kill(fleet.workers)
        for worker in fleet.workers:
            worker.wipe()
        start(fleet.workers)
        fleet.wait_until_ready()
        assert fleet.command("table", run, "sinks/out", "--format", "csv").stdout.split()[-1] == "1,7"


@pytest.mark.parametrize("losses", [("disks", "authority"), ("authority", "disks")], ids="-".join)
def test_also_under_a_later_authority(losses, tmp_path):
    """Nobody reads the run between the two losses."""
    with SecuredCluster(tmp_path, 2) as cluster:
        workflow = write(cluster.data, {"t/year=2026/a.csv": "n\n7\n"}, "SELECT n FROM t", {"path": "t/"})
        cluster.wait_for_phase(run := cluster.submit(*workflow), "finished")
        for lost in losses:
            folders = [node["dir"] for node in cluster.nodes("worker")] if lost == "disks" else [cluster.authority]
            baton("down", "--dir", cluster.folder)
            for folder in folders:
                shutil.rmtree(folder)
            cluster.up()
            if lost == losses[0]:
                wait_for("the repair", lambda: CHECKED in cluster.logs())
        assert "1,7" in cluster.command("table", run, "sinks/out", "--format", "csv", "--timeout", 10).stdout
