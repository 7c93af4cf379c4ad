# N-api-revocation-by-a-slow-clock: A revocation went by the admin's clock alone

**State:** fixed. **Against:** P85.

**How it showed.** With the clock two minutes slow, `baton revoke` succeeded, and a token that had just been made went on
working.

**Cause.** The command sent its own time of day as the moment up to which tokens are revoked.

**Fix.** It sends the later of that and a worker's, which `/v1/whoami` tells. The client still fixes the moment, so that a
late copy of the request revokes no newer token.

**Test.** `tests/test_security.py::test_an_admin_whose_clock_is_slow_revokes_the_newest_token_too`.

**Cost.** One more request, and a new field in the API. If the worker's clock is fast, tokens that are made within its lead
are revoked too.

**What remains.** Tokens are made offline and dated by their maker. One whose date is ahead of both clocks is not revoked.
