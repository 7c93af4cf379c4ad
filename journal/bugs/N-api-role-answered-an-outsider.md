# N-api-role-answered-an-outsider: `/role` answered an outsider

**State:** fixed. **Against:** P86.

**How it showed.** It gave 200 and `none` for a restricted run, where docs/security.md says 403.

**Cause.** It hid the role in place of refusing. A worker that did not remember the record checked nothing.

**Fix.** It refuses as the other routes do. A worker that lacks the record asks the catalog, if some restriction keeps the
client out.

**Test.** `tests/test_groups.py::test_no_route_shows_an_outsider_anything_of_the_run`, which had made an exception for this
route.

**Cost.** Such a client's question to such a worker costs a read of the catalog, and gets no answer without a quorum.
