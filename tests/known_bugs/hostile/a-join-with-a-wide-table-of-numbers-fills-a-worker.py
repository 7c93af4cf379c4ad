"""C15: Joining claims to a small table of thousands of numeric columns kills a worker with the first batch.

What happens: a table of 64 rows has 5,000 decimal features, and takes 2 MB. `SELECT c.claim_id, f.*` over the join
goes to a sink. One batch of 32,768 rows is 2.6 GB once it is copied, and it is copied before anything is claimed.
With 3,000 doubles the worker comes to 860 MiB, and with 9,000 to 2.4 GiB, before the run is paused.

The cause is in journal/bugs/C15-a-join-with-a-wide-table-of-numbers-fills-a-worker.md.
"""

from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
from _guard import check_contained

COLUMNS = 5000
WORKFLOW = """
inputs: {claims: claims/, features: features/}
loop: {iterations: 1}
steps:
  s: SELECT c.claim_id, f.* FROM claims c JOIN features f ON c.region = f.region WHERE c.claim_id < CLAIMS
sinks:
  o: {from: s}
"""


def prepare(data):
    def column(n):
        return pa.array([Decimal(1000 + n + region) for region in range(64)], pa.decimal128(38, 18))

    (data / "features").mkdir()
    table = pa.table({"region": range(64)} | {f"f{n}": column(n) for n in range(COLUMNS)})
    pq.write_table(table, data / "features/all.parquet")


control, large = (WORKFLOW.replace("CLAIMS", str(claims)) for claims in (50, 200_000))
check_contained(f"a join with {COLUMNS} decimal columns", control, large, prepare, claims=200_000)
