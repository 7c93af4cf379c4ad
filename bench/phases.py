#!/usr/bin/env python3
"""Says where the time of a fleet's run went, by what `bench/fleet --record` has collected from `bench/sampler.py`.

    bench/phases.py calibrate.json

A machine has read when its workers have scanned all their values, and has ended an iteration with its last worker.
Shares are of all the cores' time. `network` is whatever ran that is neither Baton nor the store.
"""

import bisect
import json
import math
import statistics
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
USES = ("computing", "kernel", "network", "store", "disk", "stolen", "idle")


def marks(times: Iterable[float]) -> list[float]:
    """When half of them had finished, when 90%, and when all."""
    ordered = sorted(times)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)]


def use(machines: Iterable[list[Sample]], first: float, last: float) -> str:
    seconds: dict[str, float] = dict.fromkeys([*USES, "busy"], 0.0)
    for samples in machines:
        places = (bisect.bisect(samples, at, key=lambda it: it["at"]) for at in (first, last))
        before, after = (samples[min(place, len(samples) - 1)] for place in places)
        for name in seconds.keys() & after.keys():
            seconds[name] += after[name] - before[name]
    seconds["network"] = max(0, seconds["busy"] - seconds["computing"] - seconds["kernel"] - seconds["store"])
    whole = sum(seconds[name] for name in USES)
    return ", ".join(f"{name} {seconds[name] / whole:.0%}" for name in USES) if whole else "too short for two samples"


def scanned(sample: Sample) -> float:
    return float(sum(sample["scanned"]))


def reading(machines: dict[str, list[Sample]], start: float, first: float, last: float) -> None:
    ends, values = {}, {}
    for host, samples in machines.items():
        final = max(scanned(it) for it in samples if it["at"] <= last + 0.5)
        ends[host], values[host] = next(it["at"] for it in samples if scanned(it) >= final), final - scanned(samples[0])
    half, most, whole = marks(ends.values())
    usual = statistics.median(values.values())
    if not usual:
        print(f"preparing from the cache, until {last - start:.1f} s:", use(machines.values(), first, last))
        return
    print(f"reading: half {half - start:.1f} s, 90% {most - start:.1f} s, last {whole - start:.1f} s")
    print("  up to the 90%:", use(machines.values(), first, most))
    for host in sorted(ends, key=ends.__getitem__)[-3:]:
        print(f"  {host} had {values[host] / usual:.2f} of the usual work:", use([machines[host]], first, ends[host]))
    print(f"preparing after the last read, until {last - start:.1f} s:", use(machines.values(), whole, last))


def iterating(iterations: list[Sample], machines: dict[str, list[Sample]], first: float, last: float) -> None:
    finishes, lasts = [], Counter[str]()
    seconds: dict[str, float] = dict.fromkeys(["busy", "for the Open", "for rows or a thread", "for the others"], 0.0)
    for iteration in iterations:
        ends: dict[str, float] = {}
        for it in iteration["workers"]:
            host = it["worker"].rpartition("-")[0]
            ends[host] = max(ends.get(host, 0), it["late_s"] + it["elapsed_s"])
        finishes.append(marks(ends.values()))
        lasts[max(iteration["workers"], key=lambda it: it["late_s"] + it["busy_s"])["worker"].rpartition("-")[0]] += 1
        for it in iteration["workers"]:
            passed = [0, it["late_s"], it["late_s"] + it["busy_s"], it["late_s"] + it["elapsed_s"], math.inf]
            late, busy, rows, others = (
                max(0, min(end, finishes[-1][1]) - begin) for begin, end in zip(passed, passed[1:], strict=False)
            )
            for name, part in zip(seconds, (busy, late, rows, others), strict=True):
                seconds[name] += part
    half, most, whole = (1000 * statistics.mean(column) for column in zip(*finishes, strict=True))
    print(f"an iteration, from its Open: half {half:.0f} ms, 90% {most:.0f} ms, last {whole:.0f} ms")
    print("  up to the 90%:", ", ".join(f"{name} {it / sum(seconds.values()):.0%}" for name, it in seconds.items()))
    busy_s = [[it["busy_s"] for it in iteration["workers"]] for iteration in iterations]
    mean, busiest = 1000 * statistics.mean(map(statistics.mean, busy_s)), 1000 * statistics.mean(map(max, busy_s))
    print(f"  a worker is busy for {mean:.0f} ms, and the busiest for {busiest:.0f}; {len(lasts)} machines were last")
    for host, times in lasts.most_common(3):
        print(f"  {host} in {times / len(iterations):.0%} of them:", use([machines.get(host, [])], first, last))


def report(record: Sample) -> None:
    result, machines, start = record["result"], record["samples"], record["began_at"]
    began = record["explanation"]["status"]["began_at_ms"] / 1000
    iterations = [it for it in record["iterations"] if it["epoch"] == record["iterations"][0]["epoch"]]
    opened = start + result["first_saved"]
    if iterations and iterations[0]["version"] == iterations[0]["epoch"] == 1:
        opened = began + iterations[0]["opened_s"]
    saved = start + record["saves"][-1][1]
    print(f"{result['seconds']} s in all, in {len(result['epochs'])} epochs; submitting took {began - start:.1f} s")
    reading(machines, start, began, opened)
    print(f"the loop, until {saved - start:.1f} s:", use(machines.values(), opened, saved))
    if steady := iterations[2:]:
        iterating(steady, machines, opened, saved)


if __name__ == "__main__":
    for file in sys.argv[1:]:
        print(f"== {Path(file).stem}")
        report(json.loads(Path(file).read_text()))
