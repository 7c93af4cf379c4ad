# A19: A lagging standby was read although the URL asked for the primary

**State:** fixed.

**Found by.** The round's opening check of the connectors.

**How it showed.** A run read 0 of 100 committed rows.

**Cause.** `target_session_attrs` was dropped, and inputs came from the first host that answered.

**Fix.** Inputs follow all six of libpq's values. Delivery always needs a server that takes writes.

**Test.** `tests/lake/test_postgres_values.py::test_inputs_come_from_the_kind_of_server_that_the_url_asks_for`.

**Cost.** With such a URL no input is read while there is no primary. An unknown value keeps a worker from starting.
