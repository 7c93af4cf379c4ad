"""What the scripts of this folder share. It makes the tests' harness importable, so they take that from here."""

import io
import shutil
import sys
import tempfile
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from faults.fleet import Fleet, kill, start
from harness.s3 import S3, Proxy

__all__ = ["S3", "Fleet", "Proxy"]

SUMS = """
inputs: {claims: claims/}
loop: {iterations: %d}
state: {rate: {start: SELECT 1 AS r}}
steps: {total: 'SELECT sum(cents %% ($iteration + r + 7)) AS cents FROM claims, rate'}
sinks: {total: {from: total}}
"""
PAIRS = """
inputs: {numbers: numbers.csv}
loop: {iterations: 1000}
state: {rate: {start: SELECT CAST(1 AS BIGINT) AS r, next: SELECT n % 7 + 1 FROM pairs}}
steps:
  moved: SELECT n + $iteration + r AS n FROM numbers, rate
  pairs: SELECT count(*) AS n FROM moved a, moved b WHERE (a.n * b.n) % (a.n + b.n) = 0
sinks: {pairs: {from: pairs}}
"""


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


def saved(fleet, run):
    return fleet.status(run)["saved_version"] or 0


def claims(cents):
    pq.write_table(pa.table({"cents": cents}), file := io.BytesIO())
    return file.getvalue()


def restart_cold(fleet):
    kill(fleet.workers)
    for worker in fleet.workers:
        shutil.rmtree(worker.dir / "cache", ignore_errors=True)
    start(fleet.workers)
    fleet.wait_until_ready()


def slow_run(fleet, seconds):
    """Starts a loop whose iteration takes at least so long on this machine. Gives it, and that time."""
    rows = 20_000
    while True:
        (data := fleet.folder / f"numbers-{rows}").mkdir()
        (data / "numbers.csv").write_text("n\n" + "".join(f"{n}\n" for n in range(rows)))
        run, began = submit(fleet, PAIRS, data), time.monotonic()
        fleet.wait_for_version(run, 1)
        if (took := time.monotonic() - began) >= seconds:
            return run, took
        fleet.command("cancel", run)
        rows = int(rows * min(3, (1.3 * seconds / took) ** 0.5))
