# N: A mirror was replaced while it read the first pages of a snapshot

**State:** fixed.

**Found by** the simulator, when other changes shifted its random numbers.

**How it showed.** In 3 of 40 seeds of `large_catalog`, more than six of twelve mirrors copied the whole catalog. Nothing was lost.

**Cause.** A mirror that shows no progress for 0.5 s is replaced. It showed its first after the second page, which is the fourth read of the catalog.
The story's reads take up to 130 ms each.

**Fix.** The first page counts too, if more follow. So no more than two reads pass before the first sign, or between two pages.

**Test.** `a_large_catalog_is_copied_whole_and_by_few_mirrors` has 12 seeds in place of 4, and the fifth failed. With the fix, 200 of 200 pass.

**Cost.** One more reply for each snapshot of several pages.
