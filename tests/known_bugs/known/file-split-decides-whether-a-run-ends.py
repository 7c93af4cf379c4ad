"""H32: The same rows finish from 16 files and pause for good from one, with a reason that asks for memory which does
not help.

What happens. 64,000 rows each get a text of about 2.5 kB, which is 160 MB in all, and the step takes the greatest.
The workers have 4 GiB each. From 16 files the run finishes. From one file it pauses with "its expressions give over
64 MiB for one batch of rows". That limit is a constant, so neither more memory nor `baton resume` ever helps.

The cause is in journal/bugs/H32-file-split-decides-whether-a-run-ends.md.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from _common import Cluster, broken, held, inconclusive, main, write

WORKFLOW = """
inputs: {{claims: {}}}
loop: {{iterations: 1}}
steps:
  last: SELECT length(max(repeat(notes, 12))) AS letters FROM claims
sinks: {{last: {{from: last}}}}
"""


def check(folder):
    table = pa.table({"notes": [f"note {row} " + "x" * 200 for row in range(64_000)]})
    pq.write_table(table, folder / "one.parquet")
    (folder / "many").mkdir()
    for part in range(16):
        pq.write_table(table.slice(part * 4000, 4000), folder / f"many/{part}.parquet")
    with Cluster(folder / "cluster", 2, "--memory", "4GiB") as cluster:
        many, one = (
            cluster.submit(write(folder / "last.yaml", WORKFLOW.format(path)), folder)
            for path in ("many/", "one.parquet")
        )
        if (status := cluster.settle(many))["phase"] != "finished":
            inconclusive(f"from 16 files the run is {status['phase']}: {status['reason']}")
        if (status := cluster.settle(one))["phase"] == "paused":
            cluster.command("resume", one)
            status = cluster.wait(one, lambda it: it["phase"] == "finished", 10)
        if status["phase"] != "finished":
            broken(
                f"from 16 files the run finishes; from one it is {status['phase']}, also after a resume: "
                f"{status['reason']}"
            )
        if cluster.rows(one, "last") != cluster.rows(many, "last"):
            broken("the two runs have other rows")
    held("the run finishes with the same rows from one file and from 16")


main(check)
