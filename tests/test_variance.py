"""Variances and standard deviations are the nearest floats to the true values, which Python's `statistics` computes
from fractions."""

import math
import random
import statistics

import pyarrow as pa
import pyarrow.parquet as pq
import yaml

FUNCTIONS = {
    "var_samp": statistics.variance,
    "var_pop": statistics.pvariance,
    "stddev_samp": statistics.stdev,
    "stddev_pop": statistics.pstdev,
}
# Around the least and the greatest floats, and on both sides of where squares stop being added as floats.
SCALES = [1e-323, 1e-310, 1e-160, 1e-120, 1e-9, 1, 1e15, 1e120, 1e154, 1e307]
FRAME_ROWS = 4


def values_of_a_group(rng):
    scale, mean = rng.choice(SCALES), rng.choice([0, 1, 1])
    limit = rng.choice([3, 1000, 10**7, 10**9])
    kinds = [
        lambda: scale * (mean + rng.uniform(-1, 1)),
        lambda: scale * (mean + rng.randrange(4) * 2**-52),
        lambda: float(rng.randint(-limit, limit)),
        lambda: rng.choice(SCALES) * rng.uniform(-1, 1),
        lambda: rng.choice([1.5, -0.0, 0.0, 7.0, 0.1, math.inf, -math.inf, math.nan]),
    ]
    value = rng.choice(kinds)
    return [None if rng.random() < 0.1 else value() for _ in range(rng.choice([1, 2, 3, 5, 30]))]


def expected(name, values):
    values = [value for value in values if value is not None]
    if len(values) < 2:
        return 0.0 if values and name.endswith("pop") else None
    if not all(map(math.isfinite, values)):
        return math.nan
    try:
        return FUNCTIONS[name](values)
    except OverflowError:
        return math.inf


def test_every_bit_is_right(cluster, tmp_path):
    rng = random.Random(1)
    groups = [values_of_a_group(rng) for _ in range(600)] + [[rng.gauss(1e6, 1) for _ in range(3000)]]
    rows = [{"g": g, "at": at, "x": x} for g, values in enumerate(groups) for at, x in enumerate(values)]
    rng.shuffle(rows)
    (tmp_path / "t").mkdir()
    for part in range(4):
        pq.write_table(pa.Table.from_pylist(rows[part::4]), tmp_path / f"t/{part}.parquet")

    def calls(suffix):
        return ", ".join(f"{name}(x) {suffix} AS {name}" for name in FUNCTIONS)

    frame = f"OVER (PARTITION BY g ORDER BY at ROWS {FRAME_ROWS - 1} PRECEDING)"
    steps = {"grouped": f"SELECT g, {calls('')} FROM t GROUP BY g", "sliding": f"SELECT g, at, {calls(frame)} FROM t"}
    sinks = {name: {"from": name} for name in steps}
    workflow = tmp_path / "variances.yaml"
    workflow.write_text(
        yaml.safe_dump({"inputs": {"t": "t/"}, "loop": {"iterations": 1}, "steps": steps, "sinks": sinks})
    )
    cluster.run(workflow, tmp_path, tmp_path / "out")

    grouped, sliding = (pq.read_table(tmp_path / "out/sinks" / name).to_pylist() for name in steps)
    assert (len(grouped), len(sliding)) == (len(groups), len(rows))
    for row in grouped + sliding:
        values = groups[row["g"]]
        if "at" in row:
            values = values[: row["at"] + 1][-FRAME_ROWS:]
        for name in FUNCTIONS:
            assert repr(row[name]) == repr(expected(name, values)), f"{name} of {values}"
