# A `real` is an unseen category

**State:** fixed. **Found by:** the fourth independent check of clients and connectors.

**How it showed.** A model with the categories 0.1, 0.2 and 0.3 of a `real` column, read by `pandas.read_sql`, flagged 300 claims. Baton flagged none.

**Cause.** The driver gives the double 0.1, and `predict` widens the value to 0.10000000149.

**Fix.** A `REAL` is compared with the categories as `REAL`s. If two of them are then one, the call is refused.

**Test.** `tests/lake/test_postgres_texts.py::test_a_model_finds_a_char_or_a_real_among_its_categories`. The first test was expected to fail, and did so on a `TypeError` of its own, before it reached the bug.

**Cost.** None.
