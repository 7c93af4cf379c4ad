"""One fault test: a fleet under the recorder's load, a script of faults, and then the checker's verdict."""

import contextlib
import json
import random
import subprocess
import sys
import time
from pathlib import Path

from harness import ROOT, wait_for

from . import check, fault_log
from .history import ENDED, History

HERE = Path(__file__).parent
WORKLOADS = [
    HERE / "witness.yaml",
    ROOT / "examples/rings.yaml",
    ROOT / "examples/daily.yaml",
    HERE / "witness.yaml",
    ROOT / "examples/calibrate.yaml",
    ROOT / "examples/logistic.yaml",
]


@contextlib.contextmanager
def under_load(fleet, data, cache, seed=1, root=None):
    """Yields a `Trial`. The script must leave the fleet able to finish its runs.

    `root` is the path at which the workers see `data`, if that is another.
    """
    # In any order, so that tests which start together each make another answer.
    for workflow in random.sample(WORKLOADS, len(WORKLOADS)):
        check.answer_without_failures(workflow, data, cache)
    folder = fleet.folder / "history"
    options = ["--nodes", fleet.addresses, "--data", root or data, "--history", folder, "--baton", fleet.binary]
    command = [sys.executable, HERE / "record.py", *options, "--seed", str(seed), *WORKLOADS]
    with fleet:
        recorder = subprocess.Popen(command, env=fleet.processes.env)
        trial = Trial(fleet, folder, seed)
        trial.outlast()
        yield trial
        trial.outlast()
        recorder.terminate()
        assert recorder.wait() == 0
    history = History(folder)
    print(check.summary(history))
    broken = check.broken_promises(history, data, cache)
    assert not broken, "\n".join([f"the history is in {folder}", *broken[:12]])


class Trial:
    """What a script of faults may know of the load: just enough to aim, and to wait for the runs to get through."""

    def __init__(self, fleet, folder, seed):
        self.fleet, self.folder, self.random = fleet, folder, random.Random(seed)
        self.fault_log = folder / "faults.jsonl"
        self._statuses, self._read_bytes = {}, 0

    @contextlib.contextmanager
    def fault(self, kind, outage=False):
        """Notes in the history a fault that the block makes. An outage must be mended after the block, not in it."""
        start = time.time()
        yield
        fault_log.append(self.fault_log, fault_log.entry(kind, outage, start=start, mending=time.time()))

    def coordinator(self):
        """The worker that holds Loop End for a run that is in progress."""

        def probe():
            names = [status.get("coordinator") for status in self._going().values() if status["phase"] == "running"]
            return [worker for worker in self.fleet.workers if worker.name in names and worker.process]

        return self.random.choice(wait_for("a running run", probe))

    def any_worker(self):
        return self.random.choice([worker for worker in self.fleet.workers if worker.process])

    def outlast(self):
        """Waits for the end of the runs that are in progress now, with the fleet as it is."""
        runs = set(wait_for("a run to be in progress", self._going))
        try:
            wait_for("the runs in progress to end", lambda: not runs & self._going().keys())
        except AssertionError as timeout:
            raise AssertionError(f"{timeout}: {self._going()}") from None

    def _going(self):
        with contextlib.suppress(FileNotFoundError), (self.folder / "events.jsonl").open("rb") as events:
            events.seek(self._read_bytes)
            *lines, _unfinished = events.read().split(b"\n")
            for line in lines:
                self._read_bytes += len(line) + 1
                if b'"op": "status"' in line and (event := json.loads(line))["exit"] == 0:
                    earlier = self._statuses.get(event["run"], {})
                    self._statuses[event["run"]] = earlier if earlier.get("phase") in ENDED else event["value"]
        return {run: status for run, status in self._statuses.items() if status["phase"] not in ENDED}
