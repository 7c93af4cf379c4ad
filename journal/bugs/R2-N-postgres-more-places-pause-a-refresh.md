# A plain `numeric` with more places pauses a refresh

**State:** fixed for a column that is declared under `columns`. Any other still pauses the run, whose reason says so.

**Found by.** The review of the fixes for PostgreSQL inputs.

**How it showed.** A run that began with 12.75 pauses, and says why, when a refresh brings 12.125.

**Cause.** A run's types are fixed, and no one type of 38 digits holds every `numeric`.

**Fix.** In part. The column gets its new places if no output, carried table or text changes with them, as when it is only
compared. Otherwise the run pauses, as in a42355aa. [Spare places](R2-A22-a-numerics-type-followed-its-values.md) gave wrong
answers. A view that casts the column avoids it.

Nothing else is open to one run. All versions of an output have one type, which readers and delivered tables have already taken. To round 12.125 changes an amount, and
so does a `DOUBLE`. So the run can only stop, and a new run gets the new type.

**Not taken.** Refusing every refreshed plain `numeric` that is not declared. Most never get more places, and the pause loses nothing.

**Test.** `tests/lake/test_postgres_values.py::test_more_places_are_taken_if_no_output_or_text_shows_them`. Also
`test_a_refresh_may_bring_more_places_if_they_are_declared`.

**Cost.** Nothing is rounded or lost.
