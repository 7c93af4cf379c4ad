# A17: A sampling view's amounts were rounded

**State:** fixed.

**Found by.** The round's opening check of the connectors.

**How it showed.** 19.99 became 20.

**Cause.** The view was run once for the scale and once for the rows, and the cast from text rounded.

**Fix.** One statement runs the view once, and gives its rows and their scale.

**Test.** `tests/lake/test_postgres_values.py::test_a_view_that_differs_each_time_is_not_rounded`.

**Cost.** PostgreSQL holds the rows of a table with a plain `numeric` until they are sent, in a temporary file if they are many.
