"""C16: A chain of `unnest(range(...))` steps kills a worker.

What happens: each of 40 steps unnests a series of ten million numbers, which is within the limit for one value. A
lane runs its operators depth first, so every step's list is alive while the steps after it run. None of that is
claimed, the run is not paused, and the worker is killed.

The cause is in journal/bugs/C16-nested-unnests-hold-their-lists-unclaimed.md.
"""

from _guard import check_contained


def workflow(items):
    chain = "".join(f"  s{n}: SELECT unnest(range(k % 2 + {items})) AS k FROM s{n - 1}\n" for n in range(1, 41))
    return (
        "inputs: {claims: claims/}\nloop: {iterations: 1}\n"
        "steps:\n  s0: SELECT claim_id * 2 AS k FROM claims WHERE claim_id < 2\n"
        f"{chain}  total: SELECT count(*) AS n FROM s40\nsinks:\n  o: {{from: total}}\n"
    )


check_contained("a chain of 40 unnests", workflow(1), workflow(10_000_000), seconds=60, claims=1000)
