#!/usr/bin/env python3
"""The fault log, faults.jsonl: one line of JSON for each fault that was made during a recorded history.

Making and mending a fault both take time, so a line has four moments, as Unix times:

    start     just before the first order to make the fault
    made      just after the last such order had been carried out
    mending   just before the first order to mend it
    end       just after the last such order had been carried out

The fault certainly held from `made` to `mending`. From `start` to `made` and from `mending` to `end`, it only may have.
`made` and `end` are null if the driver did not note them. `kind` describes the fault, and `outage` is true if the fault
leaves fewer than two machines that reach each other, or no catalog quorum.

As a command, this makes one fault with whatever controls your machines, and adds its line to a log:

    fault_log.py faults.jsonl "every worker cut off" --outage --make COMMAND --seconds 25 --mend COMMAND
"""

import argparse
import json
import subprocess
import time
from pathlib import Path

MOMENTS = ("start", "made", "mending", "end")


def entry(kind, outage, *, start, mending, made=None, end=None):
    return {"kind": kind, "outage": outage, "start": start, "made": made, "mending": mending, "end": end}


def append(log, fault):
    with Path(log).open("a") as lines:
        lines.write(json.dumps(fault) + "\n")


def read(log):
    """The faults. A line that does not say when its mending began is refused: the checker must not guess that."""
    faults = [json.loads(line) for line in Path(log).read_text().splitlines()] if Path(log).exists() else []
    for fault in faults:
        if fault.get("start") is None or fault.get("mending") is None:
            raise ValueError(f"{log}: a fault needs `start` and `mending`, which fault_log.py describes: {fault}")
        moments = [fault[moment] for moment in MOMENTS if fault.setdefault(moment, None) is not None]
        if moments != sorted(moments):
            raise ValueError(f"{log}: the moments of a fault must be in the order {MOMENTS}: {fault}")
    return faults


def strike(log, kind, make, seconds, mend):
    """Calls `make`, which returns whether its fault is an outage, and after `seconds` calls `mend`."""
    start = time.time()
    outage = make()
    made = time.time()
    time.sleep(seconds)
    mending = time.time()
    fault = entry(kind, outage, start=start, made=made, mending=mending)
    try:
        mend()
        fault["end"] = time.time()
    finally:
        # An outage that is not in the log is not judged.
        append(log, fault)
    return fault


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("log", type=Path)
    parser.add_argument("kind")
    parser.add_argument("--outage", action="store_true")
    parser.add_argument("--make", required=True, help="a shell command that returns once the fault holds")
    parser.add_argument("--seconds", required=True, type=float, help="how long to wait between the two commands")
    parser.add_argument("--mend", required=True, help="a shell command that returns once the fault is gone")
    options = parser.parse_args()

    def make():
        subprocess.run(options.make, shell=True, check=True)
        return options.outage

    strike(
        options.log, options.kind, make, options.seconds, lambda: subprocess.run(options.mend, shell=True, check=True)
    )


if __name__ == "__main__":
    main()
