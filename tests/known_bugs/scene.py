"""What the scripts of this folder share. It makes the tests' harness importable, so they take that from here."""

import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults.fleet import Fleet

__all__ = ["Fleet"]


def main(scene):
    """`scene(folder)` gives what went wrong, if anything did. It raises if its situation did not come about."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        complaint = scene(Path(folder).resolve())
    print(complaint or "the promise held")
    sys.exit(1 if complaint else 0)


def within(seconds, holds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def submit(fleet, workflow, data):
    (file := fleet.folder / "workflow.yaml").write_text(workflow)
    return fleet.submit(file, data)
