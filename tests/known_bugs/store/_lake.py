"""A run over a bucket whose reads of rows can be held."""

import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from faults.fleet import Fleet
from harness.slow_store import BUCKET, Read, Store

WORKFLOW = (
    "{inputs: {t: t/}, loop: {iterations: 1}, steps: {all: SELECT sum(x) AS x FROM t}, sinks: {all: {from: all}}}"
)
PATIENCE_S = 215


def main(workers: int, files: int, holds: Callable[[Read], bool]) -> None:
    """Exits with 1 if the run does not end."""
    with tempfile.TemporaryDirectory() as name:
        (table := (folder := Path(name)) / "lake/a/t").mkdir(parents=True)
        for number in range(files):
            rows = pa.table({"x": np.random.default_rng(number).integers(1 << 40, size=40_000)})
            pq.write_table(rows, table / f"{number}.parquet", use_dictionary=False, compression="none")
        (folder / "w.yaml").write_text(WORKFLOW)
        with Store(folder / "lake") as store:
            fleet = Fleet(folder / "fleet", workers, members=1, threads=1, BATON_SPLIT_BYTES="320KiB")
            for worker in fleet.workers:
                worker.variables = store.environment(worker.name)
            store.holds = lambda read: read.end - read.start > 100_000 and holds(read)
            with fleet:
                run, due = fleet.submit(folder / "w.yaml", f"s3://{BUCKET}/a"), time.time() + PATIENCE_S
                while (status := fleet.status(run))["phase"] != "finished" and time.time() < due:
                    time.sleep(2)
    print(status["phase"], "in epoch", status["epoch"], status["reason"])
    sys.exit(int(status["phase"] != "finished"))
