# H8: One unreadable file on the first worker stopped all answers

**State:** fixed. **Against:** P24, P70.

**How it showed.** After a power cut the first worker by name could not read its witness's state. No worker answered any command
about a run, none gave a reason, and `baton forget` was refused.

**Cause.** The others left the recovery to that worker without a time limit, and it waited for its disk. `forget` asked only
whether it reached the catalog.

**Fix.** A worker that has not read its disk declines, and one that is slow to answer is passed over. By [the
rule](../evidence-for-the-catalog.md) the recovery must hear that worker, so the others name it. `forget` now accepts a worker
that cannot read or write its disk.

**Test.**
`tests/faults/test_forgetful_catalog.py::test_the_first_worker_cannot_read_its_disk_and_the_others_name_it_until_it_is_forgotten`

**Cost.** The fleet waits for an operator, as it does for any machine that a power cut has taken.
