"""C19: One `why` over a finished run's wide rows kills the worker that is asked.

What happens: a sink has 1,000 rows with a document of 1.5 MB each, and one key. The run finishes within the budget.
Then any reader's `why` for that key takes the worker to over 2 GiB. No run is at work, so the crash is held against
none, and the request can be repeated at each worker.

The cause is in journal/bugs/C19-one-why-request-fills-a-worker.md.
"""

import http.client

from _guard import Guarded, leave

from harness.secured import request

WORKFLOW = """
inputs: {claims: claims/}
loop: {iterations: 1}
steps:
  s: SELECT 1 AS case_id, claim_id, repeat('x', 1500000) AS document FROM claims WHERE claim_id < 1000
sinks:
  o: {from: s}
"""

with Guarded(claims=2000) as guard:
    if (outcome := guard.outcome("wide", WORKFLOW))[0] != "finished":
        leave(2, f"INCONCLUSIVE: the run is {outcome}")
    address = guard.cluster.nodes("worker")[0]["address"]
    if (status := request(address, "GET", "/v1/runs/wide/sinks/o/why?key=claim_id=5").status) != 200:
        leave(2, f"INCONCLUSIVE: the control, a key of one row, is answered with {status}")
    before = guard.peak_mib
    try:
        status = request(address, "GET", "/v1/runs/wide/sinks/o/why?key=case_id=1").status
    except (OSError, http.client.HTTPException) as error:
        status = error
    if guard.dead():
        leave(
            1,
            f"BUG: one `why` took a worker with --memory 512MiB from at most {before} MiB to {guard.peak_mib}, "
            "where it was killed",
        )
    leave(0, f"OK: the answer is {status}, and the peak was {guard.peak_mib} MiB")
