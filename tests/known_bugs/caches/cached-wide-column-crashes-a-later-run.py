"""C3: A workflow that finishes on a fresh cluster crashes and is paused on one that has cached one of its columns.

What happens. 32,000 claims each have a scan of 70 kB, in row groups of 400. A query over `scan` and `claim_id`
finishes on a fresh cluster. If another analyst's query has read `scan` alone before, the same query is paused with
"the work on its rows crashed", and so it is after `baton resume`, for as long as the column stays in the cache.
With somewhat smaller values there is no panic, but the worker makes a second copy of the whole column, outside its
memory budget.

The cause is in journal/bugs/C3-cached-wide-column-crashes-a-later-run.md.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from _common import Cluster, broken, held, inconclusive, main

CLAIMS, GROUP_ROWS, SCAN_BYTES = 32_000, 400, 70_000
WORKFLOW = """
inputs: {claims: claims.parquet}
loop: {iterations: 1}
steps: {totals: "SELECT COLUMNS FROM claims"}
sinks: {totals: {from: totals}}
"""
SCANS, BOTH = "count(scan) AS scans", "count(scan) AS scans, max(claim_id) AS newest"


def outcome(cluster, data, columns):
    run = cluster.submit(WORKFLOW.replace("COLUMNS", columns), data)
    status = cluster.wait(run, 70, lambda status: status["phase"] in ("finished", "failed", "paused"))
    return cluster.rows(run, "totals"), f"{status['phase']}: {status['reason']}"


def check(folder):
    data = folder / "data"
    data.mkdir()
    scans = pa.array([row.to_bytes(4, "big") + bytes(SCAN_BYTES) for row in range(GROUP_ROWS)])
    schema = pa.schema([("claim_id", pa.int64()), ("scan", pa.binary())])
    options = {"compression": "zstd", "use_dictionary": False, "write_statistics": False}
    with pq.ParquetWriter(data / "claims.parquet", schema, **options) as writer:
        for first in range(0, CLAIMS, GROUP_ROWS):
            writer.write_table(pa.table({"claim_id": range(first, first + GROUP_ROWS), "scan": scans}))
    right = [(1, CLAIMS, CLAIMS - 1)]

    with Cluster(folder / "fresh", 2, memory="5GiB") as cluster:
        found, status = outcome(cluster, data, BOTH)
    if found != right:
        inconclusive(f"on a fresh cluster the run is {status}")
    with Cluster(folder / "used", 2, memory="5GiB") as cluster:
        found, status = outcome(cluster, data, SCANS)
        if found != [(1, CLAIMS)]:
            inconclusive(f"the earlier run is {status}")
        found, status = outcome(cluster, data, BOTH)
    if found != right:
        broken(f"the run finishes on a fresh cluster, but after another has read one of its columns it is {status}")
    held("the run gives the same rows on a fresh cluster and on a used one")


main(check)
