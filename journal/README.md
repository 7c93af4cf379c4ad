# Journal

One file for each decision: the problem, the options with their numbers, what was chosen, and the wrong guesses. Each
tells of the code as it was then; [docs/architecture.md](../docs/architecture.md) tells of it as it is.

[bugs/](bugs/README.md) has a file for each bug that has been found since commit ae3bbdf, fixed or open.

## Markers and iterations

- [versions-in-markers](versions-in-markers.md): A task for each version owns its state, so there is no current state to mix up.
- [skewed-join](skewed-join.md): Credit bounds what a fan-in holds, and a later version gets its own slot.
- [three-iterations-at-once](three-iterations-at-once.md): Overlap is forced and read from the trace, and every operator is audited.
- [kill-with-markers-in-flight](kill-with-markers-in-flight.md): Markers in flight are neither logged nor replayed: the epoch ends.

## Saving and recovery

- [what-a-checkpoint-is](what-a-checkpoint-is.md): One checkpoint at a time, in files named by their digests, committed by one swap.
- [large-sinks](large-sinks.md): A sample sort in which a small sink is its own sample; workers save their ranges, and clients fetch from all of them.
- [who-coordinates-a-run](who-coordinates-a-run.md): The cluster has no leader: any worker may claim a run, and its fence decides.
- [lost-shards](lost-shards.md): A lost shard is built again from its input. A spare copy was quicker, and not worth its memory.
- [counting-memory](counting-memory.md): Every allocation is charged to a run or a request, and a worker that passes its budget stops the largest.
- [keeping-work](keeping-work.md): Columns and prepared tables are cached in memory and on disk, so a death costs only the dead machine's share.
- [churn](churn.md): All workers read a lost share, a newcomer copies replicated tables, and a stopping worker waits for its runs.
- [resuming-a-shuffle](resuming-a-shuffle.md): A shuffle before the loop is cut into waves, and a new epoch sends only what has not arrived.
- [peer-connections](peer-connections.md): No heartbeats between pairs: one is owed only while something is outstanding.
- [slow-is-not-dead](slow-is-not-dead.md): A quiet peer is probed by datagram before it is given up, connections are resumed, and a pair of machines shares a link.
- [a-worker-that-cannot-read](a-worker-that-cannot-read.md): It remembers the data root, and every coordinator leaves it out until that answers.
- [a-machine-that-keeps-failing](a-machine-that-keeps-failing.md): It is left out for twice as long each time, and a run grows only when that pays.
- [a-run-that-crashes-workers](a-run-that-crashes-workers.md): A dying worker reports whose work it was doing, and a run that two crashes single out is paused.
- [quotas](quotas.md): A run's time and output are counted in its record, and passing a limit pauses it.
- [replicas-out-of-reach](replicas-out-of-reach.md): Missing copies pause a run and never fail it; reads are hedged; what else could end a run.
- [stalled-disks](stalled-disks.md): Every call of a disk has a deadline, silence is no evidence, and a worker with a stalled disk is left out.
- [evidence-of-copies](evidence-of-copies.md): A node proves who it is, a disk vouches only for what it has checked, and a commit asks the holders of all its files.
- [following-a-run](following-a-run.md): The client keeps the position, and its files' names are the record.
- [one-way-to-leave](one-way-to-leave.md): A stop is a drain with a deadline, which survivors finish.
- [work-belongs-to-the-run](work-belongs-to-the-run.md): What an epoch's end may no longer undo, and the design for the rest.
- [copies-in-place-of-work](copies-in-place-of-work.md): Splits, shards and a replay's progress are copied when a group changes, and not made again.
- [a-slow-store-is-no-fault](a-slow-store-is-no-fault.md): A late read is waited for, hedges must win, each run has a part of the window, and reads outlive their epoch.

## The catalog

