# S4: `run --overwrite` removed any path that the folder listed or linked to

**State:** fixed. **Against:** docs/commands.md.

**How it showed.** With `../home/queue` among the tables in `run.json`, or a link in place of `sinks`, the analyst's other
files were removed. `results` made folders and wrote files at such paths too, and emptied whatever `.baton/lock` led to.

**Cause.** Paths were joined from names in a file that anyone who can write to the folder may have changed, and links were
followed.

**Fix.** All access goes through `client/src/output/folder.rs`. It holds a folder open, reaches what is in it by a single
name from that handle, and follows no link, so even a link that is put there in mid-download leads nowhere. A `run.json` that
lists anything but `sinks/NAME` or `state/NAME` counts as damaged.

**Test.** `crates/client/src/output/tests.rs`: `nothing_is_written_or_removed_through_a_link` and
`a_listed_table_outside_the_folder_is_refused`.

**Cost.** `sinks`, `state` and the tables' folders can no longer be links. The output folder itself still can. The client
needs `/proc`.
