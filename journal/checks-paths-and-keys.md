# Checks, parameters in paths, and keys

**Problem.** A workflow could not be left to a scheduler. Two nights gave 230 rows for 115 claims, each night needed its own file, and nothing could stop an absurd queue from being released.

## A check is a sink that must stay empty

A version is saved only once all its sinks are sorted. So a check needs no new step of the protocol: it is one more sink at the end of the graph's list, whose first row is a fault, and
which is cut off before the version's output and digest are made. A run whose checks hold has the output of one without them. A large one fails where it would be sampled, before any row is sent.

| instead | why not |
| --- | --- |
| an erring row, joined to a sink by `UNION ALL` | A workflow may have no sink. It would also change the sink's plan, and what `why` says of it. |
| a new kind of result, like `until` | The optimizer's layout, scopes and strictness, and the runtime, would each need a case that is the same as a sink's. |
| a hidden state table | The last iteration evaluates no `next`. |

A sink's `key` is checked in the same way, by `GROUP BY key HAVING count(*) > 1 OR key IS NULL`. The database cannot do that: by then the version is released. Neighbours in the sink's own order
will not do either, as that is `order_by`'s. The database may still take two keys for one, by rounding or by its collation. Then delivery waits.

## The later run wins

A row already names its run. So `baton_progress` gets one row with the run's rank, which was at first its time of submission, and `ON CONFLICT` leaves alone the rows of the runs that are later.

| instead | why not |
| --- | --- |
| a fifth added column with the time | Every table that users have made would have to change. |
| ask the catalog which runs are later | It forgets a deleted run, and knows nothing of another cluster's. |
| deliver runs in the order of submission | An endless or paused run would hold up all the others. |

**A wrong guess.** A subquery on `baton_progress` inside the statement seemed enough. But `ON CONFLICT` sees a row that was committed after the statement began, and the subquery does not see that row's run. So runs
take turns at a table, by an advisory lock, and read the list after they have it. That also ends the deadlock of two runs that meet their common keys in opposite orders. `LOCK TABLE` in the weakest mode that
excludes itself would have cancelled autovacuum with each version, on the very tables that need it.

A row that gives way must not be counted as one that a trigger has dropped, and `RETURNING` shows neither. The statement counts them in a setting of the transaction.

**What an independent check found.** Checks held while the coordinator or a worker was killed or frozen in the failing iteration, with eight in flight. So did keys behind PgBouncer, and paths in S3. Two things did not.

- With a clock that is ahead, an earlier run won. The catalog's revisions are random, so they cannot order. A rank is now above a counter in the catalog, the ranks of the runs that exist, and the highest in the database, which
  is asked at the submission. Each covers what the others forget: a restore, a delete, an outage. To rank a run at its first delivery would let a slow night beat the next, if each has a cluster of its own.
- A writer that froze in a transaction of a run that was then deleted kept its turn for as long as it was frozen. A run that waits now ends a holder that has sent nothing for 10 s.

**Without clocks.** The clock still ordered two clusters' runs if the earlier had not delivered yet, or the database was down. Now a submission also enters its rank in the database, by a compare-and-set against
other clusters' entries for its tables, and the clock is gone. If the database is down, two clusters have no way to each other, so no rule can find their order:

| then | |
| --- | --- |
| refuse the submission | It is exact, but a run should not wait for its database, and one cluster alone is never in doubt. |
| go by the clock | It is mostly right, and silent when it is not. |
| go by who delivers first | It is wrong half the time, even with good clocks. |
| **accept, and wait for a person if another cluster has entered a run for the table since this one last did** | Chosen. |

The price: `baton run` without a cluster is a new cluster each night. If it starts while the database is down, its delivery waits for one `INSERT`, or for the night to be run again.

## Paths

The values are put in before anything else sees a path, so rights, pins and `show` go by the real one. A value with a wildcard is refused, and not escaped: a path is a glob only if it does not exist,
so an escaped one would have had two readings. In a fork or a sweep, an input whose path moves is added to those that are refreshed, which already knew what to do about a stream's batches and later refreshes.
So two runs of a sweep that share a path, but not the first run's, pin it one after the other.

## Speed

On a busy host, 500,000 rows of three columns took 4.3 and 5.1 s to append, 17 and 19 s with a key, and 19 and 22 s to replace. PostgreSQL alone, from `generate_series`, replaced them in 7.2 and 7.5 s.
The rows go by the `INSERT` that views already needed. These are the server's processor seconds for 200,000 rows, in two turns:

| how | new rows | replaced |
| --- | --- | --- |
| 2,600 rows as parameters of an unnamed statement, as now | 3.2; 2.8 | 4.1; 3.8 |
| 200 rows so | 3.0; 3.0 | 4.0; 4.0 |
| 200 rows, prepared once | 1.9; 1.9 | 2.9; 2.9 |
| `COPY` to a temporary table, and one `INSERT` | 1.5; 1.4 | 2.4; 2.4 |

The last is the next step for large versions. It needs a right that the role may lack, and a stream would make and drop a table with each version, so it cannot be the only way.
