#!/usr/bin/env python3
"""Backs the cluster up beside record_experiments.py, and after SIGTERM restores some backups. It judges nothing.

    record_backups.py --nodes 10.0.0.1:7700,10.0.0.2:7700 --data /data/claims --history history

Each goes into a new cluster on this host, where the experiments' runs are stopped and read. This adds backups.jsonl to
the history, which backups.py judges.
"""

import json
import os
import subprocess

from insisting import Recorder, main

EVERY_S, RESTORES = 5, 4


class Backups(Recorder):
    def __init__(self, options, scratch):
        super().__init__(options, scratch, "backups.jsonl")

    def tasks(self):
        return [self.operator]

    def operator(self):
        place, made = self.scratch / "backups", []
        while not self.stop.wait(EVERY_S):
            made.append(json.loads(self.insist("backup", None, "--to", place, "--json"))["backup"])
        # The client may be of the release before, which cannot read the runs that were submitted after the upgrade.
        self.options.baton = os.environ.get("BATON", self.options.baton)
        for backup in made[:: -(len(made) // RESTORES + 1)]:
            self.nodes = [str(folder := self.scratch / f"restored-{backup}")]
            try:
                subprocess.run([self.options.baton, "up", "--dir", folder, "--workers", "2"], capture_output=True)
                self.insist("restore", None, "--from", place, "--backup", backup, backup=backup)
                self.read(backup)
            finally:
                subprocess.run([self.options.baton, "down", "--dir", folder], capture_output=True)

    def read(self, backup):
        listed = map(json.loads, self.insist("status", None, "--json").splitlines())
        for status in [status for status in listed if "-dial-" in status["id"]]:
            run, through = status["id"], status["saved_version"]
            self.insist("cancel", run, run)
            self.insist("show", run, run, "--json", backup=backup)
            self.insist("table", run, run, "sinks/total", "--format", "csv", backup=backup, through=through)


if __name__ == "__main__":
    main(__doc__, Backups)
