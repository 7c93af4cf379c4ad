#!/usr/bin/env python3
"""Loads a cluster as several analysts would, and records all that they send and get back. It judges nothing.

Each analyst submits a workflow, follows its state and results, asks random nodes about it, now and then pauses or
cancels it, and submits the next when it ends. After --seconds, or on SIGTERM, the runs in progress are seen to their
end, and every run's results are fetched once more.

This file needs only Python's standard library and the baton binary, so it can be copied to any machine:

    record.py --nodes 10.0.0.1:7700,10.0.0.2:7700 --data /data/claims --history history --seconds 300 *.yaml

The history is a folder: events.jsonl, the workflows, and files/, every output file seen, named by its hash.
check.py judges it.
"""

import argparse
import contextlib
import hashlib
import json
import random
import shutil
import signal
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

ENDED = ("finished", "failed", "cancelled")
ANSWER_TIMEOUT_S = 2
HUNG_AFTER_S = 60
PROBE_AFTER_S = 0.5
# As long as a follower may wait, or a worker that is only slow would seem to refuse.
PROBE_TIMEOUT_S = 5


class History:
    def __init__(self, folder):
        self.folder = folder
        (folder / "files").mkdir(parents=True)
        self._events = (folder / "events.jsonl").open("w", buffering=1)
        self._lock = threading.Lock()

    def add(self, **event):
        with self._lock:
            self._events.write(json.dumps(event) + "\n")


class OutFolder:
    """An --out folder, and what has changed in it since the last look."""

    def __init__(self, history, run, name):
        self.history, self.name, self.path = history, name, history.folder / "out" / f"{run}-{name}"
        self._seen = {}

    def changes(self):
        """{path: hash} for files that are new or rewritten, and {path: None} for those that have gone."""
        files = {str(file.relative_to(self.path)): file.stat() for file in self.path.glob("[!.]*/*/[!.]*")}
        now = {name: (stat.st_ino, stat.st_mtime_ns, stat.st_size) for name, stat in files.items()}
        changes = dict.fromkeys(self._seen.keys() - now.keys())
        for name in (name for name in now if now[name] != self._seen.get(name)):
            content = (self.path / name).read_bytes()
            changes[name] = hashlib.sha256(content).hexdigest()[:24]
            with (
                contextlib.suppress(FileExistsError),
                (self.history.folder / "files" / changes[name]).open("xb") as kept,
            ):
                kept.write(content)
        self._seen = now
        return changes

    def remove(self):
        shutil.rmtree(self.path, ignore_errors=True)


class Run:
    """One run and its clients."""

    def __init__(self, load, run, workflow, seed):
        self.load, self.id, self.workflow, self.random = load, run, workflow, random.Random(seed)
        self.ended = threading.Event()
        self._pause_may_arrive_late = False
        self._newest_named, self._followed, self._followed_at = 0, 0, time.time()
        # Left to itself, a small run would use two workers, and most faults would miss it.
        width = self.random.choice([[], *[["--workers", str(len(load.nodes))]] * load.options.wide])
        self._submission = [workflow, "--data", load.options.data, "--id", run, *width]

    def see_through(self):
        self.insist("submit", *self._submission)
        clients = [self.follow_state, self.follow_results, self.steer, self.ask_around, self.fetch_now_and_then]
        with ThreadPoolExecutor(len(clients)) as pool:
            for client in [pool.submit(client) for client in clients]:
                client.result()

    def going(self):
        return not self.ended.is_set() and not self.load.timed_out()

    def ask_around(self):
        while self.going():
            self.ask(self.random.choice(["status", "state"]), self.id, "--json")
            time.sleep(0.03)

    def fetch_now_and_then(self):
        out = OutFolder(self.load.history, self.id, "resumed")
        while self.going():
            self.ask("results", self.id, "--out", out.path, out=out)
            self.ended.wait(0.3)
        self.ask("results", self.id, "--out", out.path, out=out)
        out.remove()

    def steer(self):
        plan = self.random.choice(["pause", "pause", "submit", "cancel", *[None] * 6])
        at_version = self.random.randint(1, 40)
        while self.going():
            status = self.ask("status", self.id, "--json").get("value") or {}
            if status.get("phase") in ENDED:
                self.ended.set()
            elif status.get("phase") == "paused" and self._pause_may_arrive_late:
                self.ask("resume", self.id)
            elif plan and (status.get("saved_version") or 0) >= at_version:
                self.meddle(plan)
                plan = None
            time.sleep(0.03)

    def meddle(self, plan):
        if plan == "submit":
            self.ask("submit", *self._submission)
        elif plan == "cancel":
            self.ask("cancel", self.id)
        else:
            self._pause_may_arrive_late = self.ask("pause", self.id)["exit"] != 0
            time.sleep(0.4)
            while self.going() and self.ask("resume", self.id)["exit"] != 0:
                if (self.ask("status", self.id, "--json").get("value") or {}).get("phase") in ENDED:
                    return

    def follow_state(self):
        nodes = self.load.nodes if self.load.options.probe else []
        with ThreadPoolExecutor(len(nodes) + 1) as pool, self.follower("state", "--json") as (process, event):
            # On a busy host it takes seconds to start these threads, and the follower's lines must not wait for that.
            probes = pool.submit(lambda: [pool.submit(self.probe, node, process) for node in nodes])
            for line in process.stdout:
                self._followed, self._followed_at = self._followed + 1, time.time()
                self.record(op="state-line", start=event["start"], end=time.time(), value=parse(line))
            probes = probes.result()
        for probe in probes:
            probe.result()

    def probe(self, node, follower):
        """While the follower waits for a version that others know of, this shows whether one node could give it."""
        while follower.poll() is None:
            if self._newest_named > self._followed and time.time() > self._followed_at + PROBE_AFTER_S:
                self.record(**self.send(node, "state", self.id, "--json", timeout_s=PROBE_TIMEOUT_S) | {"op": "probe"})
            time.sleep(0.1)

    def follow_results(self):
        """Half of these clients are themselves killed once, and started again on the same folder."""
        out = OutFolder(self.load.history, self.id, "followed")
        for lifetime in self.random.choice([[None], [self.random.uniform(0.05, 1), None]]):
            with self.follower("results", "--out", out.path, out=out, lifetime=lifetime) as (process, _):
                process.stdout.read()
        out.remove()

    @contextlib.contextmanager
    def follower(self, verb, *arguments, out=None, lifetime=None):
        nodes = ",".join(self.random.sample(self.load.nodes, len(self.load.nodes)))
        command = [self.load.options.baton, verb, self.id, "--follow", *arguments, "--cluster", nodes]
        event = {"op": f"{verb}-follow", "node": nodes, "start": time.time(), "killed": False}
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

        def watch():
            while process.poll() is None:
                if self.load.timed_out() or (lifetime and time.time() > event["start"] + lifetime):
                    event["killed"] = True
                    process.kill()
                time.sleep(0.02)

        with process, ThreadPoolExecutor(2) as pool:
            pool.submit(watch)
            errors = pool.submit(process.stderr.read)
            yield process, event
            event.update(exit=process.wait(), end=time.time(), message=errors.result()[-600:])
        self.record(**event, out=out)

    def ask(self, verb, *arguments, out=None):
        """One command to one node."""
        event = self.send(self.random.choice(self.load.nodes), verb, *arguments)
        self.record(**event, out=out)
        return event

    def send(self, node, verb, *arguments, timeout_s=ANSWER_TIMEOUT_S):
        command = [self.load.options.baton, verb, *arguments, "--cluster", node, "--timeout", str(timeout_s)]
        event = {"op": verb, "node": node, "start": time.time()}
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=HUNG_AFTER_S)
            event.update(exit=done.returncode, message=done.stderr[-600:], value=parse(done.stdout))
        except subprocess.TimeoutExpired:
            event.update(exit=None, message="hung")
        return event | {"end": time.time()}

    def insist(self, verb, *arguments, out=None):
        while self.ask(verb, *arguments, out=out)["exit"] != 0 and not self.load.timed_out():
            time.sleep(0.1)

    def look_back(self):
        out = OutFolder(self.load.history, self.id, "at-the-end")
        self.insist("status", self.id, "--json")
        self.insist("results", self.id, "--out", out.path, out=out)
        out.remove()

    def record(self, out=None, **event):
        if out:
            event.update(folder=out.name, files=out.changes())
        self.load.history.add(run=self.id, workflow=self.workflow.stem, **event)
        self._newest_named = max(self._newest_named, newest_named(event))


