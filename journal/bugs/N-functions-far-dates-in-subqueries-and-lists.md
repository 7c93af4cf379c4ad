# N-functions: 9999-12-31 still failed a run in subqueries and lists

**State:** fixed. **Against:** P5, P12.

**How it showed.** `filed_ns IN (SELECT ends ...)`, `ANY` and `ALL` failed, as did a subquery that names an outer `CAST(ends AS TIMESTAMP)`,
a computed timestamp in `VALUES`, and `ends = ANY(times)`. `TRY_CAST([ends] AS TIMESTAMP[])` gave a NULL.

**Cause.** The fix of W37 left nanoseconds in four places: the cast of a subquery's item, the type that an outer reference has a copy
of, NULLs that coercion had given a type, and casts to lists and structs.

**Fix.** `time_units.rs` treats the last three as it does a plain cast. A value and a subquery's item are compared as any two
timestamps are.

**Test.** `tests/test_functions.py::test_an_open_ended_date_works_in_subqueries_and_lists`.

**Cost.** Timestamps in such lists are now in microseconds. A query with such an outer reference is coerced once more.
