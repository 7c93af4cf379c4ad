#!/usr/bin/env python3
"""Keeps endless runs over a Kafka topic going beside record.py, until SIGTERM. It judges nothing.

    record_endless.py --nodes 10.0.0.1:7700,10.0.0.2:7700 --data /data/claims --history history

It starts a broker at BATON_KAFKA_BUS, commits or aborts transactions there, and keeps changing a file and a table in
BATON_POSTGRES_CLAIMS. Two runs refresh those and retain few versions; one of them delivers. Both are read and forked.
This adds endless.jsonl to the history, which endless.py judges.
"""

import itertools
import os
import random
import threading
import time
from datetime import UTC, datetime
from functools import partial

import psycopg
from insisting import GIVE_UP_AFTER_S, Recorder, main

from faults.endless import COLUMNS, REFRESH, RETAINED
from harness import wait_for
from harness.kafka import Kafka

WORKFLOW = """
inputs:
  live:
    kafka: {{connection: bus, topic: claims, from: "{start}", every: 200ms, grace: 50ms}}
    columns: {{id: BIGINT}}
  verdicts: {{postgres: {{connection: claims, table: verdicts}}, refresh: {verdicts}}}
  limits: {{path: edition.csv, columns: {{edition: BIGINT}}, refresh: {limits}}}
  rates: edition.csv
loop: {{iterations: endless, in_flight: 2}}
retain: {{versions: {retained}}}
state: {{seen: {{start: SELECT 0 AS total, next: SELECT total + added FROM seen CROSS JOIN batch}}}}
carry:
  tallies:
    key: [k]
    start: SELECT value AS k, 0 AS n FROM range(0)
    update: SELECT id % 50, coalesce(max(n), 0) + count(*) FROM live LEFT JOIN tallies ON k = id % 50 GROUP BY 1
    delete: SELECT k FROM tallies WHERE (k + $iteration) % 97 = 0
steps:
  batch: SELECT coalesce(sum(id), 0) AS added, string_agg(CAST(id AS VARCHAR), ' ' ORDER BY id) AS ids FROM live
  summary: |
    SELECT ids, total, (SELECT string_agg(concat(k, ':', n), ' ' ORDER BY k) FROM tallies) AS tallies,
           v.edition AS verdicts, l.edition AS limits, r.edition AS rates
    FROM batch, seen, verdicts v, limits l, rates r
sinks: {{summary: {{from: summary{delivery}}}}}
"""
DELIVERY = ", postgres: {connection: claims, table: summary}"


class Endless(Recorder):
    def __init__(self, options, scratch):
        super().__init__(options, scratch, "endless.jsonl")
        self.database = psycopg.connect(os.environ["BATON_POSTGRES_CLAIMS"], autocommit=True)
        self.database.execute("CREATE TABLE verdicts AS SELECT 0::bigint AS edition")
        self.publish(1)
        self.has_topic, self.has_all, self.done = threading.Event(), threading.Event(), threading.Barrier(3)

    def tasks(self):
        return [self.producer, self.owner, partial(self.analyst, "sent", DELIVERY), partial(self.analyst, "kept", "")]

    def note(self, op, start, run=None, **more):
        self.record({"op": op, "run": run, "start": start, "end": time.time(), "exit": 0, **more})

    def publish(self, edition):
        start = time.time()
        (file := self.options.data / ".edition").write_text(f"edition\n{edition}\n")
        file.rename(self.options.data / "edition.csv")
        self.database.execute("UPDATE verdicts SET edition = %s", [edition])
        self.note("edition", start, edition=edition)

    def owner(self):
        for edition in itertools.takewhile(lambda _: not self.stop.wait(2), itertools.count(2)):
            self.publish(edition)

    def producer(self):
        chance, numbers = random.Random(1), itertools.count(1)
        with Kafka(self.scratch / "kafka", address=os.environ["BATON_KAFKA_BUS"]) as broker:
            broker.create(3, "claims")
            (producer := broker.producer(transactional_id="claims")).init_transactions(GIVE_UP_AFTER_S)
            self.start = datetime.now(UTC).replace(microsecond=0).isoformat()
            self.has_topic.set()
            while not self.stop.wait(0.1):
                start, ids = time.time(), list(itertools.islice(numbers, chance.randint(1, 9)))
                producer.begin_transaction()
                for number in ids:
                    producer.produce("claims", f'{{"id": {number}}}', partition=chance.choice([0] * 30 + [1] * 9 + [2]))
                producer.flush()
                op = chance.choice(["commit", "commit", "commit", "abort"])
                getattr(producer, f"{op}_transaction")(GIVE_UP_AFTER_S)
                self.note(op, start, ids=ids)
            self.has_all.set()
            self.done.wait()

    def read(self, run):
        status = self.status(run)
        if status["saved_version"]:
            self.insist("table", run, run, "sinks/summary", "--format", "csv", through=status["saved_version"])
        return status

    def fork(self, run, name, at):
        """The version may go before the command arrives."""
        sent = {"parent": run, "at": at, "asked": time.time()}
        if self.insist("fork", name, run, "--at", at, "--id", name, final_refusal="oldest", **sent):
            self.stop.wait(3)
            self.insist("cancel", name, name)
            self.read(name)
            self.insist("delete", name, name)

    def analyst(self, name, delivery):
        try:
            assert self.has_topic.wait(GIVE_UP_AFTER_S)
            text = WORKFLOW.format(start=self.start, retained=RETAINED, delivery=delivery, **REFRESH)
            (workflow := self.scratch / f"{name}.yaml").write_text(text)
            self.submit(run := f"{self.prefix}-{name}", workflow)
            self.watch(run, random.Random(name))
            self.end(run, bool(delivery))
        finally:
            self.done.wait()

    def watch(self, run, chance):
        for count in itertools.takewhile(lambda _: not self.stop.wait(1), itertools.count(1)):
            if (saved := self.read(run)["saved_version"]) and count % 6 == 0:
                self.fork(run, f"{run}-{count}", chance.randint(max(1, saved - RETAINED // 2), saved))

    def end(self, run, delivers):
        def has_caught_up():
            status = self.read(run)
            return status["phase"] == "failed" or status["saved_version"] >= last

        def is_delivered():
            status = self.status(run)
            return status["phase"] != "running" and status["deliveries"][0]["version"] == status["saved_version"]

        assert self.has_all.wait(GIVE_UP_AFTER_S)
        last = (time.time() + 5 - datetime.fromisoformat(self.start).timestamp()) / 0.2
        wait_for("the last records", has_caught_up)
        self.insist("cancel", run, run, final_refusal="failed")
        self.read(run)
        if delivers:
            wait_for("the delivery", is_delivered)
            start, rows = time.time(), self.database.execute(f"SELECT {', '.join(COLUMNS)} FROM summary ORDER BY 1")
            lines = [",".join("" if cell is None else str(cell) for cell in row) for row in [COLUMNS, *rows]]
            self.note("queue", start, run, value="\n".join(lines), through=self.status(run)["saved_version"])


if __name__ == "__main__":
    main(__doc__, Endless)
