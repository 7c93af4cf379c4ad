#!/usr/bin/env python3
"""Plays ways of sharing out a loop's work on the times that `bench/fleet --record` has recorded.

    bench/timeline.py logistic.json calibrate.json

A worker's time is taken to be in proportion to its rows, and moves to cost nothing. All figures are means, in ms.

    took       an iteration, as it was
    busiest    its busiest worker's time, and `mean` that of all
    late       how late its last `Open` was, and `late-median` the median one
    fixed      the busiest worker's time with the best shares that never change
    trailing   with shares that follow each worker's speed over the ten iterations before
    shared-N   with N% of each worker's rows held by others too, and taken over within the iteration
"""

import json
import statistics
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path

TRAILING_ITERATIONS = 10
Times = Sequence[float]


def by_speed(times: Times, earlier: Sequence[Times]) -> float:
    speeds: list[float] = [1 / statistics.mean(column) for column in zip(*earlier, strict=True)]
    return max(time * speed for time, speed in zip(times, speeds, strict=True)) / statistics.mean(speeds)


def shared(times: Times, part: float) -> float:
    return max(statistics.harmonic_mean(times), (1 - part) * max(times))


def figures(file: Path) -> dict[str, Iterable[float]]:
    recorded = json.loads(file.read_text())["iterations"]
    # The first iterations of an epoch also wait for the work before the loop.
    iterations = [it for it in recorded if it["epoch"] == recorded[-1]["epoch"]][2:]
    first, last = iterations[0], iterations[-1]
    busy = [[worker["busy_s"] for worker in it["workers"]] for it in iterations]
    late = [[worker["late_s"] for worker in it["workers"]] for it in iterations]
    trailing = [by_speed(busy[at], busy[max(0, at - TRAILING_ITERATIONS) : at]) for at in range(1, len(busy))]
    return {
        "took": [(last["opened_s"] - first["opened_s"]) / (last["version"] - first["version"])],
        "busiest": map(max, busy),
        "mean": map(statistics.mean, busy),
        "late": map(max, late),
        "late-median": map(statistics.median, late),
        "fixed": [by_speed(times, busy) for times in busy],
        "trailing": trailing,
        **{f"shared-{percent}": [shared(times, percent / 100) for times in busy] for percent in (25, 50, 100)},
    }


for name in sys.argv[1:]:
    means = figures(Path(name)).items()
    print(Path(name).stem, *(f"{key} {1000 * statistics.mean(values):.0f}" for key, values in means), sep="  ")
