# C17: Memory is not counted for many small sinks

**State:** open. **Against:** P75, P77.

**How it showed.** Hundreds of sinks of a few megabytes each take the coordinator to four times its budget. Each of 400
sinks gets 150,000 rows of two numbers, which is 2.4 MB. Each sink is small, so the coordinator keeps all of them in
memory, and then copies them into one checkpoint. With --memory 512MiB it comes to about 2 GiB. Here the machine has
1,536 MiB for it, as in tests/hostile. (Depending on timing, the run is sometimes paused before that, so it gets three
tries.)

**Cause.** crates/runtime/src/executor/sink/lead.rs, `decide`, leaves a sink of up to 4 MiB inline. That limit is for
each sink, and a workflow may have 2,000. The sorted bytes are neither claimed nor spillable (`sort_range` in own.rs
drops its claim when it returns), and `collect_output` in crates/runtime/src/executor/feedback.rs holds those of all
sinks before the ledger's bound on unsaved bytes is looked at. The cause comes from reading the code, and may be
incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/many-small-sinks-fill-the-coordinator.py`, which is expected to fail:
`scripts/known-bugs C17`. With default settings it takes more sinks: one version may come to 2,000 x 4 MiB.
