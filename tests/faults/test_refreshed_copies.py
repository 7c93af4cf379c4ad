"""A refresh does the same with a copy of the data on each machine as with a shared folder."""

import shutil

import pyarrow as pa

from harness.queries import rows_of, write

from .test_inputs import ROOT, mount, mounted_fleet
from .test_table_copies import copy_of

INPUTS = {"today": {"path": "days/{iteration}/", "columns": {"n": "BIGINT"}}, "t": {"path": "t/", "refresh": 1}}


def test_a_filtered_partition_column_keeps_its_type(tmp_path):
    def feed(files):
        query = "SELECT month FROM t JOIN today USING (n) WHERE month <> '11'"
        return [write(copy_of(it), files, query, inputs=INPUTS, loop={"iterations": 2}) for it in fleet.workers][0][0]

    def begin_day(day, *months):
        feed({f"t/month={month}/a.parquet": pa.table({"n": [1]}) for month in months})
        return feed({f"days/{day}/a.csv": "n\n1\n", f"days/{day}/_SUCCESS": ""})

    with mounted_fleet(tmp_path, 3) as fleet:
        workflow = begin_day(1, "09", "10")
        for worker in fleet.workers:
            mount(worker, copy_of(worker) / "data")
        fleet.wait_for_version(run := fleet.submit(workflow, ROOT), 1)
        for worker in fleet.workers:
            shutil.rmtree(copy_of(worker) / "data/t/month=09")
        begin_day(2, "11")
        ended = fleet.wait_for_status(run, "its end", lambda it: it["phase"] in ("finished", "paused", "failed"))
        assert ended["phase"] == "finished", ended["reason"]
        assert rows_of(fleet, run) == [("09",), ("10",), ("10",)]
