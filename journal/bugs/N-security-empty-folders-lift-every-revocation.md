# N: A fleet that starts anew on empty folders takes the tokens that it had revoked

**State:** fixed. **Against:** P85.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A token was revoked. All nodes then started on empty folders, as for an upgrade to another disk format. The token worked again.

**Cause.** Revocations are kept by the catalog and in the workers' folders. A token is good for as long as the authority, which outlives those.

**Fix.** A token [names its cluster](../tokens-without-clocks.md). Only those that were made without one still need a new authority.

**Test.** `tests/test_security.py::test_a_token_stays_revoked_on_empty_folders_under_the_same_authority`.

**Cost.** Every analyst needs a new token after such a start.

**Attempts that failed.** None was built. To refuse tokens that are older than the cluster would lock out those that are made while a fleet is set up.
The list could be kept beside `tokens.pub`, but a node has never written to that folder, and may not be allowed to.
