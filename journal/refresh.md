# Refreshing an input

## The problem

A run's lookup tables were frozen at submission, so the claims of a new provider joined to nothing. A refresh must reach every operator in the same
version, and every later attempt at that version must read the same rows: after a failure, in a replay, in a fork and in a preview.

## The options

| option | an iteration | a refresh |
| --- | --- | --- |
| Plan the input as a stream, whose batch changes every `N` versions | Reads, sends and indexes it again. Its joins to other fixed inputs move into the loop, and `start` cannot read it. | Only its pinning. |
| Give prepared tables versions, and build them again inside an epoch | Nothing more. | The least. But every cache, key and settled row assumes that they never change. |
| **Derive a submission, and begin an epoch with it** | Nothing more. | The loop drains, and waits for a dry run, a copy and a new epoch. |

The third is how an amendment works too. The new files reach the workers in the epoch's first `Open`, and tables that do not depend on
them are found in the cache. The dry run checks the new rows' types, and the planner sees their number.
The price is that a refresh waits for the catalog, and that a run's count of epochs grows.
With a tiny, unchanged input it took about 35 ms: `bench/endless.py --refresh 2` gave 18 to 19 ms a version, on [this host](retention.md#a-million-versions).

## The record

The run's record names one file, which lists up to 32 refreshes and the list before it. A refresh is written once all earlier versions are saved,
and before any worker hears of it. So no commit can lack it. Its files [expire](retention.md) with the last version that reads them.

- **When.** After the version's batch has arrived. Fixed as soon as the version before had opened, a daily stream's verdicts would be a day old.
- **An input that cannot be read** pauses the run. When it is read is not fixed in any case, and a failure would throw the carried tables away.
- **A replay** takes an epoch for each refresh, and hands its checkpoint from one to the next. It is still committed only if it ends with the saved digest.
- **A fork** gets copies of its parent's later refreshes. When it comes to one, it derives its own submission from those rows, since its workflow may differ.
- **Planning again** begins anew with each refresh, and must pay before the next. When it had all of an endless run to pay in, a tiny run soon used up its changes of plan.
- **Rights.** No client is there to ask. So another run's table must still be that run's, and a table may not have become one that runs deliver to.

An input that has not changed is copied again. Sharing the copy would need a count of references in place of the names.
