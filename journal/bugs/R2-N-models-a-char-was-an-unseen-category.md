# A `char(n)` was an unseen category

**State:** fixed.

**Found by.** The fourth independent check of clients and connectors.

**How it showed.** A model was trained on a table through `pandas.read_sql`, and flagged 200 of its claims. Over the same table Baton flagged none with LightGBM, and 801 with XGBoost.

**Cause.** The model's categories had their padding, and a `char` is held without it.

**Fix.** If spaces fill all of a feature's categories to one width, trailing spaces do not count. At first this went by the argument's [hidden type](../one-type-system.md).

**Not taken.** Padding the value would fail a model that was trained on a run's output.

**Test.** `tests/lake/test_postgres_texts.py::test_a_model_finds_a_char_or_a_real_among_its_categories`.

**Cost.** For such a feature `'P1'` is the category `'P1 '`, where the library would call it unseen.
