# N: A test killed three machines of five before their cluster was founded

**State:** fixed. **Against:** none.

**How it showed.** `test_two_machines_that_see_a_batch_empty_do_not_outvote_three_that_are_down` failed once, as its submission was refused for 15 s.
No worker had logged that the catalog's witnesses had been heard.

**Cause.** Workers list each other before they have founded the cluster, and that was all that the test waited for. Two of five
[may not found one](../../docs/operations.md#founding-a-cluster), so they were right to refuse.

**Fix.** It waits for a list of runs first, as the two tests before it do. Its fault and what it demands are unchanged.

**Cost.** None.
