# A missing value from pandas became NaN

**State:** fixed.

**Found by.** The fourth independent check of clients and connectors, as a lead.

**How it showed.** A frame gave NULL for a missing amount, but its `to_dict("records")` gave NaN, which is greater than any limit.
A missing text was refused.

**Cause.** pandas marks a missing value with NaN, and Arrow was told so only for frames and series.

**Fix.** In lists and NumPy's arrays too, NaN is NULL.

**Test.** `tests/test_given_columns.py::test_a_missing_value_is_null_however_it_leaves_pandas`.

**Cost.** To give a real NaN takes an array of Arrow or Polars.

The review found that the first fix made integers of `[5, nan]`, and missed 32-bit floats. `test_a_column_with_a_nan_stays_one_of_floats` has both.
