"""Clients, backups and stragglers of the release before, beside this one."""

import json
import subprocess

import pytest

from harness import BATON, baton, wait_for
from harness.postgres import Postgres

from .fleet import Fleet
from .test_backup_histories import fleet_of
from .test_upgrades import LISTED, feed, upgrade, workflow

DELIVERING = """
loop: {iterations: 1}
state: {c: {start: SELECT 1234 AS n}}
sinks:
  one: {from: c, postgres: {connection: claims, table: queue}}
  two: {from: c, postgres: {connection: claims, table: other}}
"""


@pytest.mark.parametrize("earlier", [None, "ab9d6347", "150da0f5"], indirect=True)
def test_either_releases_client_reads_a_run_that_delivers(tmp_path, earlier):
    def run_and_read(run):
        fleet.command("run", file, "--data", tmp_path, "--id", run, "--out", tmp_path / run)
        assert database.query("SELECT n FROM queue WHERE _run = %s", run) == [(1234,)]
        assert "1234" in fleet.command("state", run, "--json").stdout
        status = json.loads(fleet.command("results", run, "--out", tmp_path / run, "--json").stdout)
        return [it["table"] for it in status["deliveries"]]

    (file := tmp_path / "workflow.yaml").write_text(DELIVERING)
    with Postgres() as database:
        fleet = Fleet(tmp_path, 2, members=1, BATON_POSTGRES_CLAIMS=database.url)
        for node in fleet.nodes:
            node.binary = earlier
        with fleet:
            assert run_and_read("older-workers") == ["queue", "other"]
            upgrade(fleet, fleet.workers)
            assert run_and_read("same-release") == ["queue", "other"]
            fleet.binary = earlier
            run_and_read("older-client")


def test_an_older_worker_backs_up_all_that_a_failed_stream_needs(tmp_path, earlier):
    with fleet_of(earlier, tmp_path / "mixed") as fleet:
        feed(fleet, 1, 2)
        upgrade(fleet, fleet.workers[1:])
        failing = workflow(fleet, "length(code) / (2 - $iteration)")
        for _ in range(6):
            fleet.wait_for_phase(fleet.submit(failing, fleet.folder / "data"), "failed")
        baton("backup", "--to", tmp_path / "first", "--cluster", fleet.workers[0].address)
    with fleet_of(BATON, tmp_path / "restored") as fleet:
        fleet.command("restore", "--from", tmp_path / "first")
        assert fleet.command("backup", "--to", tmp_path / "second", check=False).returncode == 0


def test_the_release_before_computes_no_run_of_this_one(tmp_path, earlier):
    with fleet_of(BATON, tmp_path / "new") as new:
        feed(new, 1, 2)
        new.wait_for_version(run := new.submit(workflow(new, LISTED), new.folder / "data"), 2)
        new.binary = earlier
        new.command("backup", "--to", tmp_path / "place")
    feed(new, 3, 4)
    with fleet_of(earlier, tmp_path / "old") as old:
        restored = old.command("restore", "--from", tmp_path / "place", "--timeout", 10, check=False)
        if restored.returncode:
            assert "a later release" in restored.stderr
        else:
            status = old.wait_for_status(run, "its end", lambda it: it["phase"] in ("paused", "finished"))
            assert (status["phase"], status["saved_version"]) == ("paused", 2)


def test_the_last_older_worker_lives_to_say_that_it_is_drained(tmp_path, earlier):
    with fleet_of(earlier, tmp_path) as fleet:
        upgrade(fleet, fleet.workers[:2])
        last = fleet.workers[2]
        fleet.command("drain", last.name, "--no-wait")
        with pytest.raises(subprocess.TimeoutExpired):
            last.process.wait(12)
        fleet.command("drain", last.name)
        last.stop()
        wait_for("the new level", lambda: fleet.logged("the feature level is raised"))
