"""What the catalog keeps of runs with long lists of pinned files."""

import base64
import os
import random

import pyarrow
import pyarrow.parquet
import pytest

from harness import wait_for

from .fleet import Fleet, kill, start
from .test_large_fleet import call_etcd

WORKFLOW = """
# {comment}
loop: {{iterations: 1}}
inputs: {{claims: claims/}}
steps: {{total: SELECT count(id) AS n FROM claims}}
sinks: {{out: {{from: total}}}}
"""
FILES = 8000


def make_input(data):
    """Long names stand in for the digests of a large input. They make a submission of over 2 MB."""
    # The same names each time, so that the cuts between the pieces do not fall by chance.
    folder, names = data / "claims", random.Random(data.name)
    folder.mkdir(parents=True)
    pyarrow.parquet.write_table(pyarrow.table({"id": [1]}), data / "one.parquet")
    for _ in range(FILES):
        os.link(data / "one.parquet", folder / f"{names.randbytes(120).hex()}.parquet")
    return data


def finish_a_run(fleet, data, number):
    workflow = data / f"{number}.yaml"
    workflow.write_text(WORKFLOW.format(comment="another length " * number))
    run = fleet.submit(workflow, data)
    fleet.wait_for_phase(run, "finished")
    return run


def catalog_bytes(fleet):
    ends = {"key": b"baton/value/", "range_end": b"baton/value0"}
    pairs = call_etcd(fleet, "range", {name: base64.b64encode(end).decode() for name, end in ends.items()})["kvs"]
    return sum(len(base64.b64decode(pair["value"])) for pair in pairs)


def test_runs_over_the_same_files_share_their_room_in_the_catalog(tmp_path):
    with Fleet(tmp_path, 2, members=1) as fleet:
        data = make_input(tmp_path / "data")
        runs = [finish_a_run(fleet, data, 0)]
        of_one = catalog_bytes(fleet)
        runs += [finish_a_run(fleet, data, number) for number in (1, 2, 3)]
        assert of_one > 2 << 20 and catalog_bytes(fleet) < 3 * of_one

        # The last run is computed again from what the catalog alone has.
        for run in runs[:-1]:
            fleet.command("delete", run)
        kill(fleet.workers)
        for worker in fleet.workers:
            worker.wipe()
        start(fleet.workers)
        out = tmp_path / "out"
        wait_for("its rows", lambda: fleet.command("results", runs[-1], "--out", out, check=False).returncode == 0)
        fleet.command("delete", runs[-1])
        assert catalog_bytes(fleet) < of_one / 10


def test_a_submission_that_was_put_back_only_in_part_is_completed(tmp_path):
    with Fleet(tmp_path, 2, members=1) as fleet:
        finish_a_run(fleet, make_input(tmp_path / "data"), 0)
        kill(fleet.workers)
        # What a worker leaves in an emptied catalog if it dies after it has written the list of pieces.
        for family in (b"value", b"revision"):
            ends = {"key": b"baton/%s/pieces/" % family, "range_end": b"baton/%s/pieces0" % family}
            request = {name: base64.b64encode(end).decode() for name, end in ends.items()}
            assert int(call_etcd(fleet, "deleterange", request)["deleted"]) > 1
        start(fleet.workers)
        wait_for("the pieces", lambda: catalog_bytes(fleet) > 2 << 20)


class KeepsGrowing(Exception):
    pass


@pytest.mark.xfail(raises=KeepsGrowing, reason="O3, a known issue")
def test_an_ended_run_over_other_files_keeps_little_in_the_catalog(tmp_path):
    with Fleet(tmp_path, 2, members=1) as fleet:
        for number in range(2):
            finish_a_run(fleet, make_input(tmp_path / f"data-{number}"), 0)
        if (size := catalog_bytes(fleet)) > 4 << 20:
            raise KeepsGrowing(size)
