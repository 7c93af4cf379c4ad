# An item of an array of enums was ordered as text

**State:** fixed. **Found by:** the third independent check of inputs and clients.

**How it showed.** `levels[1] > 'low'` was false for `high`, though ordering the array itself was refused.

**Cause.** A column's doubt ended at every function of lists.

**Fix.** Each that gives items of its list keeps the doubt.

**Test.** `tests/lake/test_postgres_values.py::test_an_item_of_an_array_of_enums_is_not_ordered_as_text`.

**Cost.** None.
