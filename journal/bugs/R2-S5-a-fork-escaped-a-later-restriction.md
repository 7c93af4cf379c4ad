# S5: a fork escaped a later restriction of its parent

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** A fork kept state that came from a connection, and read a file in its place. Once the connection was restricted, outsiders could
still read the fork.

**Cause.** `Sources::add` left out the parent's connections, and what it had from other runs.

**Fix.** It takes them all in, for every derived submission.

**Test.** `tests/test_inherited_rights.py::test_a_fork_follows_a_later_restriction_of_the_connection_that_its_state_came_from`.

**Cost.** None. Forks that a42355aa accepted keep the sources that they were stored with.
