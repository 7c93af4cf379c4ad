# N: Saving a huge carried row ended epochs and broke connections

**State:** fixed. **Against:** P45, P77.

**How it showed.** A carried table had one row of 840 MB, on a crowded host. Healthy workers were taken for lost in five epochs, and
the run paused with `too few workers`, and with `was sent more than a connection may hold`. Other runs share those connections.

**Cause.** A file has at least one whole row. It was encoded, digested and decoded on the thread that answers probes. And nothing
bounded how many such files were on their way at once, so three could pass the bound on a connection's backlog.

**Fix.** From 4 MiB on, another thread runs the tasks while a file, a call or a sink's message is encoded or digested, as for
[large states](N-runtime-a-large-state-holds-up-heartbeats.md). A worker sends one file of over 64 MiB at a time.
The same run now finished in its first epoch. [The rows of an exchange](N-runtime-a-huge-row-of-a-sink-holds-up-heartbeats.md) were fixed later.

**Test.** `test_a_carried_row_of_840_mb_is_saved_without_breaking_a_connection`, in `tests/test_huge_messages.py`. It is the workflow
that showed the bug, but that depends on the host's load: the one time that the test was run without the fix, it passed.
So an independent check added `huge_files_take_turns`, in `crates/store/tests/backlog.rs`, which fails without the turns. No test is known to fail
without the other half of the fix, the thread that runs the tasks meanwhile.

**Cost.** Files of over 64 MiB are saved one after another, also those of different runs. Each call is measured once more.
