# N: The tests counted a worker whose metrics did not arrive as zero

**State:** fixed in the harness. Why the one request got no answer is not known.

**Found by** CI.

**How it showed.** `test_another_workflow_and_a_restarted_fleet_read_no_column_twice` counted 268,000 values from the source, where there are 385,000.
The run's rows were right.

**Cause.** The missing 117,000 are one worker's share: in six runs the first worker read the small table's 1,000, and between 104,000 and 140,000 more.
The counters cannot lag, as a split is counted before its rows end. But `Fleet.metric` summed whatever `curl --silent` had printed, and looked neither
at its exit code nor at the status. So the message that would tell a broken connection from a worker that had died was thrown away.
A reset of one connection gives the same failure.

**Fix.** `Fleet.scrape` asks a worker until it answers. Each miss is a warning in pytest's summary, with its reason. If the worker has died, the test fails
at once, with the end of its log. `Fleet.metric` and the followers' test use it, so a missing worker cannot satisfy a check for zero either.

**Test.** `test_a_scrape_whose_connection_is_reset_leaves_no_worker_out_of_the_count`.

**Cost.** One `curl` for each worker.

**Attempts that failed.** No request went unanswered in 1,500 plays of the failing line, each on a new fleet, nor among 336,000 scrapes on connections of their
own, most of them beside runs. The host had killed nothing for lack of memory.
