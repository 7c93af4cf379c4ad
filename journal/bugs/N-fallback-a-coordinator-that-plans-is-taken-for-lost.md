# N: A coordinator that was choosing a plainer plan was taken for lost

**State:** fixed. **Against:** P45, P48.

**How it showed.** The hostile case `memory/join_with_thousands_of_numbers` took about a minute to be paused, which is its limit, and
sometimes longer. Its log showed a healthy worker as `lost`, and the same plan tried in two epochs.

**Cause.** After a lack of room, the coordinator makes up to five plans to compare them. With 5,000 columns that took 7 s. The epoch was
over, so nothing renewed its lease, and another worker took the run and repeated the attempt.

**Fix.** The lease is renewed meanwhile (`Lease::renewed_during`).

**Test.** The simulator's story `slow_planning`. Also that case, which shows the bug only on a host that needs over 5 s for those plans.

**Cost.** A write to the catalog every 0.4 s for that time.
