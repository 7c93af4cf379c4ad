"""Fleets on etcd 3.6, and the way there from Debian's 3.4, which all other tests use."""

import os

from harness import ROOT, wait_for
from harness.feed import FedRun

from .fleet import Fleet, kill, start
from .secured import SecuredFleet

FOLDER = ROOT / ".venv/etcd-3.6"
NEWER = {"PATH": f"{FOLDER}:{os.environ['PATH']}"}


def setup_module():
    assert (FOLDER / "etcd").exists(), "run scripts/setup"


def has_newer_data(member):
    return (member.dir / "etcd/3.6.17").exists()


def test_a_secured_fleet_on_the_newer_release_survives_a_lost_disk_and_old_ones(tmp_path):
    (tmp_path / "run").mkdir()
    with SecuredFleet(tmp_path, tmp_path / "run", 2, **NEWER) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        kill(fleet.members)
        for member in fleet.members:
            member.back_up()
        fleet.members[0].wipe()
        start(fleet.members)
        fleet.wait_for_member(fleet.members[0])
        run.advance(4)
        kill(fleet.nodes)
        for member in fleet.members:
            member.restore()
        start(fleet.nodes)
        assert fleet.status(run.id)["saved_version"] >= 4
        run.finish()
        assert any(map(has_newer_data, fleet.members))


def test_a_member_with_another_release_waits_for_the_rest_and_then_the_data_is_carried_over(tmp_path):
    with Fleet(tmp_path, 2) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(2)
        for member in fleet.members:
            fleet.wait_for_member(member)
        first, *others = fleet.members
        first.kill()
        first.variables = NEWER
        first.start()
        wait_for("its complaint", lambda: fleet.logged("with etcd 3.4.23); give every member the same"))
        run.advance(4)
        assert not has_newer_data(first)

        # Without the workers' disks, only the catalog's data can bring the run back.
        kill(fleet.workers + others)
        for worker in fleet.workers:
            worker.wipe()
        for member in others:
            member.variables = NEWER
        start(fleet.nodes)
        run.finish()
        for member in fleet.members:
            fleet.wait_for_member(member)
            assert has_newer_data(member)
