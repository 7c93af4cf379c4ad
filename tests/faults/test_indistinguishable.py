"""Clusters whose disks and addresses are exactly those of one that has only been restarted."""

import shutil

import pytest

from harness import Cluster, wait_for
from test_backup import submit
from test_backup_commits import COUNTER, amend, feed, finish, refusal

from .test_forgetful_catalog import Cofounded, ask, back_up_running


@pytest.mark.xfail(strict=True, reason="a known issue: R2-K10-orders-are-undone-beyond-the-fault-model")
def test_an_amendment_outlives_the_old_disks_of_every_listed_machine(tmp_path):
    with Cofounded(tmp_path, spares=1, members=1) as fleet:
        first, second = fleet.workers
        feed(tmp_path, 1)
        submit(fleet, tmp_path, COUNTER, "run", tmp_path)
        fleet.wait_for_version("run", 1)
        back_up_running(fleet.founders)
        fleet.replace_cofounder([second])
        amend(fleet, tmp_path, "run")
        fleet.restore_founders()
        feed(tmp_path, 2)
        wait_for("version 2", lambda: '"saved_version":2' in ask(fleet, [first], "status", "run").stdout)
        assert "100" in ask(fleet, [first], "table", "run", "sinks/queue", "--format", "csv").stdout


@pytest.mark.xfail(strict=True, reason="a known issue: R2-K11-a-copy-changed-its-original")
def test_a_copy_at_the_originals_addresses_cannot_remove_its_backups(tmp_path):
    with Cluster(tmp_path / "live", 2) as live:
        finish(live, tmp_path, "real")
        live.command("backup", "--to", tmp_path / "place")
    shutil.copytree(live.folder.rename(tmp_path / "on another network"), live.folder)
    with Cluster(live.folder, 2) as copy:
        copy.command("delete", "real")
        refusal(copy, "backup", "--to", tmp_path / "place", "--keep", 1)
