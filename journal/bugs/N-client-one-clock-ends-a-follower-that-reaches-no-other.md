# N: One machine's clock still ended a follower that reached no other machine

**State:** fixed. **Against:** P29, P33.

**How it showed.** Two workers of three had a clock that was past a good token's expiry, as two on one machine would, and the third was down.
A follower ended with `the token has expired`. So did one that was given only such a worker's address.

**Cause.** [The earlier fix](N-client-one-workers-clock-ends-a-command.md) took any two of three signs for proof. Two of them were "most
workers refuse" and "none accepts", and one machine can bring about both.

**Fix.** While the client's own clock is for the token, a refusal is final only if other workers were asked, and all of them refuse it too
(`client/src/clocks.rs`). Otherwise it is an outage, whose reason names the worker's clock.

**Test.** `tests/faults/test_tokens.py::test_nor_does_it_end_a_follower_that_reaches_no_other_machine`.

**Cost.** If it is the client's clock that is wrong, and it knows one worker only or some are down, a command tells of an expired token only at
its timeout, and a follower waits and shows that reason.

**Attempts that failed.** None.
