# N: A token that was made by a fast clock outlives its revocation

**State:** fixed. **Against:** P85.

**How it showed.** A token was made on a host whose clock was an hour ahead. `baton revoke` of its name succeeded, and the token
was still accepted for a change.

**Cause.** A revocation covers the tokens that are dated up to [the later of two clocks](N-api-revocation-by-a-slow-clock.md),
and a worker accepted a token whose date had not yet come.

**Fix, for every token that has ever worked.** A token is refused until its date. So a revocation covers all that have been accepted
before it, as far as the workers' clocks agree.

**Why that was not enough.** A token that is revoked before its date has come begins to work at that date. No worker can prevent that: tokens are
made offline, so it is the very token that a true clock would make at that date, and a new token must work after a revocation. To tell
them apart, `baton token` has to ask the cluster, and [now does](../tokens-without-clocks.md).

**Test.** In `tests/test_security.py`, `test_a_token_that_was_made_by_a_fast_clock_is_revoked_too`, and
`test_nor_does_it_come_to_life_at_its_date`.

**Cost.** A new token is refused, with that reason, for as long as its maker's clock is ahead of the worker's.
