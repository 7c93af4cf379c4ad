"""H31: The optimizer rewrites a small workflow into one that no cluster has room for.

What happens. Two tables of 200,000 rows have the provider 0, for "unknown", in half of their rows. The workflow
first joins the claims with 20 watched providers of its state, none of which is 0, and then with the payments. As
written that is 20 rows, and with `BATON_DISABLED_RULES=all` the run takes 0.2 s. With the default settings the two
large tables are joined before the loop, which gives ten billion rows, and the run pauses with `too little room`.

The cause is in journal/bugs/H31-hoisted-join-pauses-a-small-run.md.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from _common import Cluster, broken, held, inconclusive, main, write

WORKFLOW = """
inputs: {claims: claims.parquet, payments: payments.parquet}
loop: {iterations: 20}
state:
  watched:
    start: SELECT 2 * value + 1 AS provider FROM range(20)
    next: SELECT provider + 2 AS provider FROM watched
steps:
  totals: |
    SELECT count(*) AS n, sum(c.cents + p.paid) AS cents
    FROM claims c JOIN watched w ON w.provider = c.provider JOIN payments p ON p.provider = c.provider
sinks: {totals: {from: totals}}
"""


def check(folder):
    ids = np.arange(200_000)
    providers = np.where(ids % 2 == 0, 0, ids)
    pq.write_table(pa.table({"id": ids, "provider": providers, "cents": ids % 1000}), folder / "claims.parquet")
    pq.write_table(pa.table({"provider": providers, "paid": ids % 777}), folder / "payments.parquet")
    workflow = write(folder / "watch.yaml", WORKFLOW)
    with Cluster(folder / "control", 2, "--memory", "1GiB", BATON_DISABLED_RULES="all") as cluster:
        run = cluster.submit(workflow, folder)
        if cluster.settle(run)["phase"] != "finished":
            inconclusive("the workflow does not finish as it is written")
        want = cluster.rows(run, "totals")
    with Cluster(folder / "cluster", 2, "--memory", "1GiB") as cluster:
        run = cluster.submit(workflow, folder)
        status = cluster.wait(run, lambda it: it["phase"] == "finished", 30)
        if status["phase"] != "finished":
            broken(
                f"without the optimizer's rules the run finishes; with them it is {status['phase']}: {status['reason']}"
            )
        if cluster.rows(run, "totals") != want:
            broken("the two plans give other rows")
    held("the run finishes with and without the optimizer's rules, with the same rows")


main(check)
