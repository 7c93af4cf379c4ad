"""C18: A submission of 3 kB that names one folder 256 times kills the worker that takes it.

What happens: a folder has 8,000 Parquet files, which is few for terabytes of claims. A workflow names it as each of
its 256 inputs, and reads one. The worker lists and pins the folder 256 times, holds all those lists, and encodes
them as one submission, until it is killed. The run was never accepted, so the crash is held against none.

The cause is in journal/bugs/C18-many-inputs-over-one-folder-fill-a-worker.md.
"""

import os
import time

import pyarrow as pa
import pyarrow.parquet as pq
from _guard import Guarded, leave


def workflow(inputs):
    named = "".join(f"  i{n}: parts/\n" for n in range(inputs))
    return (
        f"inputs:\n{named}loop: {{iterations: 1}}\nsteps:\n  s: SELECT count(*) AS n FROM i0\nsinks:\n  o: "
        f"{{from: s}}\n"
    )


with Guarded() as guard:
    (parts := guard.data / "parts").mkdir()
    pq.write_table(pa.table({"a": [1]}), parts / "first.parquet")
    for n in range(1, 8000):
        os.link(parts / "first.parquet", parts / f"{'part-' * 46}{n}.parquet")
    if (control := guard.outcome("control", workflow(1)))[0] != "finished":
        leave(2, f"INCONCLUSIVE: the control is {control}")
    deadline = time.monotonic() + 140
    phase, reason = guard.outcome("large", workflow(256), seconds=120)
    # A client that has given up does not end the work.
    while phase != "finished" and not guard.dead() and time.monotonic() < deadline:
        before = guard.processor_seconds()
        time.sleep(2)
        if guard.processor_seconds() - before < 0.2:
            break
    if guard.dead():
        leave(1, f"BUG: the submission killed a worker with --memory 512MiB: it came to {guard.peak_mib} MiB")
    leave(0, f"OK: the submission is {phase} ({reason[:200]}), and the peak was {guard.peak_mib} MiB")
