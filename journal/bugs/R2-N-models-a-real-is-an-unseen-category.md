# A `real` is an unseen category

**State:** open. **Found by:** the fourth independent check of clients and connectors.

**How it showed.** A model with the categories 0.1, 0.2 and 0.3 of a `real` column, read by `pandas.read_sql`, flagged 300 claims. Baton flagged none.

**Cause.** The driver gives the double 0.1, and `predict` widens the value to 0.10000000149.

**Fix.** None has been tried. Also looking up a `FLOAT` by its shortest digits would mend it, in a new edition.

**Test.** `tests/lake/test_subtypes.py::test_a_model_finds_a_real_among_its_categories` is expected to fail.

**Cost.** None yet.
