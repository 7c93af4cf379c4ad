#!/usr/bin/env python3
"""Times how long a large sink takes to be saved, and then to be in a Delta table, and checks what has arrived."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deltalake import DeltaTable

ROWS = "SELECT id, sqrt(id) AS score, 'region ' || id % 8 AS region FROM ids"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baton", default="target/release/baton")
    parser.add_argument("--rows", type=int, default=100_000_000)
    parser.add_argument("--workers", default="4")
    parser.add_argument("--threads", default="2")
    parser.add_argument("--partition-by", nargs="*", default=[])
    parser.add_argument("--only-save", action="store_true", help="for a release without Delta sinks")
    args = parser.parse_args()

    def baton(*words: str | Path) -> str:
        return subprocess.run([args.baton, *words], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    with tempfile.TemporaryDirectory() as scratch:
        folder, workflow, table = (Path(scratch, name) for name in ("cluster", "workflow.yaml", "table"))
        sink = {} if args.only_save else {"delta": {"path": str(table), "partition_by": args.partition_by}}
        parts = {"steps": {"rows": ROWS}, "sinks": {"out": {"from": "rows"} | sink}}
        workflow.write_text(json.dumps(parts | {"inputs": {"ids": "ids.parquet"}, "loop": {"iterations": 1}}))
        ids = pa.table({"id": np.arange(args.rows)})
        pq.write_table(ids, Path(scratch, "ids.parquet"), use_dictionary=False, column_encoding="DELTA_BINARY_PACKED")
        baton("up", "--dir", folder, "--workers", args.workers, "--threads", args.threads, "--memory", "4GiB")
        try:
            cluster = "--cluster", str(folder / "cluster.json")
            run = baton("submit", workflow, "--data", scratch, "--workers", args.workers, *cluster)
            baton("status", run, "--follow", *cluster)
            delivered_s, status = time.time(), json.loads(baton("status", run, "--json", *cluster))
        finally:
            baton("down", "--dir", folder)
        saved_s = status["ended_at_ms"] / 1000
        print(f"saved in {saved_s - status['began_at_ms'] / 1000:.1f} s")
        if not args.only_save:
            files = [file.stat().st_size for file in table.glob("*.parquet")]
            print(f"delivered in {delivered_s - saved_s:.1f} s more: {len(files)} files, {sum(files) >> 20} MiB")
            batches = DeltaTable(table).to_pyarrow_dataset().to_batches(columns=["id"])
            assert sum(pc.sum(batch["id"]).as_py() or 0 for batch in batches) == args.rows * (args.rows - 1) // 2


if __name__ == "__main__":
    main()
