"""Processor time of `predict` and `contributions` against the libraries' own, and of some statistics against DuckDB's.

Answers are compared. Baton's time is that of a whole `baton run`.
Use `.venv/bin/python bench/analyst.py FOLDER [models|statistics]`.
"""

import json
import resource
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
import lightgbm
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xgboost

BATON = Path(__file__).resolve().parents[1] / "target/release/baton"
TURNS, FEATURES, SCORED_ROWS, ROWS = 3, 20, 1_000_000, 20_000_000
EXPLAINED_ROWS = 4096


def in_baton(folder: Path, table: str, query: str, models: dict[str, str], iterations: int = 1) -> tuple[float, float]:
    sections = {"inputs": {"t": table}, "models": models, "loop": {"iterations": iterations}, "steps": {"s": query}}
    (folder / "w.yaml").write_text(json.dumps(sections | {"sinks": {"s": {"from": "s"}}}))
    shutil.rmtree(folder / "out", ignore_errors=True)
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    options = ["--data", str(folder), "--out", str(folder / "out"), "--workers", "2"]
    subprocess.run([BATON, "run", folder / "w.yaml", *options], check=True, capture_output=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return seconds, pq.read_table(folder / "out/sinks/s")["v"][0].as_py()


def compare(name: str, ours: Callable[[], tuple[float, float]], theirs: Callable[[], Any]) -> None:
    turns = []
    for _ in range(TURNS):
        (seconds, got), began = ours(), time.process_time()
        want = theirs()
        turns.append(f"{seconds:.2f} against {time.process_time() - began:.2f}")
        assert abs(got - want) <= 1e-6 * abs(want), (name, got, want)
    print(name, *turns, sep=" | ", flush=True)


def models(folder: Path, draw: np.random.Generator) -> None:
    rows = draw.lognormal(0, 1, (SCORED_ROWS, FEATURES))
    labels = np.sin(rows[:, :8]).sum(axis=1) + draw.normal(0, 1, SCORED_ROWS) > 5
    rows[draw.random(rows.shape) < 0.05] = np.nan
    names = [f"c{number}" for number in range(FEATURES)]
    pq.write_table(pa.table(list(rows.T), names), folder / "scored.parquet")
    taught = rows[:50_000], labels[:50_000]
    light = lightgbm.train({"objective": "binary", "num_leaves": 63, "verbose": -1}, lightgbm.Dataset(*taught), 500)
    light.save_model(folder / "light.txt")
    extreme = xgboost.train({"objective": "binary:logistic", "max_depth": 6}, xgboost.DMatrix(*taught), 500)
    extreme.save_model(folder / "extreme.json")
    extreme.set_param({"nthread": 1})
    ours = partial(in_baton, folder, "scored.parquet", f"SELECT avg(predict(m, {', '.join(names)})) AS v FROM t")
    compare("LightGBM", partial(ours, {"m": "light.txt"}), lambda: np.mean(light.predict(rows, num_threads=1)))
    compare("XGBoost", partial(ours, {"m": "extreme.json"}), lambda: extreme.inplace_predict(rows).mean(dtype=float))

    few = rows[:EXPLAINED_ROWS]
    pq.write_table(pa.table(list(few.T), names), folder / "explained.parquet")
    query = f"SELECT avg(abs(c)) AS v FROM (SELECT unnest(contributions(m, {', '.join(names)})) AS c FROM t)"
    ours = partial(in_baton, folder, "explained.parquet", query)
    for name, file, theirs in [
        ("LightGBM", "light.txt", lambda: light.predict(few, pred_contrib=True, num_threads=1)),
        ("XGBoost", "extreme.json", lambda: extreme.predict(xgboost.DMatrix(few), pred_contribs=True)),
    ]:
        compare(f"{name}'s contributions", partial(ours, {"m": file}), partial(mean_size, theirs))


def mean_size(contributions: Callable[[], Any]) -> Any:
    return np.abs(contributions()).mean(dtype=float)


def in_duckdb(folder: Path, query: str) -> Any:
    return duckdb.execute(f"WITH t AS (FROM '{folder}/t.parquet') {query}").fetchall()[0][0]


def statistics(folder: Path, draw: np.random.Generator) -> None:
    table = {"g": draw.zipf(1.3, ROWS) % 1000, "x": draw.lognormal(7, 1, ROWS), "y": draw.normal(5, 1, ROWS)}
    pq.write_table(pa.table(table), folder / "t.parquet")
    grouped = "SELECT sum(v) AS v FROM (SELECT {} AS v FROM t GROUP BY g)".format
    for query in ["SELECT median(x) AS v FROM t", *map(grouped, ["median(x)", "corr(x, x * y)", "arg_max(y, x)"])]:
        compare(query, partial(in_baton, folder, "t.parquet", query, {}), partial(in_duckdb, folder, query))


if __name__ == "__main__":
    Path(sys.argv[1]).mkdir(parents=True, exist_ok=True)
    for part in (models, statistics):
        if sys.argv[2:] in ([], [part.__name__]):
            part(Path(sys.argv[1]).resolve(), np.random.default_rng(7))
