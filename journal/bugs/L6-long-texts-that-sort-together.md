# L6: A sink whose long texts sorted together was saved and could not be read

**State:** fixed. **Against:** P18.

**How it showed.** A sink had 400 texts of 1 MB among 2 million short rows. The run finished, and every reader failed with
`one batch of a column holds over 256 MiB of text`.

**Cause.** A sorted range was cut into batches of equally many rows, so one batch could get all the long values. A reader
turns a batch into Arrow in one piece.

**Fix.** Each batch is cut further until it takes at most 16 MiB in Arrow, or has one row (`columns/src/cut.rs`). That measure
counts full-width numbers, constants, dictionaries and nested values for each row. Three more faults of this kind went with it.

- Every slice of a column was written with its whole dictionary, or else with a copy of the text for each row. A dictionary
  with long texts is now written with just the texts that the slice uses, each once.
- The limit of 256 MiB also refused text that was not repeated at all, such as that of one row's list. It now applies only to
  what repetition adds.
- `why` and the stretch of rows that the console shows put up to 1,000 rows together, however wide. They now read one batch at a
  time, and stop at the row that fills 32 MiB.

**Test.** `tests/test_read_back.py::test_every_reader_gets_long_texts_that_sort_together` has `results`, `table`, the two HTTP
routes and PostgreSQL. The tests in `columns/src/cut.rs` have lists, constants and dictionaries.

**Cost.** A sink of narrow numbers or of repeated texts has more and smaller files. Measuring reads the lengths of the texts once
more. Ranges are still chosen by rows and not by bytes, so a worker that has no room to sort all the distinct long texts together pauses
the run, as it did before.
