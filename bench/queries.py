#!/usr/bin/env python3
"""Queries on a standing cluster: small ones, first rows, and many rows into Python, beside DuckDB."""

import argparse
import http.client
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import duckdb

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "python"))
import baton  # noqa: E402

# `{n}` differs each time, so that no plan and no result is found again.
SMALL = {
    "no table": "SELECT {n} + 1",
    "a small table, again": "SELECT region, count(*) FROM 'small/claims/' GROUP BY ALL",
    "a small table": "SELECT region, count(*) FROM 'small/claims/' WHERE claim_id <> {n} GROUP BY ALL",
    "DESCRIBE": "DESCRIBE SELECT *, {n} FROM 'large/claims/'",
    "the first five rows": "SELECT *, {n} FROM 'large/claims/' LIMIT 5",
}
LARGE = {
    "all columns": "SELECT * FROM {claims}",
    "four columns": "SELECT claim_id, day, amount_cents, claim_type FROM {claims}",
    "four columns, in order": "SELECT claim_id, day, amount_cents, claim_type FROM {claims} ORDER BY amount_cents DESC",
}


def seconds(work: Callable[..., object], *arguments: object) -> float:
    began = time.perf_counter()
    _kept = work(*arguments)
    return time.perf_counter() - began


def small_queries(cluster: baton.Cluster, address: str, data: Path, repeats: int) -> None:
    connection = http.client.HTTPConnection(address)

    def by_http(query: str) -> None:
        body = json.dumps({"sql": query, "data": str(data)})
        connection.request("POST", "/v1/queries", body, {"Content-Type": "application/json"})
        answer = connection.getresponse()
        assert answer.read()
        assert answer.status == 200

    def by_command(query: str) -> None:
        subprocess.run(["baton", "sql", query, "--data", data, "--cluster", address], check=True, capture_output=True)

    ways = {"HTTP": by_http, "command": by_command, "Python": lambda query: cluster.sql(query, data)}
    numbers = iter(range(1000, sys.maxsize))
    print(f"{'median (worst), in ms':26}" + "".join(f"{way:>16}" for way in ways))
    for name, query in SMALL.items():
        times = [[seconds(ask, query.format(n=next(numbers))) * 1e3 for _ in range(repeats)] for ask in ways.values()]
        print(f"{name:26}" + "".join(f"{statistics.median(it):.1f} ({max(it):.0f})".rjust(16) for it in times))


def large_answers(cluster: baton.Cluster, data: Path, claims: int, repeats: int) -> None:
    peer = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})

    def ours(query: str) -> object:
        rows = cluster.sql(query.format(claims="'large/claims/'"), data).to_arrow()
        assert len(rows) == claims
        return rows

    def theirs(query: str) -> object:
        return peer.sql(query.format(claims=f"'{data}/large/claims/*.parquet'")).to_arrow_table()

    for name, query in LARGE.items():
        pairs = [(seconds(ours, query), seconds(theirs, query)) for _ in range(repeats)]
        baton_s, duckdb_s = (" ".join(f"{pair[side]:.2f}" for pair in pairs) for side in (0, 1))
        print(f"{name:26}Baton {baton_s} s; DuckDB {duckdb_s} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baton", type=Path, default=ROOT / "target/release/baton")
    parser.add_argument("--claims", type=int, default=20_000_000)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data", type=Path, help="a folder that keeps the generated claims")
    options = parser.parse_args()
    os.environ["PATH"] = f"{options.baton.resolve().parent}{os.pathsep}{os.environ['PATH']}"
    assert shutil.which("baton"), "build it first"
    with tempfile.TemporaryDirectory() as spare, baton.local(options.workers) as cluster:
        data = (options.data or Path(spare)).resolve()
        for name, claims in {"small": 10_000, "large": options.claims}.items():
            if not (data / name).exists():
                baton.generate(data / name, claims)
        address = next(cluster._caller.answers("status", "--workers"))["address"]
        small_queries(cluster, address, data, 10 * options.repeats)
        large_answers(cluster, data, options.claims, options.repeats)


if __name__ == "__main__":
    main()
