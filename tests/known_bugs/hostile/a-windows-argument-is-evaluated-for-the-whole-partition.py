"""C14: A window over one partition, whose argument has many terms, kills a worker although its rows fit easily.

What happens: `lag(<a score of 120 terms>, 1000) OVER (ORDER BY claim_id)` over three million claims. The rows take
about 100 MB, and with a score of two terms the run finishes. With 120 terms the worker holds every term's column
for the whole partition at once, and is killed.

The cause is in journal/bugs/C14-a-windows-argument-is-evaluated-for-the-whole-partition.md.
"""

from _guard import check_contained


def workflow(terms):
    score = " + ".join(f"sqrt(amount_cents + {n}.5)" for n in range(terms))
    return f"""
inputs: {{claims: claims/}}
loop: {{iterations: 1}}
steps:
  s: SELECT max(earlier) AS most FROM (SELECT lag({score}, 1000) OVER (ORDER BY claim_id) AS earlier FROM claims)
sinks:
  o: {{from: s}}
"""


check_contained("a window's argument of 120 terms", workflow(2), workflow(120), claims=3_000_000)
