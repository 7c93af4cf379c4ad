# N: A fleet that starts anew on empty folders takes the tokens that it had revoked

**State:** open. **Against:** P85.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A token was revoked. All nodes then started on empty folders, as for an upgrade to another disk format. The token worked again.

**Cause.** Revocations are kept by the catalog and in the workers' folders. A token is good for as long as the authority, which outlives those.

**Fix.** None in the code. The steps for such an upgrade in [operations.md](../../docs/operations.md) now include a new authority, which ends every old token.

**Test.** `tests/test_security.py::test_a_token_stays_revoked_on_empty_folders_under_the_same_authority` is expected to fail.

**Cost.** Every node and analyst needs new credentials after such an upgrade.

**Attempts that failed.** None was built. To refuse tokens that are older than the cluster would lock out those that are made while a fleet is set up.
The list could be kept beside `tokens.pub`, but a node has never written to that folder, and may not be allowed to.
