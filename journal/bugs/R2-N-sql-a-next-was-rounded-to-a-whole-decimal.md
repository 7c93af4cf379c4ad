# N: a `next` lost its fraction to a `DECIMAL(38, 0)`

**State:** fixed. **Found by:** the second independent check of SQL, models and forks.

**How it showed.** With `next: weight * 0.9` the weight stayed 1. With a `BIGINT` the run fails, and says why.

**Cause.** `may_cut` knew only integers.

**Fix.** A decimal without places counts as one.

**Test.** `test_a_next_loses_no_fraction_to_a_decimal_without_places` in `tests/test_any_depth.py`.

**Cost.** A workflow that counted on the rounding needs `round`.
