# A token that was made during an outage could not be revoked

**State:** fixed.

**Found by:** the review of the fix for S9.

**How it showed.** One worker answered `baton token` while the catalog was closed. It went down, the catalog lost its disk, and the others opened it.
`baton revoke` succeeded, and the token went on working.

**Cause.** The token got the first number of a term that never opened. The term that did open had a lower count, and so had its revocations.

**Fix.** A token gets only numbers of revocations that have been made, which its worker gathers from the others and from the closed catalog. It also
names the term's random tag. A term that ends all tokens as it opens puts a part of its tag into that revocation, which spares the tokens that name
it.

**Test.** `tests/test_cluster_rights.py::test_a_token_from_a_term_that_never_opens_can_be_revoked`.

**Cost.** A token from a closed catalog is refused after the opening if nobody who answered knew the last revocation that concerns its name.
