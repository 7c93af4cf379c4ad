# H5: A sink writer that cannot work keeps its lease

**State:** open. **Against:** P65, P66.

**How it showed.** A sink writer that restarts with one unreadable record keeps its lease and delivers nothing, so the
review queue stops. Three workers have the connection. The sink writer restarts, and one file in its `records-4` cannot
be read, as with a bad sector (here it is a link to itself). It takes its lease up again at once, and renews it for
ever. No run of any analyst is delivered from then on, although two healthy workers stand by. `baton status` says "any
worker with the connection takes over", and none does. Delivery also stops, with no reason, if the writer's disk stalls,
or if its large packets do not reach the database. The test does not cover those two.

**Cause.** `serve` (crates/delivery/src/lease.rs) waits only for `Worker::ready`, which does not need the records, and
`renew` goes on whether or not `SinkWriter::work` (sink_writer.rs) gets anywhere. That waits in `worker.runs()` for the
disk. Others take a living writer's lease only if its report has a `retry_status`, which only a failed call to the
database sets. So a sink writer also keeps its lease when `worker.runs()` fails every time, and then the status gives no
reason at all. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/catalog/a-sink-writer-that-cannot-work-keeps-its-lease.py`, which is expected to fail:
`scripts/known-bugs H5`. Default settings. The control is the same fault on a worker that is not the sink writer.
