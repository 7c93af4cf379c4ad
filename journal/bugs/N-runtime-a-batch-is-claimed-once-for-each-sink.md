# A batch that goes to many sinks is claimed once for each

**State:** open. **Against:** P45, P48.

**How it showed.** One step of 2,000 rows feeds 1,990 sinks. The run is paused with `too little room: it has come to
about 1134 MiB`, although no worker took over 121 MiB. With 400 sinks and full batches, timing decides whether it is
paused. No worker is harmed.

**Cause.** A lane claims twice the size of each batch that it sends (`Downstream::send` in
`crates/operators/src/lane.rs`), also if its outputs share their columns and stay on this worker. And it pushes a batch
to all its readers before any output can be put to rest. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet, and none has been tried.

**Test.** `tests/hostile/cases/evaluating/one_batch_for_many_sinks.yaml`, which is expected to fail.
It depends on timing: it failed in one of three trials.
