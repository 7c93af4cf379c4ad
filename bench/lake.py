"""What a growing lake costs: `python bench/lake.py FOLDER [CLAIMS] [pruning|append|cold|batch]...`.

DuckDB writes the generated claims again, a partition for each of 100 days. The figures are the bytes that a filter for
one day reads, calibrate after a day has been appended, one cold iteration of it against Polars, and a stream's batch of
100 rows.
"""

import contextlib
import json
import os
import re
import resource
import shutil
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import duckdb
import polars as pl

BATON = os.environ.get("BATON", "target/release/baton")
WORKERS = int(os.environ.get("WORKERS", 4))
CALIBRATE = (Path(__file__).parents[1] / "examples/calibrate.yaml").read_text()
DAYS, REPEATS, BATCHES = 100, 5, 1000


def baton(*arguments: object) -> str:
    return subprocess.run([BATON, *map(str, arguments)], check=True, capture_output=True, text=True).stdout


def write(data: Path, claims: int) -> None:
    baton("gen", made := data.with_name("generated"), "--claims", claims)
    for table in ("claims", "policies", "providers"):
        (data / table).mkdir(parents=True)
    for table in ("policies", "providers"):
        duckdb.sql(f"COPY (FROM '{made}/{table}/*.parquet') TO '{data}/{table}/0.parquet'")
    for day in range(DAYS):
        (folder := data / f"claims/filed=1{day:03}").mkdir()
        ids = f"claim_id >= {claims * day // DAYS} AND claim_id < {claims * (day + 1) // DAYS}"
        duckdb.sql(f"COPY (FROM '{made}/claims/*.parquet' WHERE {ids}) TO '{folder}/0.parquet'")
    shutil.rmtree(made)


@contextlib.contextmanager
def cluster(data: Path) -> Iterator[Path]:
    baton("up", "--dir", folder := data.with_name("cluster"), "--workers", WORKERS)
    try:
        yield folder / "cluster.json"
    finally:
        baton("down", "--dir", folder)
        shutil.rmtree(folder)


def run(cluster: Path, data: Path, workflow: str) -> dict[str, float | str]:
    pids = [node["pid"] for node in json.loads(cluster.read_text())["nodes"] if node["role"] == "worker"]

    def counters() -> list[float]:
        ticks = sum(int(it) for pid in pids for it in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
        read = sum(int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in pids)
        return [time.monotonic(), ticks / os.sysconf("SC_CLK_TCK"), read / 1e6]

    (file := cluster.with_name("workflow.yaml")).write_text(workflow)
    id, before = uuid.uuid4().hex, counters()
    baton("submit", file, "--data", data, "--cluster", cluster, "--id", id)
    submitted = time.monotonic() - before[0]
    baton("results", id, "--cluster", cluster, "--out", cluster.with_name(id), "--follow")
    seconds, processor, read = (now - then for now, then in zip(counters(), before, strict=True))
    stages = json.loads(baton("explain", id, "--cluster", cluster, "--json"))["stages"]
    decoded = sum(stage["scanned"]["source"]["values"] for stage in stages)
    figures = {
        "s": seconds,
        "submit s": submitted,
        "processor s": processor,
        "MB read": read,
        "values decoded": decoded,
    }
    return {
        **{name: round(value, 2) for name, value in figures.items()},
        "rows": baton("digest", cluster.with_name(id))[:16],
    }


def pruning(data: Path) -> None:
    with cluster(data) as running:
        for name, condition in [("one day", "filed = 1050"), ("the same, hidden", "filed % 2000 = 1050")]:
            chosen = f"steps:\n  claims: SELECT * FROM lake WHERE {condition}\n"
            workflow = CALIBRATE.replace("claims: claims/", "lake: claims/").replace("steps:\n", chosen)
            workflow = workflow.replace("cutoff FROM claims", f"cutoff FROM lake WHERE {condition}")
            print(f"calibrate, {name}:", run(running, data, workflow))
            total = f"SELECT sum(amount_cents) AS cents, max(notes) AS note FROM lake WHERE {condition}"
            parts = {"inputs": {"lake": "claims/"}, "loop": {"iterations": 1}, "sinks": {"s": {"from": "s"}}}
            print(f"a total, {name}:", run(running, data, json.dumps(parts | {"steps": {"s": total}})))


def append(data: Path) -> None:
    newest, aside = data / f"claims/filed=1{DAYS - 1:03}", data / "aside"
    for _ in range(REPEATS):
        with cluster(data) as running:
            newest.rename(aside)
            try:
                for name in ("cold", "warm"):
                    print(f"{name}:", run(running, data, CALIBRATE))
            finally:
                aside.rename(newest)
            print("appended:", run(running, data, CALIBRATE))
    with cluster(data) as running:
        print("appended, cold:", run(running, data, CALIBRATE))


def cold(data: Path) -> None:
    def polars_seconds() -> float:
        before = sum(resource.getrusage(resource.RUSAGE_SELF)[:2])
        for alias, table in [("c", "claims"), ("p", "policies"), ("v", "providers")]:
            pl.read_parquet(data / table, columns=sorted(set(re.findall(rf"\b{alias}\.(\w+)", enriched))))
        return sum(resource.getrusage(resource.RUSAGE_SELF)[:2]) - before

    enriched, ratios = CALIBRATE.split("enriched: >")[1].split("scored:")[0], []
    for _ in range(REPEATS):
        with cluster(data) as running:
            figures = run(running, data, CALIBRATE.replace("iterations: 100", "iterations: 1"))
        ratios.append(float(figures["processor s"]) / (seconds := polars_seconds()))
        print(f"Polars: {seconds:.2f} processor s; Baton:", figures)
    print(f"median ratio {statistics.median(ratios):.2f}")


def batch(data: Path) -> None:
    for number in range(1, BATCHES + 1):
        (folder := data / f"batches/{number}").mkdir(parents=True, exist_ok=True)
        pl.DataFrame({"amount": range(number, number + 100)}).write_parquet(folder / "0.parquet")
        (folder / "_SUCCESS").touch()
    parts = {"inputs": {"t": "batches/{iteration}/"}, "steps": {"s": "SELECT sum(amount) AS total FROM t"}}
    with cluster(data) as running:
        for in_flight in [1, 3] * 3:
            loop = {"loop": {"iterations": BATCHES, "in_flight": in_flight}, "sinks": {"s": {"from": "s"}}}
            print(f"{BATCHES} batches, {in_flight} in flight:", run(running, data, json.dumps({**parts, **loop})))


def main(folder: str, claims: str = "100000000", *names: str) -> None:
    if not (data := Path(folder).absolute() / "data").exists():
        write(data, int(claims))
    for measure in (pruning, append, cold, batch):
        if measure.__name__ in names or not names:
            measure(data)


if __name__ == "__main__":
    main(*sys.argv[1:])
