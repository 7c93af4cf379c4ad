# U7: Ordinary frames raised Arrow's own errors

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** A Polars frame with a `Categorical` could not be submitted, nor a NumPy integer as a default.

**Cause.** Parquet's writer takes no dictionary of string views, and nothing caught the errors of a conversion.

**Fix.** Polars converts its own frames, NumPy's scalars are taken, and any other failure is a `BatonError`.

**Test.** `tests/test_given_values.py::test_every_column_of_a_table_arrives`,
`tests/test_given_values.py::test_a_column_that_would_change_is_refused_by_name`.

**Cost.** None.
