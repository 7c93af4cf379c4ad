"""H30: Skipping computes a costly function for the very rows that a CASE keeps away from it. The run is paused, and
then hangs.

What happens. The workflow takes `levenshtein` only of notes that are shorter than a limit in the state. Three notes
in a thousand have 2 MB, and the guard leaves them out in every version. With `skip-settled-rows` off the run
finishes in seconds. With the default rules it is paused after version 1, as `levenshtein` is said to take too long.
After `baton resume` it often stays `running` at version 2, with no reason: it is computing `levenshtein` of the
long notes, which takes hours for each.

The cause is in journal/bugs/H30-a-proof-ignores-the-guard-of-a-slow-function.md.
"""

import numpy as np
import pyarrow as pa
from _common import NO_SKIPPING, Watched, broken, held, inconclusive, main, write_input

CLAIMS, WAIT_S = 10_000, 75
WORKFLOW = """
inputs: {claims: claims/}
loop: {iterations: 50, until: SELECT longest >= 20011 FROM control}
state:
  control:
    start: SELECT 20000 AS longest
    next: SELECT longest + CASE WHEN distance > 0 THEN 1 ELSE 0 END FROM control, total
steps:
  total: >
    SELECT sum(CASE WHEN is_audited AND length(notes) < longest THEN levenshtein(notes, reverse(notes)) END) AS distance
    FROM claims, control
sinks:
  total: {from: total}
"""


def write_claims(data):
    draw = np.random.default_rng(1)
    text = lambda length: draw.integers(97, 123, length, dtype=np.uint8).tobytes().decode()  # noqa: E731
    notes, is_audited = [text(12) for _ in range(CLAIMS)], [False] * CLAIMS
    notes[1], is_audited[1] = text(9_000), True
    for claim in range(0, CLAIMS, 333):
        notes[claim], is_audited[claim] = text(2_000_000), True
    write_input(data / "claims", pa.table({"notes": notes, "is_audited": is_audited}))


def check(folder):
    write_claims(folder / "data")
    with Watched(folder / "control", 2048, **NO_SKIPPING) as control:
        phase, reason = control.outcome("control", WORKFLOW, folder / "data", seconds=40, workers=1)
        print(f"without skipping: {phase} {reason}")
        if phase != "finished":
            inconclusive(f"without skipping the run is {phase}: {reason}")
        want = control.rows("control", "total")
    with Watched(folder / "default", 2048) as default:
        phase, reason = default.outcome("default", WORKFLOW, folder / "data", seconds=WAIT_S, workers=1)
        print(f"with skipping: {phase} {reason}")
        if was_paused := phase == "paused":
            default.cluster.command("resume", "default")
            phase, reason = default.wait("default", WAIT_S)
        version = default.cluster.status("default")["saved_version"]
        if was_paused or phase != "finished":
            after = f"is paused, and within {WAIT_S} s of a resume it " if was_paused else ""
            broken(f"it finishes without skipping; with it, it {after}is {phase} at version {version} of 12 {reason}")
        if default.rows("default", "total") != want:
            broken("the rows differ from those without skipping")
    held("the run finishes with skipping too, with the same rows")


main(check)
