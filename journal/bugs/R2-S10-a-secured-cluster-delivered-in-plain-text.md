# S10: a secured cluster delivered in plain text by default (K15)

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** With a URL without `sslmode`, and a server that took only logins without TLS, restricted names crossed the network in the clear.

**Cause.** The default was libpq's `prefer`, which checks no certificate and falls back to plain text.

**Fix.** On a secured cluster the default is `verify-full`. An explicit `sslmode` means what it does in `psql`, and a Unix socket needs no TLS.

**Test.** `tests/test_secured_postgres.py::test_a_url_without_sslmode_checks_its_server_and_sends_no_plain_text`.

**Cost.** Delivery to a server that the system's authorities do not vouch for waits until its URL has `sslrootcert` or `sslmode`. On a machine without
any such authority, the worker does not start until then.
