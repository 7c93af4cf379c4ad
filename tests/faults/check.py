"""Judges a history that record.py wrote, here or on a fleet, against every promise.

    cd tests && python -m faults.check HISTORY --data ROOT

ROOT holds the same data as the recorded runs read. To have outages and recovery times judged too, put a
faults.jsonl in the history (see fault_log.py).
"""

import argparse
import contextlib
import hashlib
import itertools
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pyarrow as pa
import yaml

import oracle
from harness import baton
from harness.data import made_once

from . import access, backups, drains, endless, experiments, inputs, orders, recovery
from .history import History
from .promises import PROMISES


def answer_without_failures(workflow, data, cache):
    """The folder with Baton's own output when nothing fails, which must first agree with the oracle's."""

    def make(folder):
        folder.mkdir()
        (plain := folder / workflow.name).write_text(_without_deliveries(workflow.read_text()))
        ends_well = False
        with contextlib.suppress(oracle.IterationFailed):
            oracle.run(oracle.Workflow.parse(plain.read_text()), data, folder / "oracle", threads=4)
            ends_well = True
        options = ["--data", data, "--out", folder / "baton", "--workers", 2]
        baton("run", plain, *options, timeout=None, check=ends_well)
        oracle.compare(folder / "oracle", folder / "baton")

    key = hashlib.sha256(f"{workflow.read_text()}{data}".encode()).hexdigest()[:12]
    return made_once(Path(cache, f"answer-{workflow.stem}-{key}"), make) / "baton"


def _without_deliveries(text):
    """The answer does not depend on them, and so needs no database."""
    workflow = yaml.safe_load(text)
    for sink in workflow.get("sinks", {}).values():
        sink.pop("postgres", None)
    return yaml.safe_dump(workflow, sort_keys=False)


def broken_promises(history, data, cache):
    """One line for each promise that a run broke."""
    answers = {
        workflow.stem: oracle.read_output(answer_without_failures(workflow, data, cache))
        for workflow in history.folder.glob("*.yaml")
    }
    lines = [] if history.runs else ["the history is empty"]
    for run, promise in itertools.product(history.runs, PROMISES):
        if breaches := list(promise(run, answers[run.workflow])):
            lines.append(_describe(promise, breaches))
    return lines


def broken_access(history):
    """One line for each promise that was broken to record_access.py."""
    found = {promise: list(promise(history.access)) for promise in access.PROMISES}
    return [_describe(promise, breaches) for promise, breaches in found.items() if breaches]


def broken_orders(history):
    """One line for each promise that was broken to a run of record_orders.py."""
    pairs = itertools.product(orders.by_run(history.orders), orders.PROMISES)
    return [_describe(promise, breaches) for events, promise in pairs if (breaches := list(promise(events)))]


def broken_beside_the_load(history):
    """One line for each promise that was broken to a recorder other than record.py."""
    found = {promise: promise(experiments.Record(history.experiments)) for promise in experiments.PROMISES}
    found |= {promise: promise(history.inputs) for promise in inputs.PROMISES}
    found |= {promise: promise(history.backups, history.experiments) for promise in backups.PROMISES}
    found |= {promise: promise(endless.Record(history.endless)) for promise in endless.PROMISES}
    found |= {promise: promise(history.drains, history.runs) for promise in drains.PROMISES}
    lines = [_describe(promise, breaches) for promise in found if (breaches := list(found[promise]))]
    return broken_access(history) + broken_orders(history) + lines


def slow_followers(history):
    """One line for each run whose follower waited too long. That is a time, so CI's tests do not ask for it."""
    promise = recovery.a_follower_waits_under_5_s
    return [_describe(promise, breaches) for run in history.runs if (breaches := list(promise(run)))]


def _describe(promise, breaches):
    what, event = breaches[0]
    event = {key: value for key, value in event.items() if key not in ("files", "rows")}
    return f"{promise.__name__} ({len(breaches)} times): {what}\n    {str(event)[:900]}"


def summary(history):
    events = [event for run in history.runs for event in run.events + run.queue]
    phases = Counter(run.final_status().get("phase") for run in history.runs)
    lines = [f"runs: {dict(phases)}; events: {dict(Counter(event['op'] for event in events))}"]
    if history.access:
        tried = Counter(f"{event['op']} {'refused' if event['exit'] else 'served'}" for event in history.access)
        lines.append(f"access: {dict(sorted(tried.items()))}")
    if history.orders:
        acknowledged = Counter(event["op"] for event in history.orders if event.get("exit") == 0)
        lines.append(f"orders: {len(orders.by_run(history.orders))} runs; succeeded: {dict(acknowledged)}")
    for name in ("experiments", "inputs", "backups", "endless", "drains"):
        if record := getattr(history, name):
            lines.append(f"{name}, answered: {dict(Counter(it['op'] for it in record if it['exit'] == 0))}")
    waits = [seconds for run in history.runs for seconds, _ in recovery.follower_waits(run)]
    lines.append(f"the longest wait of a follower for what others had seen: {max(waits, default=0):.2f} s")
    return "\n".join(lines + recovery.table(history) + recovery.stalls(history))


def _judge_share(options, share):
    # Threads cost more than they gain on such small tables.
    pa.set_cpu_count(1)
    history = History(options.history, share)
    return broken_promises(history, options.data, options.answers) if history.runs else []


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("history", type=Path)
    parser.add_argument("--data", required=True, type=Path)
    parser.add_argument("--answers", type=Path, help="where to keep the right answers [default: HISTORY/answers]")
    parser.add_argument("--jobs", type=int, default=4, help="the runs are shared among this many processes")
    options = parser.parse_args()
    options.answers = options.answers or options.history / "answers"
    with ProcessPoolExecutor(options.jobs) as pool:
        shares = [pool.submit(_judge_share, options, slice(job, None, options.jobs)) for job in range(options.jobs)]
        history = History(options.history)
        print(summary(history), flush=True)
        broken = [line for share in shares for line in share.result()] if history.runs else ["the history is empty"]
    broken += broken_beside_the_load(history) + slow_followers(history)
    print(*broken, f"{len(broken)} broken promises", sep="\n")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
