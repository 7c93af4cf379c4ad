# N: A huge row of a sink can have a healthy worker taken for lost

**State:** fixed. **Against:** P45, P77.

**How it showed.** A sink had one row of 840 MB in each of four versions, all in flight. The host's load was about 180 on 32 cores.
The first epoch ended with `worker-0 was lost`. The second finished, after short pauses that said `the disk is too slow`.

**Cause.** It was not the sink, but the exchange before it. Rows for another worker were copied into their message on the thread that
answers probes, here 93 MB at a time. At a load of 400, with each worker on one core beside five busy processes, two runs of three lost
a worker. In one of them a debugger stopped the silent worker at that moment, and found it in this copy.

**Fix.** Rows of 4 MiB or more are not copied: they are a part of their own in the message (`codec::encode_sharing`). The bytes on the wire
are the same. A message that goes through a gateway is still copied once, while another thread runs the other tasks.

**Test.** `a_shared_field_is_written_the_same_without_being_copied` in `crates/protocol`, and `test_a_sink_with_rows_of_840_mb_loses_no_epoch`
in `tests/test_huge_messages.py`. Without the fix the latter fails only on a crowded machine. The fix was tried at loads of up to 300, where
the old code did not always fail either.

An independent check took the fix out of `links.rs`. The second test still passed, at a load of 110, and the first does not reach that file. So
`tests/faults/test_large_copies.py` was added, which sees the copy itself, at any load. It failed in three runs of three without the fix.

**Cost.** None.

**Attempts that failed.** The [fix for carried rows](N-store-huge-files-broke-connections.md) also covers a sink's messages and
files. Before it, this run lost two epochs and had not finished after 90 s.
