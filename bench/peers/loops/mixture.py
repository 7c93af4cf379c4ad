"""bench/unseen/open/mixture.yaml in Numba, whose `exp` takes one value at a time. So that is left to NumPy."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
from common import PARTS, Array, kernel, read, write

BLOCK = 16384


@kernel
def exponents(x: Array, y: Array, model: Array, out: Array) -> None:
    for k in range(len(model)):
        share, mean_x, var_x, mean_y, var_y = model[k]
        weight, a, b, row = np.log(share / np.sqrt(var_x * var_y)), -0.5 / var_x, -0.5 / var_y, out[k]
        for i in range(len(x)):
            row[i] = weight + a * (x[i] - mean_x) ** 2 + b * (y[i] - mean_y) ** 2


@kernel
def add_moments(x: Array, y: Array, densities: Array, sums: Array) -> None:
    scale = np.zeros(len(x))
    for k in range(len(sums)):
        row = densities[k]
        for i in range(len(x)):
            scale[i] += row[i]
    for i in range(len(x)):
        scale[i] = 1 / scale[i]
    for k in range(len(sums)):
        row, n, sx, sxx, sy, syy = densities[k], 0.0, 0.0, 0.0, 0.0, 0.0
        for i in range(len(x)):
            r = row[i] * scale[i]
            n, sx, sxx, sy, syy = n + r, sx + r * x[i], sxx + r * x[i] * x[i], sy + r * y[i], syy + r * y[i] * y[i]
        sums[k] += np.array([n, sx, sxx, sy, syy])


def moments(model: Array, x: Array, y: Array) -> Array:
    sums, densities = np.zeros((len(model), 5)), np.zeros((len(model), BLOCK))
    for first in range(0, len(x), BLOCK):
        own_x, own_y = x[first : first + BLOCK], y[first : first + BLOCK]
        exponents(own_x, own_y, model, densities)
        np.exp(densities[:, : len(own_x)], out=densities[:, : len(own_x)])
        add_moments(own_x, own_y, densities, sums)
    return sums


pool = ThreadPoolExecutor(PARTS)
cents, delays = (np.array_split(column.to_numpy(), PARTS) for column in read("amount_cents", "report_delay_days"))
xs, ys = list(pool.map(np.log, cents)), list(pool.map(np.log1p, delays))
model = np.array([[0.25, x, 1.0, y, 1.0] for x, y in [(9.5, 1.0), (11.0, 2.5), (12.0, 1.5), (13.0, 3.5)]])
sizes = []
for _ in range(30):
    n, sx, sxx, sy, syy = np.sum(list(pool.map(partial(moments, model), xs, ys)), axis=0).T
    sizes.append({"k": [1, 2, 3, 4], "n": n, "sx": sx, "sxx": sxx, "sy": sy, "syy": syy})
    var_x, var_y = np.maximum(0.01, sxx / n - (sx / n) ** 2), np.maximum(0.05, syy / n - (sy / n) ** 2)
    model = np.column_stack([n / n.sum(), sx / n, var_x, sy / n, var_y])
write("sizes", sizes)
