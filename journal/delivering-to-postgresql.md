# Delivering to PostgreSQL

A workflow's sink can be a table in PostgreSQL, where investigators work through the review queue. This entry explains
which process writes to the database, and how each iteration's rows arrive exactly once although workers and the
database can fail.

Each saved version must arrive in one transaction, exactly once and in order, and the run must not wait for that. Only
the chosen design was built: the others were rejected by argument, and have no figures.

## Who delivers

| option | why not, or why |
| --- | --- |
| a client, as `baton results --follow` does | The queue stops when a laptop is shut, and analysts would hold the password. |
| the run's coordinator, after each commit | A finished run has no coordinator, and that is just when a database that was down needs one. It also puts sockets into the simulated worker. |
| one worker for each run | 120 runs are 120 sessions, and PostgreSQL allows 100 by default. Finished runs would keep theirs, to notice a restore. |
| **one worker for each connection** | At most five sessions, one query a round for all runs, and one key in the catalog. All rows pass through one worker, but they end on one server anyway. |

## Who knows what has arrived

A mark in the catalog cannot be written in the rows' transaction, and is wrong after a restore. Upserts on a key would
make a repeat harmless, but bring back the rows that a reviewer has dealt with and deleted. So the mark is a row in the
database, moved by `UPDATE ... WHERE version = <what was read>` in the same transaction, and no worker remembers anything.
A lost answer to `COMMIT`, a rival and a restore are then one case: ask again.

The row is keyed by the run's uid, which a reused id does not share, and which a rebuilt catalog cannot repeat as it can a
generation. What `status` shows is kept apart from the run's record: a write there would collide with the coordinator's commits,
and would look like a heartbeat from a dead coordinator.

A sink writer that freezes in mid-transaction keeps the row locked. `idle_in_transaction_session_timeout` does not cover a
`COPY` that waits for its client. So each transaction is named after its run, and a sink writer that has waited 2 s for the
lock ends the session of that name.

The tests hold a transaction open with a trigger, and strike then. With both the `WHERE` and the ending of sessions taken
out, three of the four cases that strike a sink writer failed: two with version 5 in the table twice, and one that was still
stuck after 240 s.

## PostgreSQL as people set it up

An independent check tried five ordinary setups, and each showed an assumption that the manual does not make.
`tests/test_postgres_setups.py` has them, against PostgreSQL 15 and PgBouncer 1.18.

**A trigger dropped 2 of 4 rows, and nothing said so.** The count that `COPY` returns was ignored.

| option | why not, or why |
| --- | --- |
| Roll back and wait, as for a value that would be rounded | A trigger that routes rows to child tables returns NULL too, and so does one that skips claims already in the queue. Both worked, and would wait for ever. |
| Tell routing from dropping, by the transaction's inserts in `pg_stat_xact_all_tables` | An audit trigger's inserts would hide a drop. |
| **Commit, and count** | Nothing comes twice, and the number is in every status. Chosen. |

The count must be committed with the rows, or a takeover would lose it. A new column or table needs a right that we never asked
for, so it is a further row of `baton_progress`. It is negative, because people join that table's `version` to their queue.

**`COPY` refuses row-level security and updatable views.** Those get `INSERT ... VALUES` with untyped parameters, which the server
reads by the column's type as `COPY` does. `unnest` with casts would need the types first, and a cast to `varchar(4)` cuts silently.

**Behind PgBouncer, 200 rows took 23 s.** The driver names a statement, and runs it in a second exchange, which may reach another
session. All are now unnamed. The test has the pooler reset each session after each transaction, so it needs no load and no luck.

**`psql` connected where Baton did not.** The manual's own recipes make a certificate that is its own authority, or one of X.509
version 1, with only a Common Name. rustls refuses all three. OpenSSL would take them, but the binary needs no system library.
So `verifier.rs` adds those three cases around webpki, and builds no chain of its own: a version 1 certificate below an intermediate
needs that in `sslrootcert`. Each URL in the test is also given to libpq, and the two must agree. They differ on purpose in one way:
libpq with `sslrootcert` and no `sslmode` falls back to plain text.

## What it costs

`bench/connectors postgres --claims 1m`: 4 workers, the median and range of five runs, on a 32-core host that was very
busy (load average 110 to 120). The server is the tests' own, with `fsync` off, so a real one's commits cost more.

| workflow | rows | no table | with a table | more, until delivered |
| --- | --- | --- | --- | --- |
| calibrate, 100 versions | 319,794 | 0.90 s (0.85 to 1.56) | 1.03 s (0.83 to 1.20) | 1.76 s (1.34 to 1.84) |
| one version of every claim | 1,000,000 | 0.40 s (0.33 to 0.44) | 0.44 s (0.39 to 0.52) | 2.38 s (2.10 to 3.39) |

The ranges overlap, so these runs show neither that a table slows the run nor that it does not; here the database shared
the workers' cores. A worker with no connection starts nothing. `COPY` is sent as text, so that a table made beforehand
may have other types; the binary form was not tried.

## What is open

- `baton delete` drops what has not been delivered. To refuse it would leave no way to be rid of a run whose rows a table rejects.
- A failover to a replica was not tested; a restore from `pg_basebackup` was.
