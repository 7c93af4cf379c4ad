# Attempts to break the fixes between a saved version and its reader

An independent check tried these cases of its own.

| Rows | Cases | What was tried | Found |
|---|---|---|---|
| L6 to L8, H18 | 25 | Long bytes, structs, lists and constants; a million nested rows; 500 hits in each row; a row of 600 MB through `results`, `why`, HTTP and PostgreSQL; states with equal files across a restart; a carried table of texts and lists; states of 540 MB and 1 GB on six sizes of worker | [A state that repeats a text](C13-a-state-table-with-a-repeated-text-fills-a-worker.md); [`why` hid that it stops](N-why-left-rows-out-without-a-word.md) |
| L10, W50 | 28 | A lost answer followed by 1 to 41 other orders, by a delete, or by 20 new runs of that id; a copy after the catalog was lost; a list of 400 runs with both other workers frozen | Nothing |
| L9, W49 | 140 | 56 pairs of a value and a column, and 14 kinds of table or name, each also in a database with six unusual settings | [Columns that were missed or misjudged](N-delivery-the-check-of-values-missed-and-misjudged-columns.md) |
| L17, L18, S4 | 4, and each bit of two names | `baton demo` twice in one folder, with a link in it, and with kills; an emptied file; a bad bit in a file's name | [The name](N-client-a-bad-bit-in-a-files-name.md) |

H9, H17, H19, O5, O6 and W52 to W57 were checked by reading their fixes, and by their own tests. The answer to a fetch of over 512 MiB was
not tried.

These were seen too.

- [A large state holds up heartbeats](N-runtime-a-large-state-holds-up-heartbeats.md), which is open. At their peak the workers took about
  ten times the state each, where about seven times is claimed. None of them passed its budget.
- [The index of a new table hid another table](N-delivery-an-index-hides-a-table.md), which has been fixed since.
- A number counts as unchanged if the column shows it with the same digits. So `real` takes the decimal 9999990000, and `numeric` takes a
  float by its shortest text.

A second independent check tried the new checks of output files. `results` carried on in a copied folder, beside hidden and other
files that are not Parquet, after a last file that was read-only, rewritten by pyarrow or removed, and after a table's folder was
removed. It refused only a stray Parquet file. pyarrow, DuckDB and Polars read the files.
