# N: Two fleets of the tests could draw the same block of addresses

**State:** fixed. **Against:** none.

**Found by.** The author of the fixes for S3, in a run of the tests beside others.

**How it showed.** All nodes of a test's fleet failed with `Address already in use`, and its client reached another test's workers. Later
`test_a_saved_version_outlives_any_one_machine` waited in vain for its fleet to come up. Its logs were not kept, so that this had the same cause is only likely.

**Cause.** Each fleet drew one of 64,516 blocks on loopback at random. With hundreds of fleets, dozens at a time, two meet now and then.

**Fix.** A fleet claims its block by the name of a Unix socket, and draws again if that is taken (`tests/faults/network.py`).

**Test.** `tests/faults/test_checker.py::test_two_fleets_never_share_a_block_of_addresses`.

**Cost.** None.

**Attempts that failed.** None.
