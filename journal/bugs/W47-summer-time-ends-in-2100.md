# W47: Summer time ended for good in 2100

**State:** fixed. **Against:** P5.

**How it showed.** Midnight on 1 July 2105 in New York had the date 30 June.

**Cause.** The library of zones lists their changes only through 2099.

**Fix.** A later date takes the offset of the same date in a listed year whose days of the week fall alike
(`types/src/zone.rs`). Baton's own code uses that directly. For Arrow's and DataFusion's kernels, such rows are given a zone
with a fixed offset, and a cast into a zone is corrected afterwards.

**Test.** `tests/test_functions.py::test_the_clocks_change_in_every_year`, against Python's `zoneinfo`.

**Cost.** One more pass over timestamps with a named zone, to look for late ones.
