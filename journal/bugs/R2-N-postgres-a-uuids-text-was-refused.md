# Sound comparisons of a `uuid`'s text were refused

**State:** fixed.

**Found by.** The review of the fixes for PostgreSQL inputs.

**How it showed.** `coalesce(CAST(u AS TEXT), 'none') = 'none'` and `upper(CAST(u AS TEXT)) = 'A0EE...'` were refused.

**Cause.** Every other text counted as a misspelt `uuid`, and the doubt passed through functions.

**Fix.** Only a constant with 32 hexadecimal digits is misspelt, and the doubt ends at a function of texts.

**Test.** `tests/lake/test_postgres_values.py::test_only_another_spelling_of_a_value_is_refused`.

**Cost.** None.
