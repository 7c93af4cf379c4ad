"""Nodes are killed, frozen, added and drained under load.

`trial.outlast()` inside a fault shows that the runs get through while it lasts, and not only once it is mended.
"""

import contextlib
import os
import socket
import time

import pytest

from .fleet import PORT, Fleet, kill, preloaded, start
from .promises import NOTICING_S

pytestmark = pytest.mark.on_disk

OUTAGE_S = NOTICING_S + 4


@pytest.mark.parametrize("strategy", ["cheapest", "shuffle"])
def test_a_worker_is_killed(strategy, load, tmp_path):
    with load(Fleet(tmp_path, BATON_STRATEGY=strategy)) as trial:
        for choose in [trial.coordinator, trial.any_worker] * 3:
            victim = choose()
            with trial.fault("kill a worker"):
                victim.kill()
                trial.outlast()
            victim.start()


def test_a_worker_is_back_before_anyone_misses_it(load, fleet):
    with load(fleet) as trial:
        for choose in [trial.coordinator, trial.any_worker] * 8:
            victim = choose()
            with trial.fault("kill a worker and restart it at once"):
                victim.kill()
                victim.start()
            time.sleep(trial.random.uniform(0, 0.6))


def test_a_second_worker_is_killed_during_recovery(load, fleet):
    with load(fleet) as trial:
        for delay_s in (0.005, 0.03, 0.1, 0.3, 1):
            with trial.fault("kill two workers, one after the other"):
                trial.coordinator().kill()
                time.sleep(delay_s)
                trial.any_worker().kill()
                trial.outlast()
            start(fleet.workers)
            fleet.wait_for_workers()


def test_a_frozen_worker_wakes_in_an_old_epoch(load, fleet):
    with load(fleet) as trial:
        for choose in (trial.coordinator, trial.any_worker, trial.coordinator):
            victim = choose()
            with trial.fault("freeze a worker"):
                victim.pause()
                trial.outlast()
            victim.wake()
            trial.outlast()


def test_a_frozen_worker_wakes_just_as_it_is_replaced(load, fleet):
    with load(fleet) as trial:
        for frozen_s in (0.2, 0.5, 1, 1.5, 2, 2.5, 3, 4, 5):
            victim = trial.coordinator()
            with trial.fault("freeze a worker briefly"):
                victim.pause()
                time.sleep(frozen_s)
            victim.wake()
            time.sleep(0.3)


def test_every_node_is_killed_at_once(load, fleet):
    with load(fleet) as trial:
        for first, then in [(fleet.nodes, []), (fleet.workers, fleet.members), (fleet.members, fleet.workers)]:
            trial.coordinator()
            with trial.fault("kill every node", outage=True):
                kill(fleet.nodes)
                start(first)
                time.sleep(1)
            start(then)
            trial.outlast()


