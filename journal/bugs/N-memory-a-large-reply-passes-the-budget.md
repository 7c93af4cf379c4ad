# N: A large reply from a sandbox took a worker past its budget

**State:** fixed. **Against:** P75.

**How it showed.** In an independent check, `regexp_match` gave 120 MB for each row, beside other runs. A worker with 512 MiB came to 679 MiB.
With 240 MB for one row, and nothing else at work, it came to 757 MiB before the run was paused.

**Cause.** The worker read the reply and decoded it, which made two more copies, with no check of its memory in between.

**Fix.** [Each of those steps says its size first](N-memory-a-small-budget-is-not-kept.md). The decoder of lists then took a refusal for
damaged bytes, and the caller panicked. The work now ends there for lack of room (`columns/src/wire/decode.rs`).

**Test.** `tests/hostile/test_large_replies.py`.

**Cost.** None beyond that of the checks.

**Attempts that failed.** The checks alone kept the budget, but halted the run with a panic.
