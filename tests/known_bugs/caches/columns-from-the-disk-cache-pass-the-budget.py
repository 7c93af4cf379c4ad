"""C7: A query that stays within the memory budget on a fresh cluster takes several times the budget once its columns
are on disk.

What happens. A file has 4 million claims and 48 columns of rates that seldom change, so it is small and is one
split. Eight runs each sum six of the columns, and the worker writes those to its disk. A ninth run sums all of
them. On a fresh cluster that run reads batch by batch, within `--memory 512MiB`. On the used one the worker's peak
is over three times the budget. Under a real limit it would be killed, and again after its restart, as the files are
still there.

The cause is in journal/bugs/C7-columns-from-the-disk-cache-pass-the-budget.md.
"""

import json
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from _common import Cluster, broken, held, inconclusive, main, rows

BUDGET_MIB, GROUPS, GROUP_ROWS, COLUMNS, AT_ONCE = 512, 20, 200_000, 48, 6
WORKFLOW = """
inputs: {claims: claims.parquet}
loop: {iterations: 1}
steps: {totals: "SELECT SUMS FROM claims"}
sinks: {totals: {from: totals}}
"""


def add_up(cluster, data, columns):
    sums = ", ".join(f"sum(rate_{column}) AS total_{column}" for column in columns)
    done = cluster.run(WORKFLOW.replace("SUMS", sums), data, "--workers", 2, timeout=60)
    if rows(done.out, "totals") != [(1, *((column + 0.5) * GROUPS * GROUP_ROWS for column in columns))]:
        inconclusive(f"a run has not given the right sums: {done.output[-300:]}")


def peak_mib(cluster):
    workers = [node for node in json.loads(cluster.address.read_text())["nodes"] if node["role"] == "worker"]
    lines = [line for node in workers for line in Path(f"/proc/{node['pid']}/status").read_text().splitlines()]
    return max(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


def await_cache_files(cluster):
    """Until the idle workers have stopped writing."""
    before, sizes = None, []
    while sizes != before:
        time.sleep(1.5)
        before, sizes = sizes, sorted(map(str, cluster.folder.glob("*/cache/**/*")))


def check(folder):
    data = folder / "data"
    data.mkdir()
    rates = np.repeat([0.25, 0.75], GROUP_ROWS // 2)
    group = pa.table({f"rate_{column}": rates + column for column in range(COLUMNS)})
    with pq.ParquetWriter(data / "claims.parquet", group.schema) as writer:
        for _ in range(GROUPS):
            writer.write_table(group)
    most = BUDGET_MIB * 5 // 4

    with Cluster(folder / "fresh", 2, memory=f"{BUDGET_MIB}MiB") as cluster:
        add_up(cluster, data, range(COLUMNS))
        fresh = peak_mib(cluster)
    with Cluster(folder / "used", 2, memory=f"{BUDGET_MIB}MiB") as cluster:
        for first in range(0, COLUMNS, AT_ONCE):
            add_up(cluster, data, range(first, first + AT_ONCE))
            await_cache_files(cluster)
        if max(fresh, peak_mib(cluster)) > most:
            inconclusive(f"the budget is passed without the disk cache: {fresh} and {peak_mib(cluster)} MiB")
        add_up(cluster, data, range(COLUMNS))
        used = peak_mib(cluster)
    if used > most:
        broken(
            f"with a budget of {BUDGET_MIB} MiB the run's peak is {fresh} MiB on a fresh cluster, "
            f"and {used} MiB on a used one"
        )
    held(f"the run's peak is {fresh} MiB on a fresh cluster, and {used} MiB on a used one")


main(check)
