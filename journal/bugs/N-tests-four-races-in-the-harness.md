# N: Four faults of the harness made tests fail by chance

**State:** fixed. **Against:** none.

**How it showed.** About 120 new or changed cases were each run ten times, on a host with up to seventeen times as many threads as cores.
Four of those runs failed. The test of S3 below failed in three of six.

**Cause.**

1. `Path.glob` fails if a folder goes while it is listed. Tests polled a worker's folders with it, while they waited for just that.
2. A fault came [before the founding](N-tests-machines-were-killed-before-the-founding.md), in two more tests. Any test of a fleet could meet that.
3. Tests took any pause for their run's outcome, but a disk that stalls for seconds pauses any run. One run was seen paused, and then
   finished by itself. Its reason was not kept, so this cause is inferred.
4. moto read all 36 MB of an object for each of sixty ranges, one at a time. The last waited over 10 s, so workers rightly read again, and
   `test_only_the_columns_that_are_read_are_fetched_and_only_once` counted too many bytes.

**Fix.** `harness.find` lists such folders. A `Fleet` is founded before its test begins. Tests that wait for an outcome wait out a pause
for the disks, within their old deadlines. moto keeps each object at hand, so that its slowest answer there took 0.1 s where it had taken 2.7.
No limit, workload or seed has changed.

**Test.** Those tests.

**Cost.** None.

**Attempts that failed.** Not counting the answers that took 9 s or more. A worker that has given up on one range reads its neighbours again too.
