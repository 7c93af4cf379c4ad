#!/usr/bin/env python3
"""What it gains that work moves within a version, on one host with a core for each thread.

Each setting of BATON_SHARING gets a new cluster for each scenario, in turns. That makes a cold run and then a warm one,
which finds the copies. A loop is slowed, and timed, from its first saved version to its end.

  calm       nothing is slowed
  starved    one machine in eight runs half of the time
  wandering  the same, and every two seconds another
  uneven     every 0.3 s each machine gets another pace, of which most are near full speed and some near half

bench/sharing.py --workflows logistic --scenarios calm uneven --turns 3
"""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

from churn import Machine, baton, cluster, cores_used, follow, own_network

SLICE_S, WANDER_S, UNEVEN_S, TICK_S = 0.02, 2.0, 0.3, 0.002
# For a moment and some machines, the part of its time that each is stopped.
Losses = Callable[[float, int], list[float]]


def one_in_eight(turn: int, count: int) -> list[float]:
    return [0.5 * ((machine + 3 * turn) % 8 == 1) for machine in range(count)]


def uneven(seconds: float, count: int) -> list[float]:
    chance = random.Random(int(seconds / UNEVEN_S))
    return [chance.choice([0, 0, 0, 0.1, 0.1, 0.2, 0.3, 0.5]) for _ in range(count)]


SCENARIOS: dict[str, Losses] = {
    "calm": lambda _, count: [0] * count,
    "starved": lambda _, count: one_in_eight(0, count),
    "wandering": lambda seconds, count: one_in_eight(int(seconds / WANDER_S), count),
    "uneven": uneven,
}


@contextlib.contextmanager
def slowed(machines: list[Machine], losses: Losses) -> Iterator[None]:
    over, began = threading.Event(), time.monotonic()

    def play() -> None:
        stopped = [False] * len(machines)
        while not over.wait(TICK_S):
            seconds = time.monotonic() - began
            for number, loss in enumerate(losses(seconds, len(machines))):
                if stopped[number] != ((seconds / SLICE_S + 0.37 * number) % 1 < loss):
                    stopped[number] = not stopped[number]
                    machines[number].signal(signal.SIGSTOP if stopped[number] else signal.SIGCONT)
        for machine in machines:
            machine.signal(signal.SIGCONT)

    (thread := threading.Thread(target=play)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def metric(machines: list[Machine], name: str) -> float:
    pages = [urllib.request.urlopen(f"http://{node['address']}/metrics").read() for it in machines for node in it.nodes]
    return sum(float(value) for page in pages for value in re.findall(rf"^{name} (\S+)", page.decode(), re.M))


def play(folder: Path, workflow: str, scenario: str, options: argparse.Namespace) -> Iterator[tuple[str, str]]:
    """Gives the figures and the digest of each run."""
    path = next(it for it in (Path(f"{of}/{workflow}.yaml") for of in ("examples", "bench/workflows")) if it.exists())
    data = f"synthetic:claims={options.millions * 10**6 * cores_used(options)},seed={options.seed}"
    with cluster(folder, options) as machines:
        (folder / "run.yaml").write_text(
            re.sub(r"iterations: \d+", f"iterations: {options.iterations}", path.read_text())
        )
        at, workers = ["--cluster", folder / "cluster.json"], options.machines * options.workers
        for run in "cold", "warm":
            before = [metric(machines, f"baton_cache_{name}_total") for name in ("copied_bytes", "borrowed_rows")]
            baton("submit", folder / "run.yaml", "--data", data, "--id", "wide", "--workers", workers, *at)
            while not json.loads(baton("status", "wide", "--json", *at))["saved_version"]:
                time.sleep(0.05)
            with slowed(machines, SCENARIOS[scenario]):
                status, saves = follow(machines)
            after = [metric(machines, f"baton_cache_{name}_total") for name in ("copied_bytes", "borrowed_rows")]
            first, seen = min(saves.items())
            each_ms = (status["ended_at_ms"] - 1000 * seen) / max(1, status["saved_version"] - first)
            copied, borrowed = ((now - then) / 1e6 for now, then in zip(after, before, strict=True))
            if options.keep:
                name = f"{workflow}-{scenario}-{os.environ['BATON_SHARING']}-{run}.json"
                (options.keep / name).write_text(json.dumps(json.loads(baton("explain", "wide", "--json", *at))))
            baton("results", "wide", "--out", folder / run, *at)
            baton("delete", "wide", *at)
            yield f"{run}{each_ms:7.1f}{status['epoch']:7}{copied:7.0f}{borrowed:9.0f}", baton("digest", folder / run)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workflows", nargs="+", default=["logistic", "calibrate"])
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--settings", nargs="+", default=["never", "auto"])
    parser.add_argument("--turns", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--millions", type=int, default=25, help="of claims, for each core")
    parser.add_argument("--iterations", type=int, default=80)
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--workers", type=int, default=1, help="on each machine")
    parser.add_argument("--threads", type=int, default=1, help="of each worker")
    parser.add_argument("--memory", help="of each worker; by default it goes by the cores")
    parser.add_argument("--keep", type=Path, help="a folder for each run's explanation")
    parser.add_argument("--mbit", type=int, help="the rate at which a machine gives copies of its rows")
    options = parser.parse_args()
    own_network(options)
    os.environ.setdefault("BATON_CACHE_DISK", "0")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print("For each run: ms an iteration, epochs, MB copied, and millions of rows that helpers have run.")
    for workflow in options.workflows:
        digests = set()
        for scenario in options.scenarios:
            for setting in options.settings * options.turns:
                os.environ["BATON_SHARING"] = setting
                with tempfile.TemporaryDirectory() as scratch:
                    runs = list(play(Path(scratch), workflow, scenario, options))
                digests |= {digest for _, digest in runs}
                print(f"{workflow:12}{scenario:11}{setting:8}" + "    ".join(it for it, _ in runs), flush=True)
                if len(digests) > 1:
                    raise SystemExit("the digests differ")


if __name__ == "__main__":
    main()
