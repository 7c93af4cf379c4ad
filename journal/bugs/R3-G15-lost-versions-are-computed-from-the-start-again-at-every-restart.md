# G15: versions that are being computed again get nowhere during a rolling restart, as each SIGTERM sends that back to version 1

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** A run had saved thousands of versions in 25 s amid restarts. Once its files were lost, their replay got nowhere in 75 s of the same restarts.

**Cause.** A replay made durable checkpoints, but only a refresh handed the newest to the next epoch.

**Fix.** The run's record names that checkpoint, and any coordinator goes on from it. [The reasons](../copies-in-place-of-work.md#a-replay).

**Test.** `tests/faults/test_resumed_replays.py`.

**Cost.** A write to the catalog for each of a replay's checkpoints, and the field `replayed` in the record. No standby relieves a replay's leaver.
