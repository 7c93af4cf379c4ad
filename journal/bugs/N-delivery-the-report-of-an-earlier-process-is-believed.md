# N: A run was deleted on the word of a sink writer that had restarted without its connection

**State:** fixed. **Against:** P66, P67, P68.

**How it showed.** The database was restored from a backup that lacked a finished run's rows. Meanwhile the workers were started without its
URL, which is one way to keep them out. `delete` succeeded without `--force`, so **the rows would never have arrived**.

**Cause.** [An old report](N-delivery-an-old-report-is-believed.md) was believed whenever a worker of its writer's name answered.

**Fix.** A report says which process wrote it, and counts only while that process is the listed one. Otherwise the status gives the reason, and
`delete` waits for the next sink writer.

**Test.** `tests/test_postgres.py::test_nor_on_the_word_of_a_sink_writer_that_has_restarted_without_its_connection`.

**Cost.** A `delete` of such a run reads the list of members. The report has one more field.
