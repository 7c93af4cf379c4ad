# L17: One bad bit in the output folder's own files dropped versions, or caused a panic

**State:** fixed. **Against:** P30, P71.

**How it showed.** With a 4 turned into a 6 in `.baton/progress.json`, `results` left out two versions and exited with 0.
With a table's name changed in `run.json`, it panicked.

**Cause.** Both files were believed as they stood.

**Fix.** `run.json` is compared with the run itself, tables included, before any row is written, and a difference is an
error. `progress.json` has a checksum that also covers the run's uid. If that does not match, the versions after each table's
last file are fetched again.

**Test.** `crates/client/src/output/tests.rs`: `any_bad_bit_in_the_folders_notes_gives_an_error_or_the_right_rows`.

**Cost.** `progress.json` has a new form, and is now synced when it is written. An old one is ignored.
