"""A refresh goes back to a table's older rows only if the table's owner has committed that."""

import shutil

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog


class Delta:
    def __init__(self, folder):
        self.folder = folder

    def append(self, total):
        write_deltalake(self.folder, pa.table({"total": [total]}), mode="append")

    def roll_back(self):
        DeltaTable(self.folder).restore(0)


class Iceberg:
    def __init__(self, folder, version="2"):
        catalog = SqlCatalog("lake", uri="sqlite:///:memory:", warehouse=f"file://{folder.parent}")
        catalog.create_namespace("core")
        options = {"location": f"file://{folder}", "properties": {"format-version": version}}
        self.folder, self.table = folder, catalog.create_table("core.t", pa.schema({"total": pa.int64()}), **options)

    def append(self, total):
        self.table.append(pa.table({"total": [total]}))
        self.hint()

    def roll_back(self):
        self.table.manage_snapshots().rollback_to_snapshot(self.table.snapshots()[0].snapshot_id).commit()
        self.hint()

    def hint(self):
        (self.folder / "metadata/version-hint.text").write_text(self.table.metadata_location.rpartition("/")[2])


pytestmark = pytest.mark.parametrize("kind", [Delta, Iceberg, pytest.param(lambda it: Iceberg(it, "1"), id="Iceberg1")])


def begin(lake):
    return lake.begin({"path": "t/", "refresh": 1}, "SELECT sum(total) AS total FROM t")


def test_a_refresh_waits_for_a_commit_that_the_run_has_read(kind, folder_lake, tmp_path):
    (table := kind(tmp_path / "data/t")).append(100)
    shutil.copytree(table.folder, tmp_path / "older")
    table.append(200)
    run = begin(folder_lake)
    table.folder.rename(tmp_path / "newer")
    (tmp_path / "older").rename(table.folder)
    folder_lake.tick(2)
    status = folder_lake.cluster.wait_for_status(
        run, "a verdict", lambda it: it["saved_version"] == 2 or "has lost commits" in (it["reason"] or "")
    )
    assert status["saved_version"] == 1
    table.folder.rename(tmp_path / "older")
    (tmp_path / "newer").rename(table.folder)
    assert folder_lake.totals(run) == [300, 300]


@pytest.mark.parametrize("is_made_anew", [False, True])
def test_but_follows_a_table_that_is_rolled_back_or_made_anew(kind, is_made_anew, folder_lake, tmp_path):
    (table := kind(tmp_path / "data/t")).append(100)
    table.append(200)
    run = begin(folder_lake)
    if is_made_anew:
        shutil.rmtree(table.folder)
        kind(table.folder).append(100)
    else:
        table.roll_back()
    folder_lake.tick(2)
    assert folder_lake.totals(run) == [300, 100]
