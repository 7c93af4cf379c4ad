# A22: A `numeric` column's type followed its values

**State:** fixed.

**Found by.** The round's opening check of the connectors. Their first independent check found the rounded state.

**How it showed.** A run paused when a refreshed amount went from 12.75 to 12.50. A state that started from 1.0000 was rounded to 1 in every
version.

**Cause.** A `numeric` without a scale got the fewest places that held the values of the day.

**Fix.** It gets 12 places. Only if a value has more, as PostgreSQL's quotients do, it gets 20, or what it needs beyond that. A refresh
never lowers the scale.

**Test.** `tests/lake/test_postgres_values.py::test_a_refreshed_numeric_keeps_its_type`.
`tests/lake/test_postgres_values.py::test_a_state_that_starts_from_a_whole_numeric_keeps_fractions`.

**Cost.** Such amounts are shown with 12 places, and one of over 26 whole digits needs a view that casts it.

**Left.** A run still pauses, and says why, if a refresh first brings a value with more places than its type. No one type of 38 digits holds
every `numeric`: with 12 places a view with `avg` is refused, and with 18 a product of three columns is.
