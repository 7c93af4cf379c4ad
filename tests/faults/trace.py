"""Reads what workers started with BATON_TRACE=1 write to their trace.jsonl."""

import json
from datetime import datetime


def ends(workers):
    return {worker: (worker.dir / "trace.jsonl").read_bytes().rfind(b"\n") + 1 for worker in workers}


def events(workers, run, *kinds, mentioning="", after=None):
    """The events of one run, worker by worker, each with the `worker` that wrote it and its Unix `time`.

    For a caller that races the fleet's failure detector, lines without the text `mentioning` are not even parsed, and
    only those `after` some earlier `ends` are read.
    """
    found = []
    for worker in workers:
        with (worker.dir / "trace.jsonl").open() as lines:
            lines.seek(after[worker] if after else 0)
            for line in lines:
                if mentioning in line and line.endswith("\n") and any(f'"{kind}"' in line for kind in kinds):
                    event = json.loads(line)
                    if event["run"] == run and event["event"] in kinds:
                        time = datetime.fromisoformat(event["timestamp"]).timestamp()
                        found.append(event | {"worker": worker.name, "time": time})
    return found
