# A22: A `numeric` column's type followed its values

**State:** fixed.

**Found by.** The round's opening check of the connectors. Their first independent check found the rounded state.

**How it showed.** A run paused when a refreshed amount went from 12.75 to 12.50. A state that started from 1.0000 was rounded to 1 in every
version.

**Cause.** A `numeric` without a scale got the fewest places that held the values of the day.

**Fix.** It gets the longest scale that its values are stored with, trailing zeros included up to 20 places. A refresh keeps the run's scale
if that holds the values.

**Test.** `tests/lake/test_postgres_values.py::test_a_refreshed_numeric_keeps_its_type`.
`tests/lake/test_postgres_values.py::test_a_state_that_starts_from_a_whole_numeric_keeps_fractions`.

**Cost.** Trailing zeros are shown, and count towards the 38 digits of a product.

**An attempt that failed.** Twelve places for all. The review of the fixes for PostgreSQL inputs found that the id 1001 became the text
`1001.000000000000` and matched nothing, and that ordinary products overflowed (`test_a_plain_numeric_has_the_places_that_it_is_stored_with`).

**Left.** [More places pause a refresh](R2-N-postgres-more-places-pause-a-refresh.md).
