# K34: an endless run's memory grew

**State:** fixed. **Found by:** `bench/endless.py`. **Against:** P158.

**How it showed.** By about 10 MiB a worker over a million versions. With a refreshed input of 200,000 rows, two workers grew by 14 MB
with every refresh.

**Cause.** The cache kept the columns and tables of every earlier refresh, until they had filled the memory for tables.

**Fix.** When an epoch of a run with a refreshed input begins, each worker drops the entries and files that this run was the last to
use, and that its new plan has replaced (`cache/superseded.rs`).

**What else was found.** A debugger counted the allocator's blocks in a run without huge pages. The largest worker had 24.2 MiB in
use after 200,000 versions, and 23.2 after 240,000, while its size went from 45 to 46. Most of those blocks have the sizes and
numbers of the [free ones](../allocator.md) of which each thread keeps up to 4 MiB. No kind of block was seen to grow with the versions.

**Test.** `tests/faults/test_endless_memory.py`.

**Cost.** A fork or a preview of a version before the last refresh reads that input again, and prepares its tables again.
