# N-inputs-a-damaged-footer-is-believed: A flipped bit in a Parquet footer can give wrong values

**State:** open. **Against:** P13.

**How it showed.** One bit made a footer say that a column has no NULLs. With pages of version 1, a column of booleans
or of lists then had other values, although the pages' checksums were right. Six of about 150,000 flips did this.

**Cause.** Parquet has no checksum for a footer. The library then decodes the levels wrongly, and does not mind bytes
that are left over in a page.

**Why it is open.** [The check of a page's layout](N-inputs-wrong-length-of-levels.md) finds this in pages of version 2.
In version 1 the levels are compressed with the values, which the library does out of its sight, and some writers pad
their pages. A footer whose damage leaves a valid file, such as one with another scale, cannot be found by any reader.

**Test.** `tests/test_errors.py::test_a_footer_that_takes_a_column_for_one_without_nulls_is_not_believed`, which is
expected to fail.