- [catalog](catalog.md): Revisions are random numbers, a slow member is not given up on, and a circuit breaker holds retries back in an outage.
- [returning-catalog-members](returning-catalog-members.md): An etcd member never trusts its disk, and comes back as a learner.
- [damaged-catalogs](damaged-catalogs.md): Clients check every answer, members check their own databases, and whatever may have lost a write is a restart.
- [a-catalog-that-forgets](a-catalog-that-forgets.md): The first rule, since replaced; orders are counted; what tombstones are for.
- [evidence-for-the-catalog](evidence-for-the-catalog.md): The second rule, since replaced; why tombstones stay.
- [the-catalogs-rule](the-catalogs-rule.md): Whole copies on `f + 2` machines; the model, what it found, and a fixed panel as the rival.
- [replacing-the-catalog](replacing-the-catalog.md): Staged and confirmed keys, who cuts batches, the migration, and the time after a power cut.
- [a-catalog-over-the-years](a-catalog-over-the-years.md): An index of the active runs, repair by an agenda, watches in an idle fleet, and a feature level.
- [backups](backups.md): A client copies each run at a saved version, and a receipt in the database shows whether a restored run differs.
- [tokens-without-clocks](tokens-without-clocks.md): A token names its cluster and its last revocation.
- [stored-types](stored-types.md): A version and named fields; format 8 is frozen, and upgraded as it is read.
- [copies-of-a-cluster](copies-of-a-cluster.md): Workers talk only to those with their catalog's tag, and etcd never runs on another cluster's data.
- [two-machines-found-a-cluster](two-machines-found-a-cluster.md): One machine answers nothing, so no backup of one is believed.

## SQL and inputs

