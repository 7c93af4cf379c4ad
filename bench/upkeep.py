#!/usr/bin/env python3
"""What a fleet costs apart from its runs: on this host, with three etcd members that share two cores.

bench/upkeep.py start --workers 1000            the time from the start of all workers to the end of a run
bench/upkeep.py idle --workers 200              the cores that idle workers and their catalog take
bench/upkeep.py upgrade --workers 8 --to NEW    runs that fail while one machine after another gets the binary NEW
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

ROOT = Path(__file__).resolve().parent.parent
WORKFLOW = """
inputs: {claims: claims/}
loop: {iterations: 30}
state: {bar: {start: SELECT 400000 AS cutoff, next: SELECT cutoff + 1000 FROM bar}}
steps: {flagged: "SELECT region, count(*) AS n FROM claims, bar WHERE amount_cents > cutoff GROUP BY region"}
sinks: {queue: {from: flagged}}
"""


class Fleet(contextlib.ExitStack):
    def __init__(self, given: argparse.Namespace) -> None:
        super().__init__()
        self.given, self.folder = given, Path(self.enter_context(tempfile.TemporaryDirectory(prefix="baton-upkeep-")))
        self.net = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.members = ",".join(f"{self.net}.254:{7400 + 3 * number}" for number in range(3))
        self.machines = max(min(given.workers, 4), given.workers // 8)
        cores = sorted(os.sched_getaffinity(0))
        self.cores = cores[2:]
        (self.folder / "workflow.yaml").write_text(WORKFLOW)
        as_member = "--members", self.members, "--insecure"
        self.catalog = [
            self.spawn(f"catalog-{at}", cores[:2], given.baton, "catalog", "--listen", at, *as_member)
            for at in self.members.split(",")
        ]
        self.workers = [self.start(number, given.baton) for number in range(given.workers)]

    def spawn(self, name: str, cores: list[int], *command: object) -> subprocess.Popen[bytes]:
        words = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command), "--dir", str(self.folder / name)]
        with open(self.given.logs or os.devnull, "a") as log:
            process = self.enter_context(subprocess.Popen(words, stderr=log))
        self.callback(process.kill)
        return process

    def address(self, number: int) -> str:
        return f"{self.net}.{1 + number % self.machines}:{8000 + number}"

    def start(self, number: int, baton: Path) -> subprocess.Popen[bytes]:
        options = f"--name w{number} --machine m{number % self.machines} --listen {self.address(number)} --threads 1"
        options += f" --memory 1GiB --catalog etcd://{self.members} --bootstrap-expect {self.given.workers}"
        return self.spawn(f"w{number}", self.cores, baton, "worker", *options.split())

    def await_ready(self, numbers: Iterable[int]) -> None:
        deadline, opener = time.monotonic() + self.given.patience, build_opener(ProxyHandler({}))
        for number in numbers:
            while time.monotonic() < deadline:
                with contextlib.suppress(OSError), opener.open(f"http://{self.address(number)}/ready", timeout=10):
                    break
                time.sleep(0.1)
            else:
                raise SystemExit(f"w{number} is not ready after {self.given.patience} s")

    def run(self, claims: int = 100_000) -> str:
        """Gives the digest of its output, or why it has failed."""
        cluster = ",".join(map(self.address, random.sample(range(self.given.workers), min(self.given.workers, 8))))
        with tempfile.TemporaryDirectory(dir=self.folder) as out:
            options = f"--data synthetic:claims={claims},seed=1 --cluster {cluster}"
            command = [self.given.baton, "run", self.folder / "workflow.yaml", "--out", out, *options.split()]
            done = subprocess.run(command, capture_output=True, text=True, timeout=self.given.patience, check=False)
            digest = [self.given.baton, "digest", out]
            return done.stderr[-300:] if done.returncode else subprocess.check_output(digest, text=True).strip()


def time_by_thread(processes: list[subprocess.Popen[bytes]]) -> Counter[str]:
    """In nanoseconds, of these processes and their children."""
    used: Counter[str] = Counter()
    roots = {str(process.pid) for process in processes}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if {stat.parent.name, stat.read_text().rsplit(")", 1)[1].split()[1]} & roots:
                for task in stat.parent.glob("task/*"):
                    used[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0])
    return used


def idle(fleet: Fleet) -> dict[str, object]:
    time.sleep(15)
    before = time_by_thread(fleet.workers + fleet.catalog)
    time.sleep(20)
    used = time_by_thread(fleet.workers + fleet.catalog) - before
    return {"cores": round(used.total() / 20e9, 3)} | {name: round(ns / 20e9, 3) for name, ns in used.most_common(9)}


def upgrade(fleet: Fleet) -> dict[str, object]:
    want, is_over, seconds = fleet.run(2_000_000), threading.Event(), []

    def analyst() -> list[str]:
        answers = []
        while not is_over.is_set():
            began = time.monotonic()
            answers.append(fleet.run(2_000_000))
            seconds.append(time.monotonic() - began)
        return answers

    with ThreadPoolExecutor() as pool:
        analysts = [pool.submit(analyst) for _ in range(4)]
        try:
            for machine in range(fleet.machines):
                numbers = range(machine, len(fleet.workers), fleet.machines)
                for number in numbers:
                    fleet.workers[number].kill()
                    fleet.workers[number].wait()
                    fleet.workers[number] = fleet.start(number, fleet.given.to)
                fleet.await_ready(numbers)
                time.sleep(8)
        finally:
            is_over.set()
    bad = [answer for answer in itertools.chain(*(analyst.result() for analyst in analysts)) if answer != want]
    return {"runs": len(seconds), "slowest_s": round(max(seconds), 1), "failed_or_wrong": bad}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measure", choices=["start", "idle", "upgrade"])
    parser.add_argument("--workers", type=int, default=200)
    parser.add_argument("--patience", type=int, default=90, metavar="SECONDS")
    parser.add_argument("--logs", type=Path, metavar="FILE", help="where all nodes log")
    for binary in ("--baton", "--to"):
        parser.add_argument(binary, type=Path, default=ROOT / "target/release/baton")
    given, began = parser.parse_args(), time.monotonic()
    with Fleet(given) as fleet:
        fleet.await_ready(range(given.workers))
        ready, answer = time.monotonic() - began, fleet.run()
        print(json.dumps({"ready_s": round(ready, 1), "run_s": round(time.monotonic() - began, 1), "answer": answer}))
        if measure := {"idle": idle, "upgrade": upgrade}.get(given.measure):
            print(json.dumps(measure(fleet)))


if __name__ == "__main__":
    main()
