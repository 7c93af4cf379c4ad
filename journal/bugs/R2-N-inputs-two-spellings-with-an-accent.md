# R2-N: `Prämie` and `PRÄMIE` were two columns

**State:** fixed.

**Found by** the first independent check of the connectors.

**How it showed.** Each was NULL in the other's file, where `Paid` beside `paid` is refused.

**Cause.** Only ASCII capitals were compared.

**Fix.** All are.

**Test.** `tests/lake/test_lookups.py::test_two_spellings_in_a_plain_folder_are_refused_beyond_ascii_too`.

**Cost.** None.
