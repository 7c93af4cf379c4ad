"""What "saved" means, shown with a stream that the test feeds by hand.

Recomputing would hide a lost copy, so these tests take the stream's old batches away. And a batch that is fed only
after a fault has begun cannot have been on its way before it.
"""

import os
import shutil
import signal
import time
from collections import Counter

import pytest

import oracle
from harness import Cluster, wait_for
from harness.feed import FedRun

from . import trace
from .fleet import Fleet, kill, stallable_disks, start

# How long a test watches for something that must not happen.
WATCH_S = 4
# The folder of a worker's copy of the catalog.
RECORDS = "mirror"


def forget_batches(run, through):
    for batch in range(2, through + 1):
        shutil.rmtree(run.batches / str(batch))


def copies(fleet):
    """How many workers hold each file."""
    return Counter(file.relative_to(worker.dir) for worker in fleet.workers for file in worker.files())


def assert_sinks_begin_the_answer(run):
    want = oracle.read_output(run.want)
    for name, rows in oracle.read_output(run.results("--timeout", 2, check=False)).items():
        if name.startswith("sinks/"):
            assert rows.to_pylist() == want[name].slice(0, len(rows)).to_pylist()


def assert_stays_at(run, version):
    """Whatever any node will tell of the run, it is nothing newer than `version`."""
    deadline = time.monotonic() + WATCH_S
    while time.monotonic() < deadline:
        for verb, field in (("status", "saved_version"), ("state", "version")):
            for answer in run.cluster.ask_each(verb, run.id):
                assert answer[field] == version, answer
        for table in oracle.read_output(run.results("--timeout", 1, check=False)).values():
            assert max(table["_version"].to_pylist(), default=0) <= version


@pytest.mark.parametrize("lost", ["machine-0", "machine-1", "machine-2"])
def test_a_saved_version_outlives_any_one_machine(lost, tmp_path):
    with Fleet(tmp_path, 6, machines=3) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(7)
        kill(fleet.nodes)
        forget_batches(run, 7)
        start(fleet.others(fleet.machine(lost)))
        fleet.command("forget", *(worker.name for worker in fleet.machine(lost)))
        run.finish()


def test_nothing_is_saved_or_released_before_a_second_machine_has_synced(cache, tmp_path):
    with Fleet(tmp_path, 6, machines=3, **stallable_disks(cache)) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        coordinator = fleet.worker(run.advance(4)["coordinator"])
        stalled = [worker for worker in fleet.workers if worker.machine != coordinator.machine]
        for worker in stalled:
            worker.stall_disk()
        run.feed(run.last)
        assert_stays_at(run, 4)
        for worker in stalled:
            worker.free_disk()
        run.finish()


def test_one_machine_pauses_the_run_with_its_reason(tmp_path):
    with Fleet(tmp_path, 6, machines=3) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        coordinator = fleet.worker(run.advance(4)["coordinator"])
        kill([worker for worker in fleet.workers if worker.machine != coordinator.machine])
        run.feed(run.last)
        assert_stays_at(run, 4)
        assert "machine" in fleet.wait_for_phase(run.id, "paused")["reason"]
        start(fleet.workers)
        run.finish()


