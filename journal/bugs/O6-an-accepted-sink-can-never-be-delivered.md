# O6: A sink that no table can take is accepted

**State:** open. **Against:** P65.

**How it showed.** Two kinds of sink are accepted although no table can ever take their rows, so `baton run` never
returns. 1. A sink has a column called `xmin` (or `xmax`, `cmin`, `cmax`, `ctid`, `tableoid`), as the bounds of a range
may well be. PostgreSQL has those names itself, so no table can have them, and there is nothing that anyone could mend.
2. One sink goes to `queue` and another to `public.queue`. Their rows collide in the primary key that Baton has made.
The run is accepted and finishes. Its delivery, with that of its other sinks, waits for ever. The status does give the
reason.

**Cause.** `check_columns` and `is_same` in crates/sql/src/file/destination.rs: the first does not know the system
columns, and the second compares the names as text. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/catalog/an-accepted-sink-can-never-be-delivered.py`, which is expected to fail:
`scripts/known-bugs O6`. Default settings. The control is a sink with another column name.
