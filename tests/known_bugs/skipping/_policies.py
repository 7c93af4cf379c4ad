"""A workflow with sixty statistics for each policy. Its aggregate is streaming, so it needs little memory."""

import numpy as np
import pyarrow as pa
from _common import write_input

DAYS = range(60)
WORKFLOW = f"""
inputs: {{claims: claims/}}
loop: {{iterations: 50, until: SELECT cutoff >= 105 FROM control}}
state:
  control:
    start: SELECT 100 AS cutoff
    next: SELECT cutoff + CASE WHEN policies > 1000 THEN 1 ELSE 0 END FROM control, widest
steps:
  spreads: >
    SELECT policy_id, {", ".join(f"stddev(amount) FILTER (WHERE day <= {day}) AS until_{day}" for day in DAYS)}
    FROM claims, control WHERE amount > cutoff GROUP BY policy_id
  widest: SELECT count(*) AS policies, {", ".join(f"max(until_{day}) AS until_{day}" for day in DAYS)} FROM spreads
sinks:
  widest: {{from: widest}}
"""


def write_claims(data, claims):
    """Ten claims for each policy."""
    draw = np.random.default_rng(1)
    columns = {
        "policy_id": draw.permutation(claims) // 10,
        "amount": draw.integers(0, 100_000, claims),
        "day": draw.integers(0, 60, claims),
    }
    write_input(data / "claims", pa.table(columns), files=4)
