# A lost mark of progress, and outcomes that misled

An independent check used Baton as a new user would. Several commands succeeded, and had done something else than was asked.

## A database that has lost a run's mark

**Problem.** A queue was worked off, and `baton_progress` was emptied. Every version came again. This had been
[called impossible to fix](bugs/R2-K13-versions-came-again-without-the-progress.md), as a database that was restored from before the run looks the same.
That was the wrong conclusion: waiting is right for both. Only a database that is *new* to the run must not wait, and Baton can know that by itself.

**Choice.** Three steps, of which each may be the last before a crash: commit the mark at version 0; note the connection in the run's record, and have that confirmed; send rows.
A mark without the note is noted on sight, which also covers the runs of release 0.1. A note without the mark waits.
The mark used to be inserted with every page, beside `CREATE TABLE`. That had to go, or a loss between reading the mark and that statement would have started the run again.

| where the note is | why not |
| --- | --- |
| the sink writer's report | It is not mirrored, and has room for a limited number of runs. |
| a key of its own in the catalog | It would need its own backup, its own removal, and its own guard against late copies of an order. |
| the record, with "not yet marked" set at submission | A run of 0.1 whose database had been down all along would wait for no reason. |

| the order | verdict |
| --- | --- |
| `resume` | Whoever ends a pause would order duplicates without knowing it. |
| a version to go on from, kept in the catalog | It must be used up exactly once, in step with the database. |
| `redeliver`, which only removes the note | Taken. The database is then new to the run, and the next mark is noted again, so one order serves one loss. |

To go on from a later version, the owner of the database inserts the row, as before.

**Cost.** One write of the record for each run and connection, and one read of it for each page. Neither was measured. A restore from before a run, or a failover to a replica that lags so far, takes a command for each run.

**Left.** A cluster that is restored from a backup older than the note takes a database without any trace for a new one. So does a sink writer that has frozen between its look and its insert, for as long as others take to deliver and someone to remove it all.

## U+0000

It was replaced, because to wait at it would hold up all later rows. As an error of the iteration it is never saved, so nothing waits, and a fork with `replace` goes on.
The check is where a sink's rows are sorted. As a filter or a function in the plan, the optimizer could have moved it to the scan, from hundreds of rows to millions.
Delivery still replaces the character in what release 0.1 has saved.

## Why a run has ended

A loop that ran out of iterations looked like one that had converged, and gave 1,362 rings for 965. `ended_by` alone does not tell a client whether to warn, as it does not say
that there is an `until`; so there is `converged` too. `until` was not evaluated in the last iteration, so a loop that converged just then would have got a false warning.
Now it is, and an error there counts as false, since it never failed a run before. For a run that 0.1 has finished both are null: at its limit either may be true.

## A setting that changes nothing

A fork runs no `start` of the tables that it takes over. To compare the graphs with and without a setting would take a dry run for each parameter. So the compiler follows
names: a parameter counts if a sink, `until` or a feedback query reaches it. Rules are data, so the fork looks for `$name` in those that it takes over.
One that only a `start` and a *future* rule read is refused needlessly, and `--state` gets past that.

## Another run as an input

Without `version`, the other run must have finished. `refresh` is the exception while that run goes on, as to follow it is all that `refresh` can mean there.
A word such as `version: newest` would have said the same twice.

## URLs as paths

One function gives every argument of the type `PathBuf` the same parser, so a new argument cannot forget it. It also refuses `s3:/lake`, which Python's `Path` makes of `s3://lake`.

## A run from before its first delivery

**Problem.** The note is in the run's record, so a backup from before the first delivery lacks it. The original then delivered, the queue was worked off and
`baton_progress` emptied, and the restored cluster took the database for new and sent everything again. A copy of the folders did the same.

**Choice.** A record that has come from another cluster says nothing of what that cluster did next. So all its connections count as marked, until `redeliver` is given
in *this* cluster (`marks_known_to`). The order names the cluster, as it would otherwise travel with the next backup and open the same hole. The price is one
command for each restored run that had never delivered.

| instead | why not |
| --- | --- |
| note all connections as the record is restored | A copy's records are not rewritten. |
| note them in `allow-delivery` | One write for each run, and a repeated restore adds runs after it. |
| take a database that has other runs' marks for intact | A guess: one run's rows may have been removed. |
