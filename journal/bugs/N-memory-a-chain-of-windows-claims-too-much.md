# N: A long chain of windows is paused for memory that it does not need

**State:** fixed. **Against:** P45, P48.

**How it showed.** A chain of 900 windows over 100,000 numbers was paused on workers with 512 MiB, as a step "has come to about 884 MiB at
once". No worker had taken over 278 MiB. With a budget of 16 GiB such a chain finishes, and no worker takes over 225 MiB.

**Cause.** `operators/src/lane.rs` brings an operator's count up to date only when its call returns. The operators below a window
were finished from within that call, so all the windows before them still counted, with 4 MiB each.

**Fix.** An operator finishes in one call, and its readers in the next. So does a punctuation. This holds for every operator, and so
also for chains of sorts and aggregates.

**Test.** `tests/hostile/cases/memory/long_chain_of_windows.yaml`. Without the fix it is paused, with a claim of 876 MiB.

**Cost.** One more call for each operator of a lane. Not measured.

**Attempts that failed.** None.
