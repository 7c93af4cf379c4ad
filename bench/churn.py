#!/usr/bin/env python3
"""What dying, flapping, frozen, starved and restarting machines cost a run over the whole fleet, on one host.

Each scenario is a cold run on a new cluster. The faults are those of bench/day, where such a run takes 45 s alone, and
their times shrink with the calm run's. Baton's own timeouts do not, so a freeze counts for more than it would there.
Machines are pinned to cores, so one that all wait for cannot use theirs. With a core for each (`--machines 8` on eight)
single faults are truest, but an upgrade then destroys rows six times as fast as on fifty machines.
The disk cache is off unless BATON_CACHE_DISK is set, as all machines share one disk here.

Run it from the repository's root, on Linux. It takes five minutes, and 1.7 GiB for each core that it uses.

bench/churn.py
bench/churn.py --workflows rings shuffle --scenarios death day --seed 2 --keep logs
bench/churn.py --machines 8 --scenarios upgrade --iterations 100 --unscaled --mbit 800
bench/churn.py --workflows rings --scenarios busy busy-day --claims 400000000 --memory 2GiB --unscaled --patience 12
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import re
import select
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TextIO

Json = dict[str, Any]
Options = argparse.Namespace

BATON = os.environ.get("BATON", "target/release/baton")
CORES = sorted(os.sched_getaffinity(0))
ALONE_S, DEATH_EVERY_S, RESTART_EVERY_S, WANDER_EVERY_S, FLAP_EVERY_S = 45, 60, 8, 10, 10
STARVED_SLICE_S = 0.02
ANALYSTS, SMALL_CLAIMS = 3, 3_000_000
# Millions of claims for each core, and iterations. A core also has 3 GiB, as on the day.
SIZES = {"calibrate": (25, 80), "logistic": (25, 30), "rings": (12, 40), "shuffle": (3, 15)}
SHUFFLE = """
inputs: {claims: claims/}
loop: {iterations: 20, in_flight: 2}
state:
  salt: {start: SELECT 1 AS k, next: SELECT k + 1 + points % 3 FROM salt CROSS JOIN total}
steps:
  keyed: SELECT claim_id, amount_cents, (claim_id + k * policy_id) % 1000003 AS cell FROM claims CROSS JOIN salt
  ranked: SELECT *, row_number() OVER (PARTITION BY cell ORDER BY amount_cents, claim_id) AS place FROM keyed
  total: SELECT CAST(sum(place * (amount_cents % 100)) AS BIGINT) AS points FROM ranked
sinks:
  total: {from: total, order_by: [points]}