def test_without_a_quorum_nothing_is_saved_and_clients_are_told_why(tmp_path):
    with Fleet(tmp_path, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(4)
        kill(fleet.members[1:])
        run.feed(run.last)
        assert_stays_at(run, 4)
        assert "quorum" in fleet.command("status", run.id, "--timeout", 2, check=False).output
        refused = fleet.command("submit", run.workflow, "--data", run.data, "--timeout", 2, check=False)
        assert refused.returncode != 0 and "quorum" in refused.stderr
        fleet.members[1].start()
        run.finish()


def test_lost_copies_are_made_again_without_being_asked_for(tmp_path):
    """Every disk is emptied in turn. Nothing reads the results meanwhile, and they cannot be computed again."""
    with Fleet(tmp_path, 4) as fleet:
        ended, going = FedRun(fleet, tmp_path / "ended"), FedRun(fleet, tmp_path / "going")
        for run, version in ((ended, ended.last), (going, 7)):
            run.advance(version)
            forget_batches(run, version)
        for worker in fleet.workers:
            worker.kill()
            shared = [name for name, count in copies(fleet).items() if count > 1]
            worker.wipe()
            worker.start()
            wait_for("lost copies to be made again", lambda names=shared: 1 not in map(copies(fleet).get, names))
        ended.finish()
        going.finish()


@pytest.mark.parametrize("version", [7, 12], ids=["running", "finished"])
def test_with_every_copy_out_of_reach_a_reader_gets_no_gap(version, tmp_path):
    """The rows are computed again, or the reader is refused until the disks are back."""
    with Fleet(tmp_path, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(version)
        kill(fleet.workers)
        for worker in fleet.workers:
            worker.back_up()
            worker.wipe()
        start(fleet.workers)
        run.feed(run.last)
        time.sleep(WATCH_S)
        assert_sinks_begin_the_answer(run)
        status = fleet.status(run.id)
        assert status["saved_version"] >= version and status["phase"] != "failed"
        if status["phase"] == "paused" or version == run.last:
            kill(fleet.workers)
            for worker in fleet.workers:
                worker.restore()
            start(fleet.workers)
        run.finish()


@pytest.mark.parametrize("version", [7, 12], ids=["running", "finished"])
def test_with_every_copy_gone_for_good_the_rows_are_computed_again(version, tmp_path):
    with Fleet(tmp_path, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(version)
        kill(fleet.workers)
        for worker in fleet.workers:
            worker.wipe()
        start(fleet.workers)
        run.finish()


def has_record_and_submission(worker):
    copy = b"".join(file.read_bytes() for file in worker.files() if file.parent.name == RECORDS)
    return b"runs/" in copy and b"submissions/" in copy


def test_a_finished_run_outlives_the_loss_of_its_replicas_disks_and_then_of_the_catalog(tmp_path):
    with Fleet(tmp_path, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(run.last)
        for nodes in (fleet.workers, fleet.members):
            kill(nodes)
            for node in nodes:
                node.wipe()
            start(nodes)
            wait_for("two copies", lambda: sum(map(has_record_and_submission, fleet.workers)) > 1)
        run.finish()


def test_a_finished_runs_records_are_written_again_when_they_rot(tmp_path):
    with Fleet(tmp_path, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(run.last)

        def records():
            return [file for worker in fleet.workers for file in worker.files() if file.parent.name == RECORDS]

        wait_for("both files on each worker", lambda: len(records()) == 2 * len(fleet.workers))
        time.sleep(WATCH_S)
        for file in records():
            file.write_bytes(b"rotten")
        wait_for(
            "sound records", lambda: sum(file.read_bytes() != b"rotten" for file in records()) >= len(fleet.workers)
        )
        run.finish()


def test_rows_that_cannot_be_computed_again_are_never_replaced_by_others(tmp_path):
    """Every copy is gone, and a batch has changed since it was read."""
    with Fleet(tmp_path, 3) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(7)
        kill(fleet.workers)
        for worker in fleet.workers:
            worker.wipe()
        forget_batches(run, 2)
        shutil.copytree(run.batches / "3", run.batches / "2")
        start(fleet.workers)
        run.feed(run.last)
        status = fleet.wait_for_status(run.id, "a halt", lambda status: status["phase"] in ("paused", "failed"))
        assert status["reason"] and status["saved_version"] == 7
        time.sleep(WATCH_S)
        assert_sinks_begin_the_answer(run)


def test_iterations_go_on_while_the_catalog_is_frozen(tmp_path):
    """No controller takes part in an iteration. Only saving waits, and a stream's batch whose digest is not durable."""
    with Fleet(tmp_path, 3, BATON_TRACE="1") as fleet:
        run = FedRun(fleet, tmp_path / "run", case="traced/wide")
        saved = run.last - 10
        run.advance_with_digests(saved, noted=range(saved + 1, run.last + 1))

        def newest(kind, field):
            return max((event[field] for event in trace.events(fleet.workers, run.id, kind)), default=0)

        # A client may hear of a commit before the coordinator does.
        wait_for("the coordinator to know of its commit", lambda: newest("committed", "last") == saved)
        for member in fleet.members:
            member.pause()
        run.feed(run.last)
        wait_for("the last iteration", lambda: newest("checkpoint", "version") == run.last)
        assert newest("committed", "last") == saved
        for member in fleet.members:
            member.wake()
        run.finish()


def test_disks_hold_a_bounded_number_of_files_and_delete_frees_them(tmp_path):
    """Each version is saved by itself, so without compaction there would be a file or two for each."""
    with Fleet(tmp_path, 3) as fleet:
        idle = copies(fleet)
        run = FedRun(fleet, tmp_path / "run", case="traced/wide")
        for version in range(1, run.last):
            run.advance(version)
        wait_for("compaction", lambda: len(copies(fleet)) - len(idle) < run.last / 2)
        run.finish()
        fleet.command("delete", run.id)
        # A mirror keeps a note that the run was deleted, or an old disk could bring it back.
        wait_for("the run's files to go", lambda: all(file.parts[0] == RECORDS for file in copies(fleet) - idle))


def test_up_restarts_a_cluster_on_etcd_from_its_disks(tmp_path):
    with Cluster(tmp_path / "cluster", 4, "--etcd", 3) as cluster:
        run = FedRun(cluster, tmp_path / "run")
        for version, victims in [(3, slice(0, 7)), (6, slice(0, 7, 3)), (9, slice(1, 7, 3))]:
            run.advance(version)
            for node in cluster.nodes()[victims]:
                os.kill(node["pid"], signal.SIGKILL)
            cluster.up()
        run.finish()
