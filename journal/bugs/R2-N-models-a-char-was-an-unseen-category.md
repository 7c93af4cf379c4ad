# A `char(n)` was an unseen category

**State:** fixed.

**Found by.** The fourth independent check of clients and connectors.

**How it showed.** A model was trained on a table through `pandas.read_sql`, and flagged 200 of its claims. Over the same table Baton flagged none with LightGBM, and 801 with XGBoost.

**Cause.** The model's categories had their padding, and a `char` is held without it.

**Fix.** A `char` is compared with the categories as with any constant: their trailing spaces do not count. Of several equal ones it gets the one with its own width, or else the shortest.

**Not taken.** Padding the value would fail a model that was trained on a run's output.

**Test.** `tests/lake/test_subtypes.py::test_a_model_finds_a_char_among_its_categories`.

**Cost.** A run of 150da0f5 that gives a `char` to a feature with padded categories is paused. Earlier runs do not know the column's type, and keep their scores.
