# An ordered category of numbers loses its order

**State:** fixed. **Found by** an independent check.

**How it shows.** A frame has the ordered categories 3, 2, 1. pandas' `max` is 1, and Baton's is 3. The values themselves arrive unchanged.

**Cause.** `parquet/categories.rs` notes an order of its own only for columns of text.

**Fix.** Python names such a column in the file's notes, as the file itself keeps no order of numbers. It is then held to the rule for texts: a query that orders it is refused, and any other runs. The search for such uses now follows a number too, for as long as it is only passed on.

**Test.** `tests/test_nothing_ignored.py::test_an_ordered_category_of_numbers_is_not_ordered_as_its_numbers_are`.
