"""Followers of a run, while half of its workers are cut off from the other half. The clients reach every worker."""

import json
import subprocess

from harness import baton

COMMANDS = ["state", "results", "run", "status"]

# It is always saving, and costs next to nothing.
ENDLESS = """
name: endless
inputs: {providers: providers/}
loop: {iterations: 1000000000}
state:
  clock: {start: SELECT 0 AS tick, next: SELECT $iteration FROM clock}
steps:
  counted: SELECT count(*) AS n FROM providers CROSS JOIN clock WHERE provider_id % 7 = tick % 7
sinks:
  counted: {from: counted}
"""


class EndlessRun:
    def __init__(self, fleet, data, taker=None):
        self.fleet, self.data, self.workflow = fleet, data, fleet.folder / "endless.yaml"
        self.workflow.write_text(ENDLESS)
        self.id = (taker or fleet).submit(self.workflow, data)

    def status_at(self, workers):
        options = ["--json", "--cluster", addresses(workers)]
        done = baton("status", self.id, *options, check=False, binary=self.fleet.binary)
        return json.loads(done.stdout) if done.returncode == 0 else None


class Follower:
    """One of COMMANDS, which is given `workers` in this order. `status` is run again and again."""

    def __init__(self, run, command, workers, folder):
        folder.mkdir(parents=True)
        self._command, self._printed, self._out = command, folder / "stdout", folder / "out"
        words = {
            "state": ["state", run.id, "--follow"],
            "results": ["results", run.id, "--follow", "--out", self._out],
            "run": ["run", run.workflow, "--data", run.data, "--id", run.id, "--out", self._out],
            "status": ["status", run.id],
        }[command]
        if command == "run":
            words += ["--workers", run.fleet.width]
        words = [run.fleet.binary, *words, "--json", "--cluster", addresses(workers)]
        if command == "status":
            words = ["sh", "-c", 'while :; do "$@"; sleep 0.2; done', "sh", *words]
        with self._printed.open("w") as stdout, (folder / "stderr").open("w") as stderr:
            environment = run.fleet.processes.env
            self.process = subprocess.Popen(list(map(str, words)), stdout=stdout, stderr=stderr, env=environment)

    def progress(self):
        """A number that grows whenever the follower gets something new."""
        if self._command in ("results", "run"):
            return len(list(self._out.glob("sinks/counted/*.parquet")))
        if self._command == "status":
            return self._printed.read_text().count('"unconfirmed":false')
        return self._printed.stat().st_size

    def stop(self):
        self.process.kill()
        self.process.wait()


def addresses(workers):
    return ",".join(worker.address for worker in workers)
