#!/usr/bin/env python3
"""How a wide run advances while one machine after another is restarted. A slow store is the limit, and not the cores.

bench/churn.py --every 10
bench/churn.py --every 2 --signal TERM
"""

import argparse
import itertools
import os
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from takeover import call

# isort: split
import polars as pl

from faults.fleet import Fleet
from harness.data import write_data
from harness.s3 import S3, Proxy

SALES, FILES_EACH = 600_000, 32
TABLES = {
    "sales/": f"SELECT i AS id, i * 7 % 500 AS shop FROM range({SALES}) t(i)",
    "shops.parquet": "SELECT i AS shop, i % 7 AS region FROM range(500) t(i)",
}
WORKFLOW = """
inputs: {sales: sales/, shops: shops.parquet}
loop: {iterations: 1000000}
steps:
  total: >
    SELECT region, CAST(sum(id) AS BIGINT) AS ids, sum(ln(id + $iteration)) AS logs
    FROM sales JOIN shops USING (shop) GROUP BY region
sinks:
  total: {from: total, order_by: [region]}
"""


def restart_in_turn(fleet: Fleet, options: argparse.Namespace) -> None:
    """The first machine stays, to be asked."""
    time.sleep(options.every)
    for machine in sorted({node.machine for node in fleet.workers})[1:]:
        due, nodes = time.monotonic() + options.every, [node for node in fleet.workers if node.machine == machine]
        for node in nodes:
            os.kill(node.process.pid, signal.Signals[f"SIG{options.signal}"])
        for node in nodes:
            node.process.wait()
            node.process = None
        for node in nodes:
            node.start()
        time.sleep(max(1, due - time.monotonic()))


def play(fleet: Fleet, proxy: Proxy, data: str, options: argparse.Namespace) -> None:
    asked = fleet.workers[0]
    call(asked, "", {"id": "wide", "owner": "wide", "workflow": WORKFLOW, "data": data, "workers": len(fleet.workers)})
    proxy.latency_s, saves, saved = options.share_seconds / FILES_EACH, [time.monotonic()], 0
    if options.warm:
        fleet.wait_for_version("wide", 1)
        saves = [time.monotonic()]
    with ThreadPoolExecutor(1) as pool:
        restarts = pool.submit(restart_in_turn, fleet, options)
        while not restarts.done():
            if (now := call(asked, "/wide")["saved_version"]) > saved:
                saved, saves = now, [*saves, time.monotonic()]
            time.sleep(0.05)
        restarts.result()
    ended = time.monotonic()
    status = fleet.wait_for_version("wide", call(asked, "/wide")["saved_version"] + 1)
    gaps = [later - earlier for earlier, later in itertools.pairwise([*saves, time.monotonic()])]
    print(f"the restarts took {ended - saves[0]:.0f} s and {status['epoch']} epochs; seconds without a save:", end=" ")
    print(*(f"{gap:.1f}" for gap in gaps if gap > 0.5))
    fleet.command("cancel", "wide")
    fleet.command("results", "wide", "--out", fleet.folder / "got", check=False)
    totals = pl.read_parquet(fleet.folder / "got/sinks/total/*.parquet").group_by("_version").sum()["ids"]
    assert set(totals) == {SALES * (SALES - 1) // 2}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--every", type=float, default=10, help="seconds from one restart to the next, at least")
    parser.add_argument("--signal", choices=["KILL", "TERM"], default="KILL")
    parser.add_argument("--warm", action="store_true", help="the restarts begin once the run has saved")
    parser.add_argument("--machines", type=int, default=16, help="of two workers each")
    parser.add_argument("--share-seconds", type=float, default=12, help="for a worker to read its share")
    parser.add_argument("--folder", type=Path, help="keeps the logs here")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, S3() as s3, Proxy(s3) as proxy:
        write_data(Path(scratch, "data"), TABLES, files=FILES_EACH * 2 * options.machines)
        s3.upload(Path(scratch, "data"), bucket := s3.new_bucket(), "data")
        variables = {"BATON_SPLIT_BYTES": "1KiB", "BATON_S3_WINDOW": "1MiB", "BATON_CACHE_DISK": "0"}
        variables |= proxy.environment | {"BATON_REPLAN": "never"}
        folder, machines = options.folder or scratch, options.machines
        with Fleet(folder, 2 * machines, machines=machines, members=1, threads=1, **variables) as fleet:
            play(fleet, proxy, f"s3://{bucket}/data", options)


if __name__ == "__main__":
    main()
