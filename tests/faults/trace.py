"""Reads what workers started with BATON_TRACE=1 write to their trace.jsonl."""

import json
from datetime import datetime


def events(workers, run, *kinds, mentioning=""):
    """The events of one run, worker by worker, each with the `worker` that wrote it and its Unix `time`.

    Lines without the text `mentioning` are not even parsed, for a caller that races the fleet's failure detector.
    """
    found = []
    for worker in workers:
        with (worker.dir / "trace.jsonl").open() as lines:
            for line in lines:
                if mentioning in line and line.endswith("\n") and any(f'"{kind}"' in line for kind in kinds):
                    event = json.loads(line)
                    if event["run"] == run and event["event"] in kinds:
                        time = datetime.fromisoformat(event["timestamp"]).timestamp()
                        found.append(event | {"worker": worker.name, "time": time})
    return found
