#!/usr/bin/env python3
"""What a run with `retain` costs as it ages: memory, disk, an iteration, and the recovery from its coordinator's death.

It prints a line for each tenth of the versions, and checks all rows that are left at the end.
"""

import argparse
import contextlib
import os
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from harness import Cluster

WINDOW = 100
WORKFLOW = """
inputs:
  rates: {{path: rates.csv, columns: {{rate: BIGINT}}, refresh: {refresh}}}
loop: {{iterations: endless, in_flight: 8}}
retain: {{versions: {retained}}}
carry:
  recent:
    key: [day]
    start: SELECT 0 AS day, 0 AS cents
    update: SELECT $iteration, $iteration * rate FROM rates
    delete: SELECT $iteration - {window}
steps:
  total: SELECT sum(cents) AS cents FROM recent
sinks:
  total: {{from: total}}
"""


def write_rates(folder: Path) -> None:
    """The same rate, in a file that no cache knows."""
    (folder / "new").write_text(f"rate,written\n3,{time.time_ns()}\n")
    (folder / "new").rename(folder / "rates.csv")


def processes(cluster: Any) -> list[Path]:
    return [Path("/proc", str(node["pid"])) for node in cluster.nodes()]


def processor_seconds(cluster: Any) -> float:
    fields = [(process / "stat").read_text().rpartition(")")[2].split() for process in processes(cluster)]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def memory_mib(cluster: Any) -> list[int]:
    lines = [line for process in processes(cluster) for line in (process / "status").read_text().splitlines()]
    return [int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon")]


def file_sizes(cluster: Any) -> list[int]:
    sizes = []
    for node in cluster.nodes():
        for folder, _, names in os.walk(node["dir"]):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    sizes.append(Path(folder, name).stat().st_size)
    return sizes


def recovery_seconds(cluster: Any, run: str) -> float:
    """From the coordinator's death until another has saved a version."""
    before = cluster.wait_for_status(run, "a coordinator", lambda it: it["coordinator"])
    began = time.monotonic()
    os.kill(next(node["pid"] for node in cluster.nodes() if node["name"] == before["coordinator"]), signal.SIGKILL)
    after = cluster.wait_for_status(
        run, "a takeover", lambda it: it["coordinator"] not in (None, before["coordinator"])
    )
    cluster.wait_for_version(run, after["saved_version"] + 1)
    seconds = time.monotonic() - began
    cluster.up()
    return seconds


def check_rows(cluster: Any, run: str, retained: int) -> None:
    cluster.command("cancel", run)
    status = cluster.status(run)
    versions = range(status["oldest_version"], status["saved_version"] + 1)
    rows = cluster.command("table", run, "sinks/total", "--format", "csv").stdout.splitlines()[1:]
    assert len(versions) >= retained and rows == [f"{it},{3 * sum(range(max(0, it - WINDOW), it))}" for it in versions]
    print(f"the versions {versions[0]} to {versions[-1]} are left, and are right")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, default=1_000_000)
    parser.add_argument("--retained", type=int, default=50_000)
    parser.add_argument("--refresh", type=int, default=600)
    parser.add_argument("--kills", type=int, nargs="*", default=[1, 10], help="after which tenths")
    given = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="baton-endless-") as name,
        Cluster(Path(name, "c"), 3, threads=1) as cluster,
    ):
        write_rates(Path(name))
        Path(name, "w.yaml").write_text(WORKFLOW.format(**vars(given), window=WINDOW))
        run = cluster.submit(Path(name, "w.yaml"), name)
        for tenth in range(1, 11):
            first, began, used = cluster.status(run)["saved_version"], time.monotonic(), processor_seconds(cluster)
            disk = (0, 0)
            while (saved := cluster.status(run)["saved_version"]) <= max(first, given.versions * tenth // 10):
                write_rates(Path(name))
                sizes = file_sizes(cluster)
                disk = max(disk, (sum(sizes), len(sizes)))
                time.sleep(2)
            wall, used = time.monotonic() - began, processor_seconds(cluster) - used
            line = f"{saved:>8}: {1e3 * wall / (saved - first):.2f} ms, {1e3 * used / (saved - first):.2f} ms of CPU; "
            line += f"memory {memory_mib(cluster)} MiB; disk at most {disk[0] / 2**20:.1f} MiB in {disk[1]} files"
            if tenth in given.kills:
                line += f"; recoveries {[round(recovery_seconds(cluster, run), 2) for _ in range(3)]} s"
            print(line, flush=True)
        check_rows(cluster, run, given.retained)


if __name__ == "__main__":
    main()
