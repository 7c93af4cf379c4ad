# C17: Memory is not counted for many small sinks

**State:** fixed. **Against:** P75, P77.

**How it showed.** Hundreds of sinks of a few megabytes each take the coordinator to four times its budget. Each of 400
sinks gets 150,000 rows of two numbers, which is 2.4 MB. Each sink is small, so the coordinator keeps all of them in
memory, and then copies them into one checkpoint. With --memory 512MiB it comes to about 2 GiB. Here the machine has
1,536 MiB for it, as in tests/hostile. (Depending on timing, the run is sometimes paused before that, so it gets three
tries.)

**Cause.** crates/runtime/src/executor/sink/lead.rs, `decide`, leaves a sink of up to 4 MiB inline. That limit is for
each sink, and a workflow may have 2,000. The sorted bytes are neither claimed nor spillable (`sort_range` in own.rs
drops its claim when it returns), and `collect_output` in crates/runtime/src/executor/feedback.rs holds those of all
sinks before the ledger's bound on unsaved bytes is looked at.

**Fix.** The sinks that the coordinator keeps may take 16 MiB of a version together, in equal parts, and still 4 MiB
each at most. Any other is sorted by an owner and written to a file, as a large sink is. Only a few sinks at a time have
their rows out of their buffers to be shipped.

**Test.** `tests/hostile/cases/evaluating/many_small_sinks.yaml`.

**Cost.** In a workflow with over four sinks, those of a few megabytes now take files of their own. The message with the
splitters has a new field. The time was not measured.
