# N: A `delete` just after a failover went by the old primary's word

**State:** fixed. **Against:** P66, P68.

**How it showed.** A finished run had been delivered. The primary then became read-only, and a replica that lacked the run's rows took
its place. A `delete` in the next moment succeeded without `--force`, so **the rows never reached the new primary**.

**Cause.** `delete` went by the sink writer's last report. That comes from a session which
[may be 5 s old](N-delivery-a-session-stays-with-the-old-primary.md), and so may still be with the old primary. `run` and
`status --follow` returned on the same word. And a URL without `target_session_attrs` took a read-only server for the database.

**Fix.** `delete` calls the sink writer, which asks the database through a session that it opens after the call
(`frontend/src/sink_writers.rs`). So does the status of one run, before it says that the run has ended and all is delivered. Every
session needs a server that takes writes. Nothing but `delete` removes a run's saved rows.

The list of runs, and the status of a run that is still going, [are now confirmed too](N-delivery-the-list-showed-the-old-primarys-number.md).

**Test.** In `tests/test_postgres.py`: `test_a_run_is_not_deleted_on_the_word_of_the_old_primary`, `test_nor_does_a_follower_return_on_it`
and `test_nor_on_that_of_a_read_only_server_which_the_url_still_means`.

**Cost.** A login to the database for each `delete`, and for each status of a run that is delivered to its end. Requests that come
together share one, and there is no further session. Such a status waits for up to 20 s if the database has only just fallen silent.
While the database is read-only, `delete` needs `--force` and `status --follow` waits. There is a new call between workers, so the
protocol's version is 9.

**Attempts that failed.** None.
