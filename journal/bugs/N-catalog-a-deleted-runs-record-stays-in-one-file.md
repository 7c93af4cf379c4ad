# N: A deleted run's live record stayed in one of a witness's two files

**State:** fixed. **Against:** P54.

**How it showed.** The simulator used to wait until no trace of a deleted run was left. Since
[tombstones stay](L16-a-leaping-clock-erases-a-run.md) it waited only for checkpoint files. An independent check had it wait for
everything but the tombstone, and 5 of 20 seeds failed.

**Cause.** A witness without files of the run wrote the tombstone once. Only the tombstone's removal had taken the other file away.

**Fix.** A witness writes a tombstone into both files.

**Test.** The story `failing_catalog`, through `until_files_are_gone` in `crates/sim/src/long_after.rs`.

**Cost.** One more write on each witness of a deleted run.
