# N: A token that was made by a fast clock outlives its revocation

**State:** open. **Against:** P85.

**How it showed.** A token was made on a host whose clock was an hour ahead. `baton revoke` of its name succeeded, and the token
was still accepted for a change.

**Cause.** A revocation covers the tokens that are dated up to [the later of two clocks](N-api-revocation-by-a-slow-clock.md),
and a worker accepts a token whose date has not yet come.

**Fix.** None has been tried. If a token were refused until its date, every token that had ever worked would be covered by a
later revocation, as far as the workers' clocks agree. But the token of this history would come to life an hour after its
revocation, so that would only make the test pass.

**Test.** `tests/test_security.py::test_a_token_that_was_made_by_a_fast_clock_is_revoked_too`, which is expected to fail.
