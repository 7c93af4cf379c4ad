"""bench/workflows/kmeans.yaml in Numba. A block of claims meets one centre at a time, so the loop is vectorised."""

import numba
import numpy as np
from common import PARTS, Array, best, parallel, read, write

BLOCK, PLACES = 1024, 100


@parallel
def assign(cents: Array, delays: Array, items: Array, centres: Array, parts: int) -> tuple[Array, Array, Array, Array]:
    """The sums and counts of each centre; and each part's farthest claims, with their distances and centres."""
    sums, rows = np.zeros((parts, len(centres), 4)), np.zeros((parts, PLACES), np.int64)
    far, owners = np.full((parts, PLACES), -1.0), np.zeros((parts, PLACES), np.int64)
    for part in numba.prange(parts):
        x, y, z, least = np.empty(BLOCK), np.empty(BLOCK), np.empty(BLOCK), np.empty(BLOCK)
        nearest, own, end, lowest = np.empty(BLOCK, np.int64), sums[part], len(cents) * (part + 1) // parts, 0
        for first in range(len(cents) * part // parts, end, BLOCK):
            count = min(BLOCK, end - first)
            a, b, c = cents[first : first + count], delays[first : first + count], items[first : first + count]
            for i in range(count):
                x[i], y[i], z[i], least[i] = a[i] / 100000.0, b[i] / 10.0, c[i] / 3.0, 1e300
            for k in range(len(centres)):
                cx, cy, cz = centres[k]
                for i in range(count):
                    d = (x[i] - cx) ** 2 + (y[i] - cy) ** 2 + (z[i] - cz) ** 2
                    nearest[i] = k if d < least[i] else nearest[i]
                    least[i] = min(d, least[i])
            for i in range(count):
                k = nearest[i]
                own[k, 0] += x[i]
                own[k, 1] += y[i]
                own[k, 2] += z[i]
                own[k, 3] += 1
                if least[i] > far[part, lowest]:
                    far[part, lowest], rows[part, lowest], owners[part, lowest] = least[i], first + i, k
                    lowest = int(far[part].argmin())
    return sums, rows, far, owners


claims = read("claim_id", "amount_cents", "report_delay_days", "line_items")
ids, cents, delays, items = (column.to_numpy() for column in claims.columns)
numbers = np.arange(8)
centres = np.column_stack([numbers * 0.5, numbers % 3 * 1.0, numbers % 2 * 2.0])
queues = []
for _ in range(10):
    sums, *candidates = assign(cents, delays, items, centres, PARTS)
    rows, far, owners = (array.ravel() for array in candidates)
    top = best(far, ids[rows], PLACES)
    top = top[np.argsort(ids[rows[top]])]
    queues.append({"claim_id": ids[rows[top]], "k": numbers[owners[top]], "d": far[top]})
    totals = sums.sum(axis=0)
    numbers, totals = numbers[totals[:, 3] > 0], totals[totals[:, 3] > 0]
    centres = (totals[:, :3] / totals[:, 3:]).round(4)
write("review_queue", queues)