def newest_named(event):
    """The newest version in a status, a state, or the name of an output file."""
    value = event["value"] if isinstance(event.get("value"), dict) else {}
    files = [int(Path(path).stem.split("-")[-1]) for path in event.get("files", {})]
    return max(value.get("saved_version") or 0, value.get("version") or 0, *files)


def parse(text):
    with contextlib.suppress(ValueError):
        return json.loads(text)
    return text.strip()


class Load:
    def __init__(self, options):
        self.options, self.nodes = options, options.nodes.split(",")
        self.history = History(options.history)
        self.stop_at = time.time() + options.seconds
        self.prefix = uuid.uuid4().hex[:6]
        for workflow in options.workflows + options.standing:
            shutil.copy(workflow, options.history)

    def stop(self, *_):
        self.stop_at = min(self.stop_at, time.time())

    def timed_out(self):
        return time.time() > self.stop_at + self.options.time_limit

    def analyst(self, number, workflows):
        runs = []
        while time.time() < self.stop_at:
            name = f"{number}-{len(runs)}"
            workflow = workflows[(number + len(runs)) % len(workflows)]
            runs.append(Run(self, f"{self.prefix}-{name}", workflow, f"{self.options.seed}-{name}"))
            runs[-1].see_through()
        for run in runs:
            run.look_back()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workflows", nargs="+", type=Path)
    parser.add_argument("--nodes", required=True, help="the workers, as host:port,host:port")
    parser.add_argument("--data", required=True, help="the data root, as the workers see it")
    parser.add_argument("--history", required=True, type=Path, help="a new folder")
    parser.add_argument("--baton", default="baton")
    parser.add_argument("--analysts", type=int, default=3)
    parser.add_argument("--standing", type=Path, action="append", default=[], help="has an analyst to itself")
    parser.add_argument("--seconds", type=float, default=float("inf"))
    parser.add_argument("--time_limit", type=float, default=240, help="seconds to wait for the last runs")
    parser.add_argument("--wide", type=int, default=3, help="runs on every worker, for each of its own width")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--probe", action="store_true", help="ask every node for the state while a follower is behind")
    load = Load(parser.parse_args())
    signal.signal(signal.SIGTERM, load.stop)
    tasks = [load.options.workflows] * load.options.analysts + [[workflow] for workflow in load.options.standing]
    with ThreadPoolExecutor(len(tasks)) as pool:
        analysts = [pool.submit(load.analyst, *task) for task in enumerate(tasks)]
        # Python handles a signal only when this thread wakes.
        while wait(analysts, timeout=0.1).not_done:
            pass
    for analyst in analysts:
        analyst.result()


if __name__ == "__main__":
    main()
