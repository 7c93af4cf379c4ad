# H26: A file name that is not UTF-8 is taken for an outage

**State:** open. **Against:** P13, P48.

**How it showed.** A stream's batch with a file whose name is not UTF-8 is neither read nor refused, and the run never
ends. The second batch has the file `schäden.csv`, with its name in Latin-1, as Windows shares and old archives give it.
Every worker can read it. The run stays `running` for ever, goes from epoch to epoch, and says of that file "No such
file or directory". A submission over such a folder is refused with the same untrue words.

**Cause.** crates/connectors/src/store/folder/mod.rs, `entries_in`, changes the name with `to_string_lossy`, and `stat`
then looks for the changed name. `InputError::io` counts the ENOENT as one machine's trouble, which is retried. The
cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/caches/batch-with-a-latin-1-file-name-retries-for-ever.py`, which is expected to fail:
`scripts/known-bugs H26`. The settings are the defaults.
