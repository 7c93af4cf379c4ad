"""A topic that remembers what was committed to it, and the checks of a run against that."""

import itertools
import json
import tempfile
import time
from collections import namedtuple
from datetime import UTC, datetime
from pathlib import Path
from urllib.request import urlopen

from prometheus_client.parser import text_string_to_metric_families

import oracle
from harness.command import TIMEOUT_S
from harness.experiments import answers

# `totals` makes every later row depend on which batch each record was in.
WORKFLOW = """
inputs:
  live:
    kafka: {{connection: {connection}, topic: {name}, from: {start}, every: {every}ms, grace: 50ms}}
    columns: {{id: BIGINT}}
    {rejects}
loop: {{iterations: {iterations}, in_flight: 2}}
state:
  seen: {{start: SELECT 0 AS n, next: SELECT n + arrived FROM seen CROSS JOIN load}}
carry:
  totals:
    key: [k]
    start: SELECT 0 AS k, 0 AS total
    update: SELECT k, total + arrived * $iteration FROM totals CROSS JOIN load
steps:
  load: SELECT count(*) AS arrived FROM live
  rows: SELECT id, total FROM live CROSS JOIN totals
sinks:
  rows: {{from: rows, order_by: [id]}}
"""
MINUTE, HOUR = 60_000, 3_600_000
Record = namedtuple("Record", "partition offset time id")


def now_ms():
    return time.time_ns() // 1_000_000


def moment(ms):
    return datetime.fromtimestamp(ms // 1000, UTC).replace(microsecond=ms % 1000 * 1000).isoformat()


class Topic:
    """Times are in milliseconds since `start`, which is in the past unless a test says otherwise."""

    def __init__(self, broker, folder, partitions):
        self.broker, self.folder, self.name = broker, folder, broker.create(partitions)
        self.start, self.every = now_ms() - 86_400_000, 100
        self.producer, self.committed, self._sent = broker.producer(), [], 0

    def send(self, *records, by=None):
        """Each record is a partition, a time and perhaps a value. Those without a value get an id of their own."""
        producer, acknowledged = self.producer if by is None else by, []
        for partition, at, *value in records:
            self._sent += 1
            record = Record(partition, None, at, None if value else self._sent)
            producer.produce(
                self.name,
                value[0] if value else json.dumps({"id": record.id}),
                key="same",
                partition=partition,
                timestamp=self.start + at,
                on_delivery=lambda error, sent, it=record: acknowledged.append(
                    error or it._replace(offset=sent.offset())
                ),
            )
        assert producer.flush(TIMEOUT_S) == 0 and all(isinstance(it, Record) for it in acknowledged), acknowledged
        if by is None:
            self.committed += acknowledged
        return acknowledged

    def now(self):
        return now_ms() - self.start

    def write(self, text):
        path = Path(tempfile.mkdtemp(dir=self.folder), "workflow.yaml")
        path.write_text(text)
        return path

    def workflow(self, iterations=10**6, connection="bus", rejects=False, since=None):
        start = json.dumps(moment(self.start) if since is None else since)
        values = vars(self) | {"start": start, "rejects": "rejects: bad" if rejects else ""}
        text = WORKFLOW.format(**values, iterations=iterations, connection=connection)
        return self.write(text + ("  bad: {from: bad}\n" if rejects else ""))

    def submit(self, client, *arguments, **options):
        return client.submit(self.workflow(*arguments, **options), self.folder)

    def by_timestamps(self):
        """Each id's batch, if all records were there before any batch was cut."""
        newest, batches = {}, {}
        for record, behind in itertools.pairwise([*sorted(self.committed), None]):
            known = behind.time if behind and behind.partition == record.partition else self.now()
            if not newest.get(record.partition) and record.time >= 0:
                newest[record.partition] = 1
            if record.time <= min(known, self.now()) + MINUTE:
                newest[record.partition] = max(newest.get(record.partition, 0), record.time // self.every + 1)
            if record.id and newest.get(record.partition):
                batches[record.id] = newest[record.partition]
        return batches

    def by_cuts(self, cuts):
        """The same, by cuts that must follow each other without a gap, and take no record before its time."""
        ends, batches = {}, {}
        for version, cut in enumerate(cuts, cuts[0]["version"]):
            assert (cut["version"], cut["until_ms"]) == (version, self.start + version * self.every)
            for partition, part in enumerate(cut["partitions"]):
                assert part["start"] == ends.get(partition, 0)
                ends[partition], offsets = part["end"], range(part["start"], part["end"])
                inside = [it for it in self.committed if offsets and it.partition == partition and it.offset in offsets]
                assert len(inside) == part["records"] and all(it.time < version * self.every for it in inside)
                batches |= {record.id: version for record in inside}
        assert batches.keys() == {record.id for record in self.committed}
        return batches

    def await_all(self, client, run):
        """Waits until the run has saved every record, and returns a version that has."""

        def has_all(status):
            return status["saved_version"] and seen(client, run) >= len(self.committed)

        client.wait_for_status(run, "all records", has_all)
        return answers(client, "state", run)[0]["version"]

    def output(self, client, run, sink="rows"):
        client.command("results", run, "--out", out := tempfile.mkdtemp(dir=self.folder), check=False)
        return oracle.read_output(out)[f"sinks/{sink}"].to_pylist()


def seen(client, run):
    return answers(client, "state", run)[0]["tables"]["seen"][0]["n"]


def refusal_of(client, topic, *arguments, **options):
    refused = client.command("submit", topic.workflow(*arguments, **options), "--data", topic.folder, check=False)
    assert refused.returncode and "may or may not" not in refused.stderr
    return refused.stderr


def offsets_of(client, run):
    (read,) = answers(client, "show", run)[0]["offsets"]
    return read["start"], read["end"]


def cuts_of(client, run):
    return answers(client, "show", run, "--cuts")


def rows_of(batches, after=0):
    """What the workflow gives, if these ids are in these batches."""
    totals = {version: sum(it for it in batches.values() if it < version) for version in set(batches.values())}
    ordered = sorted((version, id) for id, version in batches.items() if version > after)
    return [{"id": id, "total": totals[version], "_version": version} for version, id in ordered]


def lags_of(cluster):
    with urlopen(f"http://{cluster.nodes('worker')[0]['address']}/metrics/cluster") as page:
        samples = [it for family in text_string_to_metric_families(page.read().decode()) for it in family.samples]
    return {it.labels["run"]: it.value for it in samples if it.name == "baton_run_lag_seconds"}
