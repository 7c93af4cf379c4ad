"""C8: Fifty joins with one state table of 14 MB, each by another key, kill a worker.

What happens: each join builds an index of its own over the state table, with its own reordered copy of the rows,
and each version does so again. None of that is claimed, so the run is not paused. With --memory 512MiB, 20 such
joins take a worker to 1.6 GiB, and 50 kill it.

The cause is in journal/bugs/C8-indexes-of-joins-are-not-claimed.md.
"""

from _guard import check_contained


def workflow(joins):
    query = " UNION ALL ".join(
        f"SELECT sum(t.v) AS n FROM claims c JOIN t ON c.claim_id * {n + 1} = (t.k * {7919 * n + 13}) % 100000007"
        for n in range(joins)
    )
    return f"""
inputs: {{claims: claims/}}
loop: {{iterations: 3}}
state:
  t:
    start: SELECT value AS k, value * 2 AS v FROM range(900000)
    next: SELECT k, v + 1 FROM t
steps:
  s: {query}
sinks:
  o: {{from: s}}
"""


check_contained("a step with 50 joins of one state table", workflow(1), workflow(50), claims=2_000_000)