@pytest.mark.parametrize("members", [3, 5])
def test_a_minority_of_the_catalog_fails(members, load, tmp_path):
    """Every member has its turn, so the leader does too. One that is back counts as failed until it has caught up."""
    fleet = Fleet(tmp_path, members=members)
    with load(fleet) as trial:
        for first in range(0, members, members // 2):
            minority = (fleet.members * 2)[first : first + members // 2]
            with trial.fault("freeze catalog members"):
                for member in minority:
                    member.pause()
                trial.outlast()
            with trial.fault("kill catalog members"):
                kill(minority)
                trial.outlast()
            start(minority)
            trial.outlast()
            for member in minority:
                fleet.wait_for_member(member)


@pytest.mark.parametrize("members", [3, 5])
def test_a_minority_of_the_catalog_fails_while_another_catches_up(members, load, tmp_path):
    """Together they are a majority, so the quorum may go. It must come back with them."""
    fleet, size = Fleet(tmp_path, members=members), members // 2
    with load(fleet) as trial:
        for delay_s in (0.05, 0.15, 0.4):
            order = trial.random.sample(fleet.members, members)
            early, late = order[:size], order[size : 2 * size]
            with trial.fault("freeze and kill catalog members while others catch up"):
                kill(early)
                trial.outlast()
                start(early)
                time.sleep(delay_s)
                for member in late:
                    member.pause()
                time.sleep(4)
                kill(late)
            start(late)
            trial.outlast()
            for member in fleet.members:
                fleet.wait_for_member(member)


def test_one_machine_is_too_few(load, tmp_path):
    fleet = Fleet(tmp_path, 6, machines=3)
    with load(fleet) as trial:
        survivors = fleet.machine(trial.coordinator().machine)
        with trial.fault("leave one machine", outage=True):
            kill([worker for worker in fleet.workers if worker not in survivors])
            time.sleep(OUTAGE_S)
        start(fleet.workers)


def test_the_catalog_loses_its_quorum(load, fleet):
    with load(fleet) as trial:
        trial.coordinator()
        with trial.fault("no quorum", outage=True):
            kill(fleet.members[:2])
            time.sleep(OUTAGE_S)
        fleet.members[0].start()


def test_workers_join_and_are_drained(load, tmp_path):
    """By the end, none of the disks that the first runs were saved on is left."""
    fleet = Fleet(tmp_path, 3, spares=3)
    with load(fleet) as trial:
        for leaver, newcomer in zip(fleet.workers[:3], fleet.workers[3:], strict=True):
            newcomer.start()
            fleet.wait_for_workers()
            trial.coordinator()
            with trial.fault("drain a worker"):
                fleet.command("drain", leaver.name)
            leaver.stop()
            leaver.wipe()


def test_a_run_of_over_thirty_workers_leaves_the_last_when_it_drains(tmp_path):
    counter = tmp_path / "counter.yaml"
    counter.write_text(
        "loop: {iterations: 1000000}\nsteps: {rows: SELECT $iteration AS id}\nsinks: {ids: {from: rows}}"
    )
    with Fleet(tmp_path, 33, machines=4, members=1, threads=1) as fleet:
        run = fleet.submit(counter, tmp_path)
        status = fleet.wait_for_version(run, 1)
        leaver = [name for name in status["workers"] if name != status["coordinator"]][-1]
        fleet.command("drain", leaver, "--no-wait")
        status = fleet.wait_for_status(run, "an epoch without it", lambda it: leaver not in it["workers"])
        fleet.wait_for_version(run, status["saved_version"] + 1)


def test_random_bytes_arrive_on_every_port(load, fleet):
    # Some bytes get past the first check of a port: they begin like HTTP, or like another worker.
    beginnings = [
        b"",
        b"\xb7",
        b"\xb7\x01",
        b"\xb7" + b"\xff" * 12,
        b"POST /v1/runs HTTP/1.1\r\n",
        b"GET /",
        b"PRI * HTTP/2.0",
    ]
    ports = [(worker.host, PORT) for worker in fleet.workers]
    ports += [(member.host, PORT + n) for member in fleet.members for n in range(3)]
    with load(fleet) as trial, contextlib.ExitStack() as left_open, trial.fault("random bytes"):
        for n in range(3000):
            noise = trial.random.choice(beginnings) + trial.random.randbytes(trial.random.choice([0, 3, 40, 70_000]))
            with contextlib.suppress(OSError):
                connection = left_open.enter_context(socket.create_connection(trial.random.choice(ports), timeout=1))
                connection.sendall(noise)
                if n % 20:
                    connection.close()
        trial.outlast()


def test_a_client_detaches_no_thread_as_it_ends(endless, claims, cache, tmp_path):
    with Fleet(tmp_path, 2, members=1, threads=1) as fleet:
        run = fleet.submit(endless, claims)
        fleet.wait_for_version(run, 2)
        fleet.command("cancel", run)
        fleet.env = (fleet.env or os.environ) | preloaded(cache, "hasty_detach")
        fleet.command("results", run, "--out", tmp_path / "out")