- [integer-division](integer-division.md): `/` of two integers is refused, and a mend finds each one.
- [exact-constants](exact-constants.md): A constant with a point is exact until it meets a float, and stays a float where that gives the same value.
- [one-type-system](one-type-system.md): Doubts, subtypes and the days inside durations are gone, and the input decides.
- [files-decided-once](files-decided-once.md): A file is judged once, at the input, and only for the columns that are read.
- [kafka-starts-and-dates](kafka-starts-and-dates.md): The start is fixed as offsets, and a date only ends batches.
- [kafka-slow-brokers](kafka-slow-brokers.md): A read is given up only if its leader does not answer.
- [s3-credentials](s3-credentials.md): AWS's own chain, and the two places where Baton is stricter.
- [agreeing-with-peers](agreeing-with-peers.md): Where PostgreSQL and DuckDB agree, Baton does. One pass chooses types, and a stored run whose meaning has changed is paused.
- [lowering-sql](lowering-sql.md): DataFusion parses and types a query. Its optimizer is not run.
- [binding-names](binding-names.md): Every name is bound to one column before DataFusion sees the query.
- [sweeping-functions](sweeping-functions.md): Every function is called with constants and with columns, every hint is run, and `-0.0` keeps its sign.
- [join-ordering](join-ordering.md): Joins are ordered by cost, and what else TPC-H and TPC-DS showed.
- [wrong-first-guesses](wrong-first-guesses.md): Why nine workflows had gained nothing: first plans that believed a guess, and partial aggregates that never learnt.
- [planner](planner.md): Our own planner prices the whole run, and takes out of the loop what it can.
- [dear-plans](dear-plans.md): Top-k pushdown is priced, idle lanes count, and a beam search finds choices that pay only together.
- [planning-again](planning-again.md): A run counts its rows, and ends its epoch if another plan is clearly cheaper.
- [one-optimizer](one-optimizer.md): Rewrites are named rules with switches, and replans count bytes. Why one replan was 2.4 times slower.
- [errors-as-values](errors-as-values.md): An error fails a run only if it reaches a result, and a second plan finds out whether it does.
- [the-failing-row](the-failing-row.md): An error quotes the columns that the run needs where it arises.
- [cache-keys](cache-keys.md): Every cache with its key; the wrong answers that came of incomplete keys, and how they are tested for.
- [exact-sums](exact-sums.md): A float sum is exact, and rounded once.
- [aggregate-functions](aggregate-functions.md): Each aggregate is behind one trait; the variance is exact; a struct for partial sums was twice as slow.
- [statistics](statistics.md): Correlations come from exact sums, a quantile is a window and a `min`, and `arg_min` is a `min` of packed bytes.
- [models](models.md): A model is an input, and its trees are run on sets of rows as bits.
- [onnx](onnx.md): A graph is run on formulas for one row, and becomes trees and steps over columns.
- [loop-end-in-the-client](loop-end-in-the-client.md): A client's answer is one write to the record, and the next version waits for it.
- [reasons-of-a-model](reasons-of-a-model.md): TreeSHAP as a quadrature, for a strip of rows at once.
- [sent-models](sent-models.md): A model comes in the request and stays in the submission; features by name; several outputs.
- [functions-and-files](functions-and-files.md): A call is replaced in the parsed query, and the client puts files into the workflow's text.
- [inputs-by-content](inputs-by-content.md): Files are known by digests of their blocks, and no one machine's view of them is believed.
- [a-cold-start](a-cold-start.md): Fewer bytes are touched, unread texts are not pinned, and flat Parquet columns have a decoder of our own.
- [pins-by-column](pins-by-column.md): Only readable columns are digested, and each is cached by its own contents.
- [manifests](manifests.md): Every source gives a list of files, and a Delta table's log is replayed by its own library, in a sandbox.
- [pruning](pruning.md): Inputs are surveyed before the dry run and pinned after it, by filters that no plan has a say in.
- [caches-by-file](caches-by-file.md): A split is named by its own files, and a run cuts its files as the caches have them.
- [kafka](kafka.md): The coordinator reads every record to cut and pin the batches, and a cut is saved only with its version.
- [iceberg](iceberg.md): The format's library parses the metadata, and deletes of every kind become positions at submission.
- [captured-inputs](captured-inputs.md): A table of PostgreSQL or of another run becomes one Parquet file that the run keeps.
- [who-lists](who-lists.md): Most reference machines confirm a plain folder, and one that is down counts for no view.
- [reading-inputs](reading-inputs.md): Where files are cut, and how CSV is typed.
- [one-pass](one-pass.md): Where a TPC query spends its time, a faster decoder, and why the aims are still missed.
- [sources-and-sinks](sources-and-sinks.md): A format, a store and a database are each one folder behind a trait, and a new format is sandboxed by default.
- [pacing-s3](pacing-s3.md): Equal shares of one window, and a congestion window within each.
- [reading-from-s3](reading-from-s3.md): Versions are pinned, the decoders are the same, and no row group is cut.
- [one-rule-for-names](one-rule-for-names.md): The innermost scope that has a name, in any capitals.
- [following-an-order](following-an-order.md): An order survives joins and `unnest`, or what needs it is refused.
- [every-function](every-function.md): A generated test compares each function and cast with DuckDB's.
- [model-objects](model-objects.md): Python compares a model with the file that it sends.

## Speed on one machine

