# W24: A wrong count in a page's header gave wrong rows

**State:** fixed. **Against:** P5, P13.

**How it showed.** With one flipped bit in a Parquet page's header, claims had other claims' amounts, and how many
depended on the workers.

**Cause.** No checksum covers a header. For part of a row group the library skips pages by their counts, and its limit
hid values that were left over.

**Fix.** The reader of a row group's last row comes past every header of its columns. It now adds up their counts of
values and rows, and compares them with the footer (`format/parquet/page_counts.rs`). It also asks the library for one
row more than there should be. Every scan has such a reader, however the file is cut.

**Test.** `crates/connectors/tests/inputs/parquet.rs`:
`a_wrong_count_in_a_pages_header_is_found_however_the_file_is_cut`.

**Cost.** No further reads of a sound file. A file whose writer has put wrong counts of rows into pages of version 2 is
now refused also when it is read whole.
