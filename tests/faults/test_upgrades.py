"""Rolling upgrades to the next release. This build poses as that, with a level more and fields that no one knows."""

import json
import subprocess
import tomllib

import pytest

import baton as package
from harness import ROOT, baton, wait_for

from .fleet import Fleet

RAISED = "the feature level is raised"


def upgrade(fleet, workers, pose="same-plans"):
    for worker in workers:
        worker.stop()
        worker.variables = {"BATON_POSE_AS_NEXT_RELEASE": pose}
        worker.start()
        fleet.wait_until_ready([worker])


def test_everything_shows_the_number_of_the_release(tmp_path):
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
    assert baton("--version").stdout.split() == ["baton", version] and package.__version__ == version
    with Fleet(tmp_path, 2, members=1) as fleet:
        listed = map(json.loads, fleet.command("status", "--workers", "--json").stdout.splitlines())
        assert [it["version"] for it in listed] == [version] * 2
        assert fleet.command("status", "--workers").stdout.count(version) == 2
        assert f'version="{version}"' in fleet.scrape(fleet.workers[0])


@pytest.mark.parametrize("pose", ["same-plans", "other-plans"])
def test_a_rolling_upgrade_under_load_changes_no_row(pose, load, fleet):
    with load(fleet) as trial:
        for workers in fleet.workers[:2], fleet.workers[2:]:
            assert not fleet.logged(RAISED)
            with trial.fault("upgrade"):
                upgrade(fleet, workers, pose)
                trial.outlast()
        wait_for("the new level", lambda: fleet.logged(RAISED))
        assert bool(fleet.logged("cause=OtherPlan")) == (pose == "other-plans")


@pytest.mark.parametrize("upgraded", [1, 3])
def test_a_run_keeps_two_machines_though_its_coordinator_is_alone_with_its_plan(upgraded, claims, endless, tmp_path):
    with Fleet(tmp_path, 4, members=1) as fleet:
        upgrade(fleet, fleet.workers[:upgraded], "other-plans")
        alone, *others = fleet.workers if upgraded == 1 else reversed(fleet.workers)
        words = [endless, "--data", claims, "--workers", 4, "--cluster", alone.address]
        run = baton("submit", *words).stdout.strip()
        status = fleet.wait_for_version(run, 3)
        assert sorted(status["workers"]) == sorted(worker.name for worker in others)


def test_a_run_is_on_two_machines_at_each_step_of_an_upgrade_that_changes_its_plan(claims, endless, tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        run = fleet.submit(endless, claims)
        for worker in fleet.workers:
            fleet.wait_for_version(run, fleet.status(run)["saved_version"] + 1)
            upgrade(fleet, [worker], "other-plans")
            since = fleet.status(run)["saved_version"]
            fleet.wait_for_status(
                run,
                "two machines",
                lambda it, since=since: (
                    it["saved_version"] > since + 5 and len(it["workers"]) >= 2 and it["reason"] is None
                ),
            )


def test_the_last_older_worker_lives_to_say_that_it_is_drained(tmp_path):
    with Fleet(tmp_path, 3, members=1) as fleet:
        upgrade(fleet, fleet.workers[:2])
        last = fleet.workers[2]
        fleet.command("drain", last.name, "--no-wait")
        with pytest.raises(subprocess.TimeoutExpired):
            last.process.wait(12)
        fleet.command("drain", last.name)
        last.stop()
        wait_for("the new level", lambda: fleet.logged(RAISED))

        last.start()
        assert last.process.wait(60) and "upgrade this machine" in last.log.read_text()
        last.process = None