- [measurements](measurements.md): The runs behind docs/performance.md, with their ranges, and every workflow against 05b55ff.
- [baseline](baseline.md): The first version's commit, and its time.
- [earlier-fleet-figures](earlier-fleet-figures.md): The times on up to 64 one-core machines, of 1,000 processes, and of 120 analysts, before 05b55ff.
- [earlier-figures](earlier-figures.md): The times on one machine up to 05b55ff, against DuckDB and Spark, and what the later checks first cost.
- [bottlenecks](bottlenecks.md): Each bottleneck since, in turn.
- [unseen-workflows](unseen-workflows.md): Eight new workflows, four held out by lot; what the other four showed to be slow.
- [every-row](every-row.md): Tiles, layers and clustered categories, for loops that can skip nothing; the floors in C, which were not reached.
- [vector-programs](vector-programs.md): A stage as one program in machine code, with small joins unrolled; what bounds it then.
- [fewer-instructions](fewer-instructions.md): Where loops that skip nothing spend their time; cheaper exact sums and `exp`; strips deleted; what stands in the way.
- [strips](strips.md): An interpreter that keeps 64 rows in registers, in place of a kernel for each step; the floors again.
- [narrow-vectors](narrow-vectors.md): Look-ups, filters and integer sums without AVX-512; a loss that more runs did not confirm.
- [slow-wordings](slow-wordings.md): Constant keys, descending windows, decimals and other wordings that missed the fast paths; six new unseen workflows.
- [rule-evaluation](rule-evaluation.md): Vectorised kernels, against compiled code and remembered results.
- [prepared-predicates](prepared-predicates.md): Rules that differ only in their numbers are parsed once.
- [fixed-parts-of-rules](fixed-parts-of-rules.md): A rule's fixed test of a text is computed as the rows are read, and the text is not kept.
- [positions](positions.md): Remembered positions are as quick as prepared ones would be; codes on arrival and numbering without holding rows save memory; clustering by many values gained little.
- [large-carried-tables](large-carried-tables.md): Rows that are dear to save are put off until a snapshot pays, and two copies of a table take turns at being updated in place.
- [exchanges-by-machine](exchanges-by-machine.md): A machine merges its partial groups before it sends them, and is sent a broadcast once.
- [fixed-keys](fixed-keys.md): Keys that are the same in every iteration are numbered, matched and sent once, and sorted groups are finished batch by batch.
- [many-groups](many-groups.md): Keys in order need no table, and groups in no order are radix partitioned and grouped in the cache.
- [settled-rows](settled-rows.md): An iteration runs only the rows whose contribution is in doubt.
- [rows-in-doubt](rows-in-doubt.md): What a loop still costs once most rows are skipped, and how that was cut.
- [sieve](sieve.md): The special case for `rule_score` that came before it, and was removed.
- [top-k-pushdown](top-k-pushdown.md): A queue ranks first, and joins only the rows that are near its top.
- [top-k-by-shares](top-k-by-shares.md): In a wide run a lane sends only its share of a ranking, and marks where it stops.
- [range-joins](range-joins.md): A join searches a sorted side by evaluating its own condition, and `ASOF JOIN` is a join on a range.
- [words-times-and-frames](words-times-and-frames.md): Kernels for splitting texts, moving times and the edges of frames; what `$last` stops.
- [hot-keys](hot-keys.md): Hot keys are not detected: each operator has a way in which they do not matter, or spills them.
- [sorting-less](sorting-less.md): Only the range buckets in which a reader can see the order are sorted, and few values are counted.
- [spilling](spilling.md): Rows at rest spill, and operators do not; the process's real size decides when.
- [allocator](allocator.md): mimalloc, with small pages, and with the last block freed used first.
- [local-cluster](local-cluster.md): A cluster on one host starts without polling, and leaves no process behind.
- [less-for-each-worker](less-for-each-worker.md): Passes in the same versions, longer batches and an earlier Bloom filter.
- [large-look-ups](large-look-ups.md): Gathers, scatters and probes that no cache holds ask ahead, and fixed keys cost less to learn.

## Many machines, many analysts

