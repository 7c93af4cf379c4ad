# N-inputs-a-damaged-footer-is-believed: A flipped bit in a Parquet footer can give wrong values

**State:** fixed. **Against:** P13.

**How it showed.** One bit made a footer say that a column has no NULLs. With pages of version 1, a column of booleans
or of lists then had other values, although the pages' checksums were right. Six of about 150,000 flips did this.
An independent check found three more ways. One bit made a `DOUBLE` a `FLOAT`, and half of its bytes were read as values. One made
32 bits 16, and the values were cut. And a column that had the offset of another got that one's values.

**Cause.** Parquet has no checksum for a footer. The library believes it, passes over what it says twice, and does not mind bytes
that are left over in a page.

**Fix.** All is in `crates/connectors/src/format/parquet/`.

- `nesting.rs` takes apart the first page with values that is read of each column chunk. The file is damaged if that page does
  not fit the footer, and exactly fits one with a level more or less. In files of pyarrow, pandas, Polars and DuckDB, all 432 flips
  between optional and required are refused. A page with a delta encoding is judged by the count in its header. Levels in the
  obsolete bit packing are refused from these writers, who name it only for levels that a column does not have.
- That holds for every writer. It was first kept to those who never pad a page, as padding can make a sound page fit another footer.
  But padding is zeros, and values hardly ever read as levels. So for other writers a footer stands if it has levels, and the page
  fits it but for zeros at its end. The eight zeros of fastparquet are known.
- `footer.rs` refuses a footer whose first row group has other physical types than its schema, or two chunks that begin at one byte.
- Integers of 8 and 16 bits are decoded as the 32 in which they are stored, and one that does not fit is an error (`types.rs`).

**What no reader can find.** A flip can leave a sound file, in which a column has another name or annotation: a date is then a
plain integer, or a signed integer has no sign. Baton gives that file's values, as pyarrow does. The Arrow schema in a footer cannot
contradict it, since tools copy that although they have changed the columns. Other damage that the footer does not contradict in
the ways above is not looked for. See [the attempts](attempts-inputs.md#a-third-check).

**Test.** `a_footer_that_is_wrong_about_what_may_be_null_gives_the_rows_or_an_error` and the test before it in
`crates/connectors/tests/inputs/parquet.rs`; in `tests/test_errors.py`,
`test_a_footer_that_takes_a_column_for_one_without_nulls_is_not_believed` and
`test_a_footer_that_contradicts_itself_or_its_values_is_not_believed`.

**Cost.** That page is decompressed twice, by each reader of a part of the chunk. Where a chunk has only one page, as is
usual with DuckDB, that is all of its data. It is the likeliest cause of most of [what TPC queries now cost](../measurements.md#what-the-fixes-since-ae3bbdf-cost).
A file from a parquet-mr so old that it really packs its levels is refused. So is one that stores a chunk once for two columns, and,
if its sizes happen to fit another footer, one whose pages are padded with other bytes than zeros. No such writer is known.
The footer of a file with integers of 8 or 16 bits is decoded twice, which was not measured.

**Attempts that failed.** The first check [refused a file of DuckDB's](N-inputs-surplus-values-were-taken-for-damage.md).
