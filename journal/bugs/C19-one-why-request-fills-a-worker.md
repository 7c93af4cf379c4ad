# C19: Memory is not counted for one `why` over wide rows

**State:** fixed. **Against:** P75.

**How it showed.** One `why` over a finished run's wide rows kills the worker that is asked. A sink has 1,000 rows with
a document of 1.5 MB each, and one key. The run finishes within the budget. Then any reader's `why` for that key takes
the worker to over 2 GiB. No run is at work, so the crash is held against none, and the request can be repeated at each
worker.

**Cause.** crates/api/src/review/why.rs, `find`, keeps the first 1,000 matching rows of each version in the worker,
whatever their size. (`released` in mod.rs stops at 32 MiB; this has no such limit.) crates/api/src/render.rs,
`compute`, then copies them all into one request.

**Fix.** `why` keeps at most about 32 MiB of a version's matches, and takes no further version once it has that much in
all. The client goes on from `next`, as it does after any answer. The request also needs
[room](C20-unread-pages-kill-a-worker.md) before it begins, which bounds how many are under way, and what it allocates
is charged to an account of its own.

**Test.** `tests/hostile/cases/requests/why_over_wide_rows.yaml`.

**Cost.** A key with very wide rows takes more requests. Not measured.
