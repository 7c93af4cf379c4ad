"""Judges a history that record.py wrote, here or on a fleet, against every promise.

    cd tests && python -m faults.check HISTORY --data ROOT

ROOT holds the same data as the recorded runs read. To have outages and recovery times judged too, put a
faults.jsonl in the history (see history.py).
"""

import argparse
import hashlib
import itertools
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

import oracle
from harness import baton
from harness.data import made_once

from .history import History
from .promises import PROMISES


def answer_without_failures(workflow, data, cache):
    """The folder with Baton's own output when nothing fails, which must first agree with the oracle's."""

    def make(folder):
        oracle.run(oracle.Workflow.parse(workflow.read_text()), data, folder / "oracle", threads=4)
        baton("run", workflow, "--data", data, "--out", folder / "baton", "--workers", 2, timeout=None)
        oracle.compare(folder / "oracle", folder / "baton")

    key = hashlib.sha256(f"{workflow.read_text()}{data}".encode()).hexdigest()[:12]
    return made_once(Path(cache, f"answer-{workflow.stem}-{key}"), make) / "baton"


def broken_promises(history, data, cache):
    """One line for each promise that a run broke."""
    answers = {
        workflow.stem: oracle.read_output(answer_without_failures(workflow, data, cache))
        for workflow in history.folder.glob("*.yaml")
    }
    lines = [] if history.runs else ["the history is empty"]
    for promise, run in itertools.product(PROMISES, history.runs):
        if breaches := list(promise(run, answers[run.workflow])):
            what, event = breaches[0]
            event = {key: value for key, value in event.items() if key != "files"}
            lines.append(f"{promise.__name__} ({len(breaches)} times): {what}\n    {str(event)[:900]}")
    return lines


def summary(history):
    events = [event for run in history.runs for event in run.events]
    phases = Counter(run.final_status().get("phase") for run in history.runs)
    lines = [f"runs: {dict(phases)}; events: {dict(Counter(event['op'] for event in events))}"]
    for kind, waits in sorted(_waits_by_fault(history).items()):
        median, worst = statistics.median(waits), max(waits)
        lines.append(
            f"{kind}: {len(waits)} faults; next saved version after {median:.2f} s (median), {worst:.2f} s (worst)"
        )
    return "\n".join(lines)


def _waits_by_fault(history):
    """For each fault, the longest wait that it began for any run. After an outage, the wait counts from its end."""
    gaps = []
    for run in (run for run in history.runs if not run.sent("pause")):
        newest, since = 0, min((event["end"] for event in run.answered("submit")), default=0)
        for sighting in run.sightings():
            if sighting.version > newest:
                gaps.append((since, sighting.end))
                newest, since = sighting.version, sighting.end
    waits = defaultdict(list)
    for fault in history.faults:
        at = fault["end"] if fault["outage"] else fault["start"]
        # A fault takes a moment to make, and versions that were on their way may still arrive after it.
        waits[fault["kind"]].append(
            max((end - max(at, start) for start, end in gaps if start < at + 2 and at < end), default=0)
        )
    return waits


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("history", type=Path)
    parser.add_argument("--data", required=True, type=Path)
    options = parser.parse_args()
    history = History(options.history)
    broken = broken_promises(history, options.data, options.history / "answers")
    print(summary(history), *broken, f"{len(broken)} broken promises", sep="\n")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
