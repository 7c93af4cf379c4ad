"""O3: Each run over a large input keeps 4 MB in etcd until it is deleted, so one run for each analyst outgrows the
catalog's disk.

What happens. An input of 32 GiB or more has about half a million digests, which are 4 MB. (Here the input is 512
hard links to one file, of which the workflow reads one small column.) Every submission puts its own copy of them
into the catalog, also if the files are the very same, and it stays after the run has ended. After about one run for
each of 120 analysts, an etcd member's folder has passed 1 GB, and no member has even restarted yet, which keeps a
second copy in `etcd.old`. By arithmetic, and not tried: some 2,000 such runs reach etcd's quota of 8 GiB.
Compacting then frees nothing, and `baton delete` is refused, as it has to write a tombstone.

The cause is in journal/bugs/O3-every-run-keeps-megabytes-in-etcd.md.
"""

import os
import subprocess

import pyarrow
import pyarrow.parquet
from _fleet import BUG, HELD, Fleet, NotReached, main

WORKFLOW = """
loop: {iterations: 1}
inputs: {claims: claims/}
steps: {total: SELECT count(id) AS n FROM claims}
sinks: {out: {from: total}}
"""
ALLOWED_BYTES, MOST_RUNS = 1 << 30, 240


def check(folder):
    claims = folder / "data/claims"
    claims.mkdir(parents=True)
    table = pyarrow.table({"id": range(1020), "scan": [os.urandom(1 << 16) for _ in range(1020)]})
    pyarrow.parquet.write_table(
        table, claims / "0.parquet", compression="none", use_dictionary=False, write_statistics=False
    )
    for number in range(1, 512):
        os.link(claims / "0.parquet", claims / f"{number}.parquet")

    with Fleet(folder, 2, etcd=1) as fleet:
        for runs in range(1, MOST_RUNS + 1):
            fleet.submit(f"r{runs}", WORKFLOW, claims.parent, timeout=120)
            fleet.wait_for(f"r{runs}", "to finish", lambda it: it.get("phase") == "finished")
            size = int(subprocess.run(["du", "-sB1", folder / "c0"], capture_output=True, text=True).stdout.split()[0])
            if runs == 1 and size > ALLOWED_BYTES:
                raise NotReached("the control failed")
            if runs == 1 or runs % 40 == 0:
                print(f"after {runs} runs the member has {size >> 20} MiB")
            if size > ALLOWED_BYTES:
                database = (folder / "c0/etcd/member/snap/db").stat().st_size
                return (
                    BUG,
                    f"after {runs} runs over one input the member has {size >> 20} MiB; "
                    f"its database has {database >> 20} MiB",
                )
    return HELD, f"after {MOST_RUNS} runs the member has {size >> 20} MiB"


main(check)
