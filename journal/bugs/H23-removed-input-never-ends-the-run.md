# H23: A run whose only input was deleted said `running` for ever

**State:** fixed. **Against:** P44, P58.

**How it showed.** The one file in the data root was deleted. The run stayed `running`, and began one epoch after
another.

**Cause.** An empty folder looks like a missing mount, which must not fail a run. Nothing told the case in which no
machine at all sees the file from one machine's trouble.

**Fix.** The inquiry now says so, and the record notes it. The run is then `paused`, with `no worker sees an input`,
until a version is saved or an epoch has lasted 15 s. It still tries about once a second, and so goes on by itself. A
device and an inode could show that the folder is the same, but they do not last across machines or mounts, and a wrong
guess would fail a sound run.

**Test.** `tests/faults/test_inputs.py::test_a_run_waits_and_says_why_while_no_machine_has_its_mount`.

**Cost.** The record has a new field.
