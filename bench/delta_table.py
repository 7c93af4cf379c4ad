"""Times a submission over a Delta table of many files: `python bench/delta_table.py FOLDER [FILES]`.

The files are hard links to one, in 2,000 partitions, with statistics for 12 columns. The log has 100 commits.
It is timed without a checkpoint, and then with one that `deltalake` has written.
"""

import datetime
import json
import os
import statistics
import subprocess
import sys
import time
import uuid
from pathlib import Path

import polars as pl
from deltalake import DeltaTable

BATON = os.environ.get("BATON", "target/release/baton")
COMMITS, DAYS, REPEATS = 100, 2000, 7
WORKFLOW = "inputs: {t: t/}\nloop: {iterations: 1}\nsteps: {s: SELECT sum(c0) AS total FROM t}\nsinks: {s: {from: s}}\n"


def write_table(table: Path, files: int) -> None:
    first_day = datetime.date(2020, 1, 1)
    rows = pl.DataFrame({f"c{n}": range(100) for n in range(12)}).with_columns(day=first_day)
    rows.write_delta(table, delta_write_options={"partition_by": ["day"]})
    actions = map(json.loads, (table / f"_delta_log/{0:020}.json").read_text().splitlines())
    model = next(action["add"] for action in actions if "add" in action)
    for commit in range(COMMITS):
        with (table / f"_delta_log/{commit + 1:020}.json").open("w") as log:
            for number in range(files * commit // COMMITS, files * (commit + 1) // COMMITS):
                day = str(first_day + datetime.timedelta(number * DAYS // files))
                path, original = f"day={day}/part-00000-{uuid.uuid4()}-c000.snappy.parquet", table / f"_{commit}"
                if not original.exists():
                    original.write_bytes((table / model["path"]).read_bytes())
                (table / path).parent.mkdir(exist_ok=True)
                (table / path).hardlink_to(original)
                print(json.dumps({"add": model | {"path": path, "partitionValues": {"day": day}}}), file=log)


def baton(*arguments: object, check: bool = True) -> float:
    """The seconds that the command takes."""
    began = time.monotonic()
    subprocess.run([BATON, *map(str, arguments)], check=check, capture_output=True)
    return time.monotonic() - began


def measure(folder: Path, name: str) -> None:
    workflow, cluster = (folder / "workflow.yaml", "--data", folder), ("--cluster", folder / "cluster/cluster.json")
    checks, submissions = [baton("check", *workflow) for _ in range(REPEATS)], []
    for number in range(REPEATS):
        submissions.append(baton("submit", *workflow, "--id", f"{name}-{number}", *cluster))
        # It may have finished already.
        baton("cancel", f"{name}-{number}", *cluster, check=False)
    for command, times in [("check", checks), ("submit", submissions)]:
        print(f"{name}, {command}: median {statistics.median(times):.2f} s ({min(times):.2f} to {max(times):.2f})")


def main(folder: Path, files: int = 100_000) -> None:
    write_table(folder / "t", files)
    (folder / "workflow.yaml").write_text(WORKFLOW)
    baton("up", "--dir", folder / "cluster", "--workers", 3)
    try:
        measure(folder, "commits")
        DeltaTable(folder / "t").create_checkpoint()
        measure(folder, "checkpoint")
    finally:
        baton("down", "--dir", folder / "cluster")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
