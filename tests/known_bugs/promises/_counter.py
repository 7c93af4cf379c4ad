"""A run that never ends and always has something to save, for the scripts that need no more than that."""

import contextlib
import sys
import tempfile
from pathlib import Path

from _fleet import INCONCLUSIVE, Fleet, isolate, wait_for

COUNTER = """
name: counter
loop: {iterations: 100000000}
state:
  clock: {start: SELECT 1 AS n, next: SELECT n + 1 FROM clock}
sinks:
  ticks: {from: clock}
"""


def inconclusive(what):
    print(f"inconclusive: {what}")
    sys.exit(INCONCLUSIVE)


def saves(fleet, run, seconds, at=None):
    """Whether the run saves a newer version within that time."""
    first = wait_for(lambda: fleet.status(run, at), seconds)
    return bool(
        first and wait_for(lambda: fleet.status(run, at).get("saved_version", 0) > first["saved_version"], seconds, 0.2)
    )


@contextlib.contextmanager
def counting(machines, each=1, *options, **settings):
    """Yields a fleet on which the run `counter` is saving versions."""
    isolate()
    with (
        tempfile.TemporaryDirectory(prefix="promises-") as scratch,
        Fleet(Path(scratch, "fleet"), machines, each, threads=1, **settings) as fleet,
    ):
        fleet.counter = Path(scratch, "counter.yaml")
        fleet.counter.write_text(COUNTER)
        fleet.submit(fleet.counter, "synthetic:claims=1000", "counter", *options)
        if not saves(fleet, "counter", 60):
            inconclusive("the run did not begin")
        yield fleet
