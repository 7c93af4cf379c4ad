"""Every replica of a run's checkpoint is out of reach, and the saved versions cannot be computed again."""

import shutil
import time

import pytest

from harness.feed import FedRun

from .fleet import Fleet, kill, stallable_disks, start


def checkpoint_files(worker):
    """By name. Files of epoch 0 are spare copies of submissions."""
    files = (file for file in worker.files() if file.parent.parent.name.startswith("checkpoints"))
    return {file.name: file for file in files if not file.name.startswith("0-0-")}


def replicas(fleet):
    """The three workers with the most files of checkpoints, and as many more as it takes to have every file."""
    held = {worker: set(checkpoint_files(worker)) for worker in fleet.workers}
    chosen, covered = [], set()
    for worker in sorted(held, key=lambda worker: -len(held[worker])):
        if len(chosen) < 3 or not held[worker] <= covered:
            chosen.append(worker)
            covered |= held[worker]
    return chosen


def leave_copies_only_on(holders, fleet):
    """While disks are slow, a file goes to one further machine after another, and so perhaps to all."""
    for worker in set(fleet.workers) - set(holders):
        for file in checkpoint_files(worker).values():
            file.unlink(missing_ok=True)


def assert_waits(run, seconds):
    """For so long, and until it has given a reason, the run neither ends nor forgets a version."""
    deadline, reasons = time.monotonic() + seconds, set()

    def has_waited(status):
        assert status["saved_version"] == 5 and status["phase"] != "failed", status
        reasons.add(status["reason"] or "")
        return time.monotonic() > deadline and any("out of reach" in reason for reason in reasons)

    run.cluster.wait_for_status(run.id, "the reason for the wait", has_waited)


@pytest.mark.parametrize("batch", [1, 3], ids=["the pinned batch", "a later batch"])
def test_a_run_waits_for_replicas_that_are_cut_off(batch, namespaces, tmp_path):
    with Fleet(tmp_path, 7, members=1, network=namespaces) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(5)
        shutil.rmtree(run.batches / str(batch))
        away = replicas(fleet)
        fleet.cut(away, fleet.others(away))
        leave_copies_only_on(away, fleet)
        assert_waits(run, 10)
        fleet.network.heal()
        run.finish()


@pytest.mark.parametrize("disks", ["quick", "slow for a while"])
def test_a_run_waits_for_replicas_that_boot_late(disks, cache, tmp_path):
    with Fleet(tmp_path, 7, members=1, **stallable_disks(cache)) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        if disks != "quick":
            run.advance(3)
            for worker in fleet.workers:
                worker.stall_disk()
            run.feed(5)
            time.sleep(6)
            for worker in fleet.workers:
                worker.free_disk()
        run.advance(5)
        kill(fleet.workers)
        shutil.rmtree(run.batches / "1")
        late = replicas(fleet)
        leave_copies_only_on(late, fleet)
        start(fleet.others(late))
        assert_waits(run, 12)
        start(late)
        run.finish()


@pytest.mark.parametrize("remedy", ["the disks are mounted", "the batch is put right"])
def test_empty_disks_do_not_prove_a_loss(remedy, tmp_path):
    """Every worker answers that it has no copy, and a batch has other rows than it had."""
    with Fleet(tmp_path, 3, members=1) as fleet:
        run = FedRun(fleet, tmp_path / "run")
        run.advance(5)
        kill(fleet.workers)
        for worker in fleet.workers:
            worker.back_up()
            worker.wipe()
        batch = run.batches / "2"
        original = batch.rename(tmp_path / "original")
        shutil.copytree(run.batches / "3", batch)
        start(fleet.workers)
        said = "every worker has answered"
        status = fleet.wait_for_status(run.id, "a pause", lambda status: said in (status["reason"] or ""))
        assert status["phase"] == "paused"

        if remedy == "the disks are mounted":
            kill(fleet.workers)
            for worker in fleet.workers:
                worker.restore()
            start(fleet.workers)
        else:
            shutil.rmtree(batch)
            original.rename(batch)
            fleet.command("resume", run.id)
        run.finish()
