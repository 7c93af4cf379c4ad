# N: A run was deleted on the word of a database that had since lost its rows

**State:** fixed. **Against:** P66, P67, P68.

**How it showed.** PostgreSQL failed over to a replica that lacked a finished run's rows, and the workers could not reach it yet. 40 s
later the status still said version 20 with no reason, `status --follow` returned, and `delete` succeeded without `--force`. **The rows
never arrived.** A restore from a backup, done as the handbook says, has the same history.

**Cause.** The sink writer knew that it could not ask the database. But that was hidden for a run whose last known version was its last,
and `delete` went by that number alone.

**Fix.** Such a run shows the reason too. While it has one, `delete` is refused and `status --follow` waits. If the sink writer itself
is silent, `delete` waits for the next one.

**Test.** `tests/test_postgres.py::test_a_run_is_not_deleted_on_the_word_of_a_database_that_can_no_longer_be_asked`.

**Cost.** In an outage of the database, every run that has delivered to it shows the reason, and needs `--force` to be deleted. The
status is still what the database said when it was last asked, which is about once a second.
