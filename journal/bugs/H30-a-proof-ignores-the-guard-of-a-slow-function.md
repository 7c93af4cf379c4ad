# H30: A proof ignores the `CASE` that guards a slow function

**State:** open. **Against:** P7, P44.

**How it showed.** Skipping computes a costly function for the very rows that a CASE keeps away from it. The run is
paused, and then hangs. The workflow takes `levenshtein` only of notes that are shorter than a limit in the state. Three
notes in a thousand have 2 MB, and the guard leaves them out in every version. With `skip-settled-rows` off the run
finishes in seconds. With the default rules it is paused after version 1, as `levenshtein` is said to take too long.
After `baton resume` it often stays `running` at version 2, with no reason: it is computing `levenshtein` of the long
notes, which takes hours for each.

**Cause.** `BoundsFrame::case` in crates/columns/src/bounds/frame.rs evaluates every branch for all rows of the batch,
and so does a proof after a filter. Only the functions of `may_explode` are left out. The sandbox's limit on time ends
the call, and the proof swallows that error, but `call` in crates/columns/src/plain/sandboxed.rs has emptied the run's
bucket of spare time, so the next honest call pauses the run. Once it is resumed, the proof has no limit at all. The
cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/skipping/a-proof-ignores-the-guard-of-a-slow-function.py`, which is expected to fail:
`scripts/known-bugs H30`. It needs no setting but the default ones.
