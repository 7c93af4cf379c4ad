# L13: The embedded catalog emptied itself unnoticed

**State:** fixed. **Against:** P25, P49, P50, P64.

**How it showed.** Its file was damaged and one write failed. It went on empty, workers denied a finished run, and a repeated
`submit --id` gave PostgreSQL every version twice.

**Cause.** The incarnation was drawn once for the process, but the file is opened again after every error. Besides, redb checks
its pages only when it opens the file, so damage to an open file could be served.

**Fix.** The catalog remembers the revision of every key. If the file holds anything else when it is opened again, a new
incarnation begins. Every value has a checksum, and is checked when it is read. See [damaged catalogs](../damaged-catalogs.md).

**Test.** `the_incarnation_outlasts_an_error_only_if_every_write_does` and `damage_to_the_open_file_is_never_an_answer` in
`crates/catalog/src/embedded/table.rs`.

**Cost.** The format of `catalog.redb` has changed. The keys are kept in memory.
