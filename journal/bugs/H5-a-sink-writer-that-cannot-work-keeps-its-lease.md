# H5: A sink writer that could not work kept its lease

**State:** fixed. **Against:** P65, P66.

**How it showed.** Delivery stopped for as long as the fault lasted, with no reason or a false one, although healthy workers stood
by. It did so if the sink writer could not read one of its records, if its disk stalled, or if its large packets did not reach
the database. Besides, the `COPY` of one piece of rows was given up after 60 s even if it was moving, and so in every attempt.

**Cause.** The lease was renewed whatever became of the work. Others took it from a living writer only if its small query of
the progress table had failed.

**Fix.** The writer's report now says what it cannot do, and a worker that can takes the lease (`delivery/src/hindrances.rs`).

- Listing the runs, or reading a page or a batch of rows, is reported once it has taken 5 s or has failed for 2 s. The report
  names that very page or batch. A worker that stands by tries it, and takes over only if it gets it within 3 s. So rows that
  no one can read do not send the lease round, which would end the transactions of other runs.
- Every 2 s the writer has 9,000 bytes go to the database and back, and so does a worker before it takes over.
- A `COPY` or a `COMMIT` is given up only when the database has shown no work on it for 60 s. It is asked every 5 s, through
  another session, whether the transaction is at work or has taken in more bytes (`postgres/patience.rs`). After 5 s the status
  says that the database is slow.

**Test.** `tests/test_postgres.py::test_a_sink_writer_whose_large_packets_vanish_makes_way` and
`test_a_slow_copy_is_watched_and_told_of_and_keeps_its_writer`; `tests/faults/test_half_dead.py::test_a_sink_writer_that_reaches_no_saved_rows_is_replaced`;
the unit test in `patience.rs`. With large packets dropped, delivery went on after 10 s.

**Cost.** The report in the catalog has a new field. The echo is 4.5 kB a second each way, for as long as there is a run with a
sink in that database. Each slow statement takes one more session for a moment, every 5 s. PostgreSQL before 14 does not show a
`COPY`'s bytes, so there one piece must still cross the network within 60 s; so must the values that are sent to check a column
of a foreign type.
