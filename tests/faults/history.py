"""A recorded history, read back: each run's events, and the faults that the driver noted beside them."""

import json
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property, lru_cache
from pathlib import Path

import pyarrow.parquet as pq

from . import fault_log

ENDED = ("finished", "failed", "cancelled")


@dataclass
class Sighting:
    """Between `start` and `end`, a client was told that `version` is saved."""

    version: int
    start: float
    end: float
    event: dict


class History:
    """Times are the recorder's Unix times. faults.jsonl is optional, and fault_log.py describes it."""

    def __init__(self, folder, share=slice(None)):
        self.folder = Path(folder)
        self.faults = fault_log.read(self.folder / "faults.jsonl")
        self.access = read_lines(self.folder / "access.jsonl")
        self.orders = read_lines(self.folder / "orders.jsonl")
        self.experiments = read_lines(self.folder / "experiments.jsonl")
        self.inputs = read_lines(self.folder / "inputs.jsonl")
        self.backups = read_lines(self.folder / "backups.jsonl")
        self.endless = read_lines(self.folder / "endless.jsonl")
        self.drains = read_lines(self.folder / "drains.jsonl")
        self.arrivals = {line["batch"]: line["at"] for line in read_lines(self.folder / "arrivals.jsonl")}
        self.read_file = lru_cache(2000)(
            lambda name: pq.ParquetFile(self.folder / "files" / name).read(use_threads=False)
        )
        events = defaultdict(list)
        for event in sorted(read_lines(self.folder / "events.jsonl"), key=lambda event: event["end"]):
            events[event["run"]].append(event)
        queues = defaultdict(list)
        for look in read_lines(self.folder / "queue.jsonl"):
            queues[look["run"]].append(look)
        self.runs = [Run(self, run, events[run], queues[run]) for run in list(events)[share]]


class Run:
    """`events` are in the order in which they ended. `queue` is what record_queue.py saw of the run."""

    def __init__(self, history, run, events, queue):
        self.history, self.id, self.events, self.workflow = history, run, events, events[0]["workflow"]
        self.queue = queue

    def sent(self, *ops):
        return [event for event in self.events if event["op"] in ops]

    def answered(self, *ops):
        return [event for event in self.sent(*ops) if event.get("exit", 0) == 0]

    def final_status(self):
        statuses = self.answered("status")
        return statuses[-1]["value"] if statuses else {}

    def new_files(self):
        """(event, table name, rows) for every output file, when it was first seen in a folder."""
        for event in self.sent("results", "results-follow"):
            for path, name in event["files"].items():
                if name:
                    yield event, path.rsplit("/", 1)[0], self.history.read_file(name)

    @cached_property
    def sightings(self):
        seen = [(event, event["value"]["saved_version"]) for event in self.answered("status")]
        seen += [(event, (event["value"] or {}).get("version")) for event in self.answered("state", "state-line")]
        seen += [(event, rows["_version"][-1].as_py()) for event, _, rows in self.new_files() if len(rows)]
        seen += [(look, look["version"]) for look in self.queue]
        sightings = [Sighting(version or 0, event["start"], event["end"], event) for event, version in seen]
        return sorted(sightings, key=lambda sighting: sighting.end)

    def gaps(self):
        """(from, to) for each stretch in which clients waited for a newer version, from the submission on."""
        newest, since = 0, min((event["end"] for event in self.answered("submit")), default=0)
        for sighting in self.sightings:
            if sighting.version > newest:
                yield since, sighting.end
                newest, since = sighting.version, sighting.end

    def reads(self):
        """The sightings that claim to be of the newest saved version."""
        return [sighting for sighting in self.sightings if sighting.event["op"] in ("status", "state")]


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []
