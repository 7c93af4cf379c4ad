#!/usr/bin/env python3
"""Times the turns of a small run whose Loop End is in Python, with the `baton` on the PATH and files in TMPDIR."""

import argparse
import statistics
import time

import baton

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--turns", type=int, default=300)
parser.add_argument("--workers", type=int, default=3)
parser.add_argument("--rows", type=int, default=1, help="of the state table, and of the step that the client is shown")
arguments = parser.parse_args()

workflow = {
    "inputs": {"claims": "claims/"},
    "loop": {"iterations": arguments.turns + 1},
    "state": {
        "weights": {
            "start": f"SELECT unnest(range({arguments.rows})) AS k, 0.0 AS w",
            "next": {"client": ["gradient"]},
        }
    },
    "steps": {
        "gradient": f"""
            SELECT k, w, avg(w - line_items) AS g FROM claims JOIN weights ON claim_id % {arguments.rows} = k
            GROUP BY k, w"""
    },
}

with baton.local(arguments.workers) as cluster:
    run = cluster.submit(workflow, "synthetic:claims=100000")
    answering, waiting, answered_at = [], [], None
    for turn in run.turns():
        asked_at = time.perf_counter()
        if answered_at:
            waiting.append(asked_at - answered_at)
        gradient = turn["gradient"]
        assert turn.answer(weights={"k": gradient["k"], "w": gradient["w"].to_numpy() - gradient["g"].to_numpy() / 2})
        answering.append((answered_at := time.perf_counter()) - asked_at)
    assert run.wait(progress=False).saved_version == arguments.turns + 1
    assert max(map(abs, run.results("gradient", "newest").to_arrow()["g"].to_pylist())) < 1e-6

whole = [one + other for one, other in zip(answering, waiting, strict=False)]
for name, times in ("the answer", answering), ("the next iteration", waiting), ("a turn", whole):
    median, slow, late = (
        statistics.median(times),
        statistics.quantiles(times, n=100)[-1],
        statistics.median(times[-50:]),
    )
    print(f"{name}: median {median * 1000:.1f} ms, 99th percentile {slow * 1000:.1f}, last 50 {late * 1000:.1f}")
