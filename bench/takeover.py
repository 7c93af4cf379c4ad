#!/usr/bin/env python3
"""What the loss of a machine costs a wide run that it coordinates, and small runs that are submitted meanwhile.

bench/takeover.py kill --machines 7 --workers 8
bench/takeover.py freeze --victim scheduler
"""

import argparse
import json
import signal
import statistics
import tempfile
import time
import urllib.request
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import measure  # noqa: F401 (it goes on in the project's Python environment)

# isort: split
from faults.fleet import Fleet, Node

WORKFLOW = """
inputs: {claims: claims/, policies: policies/}
loop: {iterations: %d}
state:
  knob: {start: SELECT 0.0 AS k, next: SELECT k + 1 + 0 * mean FROM knob CROSS JOIN total}
steps:
  total: SELECT avg(ln(1 + k + amount_cents + tenure_days)) AS mean FROM claims JOIN policies USING (policy_id), knob
sinks:
  total: {from: total, order_by: [mean]}
"""
SMALL_RUN_GAP_S = 0.2


def call(node: Node, path: str, body: dict[str, Any] | None = None) -> Any:
    data = json.dumps(body).encode() if body else None
    request = urllib.request.Request(f"http://{node.address}/v1/runs{path}", data, {"Content-Type": "application/json"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        return json.load(answer)


def submit(node: Node, id: str, claims: int, iterations: int, workers: int) -> None:
    data = f"synthetic:claims={claims}"
    call(node, "", {"id": id, "owner": id, "workflow": WORKFLOW % iterations, "data": data, "workers": workers})


def small_run(node: Node, number: int, at: float) -> float:
    time.sleep(max(0, at - time.monotonic()))
    submit(node, f"small-{number}", 10_000 + number % 20, 3, 2)
    while call(node, f"/small-{number}/state?from=4&wait_ms=20000")["status"]["phase"] != "finished":
        pass
    return time.monotonic() - at


def play(fleet: Fleet, options: argparse.Namespace) -> None:
    submit(fleet.workers[options.workers], "wide", options.claims, 10**6, len(fleet.workers))
    coordinator = fleet.wait_for_version("wide", 10)["coordinator"]
    name = coordinator if options.victim == "coordinator" else fleet.workers[0].name
    machine = next(node.machine for node in fleet.workers if node.name == name)
    others = [node for node in fleet.workers if node.machine != machine]
    with ThreadPoolExecutor(60) as pool:

        def small_runs(numbers: range) -> list[Future[float]]:
            first = time.monotonic() - SMALL_RUN_GAP_S * numbers[0]
            return [pool.submit(small_run, others[n % len(others)], n, first + SMALL_RUN_GAP_S * n) for n in numbers]

        calm = [run.result() for run in small_runs(range(10))]
        epoch = call(others[-1], "/wide")["epoch"]
        for node in set(fleet.workers) - set(others):
            node.signal(signal.SIGSTOP)
        for node in set(fleet.workers) - set(others) if options.fault == "kill" else ():
            node.signal(signal.SIGKILL)
            node.process = None
        began, hit = time.monotonic(), small_runs(range(10, 50))
        while ((status := call(others[-1], "/wide"))["epoch"] or 0) <= epoch:
            time.sleep(0.02)
        claimed = time.monotonic() - began
        while call(others[-1], "/wide")["saved_version"] <= status["saved_version"]:
            time.sleep(0.02)
        print(f"a new epoch after {claimed:.2f} s, which saves after {time.monotonic() - began:.2f} s")
        print(f"small runs: {statistics.median(calm):.2f} s before, then", *(f"{run.result():.2f}" for run in hit))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=["kill", "freeze"])
    parser.add_argument("--victim", choices=["coordinator", "scheduler"], default="coordinator")
    parser.add_argument("--machines", type=int, default=7)
    parser.add_argument("--workers", type=int, default=8, help="on each machine")
    parser.add_argument("--claims", type=int, default=1_000_000)
    parser.add_argument("--folder", type=Path, help="keeps the logs here")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        fleet = Fleet(options.folder or scratch, options.machines * options.workers, threads=1)
        for number, node in enumerate(fleet.workers):
            # As on a real fleet, the workers of a machine are neighbours by name.
            node.machine = f"m{number // options.workers:02}"
            node.name = f"{node.machine}-{number % options.workers}"
            node.arguments[1:5] = ["--name", node.name, "--machine", node.machine, "--memory", "1GiB"]
        with fleet:
            play(fleet, options)


if __name__ == "__main__":
    main()
