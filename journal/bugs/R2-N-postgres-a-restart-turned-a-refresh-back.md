# A restart of the primary turned a refresh back

**State:** fixed.

**Found by:** the independent check of the connectors under faults.

**How it showed.** A connection named a primary and its lagging standby. Version 2 had a new entry of a watchlist. The primary restarted, and version
3 was released without it.

**Cause.** Without `target_session_attrs`, inputs came from any host that answered, as in `psql`.

**Fix.** With several hosts the default is `primary`, so the run waits. A single host may still be a standby.

**Test.** `tests/lake/test_postgres_values.py::test_inputs_come_from_the_kind_of_server_that_the_url_asks_for`.

**Cost.** Such a connection gives no input while it has no primary. A list of standbys needs `target_session_attrs=any`.
