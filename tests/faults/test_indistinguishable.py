"""Clusters whose disks and addresses are exactly those of one that has only been restarted."""

import shutil

from harness import Cluster
from test_backup_commits import finish

from .test_forgetful_catalog import ask, gone_on_without_an_amendment


def test_a_cluster_whose_listed_machines_all_have_old_disks_goes_on_from_those(tmp_path):
    with gone_on_without_an_amendment(tmp_path, through=2) as fleet:
        table = ask(fleet, fleet.workers[:1], "table", "run", "sinks/queue", "--format", "csv").stdout
        assert table.split() == ["_version,n,c", "1,1,0", "2,2,1"]


def test_a_copy_at_the_originals_addresses_passes_for_it(tmp_path):
    with Cluster(tmp_path / "live", 2) as live:
        finish(live, tmp_path, "real")
        live.command("backup", "--to", tmp_path / "place")
    shutil.copytree(live.folder.rename(tmp_path / "on another network"), live.folder)
    with Cluster(live.folder, 2) as copy:
        copy.command("delete", "real")
        assert "1 older backup removed" in copy.command("backup", "--to", tmp_path / "place", "--keep", 1).stderr
