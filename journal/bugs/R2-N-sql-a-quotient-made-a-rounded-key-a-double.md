# N: A quotient made a `DOUBLE` of a rounded key beside it

**State:** fixed.

**Found by:** the review of the fix for rounded integers.

**How it showed.** `round(sum(m) / sum(ceil(n)), 2)` was 1.0 for 1.01, labels read `0.0-9.0`, and an upgraded run changed its answer without a pause.

**Cause.** a60eb0ee marked such a column with DataFusion's `floor`, which gives a `DOUBLE`.

**Fix.** It uses Baton's, which keeps an integer, and which the lists of editions know.

**Test.** `tests/test_any_depth.py::test_it_stays_an_integer_beside_a_quotient_of_other_values`.

**Cost.** None.
