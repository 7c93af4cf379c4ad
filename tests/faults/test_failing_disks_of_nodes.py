"""A node whose disk takes no writes says so, and keeps no other from its work."""

import os
import signal
import time
from pathlib import Path

from harness import wait_for

from .fleet import Fleet, _family, full


def test_the_list_of_workers_shows_a_full_disk(namespaces, tmp_path):
    fleet = Fleet(tmp_path, 3, members=1, network=namespaces)
    disk = fleet.network.mount_small_disk(fleet.workers[2].dir, 8)
    with fleet:
        with full(disk):
            assert fleet.command("status", "--workers").stdout.count("its disk is full") == 1
        wait_for("room", lambda: "its disk is full" not in fleet.command("status", "--workers").stdout)


def test_two_members_rebuild_without_one_whose_disk_is_read_only(namespaces, tmp_path):
    with Fleet(tmp_path, 2, members=3, network=namespaces) as fleet:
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
        fleet.network.shell(f"mount --bind -o ro {failing.dir} {failing.dir}")
        for pid in _family(failing.process.pid)[1:]:
            if "etcd" in Path(f"/proc/{pid}/comm").read_text():
                os.kill(int(pid), signal.SIGKILL)
        failing.wake()
        (workflow := tmp_path / "workflow.yaml").write_text(
            "{loop: {iterations: 1}, state: {c: {start: SELECT 1 AS n}}}"
        )
        fleet.wait_for_phase(fleet.submit(workflow, tmp_path, "--timeout", 90), "finished")
