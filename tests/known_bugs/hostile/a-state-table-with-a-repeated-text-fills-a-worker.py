"""C13: A state table that is far over `max_state_bytes` kills the coordinator before it is refused.

What happens: `start` gives a million rows that share one text of 5,000 bytes. The run should fail with "a large
table belongs under `carry`". Instead the coordinator writes out 5 GB of text, and is killed.

The cause is in journal/bugs/C13-a-state-table-with-a-repeated-text-fills-a-worker.md.
"""

from _guard import check_contained

WORKFLOW = """
inputs: {claims: claims/}
loop: {iterations: 2}
state:
  letters:
    start: SELECT claim_id, repeat('x', 5000) AS letter FROM claims WHERE claim_id < CLAIMS
steps:
  s: SELECT count(*) AS n FROM letters
sinks:
  o: {from: s}
"""

control, large = (WORKFLOW.replace("CLAIMS", str(claims)) for claims in (100, 1_000_000))
check_contained("a state table with a repeated text", control, large, claims=1_000_000)
