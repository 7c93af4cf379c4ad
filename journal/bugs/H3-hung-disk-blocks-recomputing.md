# H3: A stalled disk keeps lost results from being computed again

**State:** open. **Against:** P20.

**How it showed.** One hung disk anywhere in the fleet keeps lost results from being computed again: readers wait for it
for ever. A run finishes on a fleet of seven machines, and the three that hold its files die. On a fourth, which never
had a copy, every `open` in the worker's own folder hangs. Three good machines, the catalog and the input are there.
`baton results` gets nothing, and the run is not computed again, for as long as that disk hangs. The control: the same
with no hung disk.

**Cause.** crates/store/src/search.rs, `Store::get`, reports `Missing` only once every member has answered or is found
dead: "a slow member is never given up on". A worker whose disk hangs stays alive, and never answers the `Get`, because
`LocalStore::try_get` asks the disk even for a file that is not in its inventory. The cause comes from reading the code,
and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/promises/hung-disk-blocks-recomputing.py`, which is expected to fail: `scripts/known-bugs
H3`.
