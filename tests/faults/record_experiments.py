#!/usr/bin/env python3
"""Amends, forks and previews runs beside record.py, until SIGTERM. It judges nothing.

    record_experiments.py --nodes 10.0.0.1:7700,10.0.0.2:7700 --data /data/claims --history history

Every command is repeated, with the same id and at a random node, until it is answered. Half of the parents are deleted
before their forks are read for the last time. This adds experiments.jsonl to the history, which experiments.py judges.
"""

import itertools
import random
import time
from functools import partial

from insisting import Recorder, main

# Each version depends on all before it, through both the state and the carried table.
WORKFLOW = """
loop: {iterations: 1000000, in_flight: 3}
state:
  dial:
    start: SELECT 1 AS chain
    next: SELECT (chain * 31 + cents) % 1000003 FROM dial, total
carry:
  ledger:
    key: [bucket]
    start: SELECT value AS bucket, 0 AS cents FROM range(10)
    update: SELECT bucket, (3 * cents + added) % 1000003 FROM ledger JOIN buckets USING (bucket)
steps:
  buckets: SELECT value % 10 AS bucket, sum(value % 10 * chain) AS added FROM range(200000), dial GROUP BY 1
  total: SELECT sum(cents + added) AS cents FROM ledger JOIN buckets USING (bucket)
sinks: {total: {from: total}}
"""
ANALYSTS, CHANGES_PER_RUN = 2, 6


class Experiments(Recorder):
    def __init__(self, options, scratch):
        super().__init__(options, scratch, "experiments.jsonl")
        (scratch / "dial.yaml").write_text(WORKFLOW)

    def tasks(self):
        return [partial(self.analyst, number) for number in range(ANALYSTS)]

    def rows(self, chain):
        (file := self.scratch / f"{chain}.csv").write_text(f"chain\n{chain}\n")
        return "--state", f"dial={file}"

    def saved_version(self, run):
        return self.status(run)["saved_version"]

    def read(self, run):
        self.insist("show", run, run, "--json")
        self.insist("table", run, run, "sinks/total", "--format", "csv", through=self.saved_version(run))

    def change(self, run, name, chance):
        """Gives the forks that it has made."""
        kind, chain = chance.choice(["amend", "amend", "fork", "changed fork", "preview"]), chance.randrange(2, 10**6)
        if kind == "amend" or not (saved := self.saved_version(run)):
            for _ in range(chance.choice([1, 2])):
                self.insist("amend", run, run, *self.rows(chain), "--id", name, "--json", id=name, chain=chain)
            return []
        at = chance.choice([saved, chance.randint(1, saved)])
        if kind == "preview":
            self.insist("preview", run, run, "ledger", "--at", at, "--json", at=at)
            return []
        chain, state = (chain, self.rows(chain)) if kind == "changed fork" else (None, ())
        self.insist("fork", name, run, "--at", at, *state, "--id", name, parent=run, at=at, chain=chain)
        time.sleep(chance.uniform(0.5, 2))
        self.insist("cancel", name, name)
        return [name]

    def analyst(self, number):
        chance, kept = random.Random(number), []
        for count in itertools.takewhile(lambda _: not self.stop.is_set(), itertools.count()):
            self.submit(run := f"{self.prefix}-dial-{number}-{count}", self.scratch / "dial.yaml")
            for change in range(CHANGES_PER_RUN):
                if self.stop.wait(chance.uniform(0, 1.5)):
                    break
                kept += self.change(run, f"{run}-{change}", chance)
            self.insist("cancel", run, run)
            self.read(run)
            self.insist("delete", run, run) if count % 2 else kept.append(run)
        for run in kept:
            self.read(run)


if __name__ == "__main__":
    main(__doc__, Experiments)
