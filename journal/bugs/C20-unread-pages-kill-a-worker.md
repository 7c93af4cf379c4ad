# C20: Memory is not counted for pages of results that are not read

**State:** open. **Against:** P75.

**How it showed.** One analyst who asks for a page of results a few hundred times takes a worker far beyond its memory
budget. A secured worker has a budget of 512 MiB. An analyst with an ordinary token opens 400 connections, which is
within the limit of 512, asks on each for the first page of a small run, and is slow to read. Each answer takes 9 MB.
The worker passes three times its budget within seconds. The test stands in for the kernel, and kills it at that size.

**Cause.** `Worker::read` in crates/frontend/src/pages.rs loads and encodes a page for each request. crates/api/src/
counts a person's requests and the bytes of their bodies, but not the bytes of their answers. The cause comes from
reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/known/unread-pages-kill-a-worker.py`, which is expected to fail: `scripts/known-bugs C20`.
Only `--memory` is not the default. By arithmetic, the 512 requests that one person may have take over 4 GiB, whatever
the budget.