- [mesh-or-grid](mesh-or-grid.md): From 48 workers on, markers and quiet channels go through a grid.
- [small-exchanges](small-exchanges.md): A few rows for each of hundreds of workers are cut into batches in two steps, by the grid's relays.
- [narrow-ways](narrow-ways.md): An exchange with few rows takes few columns of the grid, and the oldest version gets the thread.
- [the-load-at-its-limit](the-load-at-its-limit.md): Fuller packets, a head start that decodes, and ids that take no memory.
- [the-loop-on-a-fleet](the-loop-on-a-fleet.md): Relays take turns, a machine's markers cross in one packet, and fewer plans are left at once.
- [a-share-that-is-saved-up](a-share-that-is-saved-up.md): Two rules for the day's tail that won in a model, lost on a fleet, and were taken back.
- [whatever-has-a-place-takes-turns](whatever-has-a-place-takes-turns.md): Coordinators say what they wait for, and queries, replays and idle runs yield.
- [empty-exchanges](empty-exchanges.md): An exchange that all know to be empty sends nothing, and the edges of a stage share their relays.
- [a-head-start-for-the-load](a-head-start-for-the-load.md): The first splits are fetched while the joined tables are built. More reads in flight would not help.
- [what-slow-machines-get](what-slow-machines-get.md): Splits are dealt by what the last run has found, and a wide run seldom moves any.
- [loading-a-wide-run](loading-a-wide-run.md): The loop joins shards into parts, and a wide worker group is wary of broadcasts.
- [fetching-by-key](fetching-by-key.md): Claims stay where they are read, and fetch the columns of their policies.
- [standbys](standbys.md): The loop waits for rows only when they were lost without notice.
- [sharing-within-a-version](sharing-within-a-version.md): A worker's rows get second holders as far as it is behind, and it says who runs each. It is off, as copying slows a fleet.
- [slow-machines](slow-machines.md): Shards move off a slow machine, and the fast ones read more.
- [admission](admission.md): One worker keeps the queue, in memory, and runs over the same data share a placement.
- [a-crowded-fleet](a-crowded-fleet.md): Under load runs get lean placements, and small runs the fast and idle machines.
- [changed-rows](changed-rows.md): A lane keeps its totals with the tables that gave them, and runs only the rows whose matches differ; frames carry differences.
- [fixed-costs](fixed-costs.md): A tiny run waits for the catalog and for planning, and a small iteration has a flat profile. Both miss their aims.
- [giants-under-churn](giants-under-churn.md): A third of each worker, leavers that stay until they are relieved, and waves after a failure; why `rings` began slower.
- [small-beside-giants](small-beside-giants.md): One machine for a brief run; memory that short runs never wait for; a bound on clients' searches.
- [one-queue](one-queue.md): The least backlog goes first, and runs wait only for memory. This replaces slots and lean placements.
- [a-rush-of-tiny-runs](a-rush-of-tiny-runs.md): Calls of the catalog share requests, so throughput no longer falls under overload. It is still far from its aim.
- [widths-under-load](widths-under-load.md): Wide runs that crowd a fleet are narrowed to common placements, and only so many go at once.
- [round-trips-of-a-short-run](round-trips-of-a-short-run.md): On a congested network a short run was 70 round trips, most of them the catalog's.
- [the-slowest-small-runs](the-slowest-small-runs.md): Stalled reads, elections and slow machines make the tail; runs count for their measured memory.
- [replacing-machines](replacing-machines.md): A stopped worker retires once the fleet has its size without it; how a slow one shows; priority.
- [the-days-benchmark](the-days-benchmark.md): How `bench/day` finds the time alone, the right answer and the offered load, and where it is kind.
- [a-day-on-a-fleet](a-day-on-a-fleet.md): The day and the wide runs on 400 workers: what was measured, what was mended, and what still misses.
- [starting-a-run](starting-a-run.md): The worker group plans while the submission is still being checked and saved.
- [limits-on-compiling](limits-on-compiling.md): A workflow is compiled and planned in a child process before any worker sees it.
- [the-cost-of-a-start](the-cost-of-a-start.md): What the checks before a run cost, and which of them now overlap.
- [bad-neighbours](bad-neighbours.md): A long job gives way, and a run that outgrows a worker is paused.
- [containing-a-run](containing-a-run.md): Work of unknown cost goes to a child process, and only what is known to be cheap stays in the worker.

## Around the engine

