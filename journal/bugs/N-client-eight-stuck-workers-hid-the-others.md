# N: Eight stuck workers hid all others from a follower

**State:** fixed. **Against:** P29.

**How it showed.** With scripted workers. Nine passed their health checks and never answered, and a tenth had the page. It was not asked again. A real
follower would have waited 30 s or more.

**Cause.** [Hedging](N-client-a-follower-stalled-in-a-storm.md) stopped while eight attempts were open.

**Fix.** The eighth makes way for the next worker if its answer has not begun within a second (`client/src/hedge.rs`). So each stuck worker costs
about a second, as a silent one does, however many there are.

**Test.** `nor_do_more_stuck_nodes_than_attempts_may_be_open` in `crates/client/src/hedge/tests.rs`.

**Cost.** A fleet that takes over 8 s to answer gets one more request a second, which is dropped again. There are still eight at most at a time.

**Attempts that failed.** None. Asking all workers within a fixed time was not tried, as it would swamp a fleet that is only busy.
