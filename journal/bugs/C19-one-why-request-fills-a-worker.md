# C19: Memory is not counted for one `why` over wide rows

**State:** open. **Against:** P75.

**How it showed.** One `why` over a finished run's wide rows kills the worker that is asked. A sink has 1,000 rows with
a document of 1.5 MB each, and one key. The run finishes within the budget. Then any reader's `why` for that key takes
the worker to over 2 GiB. No run is at work, so the crash is held against none, and the request can be repeated at each
worker.

**Cause.** crates/api/src/review/why.rs, `find`, keeps the first 1,000 matching rows of each version in the worker,
whatever their size. (`released` in mod.rs stops at 32 MiB; this has no such limit.) crates/api/src/render.rs,
`compute`, then copies them all into one request. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/one-why-request-fills-a-worker.py`, which is expected to fail: `scripts/known-bugs
C19`. Default settings hit it alike with wider rows, which may have 32 MiB in each column, or with several requests at
once.
