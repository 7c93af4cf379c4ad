"""A submission that may have values of rows outlasts as many machines as any other."""

import shutil
import subprocess
from pathlib import Path

import pytest

from harness import BATON, baton, wait_for
from harness.queries import write
from harness.secured import SecuredCluster
from test_catalog_values import in_catalog

from .fleet import Fleet, kill, start


def test_any_survivors_have_a_submission_with_partitions(tmp_path):
    workflow = write(tmp_path, {"t/name=Ann/a.csv": "n\n1\n"}, "SELECT name FROM t", {"path": "t/"})
    with Fleet(tmp_path, 7, members=1, threads=1) as fleet:
        fleet.wait_for_phase(run := fleet.submit(*workflow), "finished")
        for worker in fleet.workers:
            fleet.command("drain", worker.name)
            worker.kill()
            worker.wipe()
            worker.start()
            fleet.wait_until_ready()
        kill(fleet.workers[:4])
        assert "SELECT name FROM t" in fleet.command("show", run, "--json").stdout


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
            if lost == "authority":
                wait_for("the former key", lambda: b"former-keys/" in in_catalog(cluster))
        assert "1,7" in cluster.command("table", run, "sinks/out", "--format", "csv", "--timeout", 10).stdout


def test_a_catalog_whose_key_no_worker_has_says_so_and_opens_with_a_copy_of_it(tmp_path):
    with SecuredCluster(tmp_path, 2) as cluster:
        workflow = write(cluster.data, {"t/a.csv": "n\n7\n"}, "SELECT n FROM t", {"path": "t/"})
        cluster.wait_for_phase(run := cluster.submit(*workflow), "finished")
        baton("down", "--dir", cluster.folder)
        key = shutil.copy(cluster.authority / "machines/127.0.0.1/tokens.pub", tmp_path)
        for folder in cluster.authority, *(node["dir"] for node in cluster.nodes("worker")):
            shutil.rmtree(folder)
        with subprocess.Popen([BATON, "up", "--dir", cluster.folder], env=cluster.processes.env) as up:
            wait_for("the cause", lambda: "encrypted by another authority" in cluster.logs())
            up.terminate()
        baton("down", "--dir", cluster.folder)
        (kept := Path(cluster.nodes("worker")[0]["dir"], "catalog-keys")).mkdir(parents=True, exist_ok=True)
        shutil.copy(key, kept)
        cluster.up()
        assert "1,7" in cluster.command("table", run, "sinks/out", "--format", "csv").stdout
