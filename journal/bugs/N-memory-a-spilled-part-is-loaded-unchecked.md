# N: A part that had gone to disk was loaded whole, without a check of memory

**State:** fixed. **Against:** P75, P77.

**How it showed.** On workers with 512 MiB, a join on long texts peaked at 1,264 MiB, one with 50 keys at 872, and two wide
carried tables at 699 and 763.

**Cause.** Nothing between the batches of such a part looked at the run's account, so a stop was seen only when all were in memory.

**Fix.** Each batch is checked with its size before it is read (`runtime/memory/spill_buffer.rs`). The four peaked at 603 to 628 MiB.

**Test.** `join_of_spilled_long_texts.yaml` and `groups_of_spilled_long_texts.yaml`, in `tests/hostile/cases/memory`. Only the second still falls back.

**Cost.** One check for each batch that is read back. Not measured.

**Attempts that failed.** Checks before a table of keys grows, and before texts are copied, changed none of the four. They stay, as
those steps can be as large.
