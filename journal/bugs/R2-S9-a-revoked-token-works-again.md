# S9: a revoked token works again (K17, K18)

**State:** open.

**Found by:** the round's opening check of security.

**How it showed.** A token that was made while no cluster answered works again on empty folders, and also once its date has come if a fast clock made
it. Any token works again if the catalog is lost, and the only workers that knew of its revocation are forgotten.

**Cause.** A token without a scope is taken by every cluster of its authority, and is revoked by its date alone. Once `forget` has opened the catalog,
all older tokens count again.

**Fix.** None has been attempted yet. `baton token` could make no token without a scope, but for a recovery. A `forget` that may lose a revocation
could end all older tokens.

**Test.** The three tests in `tests/test_open_leaks.py` whose names begin with `test_a_token`, expected to fail.

**Cost.** None so far.
