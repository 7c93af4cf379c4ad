# `forget` with a recovery token could fail half way

**State:** fixed.

**Found by:** the review of the fix for S9.

**How it showed.** The catalog opened after one worker was forgotten, and the request for the next was refused.

**Cause.** A worker with an empty disk asks for a token that names no cluster, and an open catalog refused that.

**Fix.** A token that names the present term can forget workers for as long as the term lasts, unless its name is revoked.

**Test.** `tests/test_cluster_rights.py::test_a_recovery_token_forgets_the_rest_once_the_catalog_has_opened`.

**Cost.** One more read of the catalog for such a request.
