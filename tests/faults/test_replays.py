"""A finished run's files are lost while most machines are down or lack the data. Its readers get it, or the reason."""

import shutil
from contextlib import contextmanager

import oracle
from harness import wait_for
from harness.client import Client
from harness.feed import FedRun

from .fleet import kill, start
from .test_inputs import CASE, ROOT, mount, mounted_fleet
from .test_pauses import lose_saved_files


@contextmanager
def lost_run(tmp_path, machines):
    """The data has also a copy, which no machine has voted on."""
    with mounted_fleet(tmp_path, machines) as fleet:
        run = FedRun(fleet, tmp_path / "run", case=CASE, root=ROOT)
        run.feed(run.last)
        fleet.wait_for_phase(run.id, "finished")
        copy = shutil.copytree(run.data, tmp_path / "copy")
        lose_saved_files(fleet)
        start(fleet.workers)
        fleet.wait_for_workers()
        wait_for("a list of runs", lambda: fleet.command("status", check=False).returncode == 0)
        yield fleet, run, copy


def read(run, worker, seconds):
    options = ["--out", run.folder / "got", "--timeout", seconds]
    return Client(worker.address, 2).command("results", run.id, *options, check=False)


def assert_is_read(run, worker):
    done = read(run, worker, 120)
    assert done.returncode == 0, done.output
    oracle.compare(run.want, run.folder / "got")


def wait_until_told(run, worker, words):
    def is_told():
        refused = read(run, worker, 2)
        assert refused.returncode
        return words in refused.output

    wait_for(f"a reader to be told `{words}`", is_told)


def test_a_replay_needs_no_majority_for_its_batches(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        kill(fleet.workers[2:])
        for worker in fleet.workers[:2]:
            mount(worker, copy)
        assert_is_read(run, fleet.workers[0])


def test_a_replay_goes_on_when_a_batch_is_back_on_a_minority(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        kill(fleet.workers[2:])
        shutil.rmtree(run.batches / "4")
        wait_until_told(run, fleet.workers[0], "is no longer there")
        for worker in fleet.workers[:2]:
            mount(worker, copy)
        assert_is_read(run, fleet.workers[0])


def test_a_replay_reads_a_batch_that_most_machines_have_removed(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        shutil.rmtree(run.batches / "4")
        for worker in fleet.workers[3:]:
            mount(worker, copy)
        assert_is_read(run, fleet.workers[0])


def test_a_replay_from_a_stale_copy_is_not_believed_and_waits_for_the_vote(tmp_path):
    with lost_run(tmp_path, 5) as (fleet, run, copy):
        kill(fleet.workers[2:])
        shutil.rmtree(copy / "days/4")
        shutil.copytree(copy / "days/5", copy / "days/4")
        for worker in fleet.workers[:2]:
            mount(worker, copy)
        wait_until_told(run, fleet.workers[0], "baton forget")
        wait_until_told(run, fleet.workers[0], "came out differently")
        start(fleet.workers[2:])
        assert_is_read(run, fleet.workers[0])


def test_readers_are_told_that_a_replay_waits_for_a_second_machine(tmp_path):
    with lost_run(tmp_path, 3) as (fleet, run, _):
        kill(fleet.workers[1:])
        wait_until_told(run, fleet.workers[0], "a run needs two machines")
        start(fleet.workers[1:])
        assert_is_read(run, fleet.workers[0])
