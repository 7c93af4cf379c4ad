"""The faults of the scenes. Each makes itself, is undone after its `yield`, and yields whether it is an outage."""

import contextlib
import os
import threading
import time
from pathlib import Path

from .fleet import full, kill, start
from .network import LARGE

SHARDS_MOVE = "shards move"
PLANNED_AGAIN = "the run is planned again"


def _coordinator_and(trial, others):
    """The others of its machine come first."""
    coordinator = trial.coordinator()
    beside = [worker for worker in trial.fleet.machine(coordinator.machine) if worker is not coordinator][:others]
    elsewhere = [worker for worker in trial.fleet.workers if worker.machine != coordinator.machine]
    return [coordinator, *beside, *trial.random.sample(elsewhere, others - len(beside))]


def killed(others=0, disk=None):
    """A run's coordinator, and `others` more."""

    def blow(trial):
        kill(victims := _coordinator_and(trial, others))
        for victim in victims if disk else []:
            victim.wipe() if disk == "empty" else victim.damage(trial.random)
        yield False
        start(victims)

    return blow


def killed_in_turn(trial):
    for victim in (victims := trial.random.sample(trial.fleet.workers, 3)):
        victim.kill()
        time.sleep(0.2)
    yield False
    start(victims)


def frozen(others=0, coordinator=True):
    def blow(trial):
        for victim in (victims := _coordinator_and(trial, others)[not coordinator :]):
            victim.pause()
        yield False
        for victim in victims:
            victim.wake()

    return blow


def everyone_killed(backed_up):
    """`backed_up`, the fleet's "members" or "nodes", keep copies of their disks, which later faults use as old ones."""

    def blow(trial):
        kill(trial.fleet.nodes)
        for node in getattr(trial.fleet, backed_up):
            node.back_up()
        yield True
        start(trial.fleet.nodes)

    return blow


def catalog_spoilt(disk):
    """An old disk is the one of the last `everyone_killed`."""

    def blow(trial):
        kill(trial.fleet.members)
        for member in trial.fleet.members:
            member.wipe() if disk == "empty" else member.restore()
        yield True
        start(trial.fleet.members)

    return blow


def cut(sides, one_way=False, outage=False, only=""):
    """`sides(fleet, workers)` gets the workers in a random order, a run's coordinator first."""

    def blow(trial):
        first, *rest = sides(trial.fleet, _coordinator_and(trial, len(trial.fleet.workers) - 1))
        for side in rest:
            trial.fleet.cut(first, side, one_way, only)
            first = first + side
        yield outage
        trial.fleet.network.heal()

    return blow


def halves(_, workers):
    return workers[: len(workers) // 2], workers[len(workers) // 2 :]


def two_from_two(_, workers):
    return workers[1:3], workers[3:5]


def coordinator_from_all(fleet, workers):
    machine = fleet.machine(workers[0].machine)
    return machine, fleet.others(machine)


def all_from_one(fleet, workers):
    return fleet.others(workers[1:2]), workers[1:2]


def minority(fleet, workers):
    side = [fleet.members[0], *workers[: len(workers) // 2]]
    return side, fleet.others(side)


def every_worker(_, workers):
    return [[worker] for worker in workers]


def coordinator_from_bucket(fleet, workers):
    return workers[:1], [fleet.bucket]


def workers_from_bucket(fleet, workers):
    return workers, [fleet.bucket]


def credentials_refused(trial):
    trial.fleet.bucket.refusing.touch()
    yield False
    trial.fleet.bucket.refusing.unlink()


def disks_full(others):
    def blow(trial):
        with contextlib.ExitStack() as stack:
            for victim in _coordinator_and(trial, others):
                stack.enter_context(full(victim.small_disk))
            yield False

    return blow


def disks_stalled(others, outage=False):
    """And one more worker is started again, so that the next epoch meets the stall."""

    def blow(trial):
        for victim in (victims := _coordinator_and(trial, others)):
            victim.stall_disk()
        (restarted := trial.any_worker()).kill()
        restarted.start()
        yield outage
        for victim in victims:
            victim.free_disk()

    return blow


def spill_damaged(trial):
    """For two seconds bits flip in every worker's spill files, which have no names, or they are cut short."""
    for _ in range(10):
        for worker in trial.fleet.workers:
            for file in Path(f"/proc/{worker.process.pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    _damage_if_spill(file, trial.random)
        time.sleep(0.2)
    yield False


def _damage_if_spill(file, random):
    # The number may name another file by the time that it is opened, so the name is read from the copy.
    held = os.open(file, os.O_PATH)
    try:
        if not os.readlink(same := f"/proc/self/fd/{held}").endswith("/.spill (deleted)"):
            return
        with open(same, "r+b", buffering=0) as spill:
            at = random.randrange(os.stat(same).st_size + 1)
            if random.random() < 0.1:
                spill.truncate(at)
            elif byte := os.pread(spill.fileno(), 1, at):
                os.pwrite(spill.fileno(), bytes([byte[0] ^ 16]), at)
    finally:
        os.close(held)


def storm(trial):
    """Faults of all kinds overlap, for half a minute."""
    fleet = trial.fleet
    for _ in range(40):
        node, other = trial.random.sample(fleet.nodes, 2)
        kind = trial.random.choice(["kill", "restart", "freeze", "cut", "cut", "isolate", "wrong MTU", "mend", "mend"])
        if kind in ("kill", "restart"):
            node.kill()
        if kind == "restart":
            node.start()
        elif kind == "freeze" and node.process:
            node.pause()
        elif kind in ("cut", "isolate"):
            fleet.cut([node], [other] if kind == "cut" else fleet.others([node]), trial.random.random() < 0.5)
        elif kind == "wrong MTU":
            fleet.cut([node], fleet.others([node]), trial.random.random() < 0.5, LARGE)
        elif kind == "mend":
            fleet.mend()
        time.sleep(trial.random.uniform(0, 1.5))
    yield False
    fleet.mend()


@contextlib.contextmanager
def slowed(worker):
    """It runs a quarter of the time, in turns too short to be taken for a failure."""
    over = threading.Event()

    def stutter():
        while not over.wait(0.005):
            # It may be between a kill and a start, with no process.
            with contextlib.suppress(AttributeError):
                worker.pause()
                time.sleep(0.015)
                worker.wake()

    (thread := threading.Thread(target=stutter, daemon=True)).start()
    yield
    over.set()
    thread.join()


def slow_worker(then=None):
    """One worker is slowed. `then`, "it" or "another", is killed three times: if it can be, while shards are copied."""

    def blow(trial):
        slow, other = trial.random.sample(trial.fleet.workers, 2)
        with slowed(slow):
            for victim in {None: [], "it": [slow], "another": [other]}[then] * 3:
                _restart_just_after(trial, SHARDS_MOVE, 0.15, victim)
            yield False

    return blow


def restarted_amid_new_plans(trial):
    for _ in range(12):
        _restart_just_after(trial, PLANNED_AGAIN, 0.04, trial.any_worker())
        time.sleep(0.5)
    yield False


def _restart_just_after(trial, words, within_s, victim):
    """After a log has the words once more, or else after 5 s."""
    times, deadline = trial.fleet.logged(words), time.time() + 5
    while trial.fleet.logged(words) == times and time.time() < deadline:
        time.sleep(0.01)
    time.sleep(trial.random.uniform(0, within_s))
    victim.kill()
    victim.start()
