"""An operator's drains and upgrades, as in blows.py. They add drains.jsonl, which drains.py judges."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BATON, wait_for

from .blows import _coordinator_and
from .drains import ITERATIONS
from .fleet import Node, kill, start

# One worker stays up for so long after its drain, to show whether runs still use it.
LINGER_S = 2
# Its input is removed, so what it has saved cannot be computed again.
ORPHAN = f"""
inputs: {{seed: seed.csv}}
loop: {{iterations: {ITERATIONS}}}
steps: {{rows: SELECT n * $iteration AS n FROM seed}}
sinks: {{rows: {{from: rows}}}}
"""


def drained(count, meanwhile=None):
    """So many at once, a coordinator first. Each that succeeds is killed, and is left down with an empty disk.

    `meanwhile(trial, workers)` makes another fault during the drains. It gets all workers, those that leave first.
    """

    def blow(trial):
        fleet, workers = trial.fleet, _coordinator_and(trial, len(trial.fleet.workers) - 1)
        fleet.wait_until_ready()
        orphans, group = [_orphan(trial) for _ in range(3)], time.time()
        with ThreadPoolExecutor(count + 1) as pool:
            other = pool.submit(meanwhile or (lambda *_: None), trial, workers)

            def take_away(worker):
                process = worker.process
                is_drained = _drain(trial, worker, group)
                other.result()
                # One that has started again since is used again.
                if is_drained and (worker.process is process or _drain(trial, worker, group)):
                    time.sleep(LINGER_S * (worker is workers[0]))
                    _stop(trial, worker)
                    worker.wipe()

            list(pool.map(take_away, workers[:count]))
        for run, n in orphans:
            _send(trial, "table", run, "sinks/rows", "--format", "csv", n=n)
        yield False

    return blow


def a_stayer_dies(trial, workers):
    time.sleep(trial.random.uniform(0.1, 1))
    workers[-1].kill()


def a_stayer_freezes(trial, workers):
    workers[-1].pause()


def a_leaver_restarts(trial, workers):
    time.sleep(trial.random.uniform(0.1, 1))
    _stop(trial, workers[0])
    workers[0].start()


def the_catalog_goes_back(trial, _):
    """To the last `everyone_killed`."""
    time.sleep(trial.random.uniform(0.1, 1))
    kill(trial.fleet.members)
    for member in trial.fleet.members:
        member.restore()
    start(trial.fleet.members)


def upgraded(at_once, drains):
    """Every node is started again with the binary under test, as the manual says, but so many workers at a time."""

    def blow(trial):
        fleet = trial.fleet

        def replace(worker):
            if drains:
                _drain(trial, worker, group=time.time())
            _upgrade(trial, worker)

        with ThreadPoolExecutor(at_once) as pool:
            replaced = pool.map(replace, trial.random.sample(fleet.workers, len(fleet.workers)))
            for member in fleet.members:
                _upgrade(trial, member)
            list(replaced)
        yield False

    return blow


def half_upgraded(trial):
    """Later faults meet a fleet of two releases."""
    for worker in trial.fleet.workers[::2]:
        _upgrade(trial, worker)
    yield False


def _upgrade(trial, node):
    _stop(trial, node, Node.stop)
    node.binary = BATON
    node.start()
    trial.fleet.wait_for_member(node) if node in trial.fleet.members else trial.fleet.wait_until_ready([node])


def _orphan(trial):
    fleet, n = trial.fleet, trial.random.randrange(1_000_000)
    (data := fleet.folder / f"orphan-{n}").mkdir()
    (data / "seed.csv").write_text(f"n\n{n}\n")
    (data / "orphan.yaml").write_text(ORPHAN)
    run = fleet.submit(data / "orphan.yaml", data)
    wait_for(f"{run} to finish", lambda: fleet.status(run)["phase"] == "finished")
    shutil.rmtree(data)
    return run, n


def _drain(trial, worker, group):
    return _send(trial, "drain", worker.name, worker=worker.name, group=group, machines=len(trial.fleet.workers))


def _stop(trial, worker, how=Node.kill):
    _record(trial, op="stop", worker=worker.name, start=time.time(), exit=0)
    how(worker)


def _send(trial, op, *words, **sent):
    start = time.time()
    done = trial.fleet.command(op, *words, check=False)
    _record(trial, op=op, start=start, exit=done.returncode, value=done.stdout, message=done.stderr[-300:], **sent)
    return done.returncode == 0


def _record(trial, **event):
    with (trial.folder / "drains.jsonl").open("a") as lines:
        lines.write(json.dumps(event | {"end": time.time()}) + "\n")
