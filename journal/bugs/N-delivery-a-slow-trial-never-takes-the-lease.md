# N: A worker whose trial took over a second never got the lease

**State:** fixed. **Against:** P65, P66.

**How it showed.** The sink writer's large packets did not reach the database, and a worker that stood by needed 2 s to log in.
Nothing was delivered for the three minutes that this was watched.

**Cause.** The worker tried what the writer had failed at, and then swapped the report that it had read before the trial. The writer
renews that every second, or more often, so the swap always came too late.

**Fix.** The report is read again after the trial. It is swapped if the same writer still says that it is held up (`delivery/src/lease.rs`).

**Test.** `tests/test_postgres.py::test_a_sink_writer_whose_large_packets_vanish_makes_way[slower than a renewal]`.

**Cost.** One more read of the catalog for each takeover.