- [one-stop](one-stop.md): How earlier releases are turned away, by checks that they already make.
- [earlier-runs](earlier-runs.md): No list says which queries kept their meaning. A fork goes on from what was stored.
- [named-messages](named-messages.md): Control messages are MessagePack with names, and rows stay positional.
- [coded-reasons](coded-reasons.md): A reason gets its code where it is made, and not by its wording.
- [lasting-restrictions](lasting-restrictions.md): A restriction is state, which only a command lifts.
- [encrypting-the-catalog](encrypting-the-catalog.md): The catalog is encrypted whole, and workers keep former keys.
- [lost-marks-and-misleading-outcomes](lost-marks-and-misleading-outcomes.md): A lost mark of progress waits for an order, and outcomes that misled are refused or named.
- [splitting-the-worker](splitting-the-worker.md): The worker is eight crates that depend on each other in one direction, each with its own calls.
- [standard-words](standard-words.md): The coined words and what replaced them; how the circle of imports in `columns` was untied.
- [delivering-to-postgresql](delivering-to-postgresql.md): One sink writer for each connection; the database itself says what has arrived.
- [kafka-sinks](kafka-sinks.md): A run's progress is a group's offset in the messages' own transaction, and a transactional id is the fence.
- [iceberg-sinks](iceberg-sinks.md): A run's progress is a property of the table, in a commit that the catalog takes only after one snapshot.
- [delta-sinks](delta-sinks.md): One rule of delivery serves PostgreSQL and Delta tables, whose files the holders of the rows write.
- [checks-paths-and-keys](checks-paths-and-keys.md): A check is a sink that must stay empty, and runs take turns at a table with a key.
- [parameters](parameters.md): A value becomes a constant in the parsed query, so no cache can confuse two.
- [types](types.md): A column keeps its unit and time zone from an input to every output, or is refused by name.
- [access](access.md): Full ports close the heaviest caller's connections, no route can skip the audit, and runs are judged by the names of their inputs.
- [security](security.md): TLS below the `Host` interface, signed tokens, and links judged after opening.
- [digests](digests.md): What is saved or shared is named by BLAKE3; where a weak hash remains, and why it may.
- [errors-are-data](errors-are-data.md): An error's message is kept with the run's files; the catalog, logs and terminals get bounded text.
- [configuration-and-libraries](configuration-and-libraries.md): Settings are one clap struct; metrics and tables use libraries, and tokens and the OpenAPI file do not.
- [python-client](python-client.md): The Python client runs the command.
- [packaging](packaging.md): A wheel and an archive from one build; what takes the binary's room, and why it is not halved.
- [a-short-manual](a-short-manual.md): What moved and what was rewritten; codes for reasons; the tutorial's data.
- [explaining-a-run](explaining-a-run.md): Workers count for themselves, and send nothing until asked.
- [console-and-why](console-and-why.md): `why` searches the saved versions; the console is plain modules.
- [everyday-sql](everyday-sql.md): DuckDB's wordings are rewritten into what exists, by one table of macros; the rest is a crate of kernels.
- [queries](queries.md): A query is an epoch without a record. Its rows wait on their workers, and a bare `LIMIT` prunes the input.
- [forks](forks.md): A fork is a run with a first checkpoint; previews and old carried tables are forks too; sweeps.
- [retention](retention.md): The oldest checkpoint is irreplaceable, and irreplaceable files expire by their names; deleting carried rows.
- [refresh](refresh.md): A refreshed input is a derived submission, and its first version begins an epoch.
- [amendments](amendments.md): One write picks the version, and the epoch that lacks it commits nothing.
- [showing-a-run](showing-a-run.md): `show` reads only the stored submission; when a run began and ended; CSV for spreadsheets.
- [carrying-a-run-on](carrying-a-run-on.md): A run goes into a new edition by its record.
- [memory-is-no-evidence](memory-is-no-evidence.md): Delivery when the destination changes, or work piles up.
- [other-engines](other-engines.md): What other readers, and their upkeep, rely on in a lake's table.
- [rights-when-they-are-used](rights-when-they-are-used.md): Each frame of an answer and each commit is judged anew.

## Checking it

