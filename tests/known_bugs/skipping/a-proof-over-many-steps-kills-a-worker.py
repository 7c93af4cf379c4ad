"""C5: The proof over one batch holds the results of all steps at once, for rows that a filter has dropped, and kills a
worker.

What happens. Two workers have 512 MiB each. A cutoff keeps one claim in 150, and those go through a model of 16
layers with 160 numbers each. With `skip-settled-rows` off the run finishes well within the budget. With the default
rules, the first pass takes a worker beyond three times its budget. This script stands in for the kernel, and kills
it at that size.

The cause is in journal/bugs/C5-a-proof-over-many-steps-kills-a-worker.md.
"""

import numpy as np
import pyarrow as pa
from _common import NO_SKIPPING, Watched, broken, held, inconclusive, main, write_input

BUDGET_MIB, LAYERS, WIDTH = 512, 16, 160
UNITS = range(WIDTH)
FIRST = ", ".join(f"amount * rate + {unit} AS h{unit}" for unit in UNITS)
LAYER = ", ".join(f"greatest(h{unit} * 0.5 - h{(unit + 1) % WIDTH} * 0.25, 0.0) AS h{unit}" for unit in UNITS)
STEPS = "".join(f"  layer_{layer + 1}: SELECT {LAYER} FROM layer_{layer}\n" for layer in range(LAYERS))
WORKFLOW = f"""
inputs: {{claims: claims/}}
loop: {{iterations: 12}}
state:
  control:
    start: SELECT 99350 AS cutoff, 0.5 AS rate
    next: SELECT cutoff + CASE WHEN claims > 0 THEN 1 ELSE 0 END, rate + 0.001 FROM control, totals
steps:
  layer_0: SELECT {FIRST} FROM claims, control WHERE amount > cutoff
{STEPS}
  totals: SELECT count(*) AS claims, {", ".join(f"sum(h{unit}) AS h{unit}" for unit in UNITS)} FROM layer_{LAYERS}
sinks:
  totals: {{from: totals}}
"""


def check(folder):
    amounts = np.random.default_rng(1).integers(0, 100_000, 600_000)
    write_input(folder / "data/claims", pa.table({"amount": amounts}), files=4)
    with Watched(folder / "control", BUDGET_MIB, 3 * BUDGET_MIB, **NO_SKIPPING) as control:
        phase, reason = control.outcome("control", WORKFLOW, folder / "data")
    print(f"without skipping: {phase} {reason}; peak {control.peak_mib} MiB")
    if phase != "finished":
        inconclusive(f"without skipping the run is {phase}: {reason}")
    with Watched(folder / "default", BUDGET_MIB, 3 * BUDGET_MIB) as default:
        phase, reason = default.outcome("default", WORKFLOW, folder / "data")
    if phase == "died":
        broken(
            f"with skipping {reason}, on a budget of {BUDGET_MIB} MiB; without, it finished in {control.peak_mib} MiB"
        )
    if phase in ("paused", "failed"):
        broken(f"it finishes without skipping, and with it is {phase}: {reason}")
    if phase != "finished":
        inconclusive(f"with skipping the run is {phase}: {reason}")
    held(f"with skipping the run is {phase}; no worker died, and the peak was {default.peak_mib} MiB")


main(check)
