# N-functions: The fix of W37 cut the nanoseconds of a constant time, and refused `TIMESTAMP(9)` in `VALUES`

**State:** fixed. **Against:** P5.

**How it showed.** A date plus `TIME '00:00:00.000000001'` silently lost the last three digits. `VALUES (TIMESTAMP(9) '...'), (NULL)` was refused
for "inconsistent metadata". Both had worked before.

**Cause.** The date went to microseconds, and the time followed it. The mark of a written unit is metadata, which DataFusion wants to be
equal in all rows.

**Fix.** The sum stays in nanoseconds if the constant has them. A cast to `TIMESTAMP(9)` is wrapped, so that its mark goes no further.

**Test.** `tests/test_functions.py::test_nanoseconds_are_kept_wherever_they_are`.

**Cost.** A date plus a column of times is in microseconds, as any date that meets a timestamp is, so finer digits are cut off.
docs/workflows.md says so.

**Attempts that failed.** Keeping that sum in nanoseconds too made 9999-12-31 plus any `TIME` column an overflow again, since
`TIME` is in nanoseconds. The sweep of functions showed that.
