# Attempts to break the bounds by bytes

An independent check of the fixes for [windows](N-memory-files-decide-whether-a-window-pauses.md),
[other operators](N-memory-operators-count-rows-and-not-bytes.md), [small budgets](N-memory-a-small-budget-is-not-kept.md) and
[crowded sandboxes](N-sandbox-the-common-limit-blames-the-machine.md).

They assume that a window's piece can be halved between any two partitions, that a partial operator may start afresh at any row, that
nothing depends on where a source's batches end, and that whoever catches a panic lets a lack of memory pass.

| what was tried | cases | what was found |
| --- | --- | --- |
| Windows, top-k, groups, `DISTINCT`, joins and sinks on texts of 1 to 3 kB, with ties, common prefixes, NULLs and dictionaries, against the oracle. From one file and from seven, by three plans, with 256 MiB to 2 GiB. | 25 queries, three ways each | No row differed, and no worker panicked. |
| Those and five more, with budgets of 32 to 256 MiB | 65 runs | 35 finished with the right rows. 30 were paused with `too little room`, 20 of them at 32 MiB. No epoch ended for another cause. |
| Random workflows, each by every plan | 69 tests, from seed 7000 on | All agreed. |
| The examples on a million claims, with budgets of 1 and 48 MiB | 18 runs | None was paused. |
| Reading punctuations after a cut, the callers that catch panics, and a sandbox whose reply is left half read | | Nothing that could be shown. Crowded sandboxes were only read. |
| 400 MB of keys in a window and in a join | 4 | [They pause a run](N-memory-wide-keys-of-a-shard-do-not-fit.md). |
| A fix for [long texts from one batch](N-memory-one-batch-makes-too-much-for-a-step.md) | | It let other runs fill the disk, and was undone. |

The two tests of `tests/test_memory.py` that those fixes changed are stricter than before. One allows 130 MiB beyond the budget in place
of 256. The other demands that the run finishes with the right answer, where a pause used to do.
