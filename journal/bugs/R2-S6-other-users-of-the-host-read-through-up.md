# S6: through `baton up`, other users of the host read its owner's files (K19)

**State:** open.

**Found by:** the round's opening check of security.

**How it showed.** A user who could not open a private CSV file submitted a workflow to a worker's port on loopback, and got its rows.

**Cause.** Without TLS a worker has no guard, and loopback is taken to be private.

**Fix.** None has been attempted yet. Workers and the catalog could ask the kernel which user owns the other end of a loopback connection, which the
owner's clients would not notice.

**Test.** `tests/test_open_leaks.py::test_another_user_of_the_host_gets_nothing_from_a_plain_cluster`, expected to fail. It shows the bug only as
root, who can act as another user.

**Cost.** None so far.