"""


def baton(*arguments: object) -> str:
    done = subprocess.run([BATON, *map(str, arguments)], capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"baton {arguments[0]} failed: {done.stderr}")
    return done.stdout


class Machine:
    """Some nodes that fail together. They are held by descriptors, so no signal can reach a later owner of a pid."""

    def __init__(self, nodes: list[Json], cores: list[int], arguments: list[str]) -> None:
        self.nodes, self.cores, self.arguments = nodes, cores, arguments
        self.handles: list[int] = []
        self.children: list[subprocess.Popen[bytes]] = []
        self.in_fault = threading.Lock()
        for node in nodes:
            self.hold(node["pid"])

    def hold(self, pid: int) -> None:
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            self.handles.append(os.pidfd_open(pid))
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), self.cores)

    def signal(self, number: int) -> None:
        for handle in list(self.handles):
            with contextlib.suppress(OSError):
                signal.pidfd_send_signal(handle, number)

    def has_exited(self) -> bool:
        return len(select.select(self.handles, [], [], 0)[0]) == len(self.handles)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        while self.handles:
            select.select([handle := self.handles.pop()], [], [])
            os.close(handle)
        while self.children:
            self.children.pop().wait()

    def start(self) -> None:
        for node in self.nodes:
            own = [
                "--name",
                node["name"],
                "--machine",
                node["machine"],
                "--listen",
                node["address"],
                "--dir",
                node["dir"],
            ]
            with open(Path(node["dir"]).parent / "logs" / f"{node['name']}.log", "a") as log:
                self.children.append(subprocess.Popen([BATON, "worker", *own, *self.arguments], stdout=log, stderr=log))
            self.hold(self.children[-1].pid)


def cores_used(options: Options) -> int:
    return min(len(CORES), int(options.machines * options.workers * options.threads))


@contextlib.contextmanager
def cluster(folder: Path, options: Options) -> Iterator[list[Machine]]:
    """Gives the machines. The catalog is on none of them, and never fails."""
    count, each, machines = options.machines * options.workers, options.workers * options.threads, []
    size = [
        "--threads",
        str(options.threads),
        "--memory",
        options.memory or f"{3072 * cores_used(options) // count}MiB",
    ]
    with contextlib.ExitStack() as stack:
        try:
            baton("up", "--dir", folder, "--workers", count, "--machines", options.machines, *size)
        finally:
            file = json.loads((folder / "cluster.json").read_text())
            stack.callback(Machine([node for node in file["nodes"] if node["role"] != "worker"], CORES, []).kill)
            workers = [node for node in file["nodes"] if node["role"] == "worker"]
            for number, label in enumerate(dict.fromkeys(node["machine"] for node in workers)):
                own = [CORES[(number * each + core) % len(CORES)] for core in range(each)]
                nodes = [node for node in workers if node["machine"] == label]
                machines.append(Machine(nodes, own, [*size, "--catalog", file["catalog"]]))
                stack.callback(machines[-1].kill)
        if options.mbit:
            narrow(machines, options.mbit)
        yield machines


def own_network(options: Options) -> None:
    """Starts this program anew with a network of its own, if it is to be narrowed."""
    if options.mbit and not os.environ.get("CHURN_HAS_NETWORK"):
        inside = ["sh", "-ec", 'PATH=$PATH:/usr/sbin; ip link set lo up; CHURN_HAS_NETWORK=1 exec "$@"', "sh"]
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", *inside, sys.executable, *sys.argv])


def narrow(machines: list[Machine], mbit: int) -> None:
    """Each machine answers calls at this rate, and so gives rows away no faster. This needs a network of its own."""
    script = ["qdisc replace dev lo root pfifo", "qdisc replace dev lo root handle 1: htb"]
    for number, machine in enumerate(machines, 1):
        script.append(f"class add dev lo parent 1: classid 1:{number} htb rate {mbit}mbit quantum 60000")
        for port in (node["address"].rpartition(":")[2] for node in machine.nodes):
            script.append(f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{number}")
    subprocess.run(["/usr/sbin/tc", "-batch", "-"], input="\n".join(script), text=True, check=True)


class Faults:
    """Each fault runs on a thread until `over` is set, and leaves its machines running."""

    def __init__(self, machines: list[Machine], calm: Json, options: Options, log: TextIO) -> None:
        self.machines, self.calm, self.log, self.over = machines, calm, log, threading.Event()
        self.victims = random.Random(options.seed).sample(machines, len(machines))
        self.is_unscaled = options.unscaled
        self.small_seconds: list[float] = []

    def end_after(self, seconds: float) -> None:
        self.over.wait(seconds)
        self.over.set()

    def scaled(self, day_seconds: float) -> float:
        return day_seconds if self.is_unscaled else day_seconds * float(self.calm["seconds"]) / ALONE_S

    def mid_loop(self) -> float:
        return float(self.calm["first"] + self.calm["seconds"]) / 2

    def note(self, what: str, machine: Machine) -> None:
        print(f"{time.time():.3f} {what} {machine.nodes[0]['machine']}", file=self.log, flush=True)

    def die(self, machine: Machine, after: float, away: float | None = None) -> None:
        if not self.over.wait(after):
            with machine.in_fault:
                self.note("dies", machine)
                machine.kill()
                self.over.wait(away)
                machine.start()

    def early_death(self) -> None:
        self.die(self.victims[0], self.calm["first"] / 2)

    def death(self) -> None:
        self.die(self.victims[0], self.mid_loop())

    def flapping(self) -> None:
        while not self.over.is_set():
            self.die(self.victims[0], self.scaled(FLAP_EVERY_S - 1), self.scaled(1))

    def freeze(self) -> None:
        if not self.over.wait(self.mid_loop()):
            with (machine := self.victims[0]).in_fault:
                self.note("freezes", machine)
                machine.signal(signal.SIGSTOP)
                self.over.wait()
                machine.signal(signal.SIGCONT)

    def starved(self, spell: float = float("inf")) -> None:
        """One machine in eight runs half of the time. After each spell of seconds, others do."""
        began, count = time.monotonic(), max(1, len(self.victims) // 8)
        while not self.over.wait(STARVED_SLICE_S):
            turn = int((time.monotonic() - began) // spell)
            slow = [self.victims[-1 - (turn * count + k) % len(self.victims)] for k in range(count)]
            for number in signal.SIGSTOP, signal.SIGCONT:
                for machine in slow:
                    machine.signal(number)
                time.sleep(STARVED_SLICE_S if number == signal.SIGSTOP else 0)

    def wandering(self) -> None:
        self.starved(spell=self.scaled(WANDER_EVERY_S))

    def deaths(self) -> None:
        half = self.scaled(DEATH_EVERY_S / 2)
        for machine in itertools.takewhile(lambda _: not self.over.is_set(), itertools.cycle(self.victims)):
            self.die(machine, half, half)

    def upgrade(self) -> None:
        """A machine gets SIGTERM, is killed 7 s later, and has a second to return. A day's upgrade outlasts a run, so
        this goes round again. Machines are then also left out for failing twice, which few of a large fleet do."""
        for machine in itertools.takewhile(lambda _: not self.over.is_set(), itertools.cycle(self.machines)):
            if machine.in_fault.acquire(blocking=False):
                self.note("stops", machine)
                machine.signal(signal.SIGTERM)
                self.over.wait(self.scaled(RESTART_EVERY_S - 1))
                self.note("restarts", machine)
                machine.kill()
                machine.start()
                self.over.wait(self.scaled(1))
                machine.in_fault.release()

    def restarts(self) -> None:
        """An upgrade as in the manual: a machine gets SIGTERM, and starts again once it has exited."""
        self.over.wait(self.calm["first"])
        for machine in itertools.takewhile(lambda _: not self.over.is_set(), itertools.cycle(self.machines)):
            if machine.in_fault.acquire(blocking=False):
                self.note("stops", machine)
                machine.signal(signal.SIGTERM)
                while not (machine.has_exited() or self.over.wait(0.1)):
                    pass
                self.note("restarts", machine)
                machine.kill()
                machine.start()
                self.over.wait(self.scaled(3))
                machine.in_fault.release()

    def small_runs(self) -> None:
        """Each analyst submits one after another, without a pause."""

        def analyse(analyst: int) -> None:
            data = f"synthetic:claims={SMALL_CLAIMS},seed={analyst}"
            while not self.over.is_set():
                words = ["--data", data, "--workers", 2, "--cluster", sound_addresses(self.machines)]
                began = time.monotonic()
                with tempfile.TemporaryDirectory() as folder:
                    baton("run", "examples/logistic.yaml", *words, "--out", f"{folder}/out")
                self.small_seconds.append(time.monotonic() - began)

        with ThreadPoolExecutor(ANALYSTS) as pool:
            list(pool.map(analyse, range(ANALYSTS)))


SCENARIOS: dict[str, list[Callable[[Faults], None]]] = {
    "early-death": [Faults.early_death],
    "death": [Faults.death],
    "flapping": [Faults.flapping],
    "freeze": [Faults.freeze],
    "starved": [Faults.starved],
    "wandering": [Faults.wandering],
    "upgrade": [Faults.upgrade],
    "day": [Faults.upgrade, Faults.deaths, Faults.starved],
    "busy": [Faults.small_runs],
    "busy-day": [Faults.small_runs, Faults.restarts, Faults.deaths],
}


def sound_addresses(machines: list[Machine]) -> str:
    return ",".join(node["address"] for it in machines if not it.in_fault.locked() for node in it.nodes)


def follow(machines: list[Machine]) -> tuple[Json, dict[int, float]]:
    """Gives the last status, and when each version was seen saved. A follower asks ever less, so each gets 2 s."""
    saves: dict[int, float] = {}
    status: Json = {}
    due = time.time() + 900
    while not status.get("ended_at_ms") and time.time() < due:
        command = [BATON, "status", "wide", "--follow", "--json", "--cluster", sound_addresses(machines)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as follower:
            (timer := threading.Timer(2, follower.kill)).start()
            for status in map(json.loads, follower.stdout or ()):
                saves.setdefault(status["saved_version"], time.time())
            timer.cancel()
    if status.get("phase") != "finished":
        raise RuntimeError(f"the run has not finished: {status}")
    return status, {version: seen for version, seen in saves.items() if version}


def play(folder: Path, workflow: str, scenario: str, calm: Json, options: Options) -> Json:
    millions, iterations = SIZES[workflow]
    claims = options.claims or millions * 10**6 * cores_used(options)
    text = SHUFFLE if workflow == "shuffle" else Path(f"examples/{workflow}.yaml").read_text()
    with (
        cluster(folder, options) as machines,
        open(folder / "logs/faults.log", "w") as log,
        ThreadPoolExecutor() as pool,
    ):
        (folder / "run.yaml").write_text(
            re.sub(r"iterations: \d+", f"iterations: {options.iterations or iterations}", text)
        )
        at, data = ["--cluster", folder / "cluster.json"], f"synthetic:claims={claims},seed={options.seed}"
        baton(
            "submit",
            folder / "run.yaml",
            "--data",
            data,
            "--id",
            "wide",
            "--workers",
            len(machines) * options.workers,
            *at,
        )
        began, faults = time.time(), Faults(machines, calm, options, log)
        patience = options.patience * calm["seconds"] if calm else 3600
        try:
            playing = [pool.submit(fault, faults) for fault in SCENARIOS.get(scenario, [])]
            pool.submit(faults.end_after, patience)
            status, saves = follow(machines)
        finally:
            faults.over.set()
        for fault in playing:
            fault.result()
        log.writelines(f"{seen:.3f} saved {version}\n" for version, seen in saves.items())
        baton("results", "wide", "--out", folder / "out", *at)
        times = [seen - began for seen in saves.values()]
        in_time = [version for version, seen in saves.items() if not calm or seen - began < patience]
        return {
            "seconds": status["ended_at_ms"] / 1000 - began,
            "first": times[0],
            "gap": max((later - earlier for earlier, later in itertools.pairwise(times)), default=0),
            "epochs": status["epoch"],
            "saved": f"{max(in_time, default=0)}/{max(saves)}",
            "small": sorted(faults.small_seconds),
            "digest": baton("digest", folder / "out"),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workflows", nargs="+", choices=SIZES, default=["calibrate", "logistic"])
    parser.add_argument("--scenarios", nargs="*", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--seed", type=int, default=1, help="of the claims, and of which machines fail")
    parser.add_argument("--claims", type=int, help="in all; by default it goes by the workflow and the cores")
    parser.add_argument("--machines", type=int, default=16)
    parser.add_argument("--workers", type=int, default=1, help="on each machine")
    parser.add_argument("--threads", type=int, default=1, help="of each worker")
    parser.add_argument("--memory", help="of each worker; by default it goes by the cores")
    parser.add_argument("--iterations", type=int, help="by default it goes by the workflow")
    parser.add_argument("--unscaled", action="store_true", help="the faults keep the day's times")
    parser.add_argument("--mbit", type=int, help="the rate at which a machine answers calls, as for copies of its rows")
    parser.add_argument(
        "--patience",
        type=int,
        default=3,
        help="faults end after so many times the calm run's length. The run then finishes, for its digest",
    )
    parser.add_argument("--keep", type=Path, help="a folder for each scenario's logs")
    options = parser.parse_args()
    own_network(options)
    os.environ.setdefault("BATON_CACHE_DISK", "0")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"{'':22}seconds  ratio  first save  longest gap  epochs  saved by {options.patience}x    digest")
    wrong = False
    for workflow in options.workflows:
        calm: Json = {}
        for scenario in ["calm", *options.scenarios]:
            with tempfile.TemporaryDirectory() as scratch:
                run = play(Path(scratch), workflow, scenario, calm, options)
                if options.keep:
                    shutil.copytree(f"{scratch}/logs", options.keep / f"{workflow}-{scenario}", dirs_exist_ok=True)
            calm = calm or run
            ratio, is_same = run["seconds"] / calm["seconds"], run["digest"] == calm["digest"]
            wrong |= not is_same
            shown = f">{options.patience}" if ratio > options.patience else f"{ratio:.2f}"
            verdict = "same" if is_same else "WRONG"
            if small := run["small"]:
                verdict += f"    {len(small)} small runs: {statistics.median(small):.1f} s, at most {small[-1]:.1f}"
            figures = "{seconds:7.1f}{0:>7}{first:12.1f}{gap:13.1f}{epochs:>8}{saved:>13}".format(shown, **run)
            print(f"{workflow:10}{scenario:12}{figures}    {verdict}", flush=True)
    sys.exit(wrong)


if __name__ == "__main__":
    main()
