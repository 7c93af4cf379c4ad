"""H22: Thirty reads of a finished run's `tables` keep every thread of a worker for a minute, with no run to cancel.

What happens: a workflow of 10 kB takes about 4 s to compile, which is well within the dry run's limit, and its run
finishes. Each `GET /v1/runs/ID/tables`, and each `why`, compiles it again in the worker. After 30 such requests to
each worker, whose clients hang up, the run is deleted. Another analyst's tiny run is then not even accepted for
over a minute. One token may have 512 requests in progress at each worker.

The cause is in journal/bugs/H22-reading-a-runs-tables-stops-the-workers.md.
"""

import socket
import time

from _guard import INNOCENT, Guarded, leave

CHAIN = "".join(f"  s{n}: SELECT k{'-1' * 990} AS k FROM s{n - 1}\n" for n in range(1, 6))
WORKFLOW = (
    "inputs: {claims: claims/}\nloop: {iterations: 1}\nsteps:\n  s0: SELECT claim_id AS k FROM claims\n"
    f"{CHAIN}  s: SELECT sum(k) AS n FROM s5\nsinks:\n  o: {{from: s}}\n"
)

with Guarded(claims=1000) as guard:
    for run, text in ("slow", WORKFLOW), ("innocent-before", INNOCENT):
        if (outcome := guard.outcome(run, text))[0] != "finished":
            leave(2, f"INCONCLUSIVE: {run} is {outcome}")
    for node in guard.cluster.nodes("worker"):
        host, port = node["address"].split(":")
        for _ in range(30):
            with socket.create_connection((host, int(port))) as connection:
                connection.sendall(b"GET /v1/runs/slow/tables HTTP/1.1\r\nHost: localhost\r\n\r\n")
                time.sleep(0.02)
    guard.cluster.command("delete", "slow")
    began = time.monotonic()
    phase, reason = guard.outcome("innocent-after", INNOCENT.replace("totals", "sums"), seconds=30)
    seconds = time.monotonic() - began
    if phase != "finished":
        leave(1, f"BUG: {seconds:.0f} s after the slow run was deleted, a tiny run has not finished: {phase}: {reason}")
    leave(0, f"OK: the tiny run finished in {seconds:.1f} s")
