# N: A huge row of a sink can have a healthy worker taken for lost

**State:** open. **Against:** P45, P77.

**How it showed.** A sink had one row of 840 MB in each of four versions, all in flight. The host's load was about 180 on 32 cores.
The first epoch ended with `worker-0 was lost`. The second finished, after short pauses that said `the disk is too slow`.

**Cause.** Not found. Probably the row is still copied or freed somewhere on the thread that answers probes.

**Fix.** None.

**Test.** `test_a_sink_with_rows_of_840_mb_loses_no_epoch`, in `tests/test_huge_messages.py`. It may pass on an idle machine.

**Attempts that failed.** The [fix for carried rows](N-store-huge-files-broke-connections.md) also covers a sink's messages and
files. Before it, this run lost two epochs and had not finished after 90 s.
