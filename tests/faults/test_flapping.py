"""A machine that keeps failing. These tests count epochs; `bench/churn.py` measures the time."""

import time

import pytest

from harness.feed import FedRun

from .fleet import Fleet, kill, start


def waiting_run(fleet, folder):
    """A run that has saved version 1 and waits for its second batch, with its status.

    Its later epochs save nothing until the test feeds it. To the coordinator that is like long work before the loop,
    but it takes no processor time, and lasts as long on any host.
    """
    folder.mkdir()
    run = FedRun(fleet, folder)
    return run, run.advance(1)


def restart(fleet, workers):
    kill(workers)
    start(workers)
    fleet.wait_for_workers()
    # A worker copies its machine's count of failures into its own entry about once a second.
    time.sleep(2)


@pytest.mark.parametrize("victim_coordinates", [False, True])
def test_a_machine_that_crashes_every_ten_seconds_costs_a_run_one_epoch(tmp_path, victim_coordinates):
    with Fleet(tmp_path / "fleet", 4, members=1, threads=1) as fleet:
        run, before = waiting_run(fleet, tmp_path / "run")
        coordinator = fleet.worker(before["coordinator"])
        victim = coordinator if victim_coordinates else fleet.others([coordinator])[-1]
        victim.kill()
        without = fleet.wait_for_status(run.id, "a smaller run", lambda status: victim.name not in status["workers"])
        for _ in range(3):
            victim.start()
            time.sleep(10)
            victim.kill()
        victim.start()

        assert fleet.status(run.id)["epoch"] == without["epoch"]
        reason = f"machine {victim.machine} has failed"
        fleet.wait_for_status(run.id, "a reason", lambda status: reason in (status["reason"] or ""))
        run.finish()


def test_workers_of_one_machine_that_fail_in_turn_keep_it_out_of_new_runs_whoever_takes_them(tmp_path):
    with Fleet(tmp_path / "fleet", 6, machines=3, members=1, threads=1) as fleet:
        # The first worker is also the scheduler.
        failing = fleet.machine("machine-0")
        for worker in failing * 3:
            restart(fleet, [worker])

        for number, entrance in enumerate([*failing, fleet.workers[1]]):
            fleet.addresses = entrance.address
            run, status = waiting_run(fleet, tmp_path / f"run-{number}")
            assert set(status["workers"]) == {worker.name for worker in fleet.workers if worker not in failing}
            run.finish()


def test_a_machine_that_is_paused_again_and_again_is_left_out(tmp_path):
    with Fleet(tmp_path / "fleet", 4, members=1, threads=1) as fleet:
        victim = fleet.workers[-1]
        fleet.addresses = ",".join(worker.address for worker in fleet.workers[:-1])
        # Each new run takes the machine in, and loses an epoch to it, until its back-off outlasts the test's next step.
        for number in range(6):
            run, before = waiting_run(fleet, tmp_path / f"run-{number}")
            if victim.name not in before["workers"]:
                break
            victim.pause()
            fleet.wait_for_status(run.id, "a smaller run", lambda status: victim.name not in status["workers"])
            victim.wake()
            run.finish()
            time.sleep(2)
        else:
            pytest.fail("every run has taken the machine in")
        assert number >= 2, "a single failure must not keep a machine out"
        run.finish()


def test_with_two_machines_the_failing_one_still_holds_copies_but_ends_no_epoch(tmp_path):
    with Fleet(tmp_path / "fleet", 2, members=1, threads=1) as fleet:
        steady, failing = fleet.workers
        for _ in range(5):
            restart(fleet, [failing])
        run, before = waiting_run(fleet, tmp_path / "run")
        assert before["workers"] == [steady.name]

        failing.kill()
        fleet.wait_for_phase(run.id, "paused")
        failing.start()
        assert run.advance(2)["epoch"] == before["epoch"]
        run.finish()


def test_under_load_every_promise_is_kept_while_a_coordinators_machine_keeps_crashing(fleet, load):
    with load(fleet) as trial:
        victim = trial.coordinator()
        for _ in range(5):
            with trial.fault("crash"):
                victim.kill()
                time.sleep(1)
                victim.start()
            time.sleep(2)
