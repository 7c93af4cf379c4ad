"""H12: a state table of 45 MiB takes a worker with a budget of 256 MiB to about twice that."""

import hashlib
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from scene import Fleet, main, submit, within

# The budget, and what a worker needs of its own.
MOST_MIB = 256 + 130
NOTES = """
inputs: {claims: claims.parquet}
loop: {iterations: 30, in_flight: 2, max_state_bytes: 100000000}
state: {notes: {start: 'SELECT id, note FROM claims', next: 'SELECT id + 1, note FROM notes'}}
"""


def peak_mib(worker):
    return int(Path(f"/proc/{worker.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def peak_of_a_run(folder, data):
    fleet = Fleet(folder, 3, members=1, threads=1)
    for worker in fleet.workers:
        worker.arguments += ["--memory", "256MiB"]
    with fleet:
        run = submit(fleet, NOTES, data)
        within(30, lambda: fleet.status(run)["phase"] in ("finished", "failed", "paused"))
        return max(map(peak_mib, fleet.workers))


def scene(folder):
    ids = range(900_000)
    notes = [hashlib.sha256(b"%d" % id).hexdigest()[:40] for id in ids]
    (data := folder / "data").mkdir()
    pq.write_table(pa.table({"id": ids, "note": notes}), data / "claims.parquet", row_group_size=50_000)
    for attempt in range(3):
        if (peak := peak_of_a_run(folder / str(attempt), data)) > MOST_MIB:
            return f"a peak of {peak} MiB"


main(scene)
