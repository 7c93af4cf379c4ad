# N: Some tests fail on a host that is far overloaded

**State:** open. **Against:** none.

**How it showed.** With five to ten times as many runnable threads as cores, each of these failed once or more, and passed on a calmer host.

| test | what happened |
| --- | --- |
| `test_planning_ends_with_a_cancel` | Its dry run took 14 s of processor time or more, where the limit is 15 s, so the workflow was refused. It takes as long at 24b9b77. |
| `test_only_the_columns_that_are_read_are_fetched_and_only_once` | A third more bytes were fetched. We infer that requests passed their 10 s and were repeated. |
| `test_those_who_have_not_heard_of_a_deletion_do_not_copy_the_files_back` | With 5,000 members listed, etcd did not answer the submission in time. |

With up to 26 times as many, and the host's disk stalling, seven cases in `tests/faults` failed whose messages were not kept. Their folders were those of
`test_a_run_waits_for_replicas…`, `test_a_partial_copy_is_not_believed…`, `test_a_follower_leaves_workers…`, `test_c_a_kill_with_200_markers…` and the last test above.
All passed minutes later. Their causes were not traced.

**Cause.** Each test in the table comes near a limit on time. The first also shows that a workflow close to the limit of its dry run is accepted or not by the host's load.

**Test.** None can be marked, as they pass as a rule.

**Attempts.** None. Their limits and workloads are unchanged.
