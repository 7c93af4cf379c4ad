# N: Once every disk has been lost, the workers wait for as many as the fleet first had

**State:** fixed. **Against:** P24, P43.

**Found by.** The last sweeps of the simulator's seeds.

**How it showed.** In the seed 945477 at 8f4de524, machines were lost for good, and the others lost their disks. Those waited for the five minutes that were watched, and asked for one
more worker or a lower `--bootstrap-expect`. The seed 872869 at 95e6a299 was alike.

**Cause.** By the logs, and not traced in the code. [Founding is never a guess](../../docs/operations.md#founding-a-cluster): workers with empty disks cannot know that no other has the cluster's
data. Workers that were forgotten before this wait began do not seem to count toward the number. The wait is documented, but the promises ask for no operator.

**Fix.** None. Do as the reason says.

**Test.** The seed 945477 in `tests/test_open_seeds.py` is expected to fail. It will lose its history when the engine changes.

**Cost.** None.

**Attempts that failed.** None was made. A rule that founds a cluster on less evidence could bring back [L12](README.md#lost-data).

**Since [the mirrors](../replacing-the-catalog.md).** A catalog that has confirmed a batch waits for its own roster, and not for the founders' number. The rest of this page is from before them.
