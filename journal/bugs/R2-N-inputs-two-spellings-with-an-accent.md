# R2-N: `Prämie` and `PRÄMIE` were two columns

**State:** fixed.

**Found by** the first independent check of the connectors.

**How it showed.** Each was NULL in the other's file, where `Paid` beside `paid` is refused.

**Cause.** Only ASCII capitals were compared.

**Fix.** All are, and `ß` counts as `SS`.

**Test.** `tests/lake/test_lookups.py::test_two_spellings_in_a_plain_folder_are_refused_beyond_ascii_too`, and
`tests/test_csv_guesses.py::test_capitals_with_accents_make_no_second_column`.

**Cost.** None.
