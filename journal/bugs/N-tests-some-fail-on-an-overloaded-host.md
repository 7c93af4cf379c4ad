# N: A test of a large fleet fails on a host that is far overloaded

**State:** open. **Against:** none.

**How it showed.** `test_those_who_have_not_heard_of_a_deletion_do_not_copy_the_files_back` restarts ten workers in a fleet that lists 5,000, and submits
a run at once. With thirteen times as many runnable threads as cores, etcd did not answer the submission within 15 s in five runs of six. With five times as many, that took 6.5 s.

Two other tests that failed on such hosts are mended: see [the long chain](N-submission-the-hosts-load-decides-on-a-long-chain.md) and
[the harness](N-tests-four-races-in-the-harness.md).

With up to 26 times as many, and the host's disk stalling, seven cases in `tests/faults` once failed whose messages were not kept. Their folders were those of
`test_a_run_waits_for_replicas…`, `test_a_partial_copy_is_not_believed…`, `test_a_follower_leaves_workers…`, `test_c_a_kill_with_200_markers…` and the test above.
All passed minutes later. Their causes were not traced. Faults that came before the founding may explain some.

**Cause.** Before the submission was answered, etcd had sent the ten workers 166 MB, where the list has about 1 MB. That took it 10 s of processor time.
Each task of a starting worker reads the list for itself (`Fleet::refresh`), and a read that takes over 200 ms is sent again (`etcd/failover.rs`).
The share of each was not measured.

**Test.** `test_a_worker_that_starts_does_not_read_a_long_list_many_times`, which is expected to fail.

**Attempts.** None. Tasks could share one read, but each must still get a list that is no older than its call, and none may wait out another's timeout.
Two designs were read through, and neither was built:

- A lock around the read can deadlock. A recovery calls `refresh` while its other calls are not being polled, and one of those might hold the lock.
- Tasks that have found the same revision of the roster could share one future, which any of them drives. That asks no more than the cache in `refresh` does.
  But a worker that knows of six members or fewer does not read the roster, and the workers of the test above start so. Their first read would have to take the
  longer way too, which changes the start of every worker, and the history of every seed of the simulator.
