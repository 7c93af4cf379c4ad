# N: A `delete` just after a failover goes by the old primary's word

**State:** open. **Against:** P66, P68.

**How it showed.** A finished run had been delivered. The primary then became read-only, and a replica that lacked the run's rows took
its place. A `delete` in the next moment succeeded without `--force`, so **the rows never reached the new primary**.

**Cause.** `delete` goes by the sink writer's last report. That comes from a session which
[may be 5 s old](N-delivery-a-session-stays-with-the-old-primary.md), and so may still be with the old primary.

**Until it is fixed.** After a failover, delete no run until the new primary's `baton_progress` has its last version.

**Test.** `tests/test_postgres.py::test_a_run_is_not_deleted_on_the_word_of_the_old_primary` is expected to fail. It was seen to: the
run was deleted, and the new primary had none of its 12 versions. It can pass if the session happens to be renewed just in time.

**Attempts.** None. `delete` would have to wait for a report from a session that was opened after it was asked for.
