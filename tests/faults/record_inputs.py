#!/usr/bin/env python3
"""Runs over tables that their owner keeps changing, beside record.py, until SIGTERM. It judges nothing.

    record_inputs.py --nodes 10.0.0.1:7700,10.0.0.2:7700 --data /data/claims --history history

A Delta table, an Iceberg table, a folder of .csv.gz files and a table in BATON_POSTGRES_CLAIMS gain a day at a time.
Each run prunes them by a parameter and reads the run before, which is then deleted. Its fork prunes less, or more.
This adds inputs.jsonl to the history, which inputs.py judges.
"""

import itertools
import os
import random
import time

import psycopg
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake
from inputs import ITERATIONS, SOURCES, cents_of
from insisting import Recorder, main
from pyarrow import csv
from pyiceberg.catalog.sql import SqlCatalog

TOTAL = "SELECT '{0}' AS source, max(day) AS newest, sum(cents % (k + 1)) AS cents FROM {0}, dial WHERE day >= $since"
WORKFLOW = """
params: {{since: 1}}
inputs:
  delta: lake/delta/
  iceberg: lake/iceberg/
  packed: lake/packed/
  postgres: {{postgres: {{connection: claims, table: days}}}}
  earlier: {earlier}
loop: {{iterations: {iterations}}}
state: {{dial: {{start: SELECT 1 AS k, next: SELECT k + 1 FROM dial}}}}
steps:
  totals: {totals} UNION ALL SELECT 'earlier', 0, sum(cents) FROM earlier
sinks: {{totals: {{from: totals}}}}
"""
DAY_S = 3


class Inputs(Recorder):
    def __init__(self, options, scratch):
        super().__init__(options, scratch, "inputs.jsonl")
        self.lake, self.day = options.data / "lake", 0
        (self.lake / "packed").mkdir(parents=True)
        (self.lake / "nothing.csv").write_text("cents\n0\n")
        catalog = SqlCatalog("lake", uri=f"sqlite:///{scratch}/catalog.db")
        catalog.create_namespace("core")
        schema = pa.schema({"day": pa.int64(), "cents": pa.int64()})
        self.iceberg = catalog.create_table("core.days", schema, location=f"file://{self.lake}/iceberg")
        self.database = psycopg.connect(os.environ["BATON_POSTGRES_CLAIMS"], autocommit=True)
        self.database.execute("CREATE TABLE days (day bigint, cents bigint)")
        self.add_day()

    def tasks(self):
        return [self.owner, self.analyst]

    def add_day(self):
        start, day = time.time(), self.day + 1
        cents = list(cents_of(day))
        rows = pa.table({"day": [day] * len(cents), "cents": cents})
        write_deltalake(self.lake / "delta", rows, mode="append")
        if day % 5 == 0:
            DeltaTable(self.lake / "delta").optimize.compact()
        self.iceberg.append(rows)
        (hint := self.lake / "hint").write_text(self.iceberg.metadata_location.rpartition("/")[2])
        hint.rename(self.lake / "iceberg/metadata/version-hint.text")
        (partition := self.lake / f"day={day}").mkdir()
        with pa.CompressedOutputStream(partition / "0.csv.gz", "gzip") as file:
            csv.write_csv(rows.select(["cents"]), file)
        partition.rename(self.lake / "packed" / partition.name)
        self.database.execute("INSERT INTO days SELECT %s, unnest(%s)", (day, cents))
        self.record({"op": "day", "run": None, "day": day, "start": start, "end": time.time(), "exit": 0})
        self.day = day

    def owner(self):
        while not self.stop.wait(DAY_S):
            self.add_day()

    def read(self, run):
        while (phase := self.status(run)["phase"]) not in ("finished", "failed"):
            time.sleep(0.3)
        self.insist("table", run, run, "sinks/totals", "--format", "csv", phase=phase)
        return phase == "finished"

    def analyst(self):
        chance, earlier, kept = random.Random(1), None, []
        totals = " UNION ALL ".join(map(TOTAL.format, SOURCES))
        for count in itertools.takewhile(lambda _: not self.stop.is_set(), itertools.count()):
            run, workflow = f"{self.prefix}-lake-{count}", self.scratch / "lake.yaml"
            source = f"{{run: {earlier}, table: sinks/totals}}" if earlier else "lake/nothing.csv"
            workflow.write_text(WORKFLOW.format(earlier=source, iterations=ITERATIONS, totals=totals))
            since, other = (chance.randint(1, self.day) for _ in range(2))
            self.submit(run, workflow, "--set", f"since={since}", since=since, earlier=earlier)
            if earlier:
                self.insist("delete", earlier, earlier)
            if not self.read(run):
                return
            fork, at = f"{run}-fork", chance.randrange(1, ITERATIONS)
            change = "--at", at, "--set", f"since={other}"
            self.insist("fork", fork, run, *change, "--id", fork, parent=run, at=at, since=other)
            earlier, kept = run, [*kept, fork]
        for fork in kept:
            self.read(fork)


if __name__ == "__main__":
    main(__doc__, Inputs)
