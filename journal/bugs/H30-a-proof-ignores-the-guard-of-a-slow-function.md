# H30: A proof ignores the `CASE` that guards a slow function

**State:** fixed. **Against:** P7, P44.

**How it showed.** Skipping computes a costly function for the very rows that a CASE keeps away from it. The run is
paused, and then hangs. The workflow takes `levenshtein` only of notes that are shorter than a limit in the state. Three
notes in a thousand have 2 MB, and the guard leaves them out in every version. With `skip-settled-rows` off the run
finishes in seconds. With the default rules it is paused after version 1, as `levenshtein` is said to take too long.
After `baton resume` it often stays `running` at version 2, with no reason: it is computing `levenshtein` of the long
notes, which takes hours for each.

**Cause.** `BoundsFrame::case` in crates/columns/src/bounds/frame.rs evaluates every branch for all rows of the batch,
and so does a proof after a filter. Only the functions of `may_explode` are left out. The sandbox's limit on time ends
the call, and the proof swallows that error, but `call` in crates/columns/src/plain/sandboxed.rs has emptied the run's
bucket of spare time, so the next honest call pauses the run. Once it is resumed, the proof has no limit at all.

**Fix.** Work that may apply a function to values which no row brings to it is now speculation (`Supervisor::speculate`
in crates/sandbox/src/supervisor.rs). It takes its time from a bucket of its own, of 5 s, which a `resume` does not
lift. Once that is overdrawn, speculation gets no more sandboxes in that epoch, and the rows go the plain way. Proofs
are speculation. So are three more ways that had the same defect: computing a function for all entries of a dictionary,
for all combinations of its arguments, and for fixed keys that a filter has dropped.

**Test.** `tests/hostile/cases/optimizing/proof_of_a_guarded_function.yaml`, `guarded_function_of_a_dictionary.yaml`
beside it, and `speculation_has_a_limit_of_its_own` in crates/sandbox.

**Cost.** An epoch can waste 5 s on each thread, and what the call had earned by its rows: the first test takes about 7
s, and 1 s without skipping. A slow function of a column with a dictionary is computed for each row once the bucket is
empty, also after a `resume`.
