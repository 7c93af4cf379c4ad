# N: `baton certs` wrote over the authority's keys if `ca.pem` was missing

**State:** fixed. **Against:** none.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The public `ca.pem` had been moved to a client. `baton certs` then founded a new authority over the only copies of `ca.key` and `tokens.key`, without a word.

**Cause.** Only the certificate told whether a folder had an authority.

**Fix.** A key is never written over. A missing certificate is made again from the key (`security/src/authority.rs`).

**Test.** `tests/test_security.py::test_an_authority_that_lacks_its_certificate_keeps_its_keys`.

**Cost.** None.

**Attempts that failed.** At first each missing key was made on its own. An independent tester showed that a new authority then kept the old `tokens.key`, and so took
the old tokens. That key without `ca.key` is now refused.
