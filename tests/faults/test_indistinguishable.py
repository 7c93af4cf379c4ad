"""Clusters whose disks and addresses are exactly those of one that has only been restarted."""

import shutil

import pytest

from harness import Cluster
from test_backup_commits import finish, refusal

from .test_forgetful_catalog import ask, gone_on_without_an_amendment


@pytest.mark.xfail(strict=True, reason="a known issue: R2-K10-orders-are-undone-beyond-the-fault-model")
def test_an_amendment_outlives_the_old_disks_of_every_listed_machine(tmp_path):
    with gone_on_without_an_amendment(tmp_path, through=2) as fleet:
        assert "100" in ask(fleet, fleet.workers[:1], "table", "run", "sinks/queue", "--format", "csv").stdout


@pytest.mark.xfail(strict=True, reason="a known issue: R2-K11-a-copy-changed-its-original")
def test_a_copy_at_the_originals_addresses_cannot_remove_its_backups(tmp_path):
    with Cluster(tmp_path / "live", 2) as live:
        finish(live, tmp_path, "real")
        live.command("backup", "--to", tmp_path / "place")
    shutil.copytree(live.folder.rename(tmp_path / "on another network"), live.folder)
    with Cluster(live.folder, 2) as copy:
        copy.command("delete", "real")
        refusal(copy, "backup", "--to", tmp_path / "place", "--keep", 1)
