# N: Sandboxes that passed the common limit made a run retry for ever

**State:** fixed. **Against:** P5, P45, P48.

**How it showed.** An independent check read 16 Parquet files with large pages, on two workers with 512 MiB and four or eight threads.
One such file alone is read without trouble. The run went through 40 epochs in 50 s, saved nothing, and said in turn that each worker
`cannot read` a file.

**Cause.** Each thread decodes its file in a sandbox, and together they passed [the common limit](N-sandbox-no-common-limit-on-memory.md).
A decoder that was killed for that was not tried again. It counted as a failure of the machine, which ended the epoch, and the next
epoch did the same. A function was tried only twice more.

**Fix.** Such a kill is no failure (`Stop::Crowded`). A decoder, a survey or a call waits for room and is tried again, any number of times
(`crates/sandbox/src/retries.rs`). A decoder goes on after the rows that it has given. The sandbox that is spared may be idle, so work that
has given way for 5 s goes first, and waits twice as long the next time.

**Test.** `tests/hostile/test_crowded_sandboxes.py`, and `an_idle_job_does_not_keep_a_call_out_for_ever` in `crates/sandbox/tests/sandbox.rs`.

**Cost.** A decoder keeps its thread while it waits, as it does while it decodes. Work that is killed is done again, perhaps many times.

**Attempts that failed.** None.