- [why-the-promises-hold](why-the-promises-hold.md): The argument and the tests for each guarantee.
- [what-the-fixes-cost](what-the-fixes-cost.md): Runs, forks and backups, timed before and after the fixes since a42355aa.
- [what-the-fixes-after-0.2.0-cost](what-the-fixes-after-0.2.0-cost.md): The main job, delivery and the changed functions, timed before and after.
- [taking-back-what-the-fixes-cost](taking-back-what-the-fixes-cost.md): `arg_max`, lists and casts of texts are made fast again.
- [other-jobs-after-the-speed-work](other-jobs-after-the-speed-work.md): Tiny runs, queries, unseen workflows and TPC, in turns with 0.2.0.
- [promises](promises.md): Every promise as one checkable statement, with its state and its evidence.
- [simulator](simulator.md): The real worker on simulated machines: what that found, and the planted bugs.
- [failures-by-chance](failures-by-chance.md): Rounds under load and random stops show a rare failure's cause, which is as often Baton's as the test's.
- [the-gate](the-gate.md): Stages overlap, and what has no time limit takes only spare processor time.
- [independent-check](independent-check.md): Every promise, checked from the documents alone, on real machines.
- [checking-the-promises](checking-the-promises.md): The recorded checks behind that list, with their seeds and counts.
- [checking-drains-and-upgrades](checking-drains-and-upgrades.md): Drains and rolling upgrades, recorded under load; every scene again; the assertions that have changed.
- [checking-endless-runs](checking-endless-runs.md): Kafka, `refresh` and `retain`, recorded under faults; the old bugs' scripts after the redesign.
- [checking-experiments-and-mirrors](checking-experiments-and-mirrors.md): Amendments, forks, changing tables and backups, recorded through power cuts; the tests that were replaced.
- [the-closing-check](the-closing-check.md): Release 0.2.0 recorded under faults, with tokens, every destination, standbys and the upgrade: no wrong row, and one delivery that a restore stopped.
- [fault-log](fault-log.md): The log of a fault test says when an outage certainly held, and when it only may have.
- [checking-unsafe-code](checking-unsafe-code.md): Valgrind runs the kernels' tests in CI, and cargo-deny checks the dependencies.
- [a-newcomers-trial](a-newcomers-trial.md): An aggregate and a file format were added from the guide alone. Both worked, but the guide's test for a format proved nothing.
- [outside-suites](outside-suites.md): TPC-H, TPC-DS and a sample of sqllogictest run in CI, against DuckDB.
- [other-peoples-workflows](other-peoples-workflows.md): 38 workflows by another hand found a plan that differed between workers, and seven slow wordings.
- [aimed-queries](aimed-queries.md): Two independent checks with hand-written queries found wrong answers in intervals, time zones, row comparisons, decimals and ignored syntax.
- [new-hostile-inputs](new-hostile-inputs.md): An independent check with 431 hostile workflows, files and requests found 15 that harmed a worker, mostly through our own operators.
- [what-a-version-waits-for](what-a-version-waits-for.md): On a fleet the markers cost little, and the slowest worker changes too often for rows to follow.
- [where-the-time-goes](where-the-time-goes.md): The main job at full size, phase by phase, beside what the hardware could do.
- [the-main-job-without-a-store](the-main-job-without-a-store.md): The same table on synthetic claims, before and after the work on speed, and the days.
- [the-whole-day](the-whole-day.md): The bad day on 400 workers, before and after the mends. Both missed every aim: the fleet waits for its store.
- [stalled-reads](stalled-reads.md): A late read is sent again, and cached columns are named by their reader's meaning.
- [five-fresh-workflows](five-fresh-workflows.md): Four of five beat DuckDB, one has gained, and a fixed expression beside the state is not hoisted.
- [five-more-workflows](five-more-workflows.md): All five beat DuckDB and none had gained; short partitions, unions and fixed expressions were mended.
- [a-third-five](a-third-five.md): Again no gain on unseen loops; bands by key, quantiles by selection and sums of far-apart terms were mended.
- [whole-runs](whole-runs.md): Vector programs and tables in place take unseen loops to 0.81 of b5b3acb8's processor time, for an aim of 0.45.
- [the-release-in-turns](the-release-in-turns.md): On one idle host `calibrate` takes 0.83 to 0.93 of b5b3acb8's time and unseen loops 0.66. Tiny iterations in flight take 1.67.
