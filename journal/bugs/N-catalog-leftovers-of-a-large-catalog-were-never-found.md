# N: The leftovers of a large catalog were never found

**State:** fixed. **Against:** P93.

**How it showed.** A catalog at the limit of 4 GiB has about half a million [pieces](O3-every-run-keeps-megabytes-in-etcd.md). We gave a real etcd
400,000 empty ones, on a busy host, and had submissions refused. Each worker's search for leftovers failed with `no member answered in time`, and etcd took 1.1 GB of memory.
The write that follows the search was then left out too, and an idle etcd needs that to count the room which deletes have freed.

**Cause.** The names of all pieces were asked for in one call.

**Fix.** They are asked for by their first byte, in 256 ranges (`cluster/src/pieces/mod.rs`).

**Test.** `unlisted_pieces_are_removed_though_they_are_too_many_for_one_answer` in `crates/cluster/src/pieces/tests.rs`. In the case
above, with a load of 175 on 32 cores, one search still met a timeout. The next found the leftovers in two minutes.

**Cost.** 256 calls in place of one, after a refusal.

**Attempts that failed.** Pages of 5,000 with etcd's `limit`. No call failed, but we gave up after 80 s, as
etcd goes through the whole rest of the range for each page.
