# N: After a power cut, one dead machine holds up every run until it is forgotten

**State:** fixed. **Against:** P24, P43.

**Found by.** The independent check of the promises at e7b72ee.

**How it showed.** Every node was killed. The catalog and four machines of five came back, and nothing was saved for the 60 s
that were watched. The reason named the fifth machine, and after `baton forget` the run went on. The promises ask only for two
machines and a quorum, and for no operator.

**Cause.** It is the price of the fix of [L11](L11-an-old-disk-vouches-for-an-old-catalog.md). A power cut cannot be told from a
backup that was restored, and only the absent machine would know.

A worker that has lost its disk, and has not reached the catalog since, counts as dead. Nothing shows which cluster it is of. It may be
[a stranger with a witness's name and address](L14-a-worker-of-another-cluster.md), while that witness is away with its disk.

**Fix.** None. The fix of L11 stays, as a wait that gives its reason is less bad than an order that is undone.
[The design](../evidence-for-the-catalog.md#what-cannot-be-had) says why both cannot be had while two machines acknowledge a change.

**Test.** `tests/faults/test_forgetful_catalog.py::test_runs_go_on_after_a_power_cut_from_which_one_machine_does_not_return`,
which is expected to fail. So is the story `unjoined_blank`, in `tests/test_open_seeds.py`.

**Since [the mirrors](../replacing-the-catalog.md).** An opening does without `f` machines. Three machines have no spare, and that wait is part of the fault model. The rest of this page is from before them.
