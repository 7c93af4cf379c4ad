# A17: A sampling view's amounts were rounded

**State:** fixed.

**Found by.** The round's opening check of the connectors.

**How it showed.** 19.99 became 20.

**Cause.** The view was run once for the scale and once for the rows, and the cast from text rounded.

**Fix.** A value with more places than its column is refused. With A22's fix that takes more than 12 places, in a view that differs each
time.

**Test.** `tests/lake/test_postgres_values.py::test_a_view_that_differs_each_time_is_not_rounded`.

**Cost.** None.
