# A `metadata` folder refused every input beside it

**State:** fixed.

**Found by** the review of the fix for A15, which caused it.

**How it showed.** With a data dictionary in `metadata/claims.metadata.json`, all of a data root was "inside an Iceberg table".

**Cause.** Any name with that ending counted.

**Fix.** Only `vN` and `N-UUID` count, beside the hint, manifests and their lists.

**Test.** `tests/lake/test_lookups.py::test_a_data_dictionary_is_no_iceberg_table`.

**Cost.** None.
