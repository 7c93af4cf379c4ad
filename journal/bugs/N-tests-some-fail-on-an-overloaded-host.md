# N: A test of a large fleet fails on a host that is far overloaded

**State:** fixed. **Against:** none.

**How it showed.** `test_those_who_have_not_heard_of_a_deletion_do_not_copy_the_files_back` restarts ten workers in a fleet that lists 5,000, and submits
a run at once. With thirteen times as many runnable threads as cores, etcd did not answer the submission within 15 s in five runs of six. With five times as many, that took 6.5 s.

Two other tests that failed on such hosts are mended: see [the long chain](N-submission-the-hosts-load-decides-on-a-long-chain.md) and
[the harness](N-tests-four-races-in-the-harness.md).

With up to 26 times as many, and the host's disk stalling, seven cases in `tests/faults` once failed whose messages were not kept. Their folders were those of
`test_a_run_waits_for_replicas…`, `test_a_partial_copy_is_not_believed…`, `test_a_follower_leaves_workers…`, `test_c_a_kill_with_200_markers…` and the test above.
All passed minutes later. Their causes were not traced. Faults that came before the founding may explain some.

The Rust test `interface::etcd_keeps_the_interface` once timed out at a load of over 300, and its message was not kept. It was then run over 20 times at a load of 100,
on one core or at the lowest priority, and failed once: a list of six values of 1 MiB was not answered within 5 s. No race was found. That is
[the limit on a large read](N-catalog-all-runs-must-be-listed-within-five-seconds.md).

**Cause.** Before the submission was answered, etcd had sent the ten workers 166 MB, where the list has about 1 MB. That took it 10 s of processor time.
Each task of a starting worker read the list for itself (`Fleet::refresh`), and a read that takes over 200 ms is sent again (`etcd/failover.rs`).

**First fix.** Tasks that have found the same revision of the roster now share one read, which any of them drives (`cluster/src/shared_reads.rs`).
A worker goes by the roster from its first read. If the list proves short, each task still reads it for itself. A read that changes nothing no longer makes the
worker forget the roster. In the simulator a starting worker now reads the list five times, not nine.

**Second fix.** After the mirrors its test mostly passed, but by chance: etcd sent two workers 5.0, 6.2 and 10.2 MB, where the limit is 8. Each change of the roster,
and each round of the reconciler, still read the whole list, and a slow read was sent again. Now a process reads a long list once, and afterwards its revisions and the entries
that have changed (`cluster/src/member_list.rs`). No member of etcd is sent a read while it works on a copy of that (`etcd/read.rs`).

**Test.** The simulator's story `long_list`, the tests in `shared_reads.rs`, and `test_a_worker_that_starts_does_not_read_a_long_list_many_times`.

**Cost.** In a small fleet, a worker's first look at the list takes three calls to the catalog, not one. A task that has joined a read which fails waits for a second.

**Attempts that failed.** A lock around the read was not built, as it can deadlock. A recovery calls `refresh` while its other calls are not being polled, and one of
those might hold the lock.
