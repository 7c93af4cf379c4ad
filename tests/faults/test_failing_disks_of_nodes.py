"""A node whose disk takes no writes says so, and keeps no other from its work."""

import os
import signal
import time
from pathlib import Path

import pytest

from harness import wait_for

from .fleet import Fleet, _family, full, stallable_disks


def test_the_list_of_workers_shows_a_full_disk(namespaces, tmp_path):
    fleet = Fleet(tmp_path, 3, members=1, network=namespaces)
    disk = fleet.network.mount_small_disk(fleet.workers[2].dir, 8)
    with fleet:
        with full(disk):
            assert fleet.command("status", "--workers").stdout.count("its disk is full") == 1
        wait_for("room", lambda: "its disk is full" not in fleet.command("status", "--workers").stdout)


def test_a_drain_does_not_count_on_a_full_or_stalled_disk(namespaces, cache, tmp_path):
    def refusal():
        return fleet.command("drain", leaver.name, "--no-wait", "--timeout", 10, check=False).stderr

    fleet = Fleet(tmp_path, 3, members=1, network=namespaces, **stallable_disks(cache))
    leaver, _, failing = fleet.workers
    disk = fleet.network.mount_small_disk(failing.dir, 8)
    with fleet:
        with full(disk):
            assert f"the disk of {failing.name} takes no files" in refusal()
        failing.stall_disk()
        assert refusal() and "draining" not in fleet.command("status", "--workers").stdout
        finish_a_run(fleet)
        failing.free_disk()
        fleet.command("drain", leaver.name)


def finish_a_run(fleet, patience_s=90):
    (workflow := fleet.folder / "workflow.yaml").write_text(
        "{loop: {iterations: 1}, state: {c: {start: SELECT 1 AS n}}}"
    )
    fleet.wait_for_phase(fleet.submit(workflow, fleet.folder, "--timeout", patience_s), "finished")


def kill_etcd(member):
    for pid in _family(member.process.pid)[1:]:
        if "etcd" in Path(f"/proc/{pid}/comm").read_text():
            os.kill(int(pid), signal.SIGKILL)


@pytest.mark.parametrize("is_stalled", [False, True], ids=["read_only", "stalled"])
def test_two_members_rebuild_without_one_whose_disk_takes_no_writes(is_stalled, namespaces, cache, tmp_path):
    with Fleet(tmp_path, 2, members=3, network=namespaces, **stallable_disks(cache)) as fleet:
        for member in fleet.members:
            fleet.wait_for_member(member)
        restarted, failing, _ = fleet.members
        restarted.kill()
        restarted.start()
        deadline = time.monotonic() + 120
        # It is a learner only for a moment.
        while not (restarted.dir / "etcd.old").exists():
            assert time.monotonic() < deadline, "it never rejoined"
            time.sleep(0.001)
        failing.pause()
        if is_stalled:
            failing.stall_disk()
        else:
            fleet.network.shell(f"mount --bind -o ro {failing.dir} {failing.dir}")
        kill_etcd(failing)
        failing.wake()
        finish_a_run(fleet, 180 if is_stalled else 90)


def test_nor_do_they_rejoin_through_one_whose_disk_hangs(tmp_path):
    with Fleet(tmp_path, 2, members=3) as fleet:
        for member in fleet.members:
            fleet.wait_for_member(member)
        restarted, failing, _ = fleet.members
        failing.pause()
        kill_etcd(failing)
        # Whoever opens a pipe waits for its writer.
        for log in list(failing.dir.glob("etcd/member/wal/*.wal")):
            log.unlink()
            os.mkfifo(log)
        failing.wake()
        finish_a_run(fleet)
        restarted.kill()
        restarted.start()
        finish_a_run(fleet, 180)
