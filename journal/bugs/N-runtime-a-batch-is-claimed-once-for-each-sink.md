# N: A batch that goes to many sinks is claimed once for each

**State:** fixed. **Against:** P45, P48.

**How it showed.** One step of 2,000 rows feeds 1,990 sinks. The run is paused with `too little room: it has come to
about 1134 MiB`, although no worker took over 121 MiB. With 400 sinks and full batches, timing decides whether it is
paused. No worker is harmed.

**Cause.** A lane claims twice the size of each batch that it sends (`Downstream::send` in
`crates/operators/src/lane.rs`), also if its outputs share their columns and stay on this worker. And it pushes a batch
to all its readers before any output can be put to rest.

**Fix.** A lane hands each output to an `Outbox` as it is made. Once a step with several edges has sent 8 MiB,
rows for this worker's own tables are put to rest at once (`crates/runtime/src/executor/outbox.rs`). There they are counted and can be spilled, so
the lane does not claim them. The senders of a stage with over 16 edges also send sooner, as they share 64 MiB for rows
that wait. Rows that leave the worker are claimed as before, as each edge encodes its own copy.

**Test.** `tests/hostile/cases/evaluating/one_batch_for_many_sinks.yaml`. Without the fix it depends on timing, and was
paused in three of three trials here. `many_small_sinks.yaml` had been given smaller input files to avoid this bug, and
has its first input again.

**Cost.** A batch that many tables share still counts once for each of them at rest, so it may be spilled needlessly.
Smaller messages from stages with many edges. The time was not measured.

**Attempts that failed.** Doing the same for a stage with one edge. `every_row_hits_every_rule.yaml` was then not paused
within its minute. With several edges, such rows are now spilled until their table reaches its limit.
