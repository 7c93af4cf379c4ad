#!/usr/bin/env python3
"""What a sweep, a fork, a question and an amendment cost on calibrate, beside a plain run. Rows are checked.

bench/experiments.py sweep --claims 10m
bench/experiments.py fork amend --claims 100m
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path
from typing import Any

import measure

# isort: split
import oracle
from harness import Cluster, claims_data

# One claim in `$per / 4` is to be flagged.
WORKFLOW = "params: {per: 400}\n" + (measure.ROOT / "examples/calibrate.yaml").read_text().replace(
    "* 400 //", "* $per //"
)
VALUES = range(310, 510, 10)


class Trial:
    """A fresh cluster, in a `with` block."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.scratch, self.data = tempfile.TemporaryDirectory(), options.data
        self.folder = Path(self.scratch.name)
        self.workflow = self.folder / "calibrate.yaml"
        self.workflow.write_text(WORKFLOW)
        threads = max(1, len(os.sched_getaffinity(0)) // options.workers)
        self.cluster = Cluster(self.folder / "cluster", options.workers, "--memory", options.memory, threads=threads)

    def __enter__(self) -> "Trial":
        self.cluster.__enter__()
        return self

    def __exit__(self, *failure: object) -> None:
        self.cluster.__exit__(*failure)
        self.scratch.cleanup()

    def ask(self, *command: object) -> list[Any]:
        return [json.loads(line) for line in self.cluster.command(*command, "--json").stdout.splitlines()]

    def timed(self, *commands: tuple[object, ...]) -> tuple[float, float]:
        """Seconds, and the cluster's processor seconds."""
        used, began = self.processor_seconds(), time.perf_counter()
        for command in commands:
            self.cluster.command(*command, "--json")
        return time.perf_counter() - began, self.processor_seconds() - used

    def processor_seconds(self) -> float:
        stats = [Path(f"/proc/{pid}/stat").read_text() for pid in self.cluster.processes.alive()]
        return sum(int(ticks) for it in stats for ticks in it.rsplit(")")[-1].split()[11:15]) / os.sysconf("SC_CLK_TCK")

    def run(self, id: str, *options: object) -> tuple[float, float]:
        return self.timed(("run", self.workflow, "--data", self.data, "--out", self.folder / id, "--id", id, *options))

    def queue(self, id: str, after: int) -> list[dict[str, Any]]:
        rows = oracle.read_output(self.folder / id)["sinks/review_queue"]
        return list(rows.slice(sum(it <= after for it in rows["_version"].to_pylist())).to_pylist())


def sweep(options: argparse.Namespace) -> None:
    cold, warm, swept = [], [], []
    for _ in range(options.repeat):
        with Trial(options) as trial:
            cold.append(trial.run("cold")[1])
            warm.append(trial.run("warm", "--set", f"per={VALUES[-1]}")[1])
            want = trial.queue("warm", 0)
        with Trial(options) as trial:
            values = "--set", f"per={','.join(map(str, VALUES))}", "--show", "state/thresholds", "--id", "s"
            swept.append(trial.timed(("sweep", trial.workflow, "--data", trial.data, *values))[1])
            trial.ask("results", f"s-{len(VALUES)}", "--out", trial.folder / "last")
            assert trial.queue("last", 0) == want
    print(f"processor time: a cold run {measure.spread(cold)}; a warm one with another value {measure.spread(warm)}")
    ratios = [whole / one for whole, one in zip(swept, cold, strict=True)]
    print(f"a sweep of {len(VALUES)}: {measure.spread(swept)}, {measure.spread(ratios, 'cold runs')}")


def fork(options: argparse.Namespace) -> None:
    seconds: dict[str, list[float]] = {"a warm run": [], "a fork at 90": [], "a preview": [], "why --not": []}
    with Trial(options) as trial:
        trial.run("cold")
        for turn in range(options.repeat):
            run, id = f"warm-{turn}", f"fork-{turn}"
            timed = [
                trial.run(run),
                trial.timed(
                    ("fork", run, "--at", 90, "--id", id), ("results", id, "--follow", "--out", trial.folder / id)
                ),
                trial.timed(("preview", run, "flagged", "--at", 40 + turn, "--limit", 100)),
                trial.timed(("why", run, "review_queue", f"claim_id=-{turn + 1}", "--not")),
            ]
            assert trial.queue(id, 0) == trial.queue(run, 90)
            for times, (taken, _) in zip(seconds.values(), timed, strict=True):
                times.append(taken)
    for name, times in seconds.items():
        print(f"{name}: {measure.spread(times)}")


def amend(options: argparse.Namespace) -> None:
    acknowledged, saved = [], []
    with Trial(options) as trial:
        trial.workflow.write_text(WORKFLOW.replace("iterations: 100", "iterations: 1000000"))
        rows = trial.folder / "rules.csv"
        trial.ask("submit", trial.workflow, "--data", trial.data, "--id", "live")
        version = 0
        for _ in range(3 * options.repeat):
            version = trial.cluster.wait_for_version("live", version + 20)["saved_version"]
            table = "table", "live", "state/rules", "--from", version - 10, "--to", version - 10, "--format", "csv"
            rows.write_text(trial.cluster.command(*table).stdout)
            began = time.perf_counter()
            version = trial.ask("amend", "live", f"--state=rules={rows}")[0]["version"]
            acknowledged.append(time.perf_counter() - began)
            trial.cluster.wait_for_version("live", version)
            saved.append(time.perf_counter() - began)
    print(f"an amendment is acknowledged after {measure.spread(acknowledged)}, and saved after {measure.spread(saved)}")


def main() -> None:
    measures = {it.__name__: it for it in (sweep, fork, amend)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measures", nargs="+", choices=measures)
    parser.add_argument("--claims", type=measure.count, default=10_000_000)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--memory", default="8GiB", help="of each worker")
    parser.add_argument("--repeat", type=int, default=3)
    options = parser.parse_args()
    options.data = claims_data(measure.CACHE, options.claims, streams=False)
    for name in options.measures:
        measures[name](options)


if __name__ == "__main__":
    main()
