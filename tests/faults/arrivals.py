#!/usr/bin/env python3
"""Hands out the stream of arriving.yaml by the clock, and prints a line for each batch. It judges nothing.

    arrivals.py --data /data/claims --to /data/claims/live --seconds 200 > history/arrivals.jsonl

A batch is two of the days that `baton gen --streams` wrote. While it is awaited, one of its files is there and the
other is half written. This file needs only Python's standard library.
"""

import argparse
import json
import time
from pathlib import Path

BATCHES = 240
DAYS = 60


def hand_out(data, put, seconds):
    """Calls `put(path, content)` for each file, and yields each batch with the time before its `_SUCCESS`."""
    start = time.time()
    for batch in range(1, BATCHES + 1):
        days = (batch % DAYS, batch * 7 % (DAYS - 1))
        first, second = (Path(data, f"days/{day + 1}/part-00000.parquet").read_bytes() for day in days)
        put(f"{batch}/a.parquet", first)
        put(f"{batch}/b.parquet", second[: len(second) // 2])
        time.sleep(max(0, start + (batch - 1) * seconds / BATCHES - time.time()))
        put(f"{batch}/b.parquet", second)
        whole_at = time.time()
        put(f"{batch}/_SUCCESS", b"")
        yield {"batch": batch, "at": whole_at}


def into(folder):
    def put(path, content):
        Path(folder, path).parent.mkdir(parents=True, exist_ok=True)
        Path(folder, path).write_bytes(content)

    return put


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data", required=True, help="the claims data")
    parser.add_argument("--to", required=True, help="the stream's folder")
    parser.add_argument("--seconds", type=float, default=0, help="from the first batch to the last")
    options = parser.parse_args()
    for arrival in hand_out(options.data, into(options.to), options.seconds):
        print(json.dumps(arrival), flush=True)


if __name__ == "__main__":
    main()
