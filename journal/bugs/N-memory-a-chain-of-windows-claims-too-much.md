# N: A long chain of windows is paused for memory that it does not need

**State:** open. **Against:** P45, P48.

**How it showed.** A chain of 900 windows over 100,000 numbers was paused on workers with 512 MiB, as a step "has come to about 884 MiB at
once". No worker had taken over 278 MiB. With a budget of 16 GiB such a chain finishes, and no worker takes over 225 MiB.

**Cause.** From the code, and not confirmed by a fix: `operators/src/lane.rs` brings an operator's count up to date only when its call
returns. A window hands its rows on from within that call, so all the windows before it still count. The figures agree: each claims
4 MiB, and the run is stopped at about the 220th.

**Until it is fixed.** Give the workers a larger budget.

**Test.** `tests/hostile/cases/memory/long_chain_of_windows.yaml` is expected to fail, and was seen to, with a claim of 876 MiB.

**Attempts.** None.
