# S6: Values of restricted rows were in the catalog

**State:** fixed. **Against:** P87.

**How it showed.** The greatest value of a column `ssn`, which the workflow did not name, was in the catalog after a
submission.

**Cause.** A submission had the least and the greatest value of each column of integers, for the optimizer. Their difference
was there too, as the column's number of values, and gave the greatest away if the least was 0.

**Fix.** The two values are gone. Rounding them would still have told about how large they are, so a rounded one is kept
[only where the workflow's text has a constant near it](N-optimizer-a-range-is-not-estimated.md). Their difference stands for the number of values, and [is rounded](N-connectors-the-span-was-the-greatest-value.md).

**Test.** `tests/test_text.py::test_the_least_and_the_greatest_value_of_a_column_stay_out_of_the_catalog`.

**Cost.** The estimates of `<` and `>` are coarser, so the order of joins can be worse. That has not been measured.
The format of a submission has changed.
