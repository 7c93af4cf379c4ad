# N: Hedges kept each other going, and a command passed its timeout

**State:** fixed. **Against:** P70.

**How it showed.** While a restarted catalog waited for a dead machine, `baton status --timeout 3` took 54 s in an independent check. It
ended only when the machine returned. This came with [the fix for a follower that stalled](N-client-a-follower-stalled-in-a-storm.md).

**Cause.** A request was repeated once a second for as long as any attempt was open. Each worker took seconds to refuse, so one always was.

**Fix.** Only the first attempt and the three quick hedges keep a request going. Later hedges are dropped when the last of those has failed.
The command then looks at its timeout, and a follower begins a new request.

**Test.** `hedges_do_not_keep_each_other_going` in `crates/client/src/hedge/tests.rs`.

**Cost.** A late hedge may be dropped although it was about to answer.

**Attempts that failed.** None.
