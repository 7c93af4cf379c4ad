# N-inputs-wrong-length-of-levels: A wrong length in a page's header gave wrong values

**State:** fixed. **Against:** P5, P13.

**How it showed.** Each bit of 24 small Parquet files with page checksums was flipped in turn. In pages of version 2, 15
flips in a length of the levels gave wrong values, and so did 6 that made the footer call a compressed column
uncompressed. With 10 more, in a count of NULLs, the cut of the file decided whether the read failed.

**Cause.** No checksum covers a header, and the library believes it.

**Fix.** Before a page is decoded, its levels must fill just the bytes that the header gives them, and have no fewer
NULLs than it says. An uncompressed page must have one size (`format/parquet/page_layout.rs`). Some writers cut the last
group of levels short, so lengths that are a little too small are found only in files of Arrow's and Java's writers.

**Test.** `crates/connectors/tests/inputs/parquet.rs`:
`damage_in_the_header_of_a_page_of_version_2_gives_the_rows_or_an_error_however_the_file_is_cut`.

**Cost.** The levels of a page of version 2 are decoded twice, which was not measured.
