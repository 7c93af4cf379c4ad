#!/usr/bin/env python3
"""Watches a sink's table in PostgreSQL beside record.py, as its reviewers would, until SIGTERM. It judges nothing.

    record_queue.py --database postgres://... --table stamps --history history

It adds queue.jsonl to the history: a line whenever a run's rows have changed, and at the end one with all of them.
It needs only Python's standard library and psql.
"""

import argparse
import json
import signal
import subprocess
import threading
import time
from pathlib import Path

COUNTS = "SELECT _run AS run, max(_version) AS version, count(*) AS count FROM {} GROUP BY _run"
ROWS = """SELECT _run AS run, max(_version) AS version, count(*) AS count,
                 json_agg(to_jsonb(t) - '_run' - '_uid' - '_row' ORDER BY _version, _row) AS rows
          FROM {} t GROUP BY _run"""


def look(options, query):
    """What one snapshot of the table holds of each run: nothing, if the database or the table is not there."""
    start, sql = time.time(), f"SELECT to_jsonb(q) FROM ({query.format(options.table)}) q"
    done = subprocess.run(["psql", "-XAt", options.database, "-c", sql], capture_output=True, text=True)
    event = {"op": "queue", "table": f"sinks/{options.table}", "start": start, "end": time.time()}
    return [event | json.loads(line) for line in done.stdout.splitlines()]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--database", required=True)
    parser.add_argument("--table", required=True, help="it must have the name of its sink")
    parser.add_argument("--history", required=True, type=Path)
    options, stop, seen = parser.parse_args(), threading.Event(), {}
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    with (options.history / "queue.jsonl").open("w", buffering=1) as log:
        while not stop.wait(0.2):
            for event in look(options, COUNTS):
                if seen.get(event["run"]) != (now := (event["version"], event["count"])):
                    seen[event["run"]] = now
                    print(json.dumps(event), file=log)
        for event in look(options, ROWS):
            print(json.dumps(event), file=log)


if __name__ == "__main__":
    main()
