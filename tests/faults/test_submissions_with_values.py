"""A submission that is kept out of the catalog outlasts as many machines as one that is in it."""

from harness import wait_for
from harness.command import find
from harness.queries import write

from .fleet import Fleet


def test_every_machine_gets_a_submission_with_partitions(tmp_path):
    workflow = write(tmp_path, {"t/name=Ann/a.csv": "n\n1\n"}, "SELECT name FROM t", {"path": "t/"})
    with Fleet(tmp_path, 7, members=1, threads=1) as fleet:
        uid = fleet.wait_for_phase(fleet.submit(*workflow), "finished")["uid"]
        wait_for("all copies", lambda: all(find(worker.dir, f"**/*{uid}*") for worker in fleet.workers))
