# An upgrade paused runs that refresh a PostgreSQL table

**State:** fixed.

**Found by.** The review of the fixes for PostgreSQL inputs.

**How it showed.** A run of a42355aa paused for good if its table had a plain `numeric`, or a `uuid` or `jsonb` that no query read.

**Cause.** The scale was raised to 12, and any column in doubt asked for edition 2.

**Fix.** A refresh keeps the scale. Only an `inet` that is read asks for edition 2. A run of edition 1 has its queries checked against the
doubts and is stored without them, since a42355aa cannot decode them.

**Test.** `tests/faults/test_upgraded_postgres.py`.

**Cost.** The rules that such a run makes later compare those columns as text, as in a42355aa.
