# N: One worker's wrong clock ended followers and commands

**State:** fixed. **Against:** P29, P33, P36.

**How it showed.** The clock of one worker of three jumped past a token's expiry. A follower ended with `the token has expired`, and so did any
command that asked that worker first. A clock that was behind the token's date did the same.

**Cause.** Each worker judges a token's dates by its own clock, and the client took any 401 for final.

**Fix.** After a refusal for its dates, the client shows the token to up to 16 other workers, on different hosts if it can
(`client/src/clocks.rs`). The refusal is final if two of these hold: most workers refuse the token, none accepts it, the client's own clock is
against it. Otherwise that worker counts as out of reach. (That rule was [made stricter](N-client-one-clock-ends-a-follower-that-reaches-no-other.md) later.)
A forged or revoked token is refused at once, as before.

**Test.** In `tests/faults/test_tokens.py`, `test_one_workers_clock_ends_no_command`, and
`test_an_expired_token_ends_a_follower_though_a_slow_worker_takes_it_or_the_others_are_down`.

**Cost.** An expired token leaves up to 17 lines in the audit logs for a request, and is refused up to 2 s later if workers are silent. A command
that knows of just one address has no one else to ask. The console is served by one worker, and still goes by its clock.
