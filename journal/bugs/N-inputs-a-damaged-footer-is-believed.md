# N-inputs-a-damaged-footer-is-believed: A flipped bit in a Parquet footer can give wrong values

**State:** open. **Against:** P13.

**How it showed.** One bit made a footer say that a column has no NULLs. With pages of version 1, a column of booleans
or of lists then had other values, although the pages' checksums were right. Six of about 150,000 flips did this.

**Cause.** Parquet has no checksum for a footer. The library then decodes the levels wrongly, and does not mind bytes
that are left over in a page.

**Fix, for the usual writers.** `format/parquet/nesting.rs` takes apart the first page with values that is read of each
column chunk. The file is damaged if that page does not fit the footer, and exactly fits one with a level more or less.
In files of pyarrow, pandas, Polars and DuckDB, all 432 flips between optional and required are now refused. A page with a
delta encoding is judged by the count in its header. Levels in the obsolete bit packing are refused, as these writers name it only
for levels that a column does not have.

**Why it is open.** Two kinds of damage are left. In both, the damaged file is to the last bit a sound file with other values,
so no reader can refuse the one and read the other.

- The file is from a writer other than Arrow's, parquet-mr, DuckDB and Polars. The check was first written for all
  writers, but a padded page can exactly fit another footer, so that a sound file would be refused. For example, with
  eight bytes of padding, four of levels and their length, and two NULLs, a page of doubles has just the size that it
  would have without NULLs.
- The damage leaves a valid file, such as one with another scale. No reader can find that.

**Test.** `a_footer_that_is_wrong_about_what_may_be_null_gives_the_rows_or_an_error` and the test before it in
`crates/connectors/tests/inputs/parquet.rs`;
`tests/test_errors.py::test_a_footer_that_takes_a_column_for_one_without_nulls_is_not_believed`, which is expected to
fail for an unknown writer.

**Cost.** That page is decompressed twice, by each reader of a part of the chunk. Where a chunk has only one page, as is
usual with DuckDB, that is all of its data. It is the likeliest cause of most of [what TPC queries now cost](../../docs/performance.md#what-the-fixes-since-ae3bbdf-cost).
A file from a parquet-mr so old that it really packs its levels is refused.
