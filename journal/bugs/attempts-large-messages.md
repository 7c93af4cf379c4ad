# Attempts to break changes of plan, and the bounds on messages

An independent check of the fallback to sharded tables, and of what [H18](H18-a-wide-back-edge-can-never-be-saved.md) and
[the bound on rows in motion](N-runtime-rows-in-motion-grew-with-the-senders.md) had left untried.

**Changes of plan.** The fixes assume that a checkpoint, a cached table and a settled row hold nothing of a plan. A scratch build
ended each run's first nine epochs, mostly just after a saved version, and went on with another fallback or the optimized plan.
It made about 4,600 changes, 2,200 of them to `Fallback::Sharded`.

| What was tried | Cases | Outcome |
| --- | --- | --- |
| `test_random.py` (seeds 9100 to 9169) on that build, on six kinds of cluster, one of which spills all rows | 212 | All agreed with the oracle. |
| The cases with carried tables, streams and sinks, `test_skipping.py` and `test_fixed_keys.py` on that build | 108 | 106 passed. Two failed only in comparing the bytes that a plan sends, which the scratch build changes. |
| One answer to a fetch of 1,128 and of 1,343 MiB | 2 | No bug: the next epoch did not fetch, and no worker was blamed. The first is now a test. |
| A key with 0.8 to 2.4 GB of matches, in a table that has no other key | 5 | No bug: the asker claims memory by the mean size of a key's matches, and gives up fetching at once. |
| Many answers of about 700 MB at once | 3 | [They broke their link](N-runtime-large-answers-broke-a-link.md), fixed. |
| A row of over 1 GiB in an exchange, or in a carried table | 7 | [The workers were blamed](N-runtime-a-row-of-over-1-gib-blamed-the-workers.md), fixed. |
| Rows of 840 MB in a carried table and in a sink | 2 | [Lost epochs and broken connections](N-store-huge-files-broke-connections.md), fixed; [one lost epoch](N-runtime-a-huge-row-of-a-sink-holds-up-heartbeats.md) was fixed later. |
| Bundles and a relay's top-k with repeated texts, on grids of 9 and 16 | 8 | [They grew at their relay](N-runtime-a-bundle-grew-at-its-relay.md), fixed. |

These were only read, and no fault was found.

- The outbox of a step keeps the order of each edge's rows when it overflows, and leaves out the same unwanted rows on both paths.
- A window of one byte still gives credit, and both ends of a channel come to the same window.
- A restore takes the newest row of each key in whatever order the pieces come.
- The pauses of commit fe63fc9, and the order of plans after a halt. Each chain of plans ends in a pause.
