"""Where a run's time went, by its status, its explanation and the workers' logs."""

import re
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Parts = dict[str, Any]


def of_status(status: dict[str, Any]) -> Parts:
    parts: Parts = {"workers": len(status["workers"]), "saved": status["saved_version"]}
    for name, first, last in ("queued", "submitted_at_ms", "began_at_ms"), ("running", "began_at_ms", "ended_at_ms"):
        if status.get(first) and status.get(last):
            parts[name] = (status[last] - status[first]) / 1000
    return parts | ({"reason": status["reason"]} if status["reason"] else {})


def of_explanation(explanation: dict[str, Any]) -> Parts:
    """Before the loop and in it: the seconds that it took, and those that the busiest and the median worker computed.
    What the busiest did not compute is waiting: for the store, the network, or a thread that another run has."""
    parts: Parts = {}
    for name in "once", "in_loop":
        if workers := explanation[name]["workers"]:
            busy = [worker["busy_s"] for worker in workers]
            seconds = {"took": explanation[name]["elapsed_s"], "busiest": busy[0], "median": statistics.median(busy)}
            parts[name] = {key: round(it, 2) for key, it in seconds.items()} | {"by": workers[0]["worker"]}
    stages = explanation["stages"]
    parts["decoding"] = round(sum(stage["reading_s"] for stage in stages if stage["input"]), 2)
    for origin in "source", "disk", "memory":
        parts[f"mb_from_{origin}"] = sum(stage["scanned"][origin]["bytes"] for stage in stages) // 10**6
    return parts


def of_lost_epochs(logs: Path) -> dict[str, Counter[str]]:
    """For each run, how many of its epochs ended early for each kind of cause."""
    causes: dict[str, Counter[str]] = defaultdict(Counter)
    for log in logs.glob("*.log"):
        for run, cause in re.findall(r'ends early run="(\S+)".* cause=(\w+)', log.read_text(errors="replace")):
            causes[run][cause] += 1
    return causes
