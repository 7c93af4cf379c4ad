# The end of abandoned work hid a catalog member's stalled disk

**State:** fixed.

**Found by:** reading `Presence::attend`. It was not seen on real processes.

**How it showed.** A launcher that waited for its disk could go on counting as present for good.

**Cause.** When etcd ends, the launcher stops waiting for its work on the disk, and begins the next. The end of the first then cleared the start of the second.

**Fix.** Work clears only its own start.

**Test.** `the_end_of_abandoned_work_does_not_hide_the_next` in `crates/catalog/src/launcher/presence.rs`.

**Cost.** None.
