"""C10: `max` of a joined text, by claim, kills a worker instead of pausing the run.

What happens: claims are joined to 64 regions' terms of 20 kB each, and grouped by claim with `max(terms)`, which is
the usual way to carry a column through a GROUP BY. Each group gets its own copy of the text, but the aggregate
claims almost nothing, and the worker grows until it is killed. The same happens with a column of bytes, or with a
CASE of long constants.

The cause is in journal/bugs/C10-max-of-a-shared-text-in-many-groups-fills-a-worker.md.
"""

import hashlib

import pyarrow as pa
import pyarrow.parquet as pq
from _guard import check_contained

WORKFLOW = """
inputs: {claims: claims/, regions: regions/}
loop: {iterations: 1}
steps:
  by_claim: |
    SELECT c.claim_id, max(r.terms) AS terms FROM claims c JOIN regions r ON c.region = r.region
    WHERE c.claim_id < CLAIMS GROUP BY c.claim_id
  s: SELECT count(*) AS n, max(length(terms)) AS longest FROM by_claim
sinks:
  o: {from: s}
"""


def prepare(data):
    terms = [hashlib.shake_128(bytes([region])).hexdigest(10_000) for region in range(64)]
    (data / "regions").mkdir()
    pq.write_table(pa.table({"region": range(64), "terms": terms}), data / "regions/all.parquet")


control, large = (WORKFLOW.replace("CLAIMS", str(claims)) for claims in (1000, 1_000_000))
check_contained("`max` of a shared text", control, large, prepare, claims=1_000_000)
