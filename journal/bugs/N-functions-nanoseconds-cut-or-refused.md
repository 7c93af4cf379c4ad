# N-functions: The fix of W37 cut the nanoseconds of a time, and refused `TIMESTAMP(9)` in `VALUES`

**State:** fixed. **Against:** P5.

**How it showed.** A date plus `TIME '00:00:00.000000001'` silently lost the last three digits. `VALUES (TIMESTAMP(9) '...'), (NULL)` was refused
for "inconsistent metadata". Both had worked before.

**Cause.** The date went to microseconds, and the time followed it. The mark of a written unit is metadata, which DataFusion wants to be
equal in all rows.

**Fix.** The sum stays in nanoseconds if the time is in that unit, but for a constant that has none. A cast to `TIMESTAMP(9)` is wrapped, so that its mark goes no further.

**Test.** `tests/test_functions.py::test_nanoseconds_are_kept_wherever_they_are`.

**Cost.** 9999-12-31 plus a column of times in nanoseconds is an overflow, as it was before W37's fix. A cast to `TIME` has that
unit, unless it is of a constant with at most six decimals. So the sweep of functions, in which a constant must do what a column
does, now names the unit of its times. It has also gained a time with nanoseconds.

**Attempts that failed.** At first only a constant kept its nanoseconds, and a column was still cut without a word.
