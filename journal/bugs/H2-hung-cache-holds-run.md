# H2: A warm run waits for the cache on a stalled disk

**State:** open. **Against:** P24, P44.

**How it showed.** A run waits for ever for one worker's cache files, which can all be computed again, and says
`running` with no reason. A run over files fills the caches of four workers, and they are restarted, so that the caches
are on disk only. Then every `open` in one worker's own folder hangs. The inputs and three good machines are there. The
same workflow, submitted again, stays at version 0 for as long as the disk hangs. The control: if that worker's cache
folder is removed before it starts, the same hung disk does not hold the run up.

**Cause.** crates/runtime/src/memory/cache/files.rs, `read`, awaits the disk with no time limit, for
`Opened::restore_part` (crates/runtime/src/executor/restore.rs) and for scans. The worker's health checks succeed, so
the epoch never ends. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/promises/hung-cache-holds-run.py`, which is expected to fail: `scripts/known-bugs H2`.
