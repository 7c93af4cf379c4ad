# A text that is no integer is said to be no decimal

**State:** fixed. **Found by:** the hostile case `text/huge_error_message`, after [the fix for Q9](../every-function.md), which caused it.

**How it showed.** `CAST('abc' AS INT)` fails, as it should, but says "to value of Decimal128(38, 0) type".

**Cause.** A text becomes an integer by way of a decimal, so that `1200.00` is read. The first of the two casts gives the error.

**Fix.** The plan keeps its two casts, which the optimizer can see through. The evaluator takes them as one step (`columns/src/plain/texts.rs`): it parses integers first, and only the texts that are left as decimals. The items of a list still go by the two casts.

**Tests.** `test_a_text_that_is_no_number_names_the_type_that_it_was_cast_to` and `test_a_text_is_rounded_whichever_others_share_its_batch` in `tests/test_exact.py`, and the hostile case.
