# Bugs

One file for each bug: how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost. The numbered
ones were reproduced at commit ae3bbdf. The others were suspected then, or were found while those were fixed and checked.
Those that are open are marked so below.

Independent checks tried to break the fixes:
[a queued run and stalled disks](attempts-a-queued-run-and-stalled-disks.md),
[an analysts day](attempts-an-analysts-day.md),
[catalog storage](attempts-catalog-storage.md),
[changed tests](attempts-changed-tests.md),
[check ins and roll calls](attempts-check-ins-and-roll-calls.md),
[copies](attempts-copies.md),
[dates keys and times](attempts-dates-keys-and-times.md),
[documents](attempts-documents.md),
[drains and awaited members](attempts-drains-and-awaited-members.md),
[dropped zones and numbers as times](attempts-dropped-zones-and-numbers-as-times.md),
[errors and functions](attempts-errors-and-functions.md),
[evidence](attempts-evidence.md),
[fallback](attempts-fallback.md),
[four testers](attempts-four-testers.md),
[frozen writers](attempts-frozen-writers.md),
[half dead machines](attempts-half-dead-machines.md),
[handovers and skipped epochs](attempts-handovers-and-skipped-epochs.md),
[inferences](attempts-inferences.md),
[inputs](attempts-inputs.md),
[large messages](attempts-large-messages.md),
[last fixes](attempts-last-fixes.md),
[last mile again](attempts-last-mile-again.md),
[last mile](attempts-last-mile.md),
[last](attempts-last.md),
[leases and offices](attempts-leases-and-offices.md),
[logins reports and windows](attempts-logins-reports-and-windows.md),
[long reads and spare logins](attempts-long-reads-and-spare-logins.md),
[machines that see nothing](attempts-machines-that-see-nothing.md),
[made up times and deep queries](attempts-made-up-times-and-deep-queries.md),
[majorities and blank notes](attempts-majorities-and-blank-notes.md),
[memory](attempts-memory.md),
[names](attempts-names.md),
[notes tokens failover](attempts-notes-tokens-failover.md),
[old files](attempts-old-files.md),
[pauses](attempts-pauses.md),
[promises under load](attempts-promises-under-load.md),
[properties](attempts-properties.md),
[readers](attempts-readers.md),
[replays without a vote](attempts-replays-without-a-vote.md),
[returning witnesses](attempts-returning-witnesses.md),
[room in the catalog](attempts-room-in-the-catalog.md),
[security](attempts-security.md),
[shared reads and stray batches](attempts-shared-reads-and-stray-batches.md),
[sql again](attempts-sql-again.md),
[stale records](attempts-stale-records.md),
[stalled disks](attempts-stalled-disks.md),
[supervision](attempts-supervision.md),
[the check of followers and the rest after a refusal](attempts-the-check-of-followers-and-the-rest-after-a-refusal.md),
[the last plan](attempts-the-last-plan.md),
[three late fixes and five changed tests](attempts-three-late-fixes-and-five-changed-tests.md),
[trust recovery and late summers](attempts-trust-recovery-and-late-summers.md),
[votes again](attempts-votes-again.md),
[votes](attempts-votes.md),
[wide rows](attempts-wide-rows.md),
[zones and queries](attempts-zones-and-queries.md).

## Lost data

| | what happened | state |
| --- | --- | --- |
| L1 | [A version was saved while its inherited files were on one machine](L1-inherited-files-on-one-machine.md) | fixed |
| L2 | [A second fsync after a failed one counted as a copy](L2-failed-fsync-is-believed.md) | fixed |
| L3 | [One disk counted under each of its old names](L3-one-disk-under-its-old-names.md) | fixed |
| L4 | [A worker whose disk had died still vouched for its files](L4-a-dead-disk-vouches.md) | fixed |
| L5 | [One stalled disk stopped repair on healthy workers](L5-a-stalled-disk-stops-repair.md) | fixed |
| L6 | [A sink whose long texts sorted together was saved and could not be read](L6-long-texts-that-sort-together.md) | fixed |
| L7 | [A sink that had spilled was saved and could not be read](L7-a-spilled-sink-could-not-be-read.md) | fixed |
| L8 | [A run that fitted while it went could never be restored](L8-a-checkpoint-that-could-not-be-restored.md) | fixed |
| L9 | [A sink to `pg_temp.X` swallowed other runs' rows](L9-a-temporary-table-takes-other-runs-rows.md) | fixed |
| L10 | [After a lost answer, one command was carried out twice](L10-one-command-was-carried-out-twice.md) | fixed |
| L11 | [An old catalog and one old disk undid acknowledged orders](L11-an-old-disk-vouches-for-an-old-catalog.md) | fixed |
| L12 | [Two blank workers on an emptied catalog founded a second cluster](L12-blank-workers-found-a-second-cluster.md) | fixed |
| L13 | [The embedded catalog emptied itself unnoticed](L13-the-embedded-catalog-empties-itself-unnoticed.md) | fixed |
| L14 | [A worker of another cluster was taken for a dead one](L14-a-worker-of-another-cluster.md) | fixed |
| L15 | [A rolling restart spread one etcd member's damage to all](L15-a-rolling-restart-spreads-damage.md) | fixed |
| L16 | [After a leap of the clock, witnesses erased a run that nobody had deleted](L16-a-leaping-clock-erases-a-run.md) | fixed |
| L17 | [One bad bit in the output folder's own files dropped versions, or caused a panic](L17-a-bad-bit-in-the-output-folder.md) | fixed |
| L18 | [`run --overwrite` removed the earlier output, and then refused the workflow](L18-a-refused-run-destroys-the-earlier-output.md) | fixed |

## Wrong answers

| | what happened | state |
| --- | --- | --- |
| W1 | [A shared column in a subquery meant the outer query's](W1-using-column-in-a-subquery.md) | fixed |
| W2 | [A sort key in a subquery meant the outer column](W2-order-by-in-a-subquery.md) | fixed |
| W3 | [A false functional dependency split groups](W3-false-functional-dependency.md) | fixed |
| W4 | [A WITH query did not hide a rule set](W4-with-did-not-hide-a-rule-set.md) | fixed |
| W5 | [After DISTINCT, a rule named the select list](W5-rule-after-distinct.md) | fixed |
| W6 | [A rule in a derived table named the table before it](W6-rule-named-its-neighbour.md) | fixed |
| W7 | [To a rule, a bare NULL was a number](W7-null-column-was-a-number.md) | fixed |
| W8 | [A rule could not name a struct's field](W8-rule-could-not-name-a-field.md) | fixed |
| W9 | [USING cast the shared column to one side's type](W9-using-cast-the-shared-column.md) | fixed |
| W10 | [In HAVING and QUALIFY, a shared column meant the alias](W10-using-column-meant-the-alias.md) | fixed |
| W11 | [An outer USING renamed a subquery's column](W11-using-renamed-a-subquerys-column.md) | fixed |
| W12 | [USING mixed up a column that is selected twice](W12-using-mixed-up-a-copy.md) | fixed |
| W13 | [An inner USING took a column out of the outer `*`](W13-inner-using-shrank-star.md) | fixed |
| W14 | [A natural outer join without a shared column lost rows](W14-natural-join-lost-rows.md) | fixed |
| W15 | [A shared column was refused in WHERE](W15-using-column-refused-in-where.md) | fixed |
| W16 | [A correlated WITH query named a table where it was read](W16-correlated-with-was-captured.md) | fixed |
| W17 | [LATERAL took another query's column or type](W17-lateral-took-another-column.md) | fixed |
| W18 | [DISTINCT ON (1) took another column](W18-distinct-on-a-position.md) | fixed |
| W19 | [A ROLLUP key in another spelling was NULL](W19-rollup-key-in-another-spelling.md) | fixed |
| W20 | [INTERSECT and EXCEPT kept the left side's type](W20-intersect-kept-the-left-type.md) | fixed |
| W21 | [A stream's later CSV batch lost leading zeros](W21-stream-csv-loses-leading-zeros.md) | fixed |
| W22 | [A CSV batch was rounded to the types of a Parquet one](W22-stream-csv-batch-is-cast-to-parquet-types.md) | fixed |
| W23 | [Two stray quotes swallowed the rows between them](W23-csv-stray-quotes-swallow-rows.md) | fixed |
| W24 | [A wrong count in a page's header gave wrong rows](W24-damaged-page-header-gives-rows-by-workers.md) | fixed |
| W25 | [Two equal partial copies outvoted three whole ones](W25-two-partial-copies-outvote-three-whole-ones.md) | fixed |
| W26 | [After a write through a memory mapping, a new run gave the old answer](W26-mapped-write-gives-the-old-answer.md) | fixed |
| W27 | [A fault decided which contents of a replaced batch were read](W27-fault-decides-which-batch-is-read.md) | fixed |
| W28 | [A partition of a Delta table was read with its deleted rows](W28-folder-inside-a-delta-table-is-read.md) | fixed |
| W29 | [The last iteration failed for an error that only `next` or `update` reads](W29-last-iteration-evaluates-next-and-update.md) | fixed |
| W30 | [`x = (subquery)` failed for an error that no row met](W30-scalar-subquery-as-a-join-key.md) | fixed |
| W31 | [The order of two conditions decided whether a run failed](W31-error-in-a-guard-spoils-the-key.md) | fixed |
| W32 | [Comma joins and correlated subqueries did not follow the rule on errors](W32-error-rule-in-joins-and-correlated-subqueries.md) | fixed |
| W33 | [The plan decided whether an overflow in a `RANGE` bound failed the run](W33-range-frame-overflow-fails-by-the-plan.md) | fixed |
| W34 | [`TRY_CAST` of a list could fail, and the plan decided whether the run did](W34-try-cast-can-fail.md) | fixed |
| W35 | [A damaged file failed a cold run, and not a warm one](W35-warm-run-hides-a-damaged-file.md) | fixed |
| W36 | [Switching off one optimizer rule failed a run that otherwise finished](W36-setting-decides-whether-a-run-fails.md) | fixed |
| W37 | [The date 9999-12-31 failed a run when it met a timestamp](W37-an-open-ended-date-fails-a-run.md) | fixed |
| W38 | [Calls that can never run passed `check` if an argument used `$iteration`](W38-accepted-call-can-never-run.md) | fixed |
| W39 | [`array_length(lists, 2)` failed the run on an empty list](W39-an-empty-list-fails-array-length.md) | fixed |
| W40 | [`array_sort` sorted each row by the order of its batch's first row](W40-array-sort-takes-another-rows-order.md) | fixed |
| W41 | [`= ANY` and the list functions told -0.0 from 0.0](W41-list-functions-tell-the-zeros-apart.md) | fixed |
| W42 | [An overflow in several functions gave a made-up value](W42-an-overflow-gives-a-made-up-value.md) | fixed |
| W43 | [`next` cast a number to a date](W43-next-casts-a-number-to-a-date.md) | fixed |
| W44 | [`next` made a struct's field NULL if its name differed](W44-next-drops-a-structs-field.md) | fixed |
| W45 | [A carried table held `1 month` and `30 days` as two keys](W45-two-equal-interval-keys.md) | fixed |
| W46 | [`date_trunc` made two days of one where midnight repeats](W46-date-trunc-makes-two-days-of-one.md) | fixed |
| W47 | [Summer time ended for good in 2100](W47-summer-time-ends-in-2100.md) | fixed |
| W48 | [`DECIMAL(268, 2)` was read as `DECIMAL(12, 2)`](W48-decimal-digits-modulo-256.md) | fixed |
| W49 | [A table that was made for one run rounded the next run's values](W49-a-shared-table-rounds-values.md) | fixed |
| W50 | [The list of runs and the metrics showed versions that were then taken back](W50-the-list-showed-versions-that-were-taken-back.md) | fixed |
| W51 | [A damaged etcd member served old versions](W51-a-damaged-etcd-member-serves-old-versions.md) | fixed |
| W52 | [The console rounded decimal ids, so a click opened another claim](W52-the-console-rounds-decimals.md) | fixed |
| W53 | [The console's "Next" skipped claims whose rows are wide](W53-the-next-page-skips-wide-rows.md) | fixed |
| W54 | [`why` omitted the threshold that was applied](W54-why-omits-the-threshold.md) | fixed |
| W55 | [`why` denied a claim whose id is bytes, and rounded keys](W55-why-denies-a-claim.md) | fixed |
| W56 | [`to_pandas()` rounded ids inside lists, structs and maps](W56-to-pandas-rounds-nested-ids.md) | fixed |
| W57 | [12.34 and 1.234 had the same `digest`](W57-different-amounts-have-one-digest.md) | fixed |

## Security

| | what happened | state |
| --- | --- | --- |
| S1 | [Shared caches were keyed by a hash that can be forged](S1-digests-could-be-forged.md) | fixed |
| S2 | [A revoked token's waiting submissions still started runs](S2-a-revoked-token-still-started-runs.md) | fixed |
| S3 | [A web page could write to the etcd of a local cluster](S3-web-pages-could-write-to-etcd.md) | fixed |
| S4 | [`run --overwrite` removed any path that the folder listed or linked to](S4-overwrite-removes-files-outside-the-folder.md) | fixed |
| S5 | [A run that had read a folder through a link escaped a later restriction](S5-a-link-escaped-a-later-restriction.md) | fixed |
| S6 | [Values of restricted rows were in the catalog](S6-values-of-rows-were-in-the-catalog.md) | fixed |
| S7 | [An escaped query hid from the audit log which versions were read](S7-the-audit-log-missed-escaped-queries.md) | fixed |
| S8 | [A download held the values that a NULL was meant to hide](S8-a-download-held-hidden-values.md) | fixed |

## Crashes

| | what happened | state |
| --- | --- | --- |
| C1 | [A new name at an old address made healthy workers abort](C1-a-new-name-at-an-old-address.md) | fixed |
| C2 | [An accepted chain of 1,400 steps overflows a worker's stack](C2-a-long-chain-of-steps-overflows-a-workers-stack.md) | fixed |
| C3 | [A query crashes once another run has cached one of its wide columns](C3-cached-wide-column-crashes-a-later-run.md) | fixed |
| C4 | [Memory is not counted for the groups of settled rows](C4-settled-groups-kill-the-workers.md) | fixed |
| C5 | [Memory is not counted for a proof over many steps](C5-a-proof-over-many-steps-kills-a-worker.md) | fixed |
| C6 | [Memory is not counted for groups that are numbered once](C6-numbered-groups-kill-the-workers.md) | fixed |
| C7 | [Memory is not counted for columns from the cache on disk](C7-columns-from-the-disk-cache-pass-the-budget.md) | fixed |
| C8 | [Memory is not counted for the indexes of joins](C8-indexes-of-joins-are-not-claimed.md) | fixed |
| C9 | [Memory is not counted for grouped sums of floats of very different sizes](C9-float-sums-kill-workers.md) | fixed |
| C10 | [Memory is not counted for `max` of a shared text in many groups](C10-max-of-a-shared-text-in-many-groups-fills-a-worker.md) | fixed |
| C11 | [Memory is not counted for a compiled rule set](C11-a-compiled-rule-set-is-not-claimed.md) | fixed |
| C12 | [Memory is not counted for the query in `until`, which has no limit of time either](C12-until-runs-with-no-limit-on-memory-or-time.md) | fixed |
| C13 | [Memory is not counted for a state table with a repeated text](C13-a-state-table-with-a-repeated-text-fills-a-worker.md) | fixed |
| C14 | [Memory is not counted for the argument of a window](C14-a-windows-argument-is-evaluated-for-the-whole-partition.md) | fixed |
| C15 | [Memory is not counted for a join with a wide table of numbers](C15-a-join-with-a-wide-table-of-numbers-fills-a-worker.md) | fixed |
| C16 | [Memory is not counted for nested `unnest` steps](C16-nested-unnests-hold-their-lists-unclaimed.md) | fixed |
| C17 | [Memory is not counted for many small sinks](C17-many-small-sinks-fill-the-coordinator.md) | fixed |
| C18 | [Memory is not counted for one folder that is named as many inputs](C18-many-inputs-over-one-folder-fill-a-worker.md) | fixed |
| C19 | [Memory is not counted for one `why` over wide rows](C19-one-why-request-fills-a-worker.md) | fixed |
| C20 | [Memory is not counted for pages of results that are not read](C20-unread-pages-kill-a-worker.md) | fixed |
| C21 | [Writes that waited for a stalled disk passed the memory budget](C21-stalled-disk-passes-memory-budget.md) | fixed |

## Hangs

| | what happened | state |
| --- | --- | --- |
| H1 | [One stalled disk hung the next epoch](H1-a-stalled-disk-hangs-the-next-epoch.md) | fixed |
| H2 | [A warm run waited for the cache on a stalled disk](H2-hung-cache-holds-run.md) | fixed |
| H3 | [A stalled disk kept lost results from being computed again](H3-hung-disk-blocks-recomputing.md) | fixed |
| H4 | [With all disks but one stalled, a run gave no reason](H4-a-run-whose-disks-stall-never-says-why.md) | fixed |
| H5 | [A sink writer that could not work kept its lease](H5-a-sink-writer-that-cannot-work-keeps-its-lease.md) | fixed |
| H6 | [A coordinator whose large packets vanished kept its run](H6-half-cut-coordinator-holds-run.md) | fixed |
| H7 | [A worker that could not reach a file was given it in every epoch](H7-a-worker-that-cannot-reach-a-file-is-given-it-for-ever.md) | fixed |
| H8 | [One unreadable file on the first worker stopped all answers](H8-one-unreadable-file-stops-the-fleet.md) | fixed |
| H9 | [A repeated `resume` keeps a dead coordinator in office](H9-a-repeated-order-keeps-a-dead-coordinator.md) | fixed |
| H10 | [A run that lacked room stays paused when its workers return](H10-a-run-paused-for-room-ignores-returning-workers.md) | fixed |
| H11 | [Runs that each fit alone stay paused on an idle cluster](H11-run-stays-paused-after-its-neighbours-end.md) | fixed |
| H12 | [A waiting stream keeps its memory after a restart](H12-a-waiting-stream-never-gives-up-its-memory.md) | fixed |
| H13 | [Two machines that were long dead held up the catalog's next start](H13-long-dead-machines-hold-up-a-recovery.md) | fixed |
| H14 | [One full disk kept two healthy machines from running anything](H14-a-full-disk-keeps-new-machines-out.md) | fixed |
| H15 | [A restored catalog undid `drain` and `forget`](H15-a-restore-undoes-drain-and-forget.md) | fixed |
| H16 | [The catalog never started from one last bad disk](H16-the-catalog-never-starts-from-a-last-bad-disk.md) | fixed |
| H17 | [A rule set that has grown cannot go on after a restart](H17-a-rule-set-that-grew-cannot-go-on-after-a-restart.md) | fixed |
| H18 | [States of over 512 MiB can never be sent or saved](H18-a-wide-back-edge-can-never-be-saved.md) | fixed |
| H19 | [A commit of over a minute was aborted by its own writer, for ever](H19-a-long-commit-is-aborted.md) | fixed |
| H20 | [`drain` waited for ever if its worker restarted](H20-drain-never-returns-after-a-restart.md) | fixed |
| H21 | [Compiling a large rule set blocks every thread](H21-compiling-a-rule-set-stops-the-whole-cluster.md) | fixed |
| H22 | [Asking for a run's tables blocks all submissions](H22-reading-a-runs-tables-stops-the-workers.md) | fixed |
| H23 | [A run whose only input was deleted said `running` for ever](H23-removed-input-never-ends-the-run.md) | fixed |
| H24 | [A changed input never failed a run once most machines were drained](H24-changed-input-never-fails-a-shrunken-fleet.md) | fixed |
| H25 | [An S3 key with two slashes was taken for an outage](H25-s3-key-with-two-slashes-retries-for-ever.md) | fixed |
| H26 | [A file name that is not UTF-8 was taken for an outage](H26-batch-with-a-latin-1-file-name-retries-for-ever.md) | fixed |
| H27 | [A finished run that is lost for good never says so](H27-a-finished-run-that-is-lost-never-says-so.md) | fixed |
| H28 | [A replay that needs a removed batch never says so](H28-a-replay-that-cannot-be-done-never-says-so.md) | fixed |
| H29 | [Skipping pauses a run that fits without it](H29-skipping-pauses-a-run-that-fits.md) | fixed |
| H30 | [A proof ignores the `CASE` that guards a slow function](H30-a-proof-ignores-the-guard-of-a-slow-function.md) | fixed |
| H31 | [A join that is moved out of the loop pauses a small run](H31-hoisted-join-pauses-a-small-run.md) | fixed |
| H32 | [A fixed limit for one batch pauses a run, by how its files are split](H32-file-split-decides-whether-a-run-ends.md) | fixed |

## Other broken promises

| | what happened | state |
| --- | --- | --- |
| O1 | [In an outage, runs that have not begun blame the queue](O1-waiting-runs-give-false-reasons-in-an-outage.md) | fixed |
| O2 | [With only TCP blocked, a run said `running` for 40 s](O2-blocked-tcp-says-running.md) | fixed |
| O3 | [Each large run over other files keeps megabytes in etcd](O3-every-run-keeps-megabytes-in-etcd.md) | fixed |
| O4 | [A full etcd could not be read after an election](O4-a-full-etcd-is-unreadable-after-an-election.md) | fixed |
| O5 | [A lock on the progress table used up the database's connections](O5-a-locked-progress-table-uses-up-connections.md) | fixed |
| O6 | [A sink that no table can take was accepted](O6-a-sink-that-no-table-can-take.md) | fixed |
| O7 | [An untyped field in a list or struct did not take the other files' type](O7-untyped-field-inside-a-list-or-struct.md) | fixed |
| O8 | [S3 objects were not pinned by version if the first had none](O8-s3-versions-not-pinned-if-first-object-has-none.md) | fixed |

## Tests that hid a bug, or failed by chance

| | what happened | state |
| --- | --- | --- |
| T1 | [Two tests failed by chance, or by how they were started](T1-a-frozen-worker-was-called-gone.md) | fixed |
| T3 | [In an outage any reason passed, and the long scenes did not time their followers](T3-any-reason-passed.md) | fixed |
| T4 | [The simulated operator gave `baton forget` more freely than was needed](T4-the-operator-forgot-too-much.md) | fixed |

## Found since

| | what happened | state |
| --- | --- | --- |
| api | [A worker whose log gave errors served tokens without a trace](N-api-a-log-with-errors-hid-requests.md) | fixed |
| api | [A revoked admin could forget the workers that knew of the revocation](N-api-a-revoked-admin-forgets-the-witnesses.md) | fixed |
| api | [Without a catalog quorum, a revoked token can still read a run's status](N-api-a-revoked-token-reads-without-a-quorum.md) | fixed |
| api | [A token that was made by a fast clock outlives its revocation](N-api-a-token-from-a-fast-clock-is-not-revoked.md) | fixed |
| api | [Without a quorum, a worker with an old disk vouched for a revoked token](N-api-an-old-disk-vouches-for-a-revoked-token.md) | fixed |
| api | [Any change whose path ended in `/forget` did without a fresh list of revocations](N-api-any-path-ending-in-forget.md) | fixed |
| api | [A revocation went by the admin's clock alone](N-api-revocation-by-a-slow-clock.md) | fixed |
| api | [`/role` answered an outsider](N-api-role-answered-an-outsider.md) | fixed |
| catalog | [A backup from when the cluster had one machine is believed while the machines that joined it are away](N-catalog-a-backup-of-a-cluster-of-one-machine.md) | fixed |
| catalog | [One broken path held up the catalog's recovery](N-catalog-a-broken-path-held-up-a-recovery.md) | fixed |
| catalog | [A member that was down hid that etcd is full](N-catalog-a-dead-member-hid-that-etcd-is-full.md) | fixed |
| catalog | [After an old backup, a deleted run can return under a recovered id](N-catalog-a-deleted-run-returns-under-a-recovered-id.md) | fixed |
| catalog | [A deleted run's live record stayed in one of a witness's two files](N-catalog-a-deleted-runs-record-stays-in-one-file.md) | fixed |
| catalog | [A drain never ended after another worker was drained, restarted and taken away](N-catalog-a-drain-never-ends-after-another.md) | fixed |
| catalog | [A drain handed a recovered run's files to peers that took them for garbage](N-catalog-a-drain-to-peers-with-a-stale-record.md) | fixed |
| catalog | [One key of someone else emptied a healthy catalog](N-catalog-a-foreign-key-empties-the-catalog.md) | fixed |
| catalog | [A worker that was frozen while the catalog went back checked in without giving it anything](N-catalog-a-frozen-worker-checked-in-to-an-older-catalog.md) | fixed |
| catalog | [A worker that was frozen while the catalog went back removed pieces of a later run](N-catalog-a-frozen-worker-removed-a-later-runs-pieces.md) | fixed |
| catalog | [A full etcd made coordinators spin](N-catalog-a-full-etcd-made-coordinators-spin.md) | fixed |
| catalog | [A record that was out of order kept a lone etcd member crashing](N-catalog-a-key-out-of-order-keeps-etcd-crashing.md) | fixed |
| catalog | [In a fleet of over 64 workers, one dead machine and a restart of the catalog stopped every run](N-catalog-a-large-fleet-waits-for-a-dead-machine.md) | fixed |
| catalog | [A witness that returns with a cancel does not bring back the versions that were saved before it](N-catalog-a-late-cancel-drops-saved-versions.md) | fixed |
| catalog | [A catalog member that was catching up began again whenever the others were slow](N-catalog-a-learner-gave-up-on-slow-voters.md) | fixed |
| catalog | [A long list from a busy etcd was buried under its own copies](N-catalog-a-long-list-is-buried-under-its-copies.md) | fixed |
| catalog | [A machine that is lost just after a recovery keeps the others from removing old files, and from draining](N-catalog-a-lost-machine-keeps-old-files.md) | fixed |
| catalog | [A worker that was lost as it joined made others keep old files for ever](N-catalog-a-lost-newcomer-kept-old-files.md) | fixed |
| catalog | [An etcd member that had skipped a write could serve the old value for good](N-catalog-a-member-out-of-step-is-never-compared.md) | fixed |
| catalog | [Another's blank note counts for a worker whose name is empty](N-catalog-a-nameless-worker.md) | fixed |
| catalog | [A worker with an empty disk could keep a deleted run's files](N-catalog-a-new-worker-takes-new-files-for-old.md) | fixed |
| catalog | [A machine that had joined the survivor of two was known to one disk](N-catalog-a-newcomer-known-to-one-disk.md) | fixed |
| catalog | [After a power cut, one dead machine holds up every run until it is forgotten](N-catalog-a-power-cut-waits-for-a-dead-machine.md) | fixed |
| catalog | [A run that comes back after an old backup can lack files](N-catalog-a-recovered-run-lacks-files.md) | fixed |
| catalog | [A recovered run could leave its files on disk for good](N-catalog-a-recovered-run-left-its-originals.md) | fixed |
| catalog | [A recovered run could lose files if its record advanced during a round of repair](N-catalog-a-recovered-run-lost-files-to-a-slow-repair.md) | fixed |
| catalog | [After every node has restarted, a machine that cannot reach the catalog holds up every run](N-catalog-a-recovery-waits-for-a-machine-that-cannot-reach-it.md) | closed: the wait is needed |
| catalog | [A restore of etcd with Baton's own token went unnoticed](N-catalog-a-restore-with-batons-token.md) | fixed |
| catalog | [After an old backup, a deleted run could stay, and a run that no one had deleted could be lost](N-catalog-a-returning-run-mistakes-its-lineage.md) | fixed |
| catalog | [After an old backup, a run was lost if its id had been used and deleted nine times](N-catalog-a-run-is-lost-to-nine-deletes-of-its-id.md) | fixed |
| catalog | [An epoch that was shown went back](N-catalog-a-shown-epoch-went-back.md) | fixed |
| catalog | [A stray record of a forgotten term took a finished run back to version 2](N-catalog-a-stray-record-of-a-forgotten-term.md) | fixed |
| catalog | [A submission was taken to be safe in the catalog too soon](N-catalog-a-submission-was-taken-to-be-safe-too-soon.md) | fixed |
| catalog | [The catalog could lack pieces of a large submission for good](N-catalog-a-submission-with-pieces-missing.md) | fixed |
| catalog | [A wiped worker did not count while two other machines were down](N-catalog-a-wiped-worker-waited-for-an-operator.md) | fixed |
| catalog | [A write that was given up left a deleted run's record on a disk](N-catalog-a-write-that-was-given-up-kept-a-deleted-runs-record.md) | fixed |
| catalog | [A zeroed page in the log of a lone etcd member kept it down](N-catalog-a-zeroed-page-in-the-log.md) | fixed |
| catalog | [Delivery stops if the runs cannot all be listed within five seconds](N-catalog-all-runs-must-be-listed-within-five-seconds.md) | fixed |
| catalog | [An epoch that is shown before the run has a watermark can go back](N-catalog-an-epoch-is-shown-without-a-watermark.md) | fixed |
| catalog | [A member could serve an old value after damage that had vanished](N-catalog-an-old-value-after-damage-that-vanishes.md) | fixed |
| catalog | [A record that could not be read lost its submission when leftovers were removed](N-catalog-an-unreadable-record-lost-its-submission.md) | fixed |
| catalog | [Once every disk has been lost, the workers wait for as many as the fleet first had](N-catalog-empty-disks-wait-for-forgotten-workers.md) | fixed |
| catalog | [The leftovers of a large catalog were never found](N-catalog-leftovers-of-a-large-catalog-were-never-found.md) | fixed |
| catalog | [Sound members seemed to disagree about a long list](N-catalog-members-seemed-to-disagree-about-a-long-list.md) | fixed |
| catalog | [A worker that had just started kept a deleted run's files](N-catalog-new-files-were-taken-for-old.md) | fixed |
| catalog | [Old files waited for a retired worker once the catalog had lost its note](N-catalog-old-files-waited-for-a-retired-worker.md) | fixed |
| catalog | [A recovered run's files of later epochs stayed under its former id](N-catalog-originals-of-later-epochs-stay.md) | fixed |
| catalog | [A recovered run's files stayed under its former id while the run with that id waited](N-catalog-originals-stayed-beside-a-waiting-run.md) | fixed |
| catalog | [Saved versions were lost for good if a user acted while an old backup was believed](N-catalog-saved-versions-lost-after-a-backup.md) | fixed |
| catalog | [Epochs that a run had skipped counted as its attempts](N-catalog-skipped-epochs-counted-as-attempts.md) | fixed |
| catalog | [Old files could go before every witness was heard](N-catalog-standings-came-before-their-members.md) | fixed |
| catalog | [The scrub of a large catalog took quadratic time](N-catalog-the-scrub-of-a-large-catalog-took-quadratic-time.md) | fixed |
| catalog | [The etcd of a local cluster never gave up a disk that it could not start from](N-catalog-the-trial-fails-if-browsers-are-refused.md) | fixed |
| catalog | [A web page could write to an etcd member that was started by hand](N-catalog-web-pages-write-to-a-plain-etcd.md) | fixed |
| catalog | [Workers wrote into another cluster's catalog](N-catalog-workers-wrote-into-another-clusters-catalog.md) | fixed |
| cli | [A line break in a column's or a file's name makes a line of its own in what a command prints](N-cli-a-name-makes-a-line-of-its-own.md) | fixed |
| cli | [A line break in a row made a line of its own in a failed run's error](N-cli-a-row-forged-a-line-of-an-error.md) | fixed |
| client | [One bad bit in the name of an output file dropped versions, or wrote them twice](N-client-a-bad-bit-in-a-files-name.md) | fixed |
| client | [A command that failed exited with 0 if its stdout was closed](N-client-a-closed-stdout-hides-a-failure.md) | fixed |
| client | [A command could crash as it ended](N-client-a-command-crashes-as-it-ends.md) | fixed |
| client | [In a storm of faults, a follower waited 9.9 s for a version that others had seen](N-client-a-follower-stalled-in-a-storm.md) | fixed |
| client | [`status --follow` and Python's `wait` give up if they begin during an outage](N-client-a-follower-that-begins-in-an-outage-gives-up.md) | fixed |
| client | [A follower believed a worker of another cluster](N-client-believes-another-cluster.md) | fixed |
| client | [Eight stuck workers hid all others from a follower](N-client-eight-stuck-workers-hid-the-others.md) | fixed |
| client | [Hedges kept each other going, and a command passed its timeout](N-client-hedges-keep-each-other-going.md) | fixed |
| client | [One machine's clock still ended a follower that reached no other machine](N-client-one-clock-ends-a-follower-that-reaches-no-other.md) | fixed |
| client | [One worker's wrong clock ended followers and commands](N-client-one-workers-clock-ends-a-command.md) | fixed |
| client | [`run --overwrite` removed the user's own files from a table's folder](N-client-overwrite-removed-the-users-files.md) | fixed |
| client | [`to_pandas` dropped the time of day in a `Date64`](N-client-pandas-dropped-the-time-in-a-date64.md) | fixed |
| client | [`to_polars` and `to_pandas` changed extreme times without a word](N-client-polars-and-pandas-changed-extreme-times.md) | fixed |
| cluster | [Empty workers on a copy of the catalog joined the live cluster](N-cluster-a-copy-of-the-catalog-joins-the-live-cluster.md) | fixed |
| cluster | [A cluster that is started from a backup passes for the live one](N-cluster-a-copy-of-the-catalog-reaches-the-live-cluster.md) | fixed |
| cluster | [A drain counted on a machine that only a restored catalog still had](N-cluster-a-drain-counts-on-a-restored-list.md) | fixed |
| cluster | [Just after a restore, a drain was dropped or left one machine](N-cluster-a-drain-goes-by-entries-from-a-backup.md) | fixed |
| cluster | [After a restore, a drain believes the old entry of a silent worker](N-cluster-a-drain-of-a-silent-worker-after-a-restore.md) | fixed |
| cluster | [After a restart of all nodes, a worker with a new disk called each retired worker in turn](N-cluster-a-new-disk-calls-each-retired-worker.md) | fixed |
| cluster | [A restored catalog drained a worker that was wanted again](N-cluster-a-restore-drains-a-wanted-worker.md) | fixed |
| cluster | [After a restore, one machine acknowledged an order by itself](N-cluster-a-restore-takes-a-returned-worker-for-gone.md) | fixed |
| cluster | [Workers that had left still counted, so deleted runs came back and a small fleet stood still](N-cluster-departed-workers-still-count.md) | fixed |
| cluster | [Machines that join a fleet of two do not count while one of those two does not answer](N-cluster-newcomers-wait-for-one-of-two-machines.md) | by design |
| connectors | [A column's number of values was its greatest value](N-connectors-the-span-was-the-greatest-value.md) | fixed |
| console | [The console stopped following a run's delivery when the run ended](N-console-a-finished-runs-delivery-stood-still.md) | fixed |
| coordinator | [A run stays paused beside a sound machine that was left out](N-coordinator-a-run-waits-beside-a-machine-that-is-left-out.md) | fixed |
| coordinator | [A stale copy that lacks room keeps a replay from the right ones](N-coordinator-a-stale-copy-that-lacks-room-is-tried-for-ever.md) | fixed |
| coordinator | [With all disks full, a cut was blamed, and the coordinator rotated](N-coordinator-full-disks-are-blamed-on-a-cut.md) | fixed |
| coordinator | [A coordinator that could not enrol kept a run paused](N-coordinator-one-that-cannot-enrol-keeps-its-run.md) | fixed |
| coordinator | [The coordinator's list of splits had no bound](N-coordinator-the-list-of-splits-had-no-bound.md) | fixed |
| delivery | [A crash of the database took back rows that counted as delivered](N-delivery-a-crash-took-back-delivered-rows.md) | fixed |
| delivery | [A `delete` just after a failover went by the old primary's word](N-delivery-a-delete-just-after-a-failover.md) | fixed |
| delivery | [A PostgreSQL table that was dropped in mid-run was not made again](N-delivery-a-dropped-table-is-not-made-again.md) | fixed |
| delivery | [After three silent cuts during one version, the next takeover waits 30 s](N-delivery-a-fourth-silent-cut-in-one-version.md) | no fix is possible; P65 states the bound |
| delivery | [Delivery did not follow a failover if the old primary hung](N-delivery-a-hung-primary-hid-its-successor.md) | fixed |
| delivery | [A progress table without its key stopped delivery for good](N-delivery-a-progress-table-without-its-key.md) | fixed |
| delivery | [A reload of the database's settings could make a commit asynchronous](N-delivery-a-reload-made-a-commit-asynchronous.md) | fixed |
| delivery | [After a failover, the sink writer went on asking the old primary](N-delivery-a-session-stays-with-the-old-primary.md) | fixed |
| delivery | [After two lost leases, a takeover from a writer that was silently cut off took a minute](N-delivery-a-silent-cut-after-two-lost-leases.md) | fixed |
| delivery | [A worker whose trial took over a second never got the lease](N-delivery-a-slow-trial-never-takes-the-lease.md) | fixed |
| delivery | [A worker that had lost the lease before left it for minutes to one that had no database](N-delivery-a-worker-held-back-for-no-transaction.md) | fixed |
| delivery | [The index of a new table hid another run's table](N-delivery-an-index-hides-a-table.md) | fixed |
| delivery | [A run was deleted on the word of a database that had since lost its rows](N-delivery-an-old-report-is-believed.md) | fixed |
| delivery | [Different structs, maps and nested lists became the same text in PostgreSQL](N-delivery-different-nested-values-had-one-text.md) | fixed |
| delivery | [Behind several hung hosts, a delivery was never confirmed](N-delivery-hung-hosts-were-waited-for-in-turn.md) | fixed |
| delivery | [A `jsonb` column dropped a repeated key](N-delivery-jsonb-dropped-a-repeated-key.md) | fixed |
| delivery | [The lease still went round for ever if other runs were delivered meanwhile](N-delivery-other-commits-kept-the-lease-going-round.md) | fixed |
| delivery | [Slow logins overlap, so a database with several addresses gets more than five sessions](N-delivery-slow-logins-overlap.md) | **open** |
| delivery | [Behind a hung host, a database with several addresses gets more than five sessions](N-delivery-spare-logins-pass-the-limit-of-sessions.md) | fixed |
| delivery | [Statuses flooded the database with logins, and queued up when it was silent](N-delivery-statuses-flooded-the-database.md) | fixed |
| delivery | [The check of PostgreSQL's values missed some columns, and held up others for good](N-delivery-the-check-of-values-missed-and-misjudged-columns.md) | fixed |
| delivery | [The sink writer's lease went round for ever, and nothing was delivered](N-delivery-the-lease-went-round-for-ever.md) | fixed |
| delivery | [After a failover, the list of runs claimed versions that the table lacked](N-delivery-the-list-showed-the-old-primarys-number.md) | fixed |
| delivery | [Beyond 16,000 runs on one connection, the oldest showed nothing delivered](N-delivery-the-oldest-of-16000-runs-showed-nothing-delivered.md) | fixed |
| delivery | [A run was deleted on the word of a sink writer that had restarted without its connection](N-delivery-the-report-of-an-earlier-process-is-believed.md) | fixed |
| drain | [A worker that renewed its entry could write over a request to drain it](N-drain-a-request-is-written-over.md) | fixed |
| drain | [A `drain` that died halfway kept other drains refused](N-drain-an-abandoned-request-refuses-others.md) | fixed |
| drain | [`drain` could leave one machine, or count on a damaged copy](N-drain-leaves-one-machine.md) | fixed |
| errors | [An equality in a later `ON` became a key of an earlier join](N-errors-key-from-a-later-on.md) | fixed |
| fallback | [A coordinator that was choosing a plainer plan was taken for lost](N-fallback-a-coordinator-that-plans-is-taken-for-lost.md) | fixed |
| fallback | [A halt outlives the plan that overcame it](N-fallback-a-halt-outlives-its-plan.md) | fixed |
| fallback | [A wide table is broadcast, and pauses a run that fits](N-fallback-a-wrong-broadcast-pauses-a-run.md) | fixed |
| fallback | [A cancelled run kept its reservation while its plans were compared](N-fallback-comparing-plans-outlived-a-cancel.md) | fixed |
| frontend | [Honest readers were refused for lack of room](N-frontend-honest-readers-are-refused.md) | fixed |
| frontend | [On a cluster that is not secured, unread pages kept out a run's other readers](N-frontend-unread-pages-keep-out-other-readers.md) | fixed |
| functions | [A cast reads the fields of a struct that is NULL](N-functions-a-cast-reads-the-fields-of-a-null-struct.md) | fixed |
| functions | [A date equalled no instant, or two, where midnight is skipped or repeats](N-functions-a-date-equalled-no-instant-or-two.md) | fixed |
| functions | [A date was read on the wrong clock, and an instant still lost its zone in places](N-functions-a-date-on-the-wrong-clock.md) | fixed |
| functions | [An instant lost its zone where it met a date](N-functions-a-date-took-the-zone-from-an-instant.md) | fixed |
| functions | [A cast to `FLOAT` made an infinity of a large number](N-functions-a-float-became-infinite.md) | fixed |
| functions | [`to_timestamp` dropped the zone of a text](N-functions-a-format-dropped-the-zone.md) | fixed |
| functions | [A map's key, and a text that meets a time of day, were still cut in places](N-functions-a-key-or-a-text-was-still-cut.md) | fixed |
| functions | [A map's key of the wrong type was found only in the run](N-functions-a-large-key-failed-only-in-the-run.md) | fixed |
| functions | [`map_extract` found the entry of another key](N-functions-a-map-found-another-key.md) | fixed |
| functions | [A map that holds structs failed the run for a key of a wider type](N-functions-a-map-with-structs-failed-for-a-wider-key.md) | fixed |
| functions | [A NULL inside a list or a struct had two places in the order](N-functions-a-null-in-a-list-had-two-orders.md) | fixed |
| functions | [A number became a timestamp or a date in 1970](N-functions-a-number-became-a-time-in-1970.md) | fixed |
| functions | [A number in a list still becomes a time in 1970](N-functions-a-number-in-a-list-becomes-a-time.md) | fixed |
| functions | [A number still became a time in 1970 by three other ways](N-functions-a-number-still-counted-nanoseconds.md) | fixed |
| functions | [A text became a time that it did not name](N-functions-a-text-became-a-made-up-time.md) | fixed |
| functions | [A text that shares a result with a time of day is cut to that time's unit](N-functions-a-text-that-becomes-a-time-is-cut.md) | fixed |
| functions | [A text that was compared with a time of day was cut in a row, a list, a subquery or `nullif`](N-functions-a-text-was-cut-in-a-row-or-a-subquery.md) | fixed |
| functions | [A zone that a text names has no summer time after 2099](N-functions-a-zone-in-a-text-has-no-summer-after-2099.md) | fixed |
| functions | [An offset that contradicts the zone beside it is dropped](N-functions-an-offset-beside-a-zone-is-dropped.md) | fixed |
| functions | [9999-12-31 still failed a run in subqueries and lists](N-functions-far-dates-in-subqueries-and-lists.md) | fixed |
| functions | [Three more overflows gave a made-up value, and zeros ordered lists](N-functions-more-made-up-values.md) | fixed |
| functions | [The fix of W37 cut the nanoseconds of a time, and refused `TIMESTAMP(9)` in `VALUES`](N-functions-nanoseconds-cut-or-refused.md) | fixed |
| functions | [A comparison with an open end failed the run](N-functions-open-ends-failed-a-comparison.md) | fixed |
| functions | [`floor`, `ceil` and `trunc` changed a large integer](N-functions-rounding-changed-an-integer.md) | fixed |
| functions | [`array_position` of a struct passed `check`, and could never run](N-functions-search-for-a-struct.md) | fixed |
| functions | [A zone that a text names still has no summer time after 2099 in a CSV file and in some functions](N-functions-some-texts-still-have-no-summer-after-2099.md) | fixed |
| functions | [A column of times could not be compared with a constant time](N-functions-times-in-two-units-were-refused.md) | fixed |
| functions | [Timestamps in lists, and `AT TIME ZONE`, did not go by the clock](N-functions-zones-in-lists.md) | fixed |
| host | [A worker that dies of a folder's failed fsync leaves a file that its successor believes](N-host-a-death-hides-a-folders-error.md) | fixed |
| host | [A folder's fsync could count while another thread held its error](N-host-a-folders-error-is-overtaken.md) | fixed |
| host | [After a disk had crashed under a running kernel, a worker removed files that it had acknowledged](N-host-a-note-comes-back-after-a-disk-crash.md) | fixed |
| host | [A folder of another release was changed before it was refused](N-host-a-refused-folder-lost-its-lock-files-contents.md) | fixed |
| host | [A stalled disk held a run that spilled](N-host-a-stalled-disk-held-spilling.md) | fixed |
| host | [A node whose log stalled was frozen](N-host-a-stalled-log-freezes-a-node.md) | fixed |
| host | [A worker that could not read its records was listed without a reason](N-host-unreadable-records-had-no-reason.md) | fixed |
| host | [Spilled rows whose reads hung ended one epoch after another](N-host-unreadable-spills-ended-every-epoch.md) | fixed |
| http | [A request's head of somewhat over 32 KiB was served](N-http-head-limit.md) | fixed |
| inputs | [A batch that too few machines saw waited with a false reason](N-inputs-a-batch-waited-with-a-false-reason.md) | fixed |
| inputs | [A copy that was made of hard links passed for the store](N-inputs-a-copy-of-hard-links-passed-for-the-store.md) | fixed |
| inputs | [A flipped bit in a Parquet footer can give wrong values](N-inputs-a-damaged-footer-is-believed.md) | fixed |
| inputs | [A stream that a drained machine had taken could not go on with two machines](N-inputs-a-drained-asker-raised-the-majority.md) | fixed |
| inputs | [A draining worker that takes a submission takes away the vote of its whole machine](N-inputs-a-draining-asker-silences-its-machine.md) | fixed |
| inputs | [Two of five machines decided on a batch, because the others did not see it](N-inputs-a-few-machines-decided-on-a-batch.md) | fixed |
| inputs | [A question to a frozen worker holds up a batch that has arrived](N-inputs-a-frozen-worker-delays-a-batch.md) | fixed |
| inputs | [A few seconds of 404 from a gateway in front of S3 failed a run for good](N-inputs-a-gateways-404-failed-a-run.md) | fixed |
| inputs | [A gateway's own page ended an S3 listing, and a run finished with rows missing](N-inputs-a-gateways-page-ended-a-listing.md) | fixed |
| inputs | [A stream's later batch can wait for machines that are lost, although two share its store](N-inputs-a-later-batch-waits-for-lost-machines.md) | now the rule |
| inputs | [A replay cannot use a right copy that only one machine has](N-inputs-a-lone-right-copy-is-never-tried.md) | fixed |
| inputs | [A right copy waits for a slow stale one](N-inputs-a-lone-right-copy-waits-for-a-slow-one.md) | fixed |
| inputs | [A missing mount inside the data root fails a run, if its mount point is absent](N-inputs-a-missing-mount-inside-the-root-fails-a-run.md) | fixed |
| inputs | [A paused stream forgets that most machines have left its store](N-inputs-a-paused-stream-forgets-that-its-store-was-left.md) | fixed |
| inputs | [A replay without a majority tries only its coordinator's copy](N-inputs-a-replay-tries-only-one-copy.md) | fixed |
| inputs | [A replay waited for lost machines, and readers of an ended run were not told](N-inputs-a-replay-waits-for-a-majority-in-silence.md) | fixed |
| inputs | [A run that waited to be planned behind a silent bucket gave no reason](N-inputs-a-run-that-waits-to-be-planned-gives-no-reason.md) | fixed |
| inputs | [Machines that share a second, lagging store are believed while all others are down](N-inputs-a-second-shared-store.md) | fixed |
| inputs | [A second store is believed while most machines lack their mount](N-inputs-a-second-store-while-most-lack-their-mount.md) | fixed |
| inputs | [A worker that was cut off from the store held a run up for 45 s](N-inputs-a-silent-bucket-holds-a-run.md) | fixed |
| inputs | [A stale copy that is slow to compute keeps a replay of a split batch from two right ones](N-inputs-a-slow-stale-copy-holds-a-replay.md) | fixed |
| inputs | [A stale copy of a batch stopped a replay for good](N-inputs-a-stale-copy-halts-a-replay-for-good.md) | fixed |
| inputs | [Two machines trusted a store that most had been seen to leave](N-inputs-a-store-that-most-had-left-was-trusted.md) | fixed |
| inputs | [A missing mount fails a run, if its mount point has a stray file in it](N-inputs-a-stray-file-in-a-mount-point.md) | fixed |
| inputs | [A stray file in a mount point passed for a stream, which then waited for ever](N-inputs-a-stray-file-passed-for-a-stream.md) | fixed |
| inputs | [A stray file with the very name of a batch passed for one, and the stream waited](N-inputs-a-stray-file-with-the-name-of-a-batch.md) | fixed |
| inputs | [A stray file whose name begins with a digit passes for a batch, and the stream waits](N-inputs-a-stray-name-with-a-digit-passes-for-a-batch.md) | fixed |
| inputs | [A stream trusts its first store, although it has seen most machines leave it](N-inputs-a-stream-trusts-a-store-that-it-has-seen-left.md) | fixed |
| inputs | [A submission believed a store that most machines had left, while they were down](N-inputs-a-submission-believed-an-old-store.md) | fixed |
| inputs | [One machine decides a submission that arrives before the catalog has recovered](N-inputs-a-vote-before-the-catalog-has-recovered.md) | fixed |
| inputs | [Two empty copies of a batch outvoted three whole ones](N-inputs-an-empty-copy-looked-shared.md) | fixed |
| inputs | [An enormous folder, or many streams over a large one, kills a worker](N-inputs-an-enormous-folder-kills-a-worker.md) | fixed |
| inputs | [An INT96 timestamp lost the zone that its file names](N-inputs-an-int96-lost-its-zone.md) | fixed |
| inputs | [A store that most machines have left is believed for a stream while they are down](N-inputs-an-old-store-while-most-are-down.md) | fixed |
| inputs | [A store that most machines have left is believed, although they are up](N-inputs-an-old-store-while-most-are-up.md) | fixed |
| inputs | [With `BATON_CACHE_DIGESTS`, a new run can give the answer of a file's old contents](N-inputs-cached-digests-miss-a-write.md) | fixed |
| inputs | [A link to nothing in a batch was retried for ever](N-inputs-dangling-link-in-a-batch.md) | fixed |
| inputs | [A fleet that had drained most of its machines took no submission](N-inputs-drained-machines-had-a-vote.md) | fixed |
| inputs | [Half of the machines failed a run by their stale store](N-inputs-half-of-the-machines-failed-a-run.md) | fixed |
| inputs | [Exactly half of the machines were believed on a second store, while all others were down](N-inputs-half-of-the-machines-on-a-second-store.md) | fixed |
| inputs | [The nanoseconds of an INT96 timestamp were dropped](N-inputs-int96-was-cut.md) | fixed |
| inputs | [Long whole numbers in a CSV file were rounded to doubles](N-inputs-long-ids-became-doubles.md) | fixed |
| inputs | [Long whole numbers that end in `.00` were rounded in a CSV file](N-inputs-long-ids-with-a-point-became-one.md) | fixed |
| inputs | [A submission believed a second store, although the other machines were up](N-inputs-machines-that-were-up-counted-as-down.md) | fixed |
| inputs | [A file of DuckDB's was refused, as a page had more values than it needed](N-inputs-surplus-values-were-taken-for-damage.md) | fixed |
| inputs | [The machine that took a submission let half of the fleet win](N-inputs-the-asker-tipped-the-vote.md) | fixed |
| inputs | [Two inputs over one file could be pinned to different values](N-inputs-twins-pinned-to-different-values.md) | fixed |
| inputs | [A wrong length in a page's header gave wrong values](N-inputs-wrong-length-of-levels.md) | fixed |
| launch | [`down` in a copy of a cluster's folder stopped the original](N-launch-a-copy-of-a-folder-stopped-the-original.md) | fixed |
| launch | [A `baton run` that is killed now and then leaves its temporary folder](N-launch-a-killed-run-leaves-its-folder.md) | fixed |
| launch | [A `baton up` that was killed left nodes that `down` did not stop](N-launch-a-killed-up-left-nodes-that-down-missed.md) | fixed |
| memory | [A long chain of windows is paused for memory that it does not need](N-memory-a-chain-of-windows-claims-too-much.md) | fixed |
| memory | [A large reply from a sandbox took a worker past its budget](N-memory-a-large-reply-passes-the-budget.md) | fixed |
| memory | [A small budget counted as 512 MiB, and a run that was being stopped passed the margin](N-memory-a-small-budget-is-not-kept.md) | fixed |
| memory | [A part that had gone to disk was loaded whole, without a check of memory](N-memory-a-spilled-part-is-loaded-unchecked.md) | fixed |
| memory | [Twenty `stddev` calls over extreme values filled a worker](N-memory-deviations-of-extreme-values.md) | fixed |
| memory | [A window with wide sort keys pauses a run, by how its files are split](N-memory-files-decide-whether-a-window-pauses.md) | fixed |
| memory | [A step that makes long texts from short values pauses a run, by how its files are split](N-memory-one-batch-makes-too-much-for-a-step.md) | fixed |
| memory | [Several operators bounded their work by rows, however wide those were](N-memory-operators-count-rows-and-not-bytes.md) | fixed |
| memory | [A worker that spills kept 20 MiB more than before](N-memory-spills-go-through-idle-threads.md) | fixed |
| memory | [The last plan took a stage's first rows for typical](N-memory-the-first-rows-were-taken-for-typical.md) | fixed |
| memory | [Wide keys of a window or a join pause a run, for the window by how its files are split](N-memory-wide-keys-of-a-shard-do-not-fit.md) | fixed |
| memory | [A sink's few wide rows fell into one range, and paused the run](N-memory-wide-rows-of-a-sink-fell-in-one-range.md) | fixed |
| memory | [Wide rows in a window take a worker past its budget before the run is paused](N-memory-wide-rows-of-a-window-pass-the-budget.md) | fixed |
| net | [A link that had healed kept its short time limit](N-net-a-healed-link-keeps-its-short-limit.md) | fixed |
| optimizer | [A join holds its large side, as nothing tells how few rows pass a `<`](N-optimizer-a-range-is-not-estimated.md) | fixed |
| optimizer | [After an outer join, rows without a match were looked for in the wrong shard](N-optimizer-unmatched-rows-were-taken-for-sharded.md) | fixed |
| orders | [A lone worker showed a pause that was never acknowledged](N-orders-a-lone-worker-showed-an-unacknowledged-pause.md) | fixed |
| orders | [The answer to a repeated order gave the summary of an error as if it were the message](N-orders-a-repeated-order-gives-a-bare-summary.md) | fixed |
| pauses | [In a small fleet, the last machine could take over 10 s to name an outage](N-pauses-a-bystander-waited-for-the-dead-in-turn.md) | fixed |
| pauses | [A crowded run was judged by its plainest plan](N-pauses-a-crowded-run-was-judged-by-its-plainest-plan.md) | fixed |
| pauses | [A copy on a worker that was cut off began replays for ever](N-pauses-a-cut-off-copy-began-replays-for-ever.md) | fixed |
| pauses | [In a large fleet, a worker that had been cut off missed the outage that followed](N-pauses-a-cut-off-worker-missed-the-outage.md) | fixed |
| pauses | [A worker that is cut off gives waiting runs a false reason](N-pauses-a-cut-off-worker-names-an-outage.md) | fixed |
| pauses | [A replay that ran out of memory was tried again for ever](N-pauses-a-replay-without-room-retried-for-ever.md) | fixed |
| pauses | [With a slow catalog, or few survivors of a large fleet, a cut was still called an outage](N-pauses-roll-calls-were-answered-too-late.md) | fixed |
| protocol | [With `in_flight` above 256, a run got further ahead than promised](N-protocol-a-large-in-flight-runs-further-ahead.md) | fixed |
| python | [Python could not read a column in the zone `+02` or `-0500`](N-python-could-not-read-a-short-offset.md) | fixed |
| runtime | [A batch that goes to many sinks is claimed once for each](N-runtime-a-batch-is-claimed-once-for-each-sink.md) | fixed |
| runtime | [A bundle grew a hundredfold at its relay](N-runtime-a-bundle-grew-at-its-relay.md) | fixed |
| runtime | [A huge row of a sink can have a healthy worker taken for lost](N-runtime-a-huge-row-of-a-sink-holds-up-heartbeats.md) | fixed |
| runtime | [A large state held up heartbeats, and so ended epochs](N-runtime-a-large-state-holds-up-heartbeats.md) | fixed |
| runtime | [A sink's row of over 1 GiB asked for more memory](N-runtime-a-row-of-over-1-gib-asked-for-memory.md) | fixed |
| runtime | [A row of over 1 GiB outside a sink was blamed on the workers](N-runtime-a-row-of-over-1-gib-blamed-the-workers.md) | fixed |
| runtime | [Large answers to a fetch broke their link, and a worker was blamed](N-runtime-large-answers-broke-a-link.md) | fixed |
| runtime | [Planning could take minutes, and went on after `cancel`](N-runtime-planning-outlives-cancel.md) | fixed |
| runtime | [The rows that may wait at a worker grew with the number of senders](N-runtime-rows-in-motion-grew-with-the-senders.md) | fixed |
| sandbox | [Sandboxes had no common limit on memory](N-sandbox-no-common-limit-on-memory.md) | fixed |
| sandbox | [Sandboxes that passed the common limit made a run retry for ever](N-sandbox-the-common-limit-blames-the-machine.md) | fixed |
| scheduler | [Just after the scheduler had changed, a new run could be admitted without room](N-scheduler-a-fresh-small-run-is-one-too-many.md) | fixed |
| scheduler | [With a half-cut scheduler, a new run wrongly says `too few workers`](N-scheduler-a-half-cut-one-gives-a-false-reason.md) | fixed |
| scheduler | [A new scheduler admits a queued small run that does not fit](N-scheduler-a-new-one-admits-what-does-not-fit.md) | fixed |
| scheduler | [A queued run did not say that too few disks answer](N-scheduler-a-queued-run-hides-stalled-disks.md) | fixed |
| scheduler | [A run whose turn comes stops naming the stalled disks for a second or two](N-scheduler-a-run-whose-turn-comes-forgets-stalled-disks.md) | fixed |
| security | [`baton certs` wrote over the authority's keys if `ca.pem` was missing](N-security-certs-wrote-over-the-authoritys-keys.md) | fixed |
| security | [A fleet that starts anew on empty folders takes the tokens that it had revoked](N-security-empty-folders-lift-every-revocation.md) | fixed |
| skipping | [A proof does not count its bitmaps for each rule, or its boxes](N-skipping-bitmaps-and-boxes-are-not-counted.md) | fixed |
| sql | [A struct's cast by name is refused for what its positions would pair](N-sql-a-cast-by-name-is-refused-for-its-positions.md) | fixed |
| sql | [A column called `user` was taken from the outer query](N-sql-a-column-called-user.md) | fixed |
| sql | [A query with the 100 levels of parentheses that the docs allow was refused](N-sql-a-hundred-levels-of-parentheses-were-refused.md) | fixed |
| sql | [A long number in a query lost digits, so `=` missed its row or took another](N-sql-a-long-number-lost-its-digits.md) | fixed |
| sql | [`-INTERVAL '1 hour 30 minutes'` was minus 30 minutes](N-sql-a-minus-negated-one-part-of-an-interval.md) | fixed |
| sql | [A struct that is compared with a row is accepted, and fails the run](N-sql-a-struct-compared-with-a-row-fails-the-run.md) | fixed |
| sql | [A written half was rounded down in a cast to a decimal](N-sql-a-written-half-was-rounded-down.md) | fixed |
| sql | [`next` made a number of a date](N-sql-feedback-made-a-number-of-a-date.md) | fixed |
| sql | [A struct's field and a table's column were taken for one sort key](N-sql-field-and-column-taken-for-one-sort-key.md) | fixed |
| sql | [A field of a computed struct was taken for a column of an outer table](N-sql-field-taken-for-an-outer-column.md) | fixed |
| sql | [Structs with the same fields in another order were cut to each other's types](N-sql-fields-in-another-order-were-cut.md) | fixed |
| sql | [`GROUP BY ALL` gave no total for no rows beside a subquery](N-sql-group-by-all-lost-its-total.md) | fixed |
| sql | [A key of a map was taken for a column of an outer table](N-sql-key-of-a-map-taken-for-an-outer-column.md) | fixed |
| sql | [An outer timestamp got the type of a column in another subquery](N-sql-outer-column-with-the-type-of-its-namesake.md) | fixed |
| sql | [Some rows and named windows were refused](N-sql-rows-and-named-windows-were-refused.md) | fixed |
| sql | [A rule in the ORDER BY of a union did not see computed columns](N-sql-rule-in-the-order-of-a-union.md) | fixed |
| sql | [Three ways to name a selected column were refused](N-sql-selected-column-was-refused.md) | fixed |
| sql | [Some queries within the documented limits are refused as too deep](N-sql-some-queries-within-the-limits-are-too-deep.md) | fixed |
| sql | [A sort key that repeats an item in another case was applied twice](N-sql-sort-key-in-another-spelling.md) | fixed |
| sql | [A sort key that repeats an item was applied twice](N-sql-sort-key-that-repeats-an-item.md) | fixed |
| sql | [Structs with the same fields in another order can be refused](N-sql-structs-in-another-order-can-be-refused.md) | fixed |
| sql | [Structs that shared only some names lost a field where they met](N-sql-structs-that-met-lost-a-field.md) | fixed |
| sql | [`trim` ignored a part of its call](N-sql-trim-ignored-a-part-of-its-call.md) | fixed |
| sql | [A name that two separate USINGs share was accepted](N-sql-two-usings-of-one-name.md) | fixed |
| status | [In the first seconds of a disk's stall, a run may blame too few workers](N-status-a-stall-first-blames-too-few-workers.md) | fixed |
| status | [A run stood still for ever, and said that it was waiting for a later batch](N-status-hides-a-wait-for-witnesses.md) | fixed |
| store | [On a slow disk, one late answer had every file read again](N-store-a-late-answer-put-all-files-in-doubt.md) | fixed |
| store | [Saving a huge carried row ended epochs and broke connections](N-store-huge-files-broke-connections.md) | fixed |
| store | [Many files of ordinary size could fill a connection](N-store-many-files-could-fill-a-connection.md) | fixed |
| streams | [Slow writes of its record kept a run on streams far below its `in_flight`](N-streams-three-versions-for-each-write.md) | fixed |
| submission | [A long chain of steps was accepted or refused by the host's load](N-submission-the-hosts-load-decides-on-a-long-chain.md) | fixed |
| tests | [The checker blamed a follower for time in which no one could read](N-tests-a-follower-was-blamed-while-no-one-could-read.md) | fixed |
| tests | [A test judged a status that said that it was not whole yet](N-tests-a-withheld-status-was-judged.md) | fixed |
| tests | [The story `frozen_voter` sometimes froze its worker between two epochs](N-tests-a-worker-was-frozen-between-two-epochs.md) | fixed |
| tests | [Four faults of the harness made tests fail by chance](N-tests-four-races-in-the-harness.md) | fixed |
| tests | [A test killed three machines of five before their cluster was founded](N-tests-machines-were-killed-before-the-founding.md) | fixed |
| tests | [A test of a large fleet fails on a host that is far overloaded](N-tests-some-fail-on-an-overloaded-host.md) | fixed |
| tests | [The simulator demanded that a cancelled run's next states be computed again](N-tests-the-checker-wanted-a-cancelled-runs-next-states.md) | fixed |
| tests | [The test of 200 markers in flight could look too late on a loaded host](N-tests-the-count-of-markers-came-too-late.md) | fixed |
| tests | [Two fleets of the tests could draw the same block of addresses](N-tests-two-fleets-drew-one-block-of-addresses.md) | fixed |
| types | [A text without a unit was cast to an interval of months](N-types-a-bare-number-was-cast-to-months.md) | fixed |
| why | [`why` left rows out without a word](N-why-left-rows-out-without-a-word.md) | fixed |
| why | [`why` showed no threshold if one key was a float and the other a decimal](N-why-missed-a-float-key-beside-a-decimal.md) | fixed |

## At a42355aa, and while those were fixed

Their ids are a series of their own. [What the fixes cost](../what-the-fixes-cost.md) has the times.

| what happened | state |
| --- | --- |
| [R2-A1: Records dated ahead vanished at the start of a partition](R2-A1-records-dated-ahead-vanished.md) | fixed |
| [R2-A10: A file that was added again to an Iceberg table of version 1 gave its old rows](R2-A10-a-file-that-was-added-again-gave-its-old-rows.md) | fixed |
| [R2-A11: Sound Iceberg and Delta tables were refused](R2-A11-sound-tables-were-refused.md) | fixed, but for the cases under Cost |
| [A12: An `inet` address got a mask](R2-A12-an-inet-address-got-a-mask.md) | fixed |
| [A13: a row of totals was counted unless the ids were numbers](R2-A13-totals-were-counted.md) | fixed |
| [R2-A14: Spark's checksum files hid an Iceberg table in S3](R2-A14-checksums-hid-an-iceberg-table-in-s3.md) | fixed |
| [R2-A15: A partition of a table that was migrated to Iceberg gave deleted rows](R2-A15-a-migrated-partition-gave-deleted-rows.md) | fixed |
| [A16: `%f` in a `date_format` counted nanoseconds](R2-A16-a-fraction-was-read-as-nanoseconds.md) | fixed |
| [A17: A sampling view's amounts were rounded](R2-A17-a-sampling-view-was-rounded.md) | fixed |
| [R2-A18: A new Iceberg column got the values of a dropped one](R2-A18-a-new-column-got-a-dropped-ones-values.md) | fixed |
| [A19: A lagging standby was read although the URL asked for the primary](R2-A19-a-standby-was-read-for-the-primary.md) | fixed |
| [A2: A PostgreSQL table that was being reloaded was read as empty](R2-A2-a-reloaded-table-was-read-as-empty.md) | fixed |
| [R2-A20: An outage decided whether a record was rejected](R2-A20-an-outage-decided-what-was-rejected.md) | fixed |
| [R2-A21: A listing that failed meant that there was no table](R2-A21-a-failed-listing-meant-no-table.md) | fixed; no fix is possible for a log that is wholly hidden |
| [A22: A `numeric` column's type followed its values](R2-A22-a-numerics-type-followed-its-values.md) | fixed |
| [R2-A3: An Iceberg partition column with a space in its name was NULL](R2-A3-an-iceberg-partition-column-was-null.md) | fixed |
| [A4: a list in one column made thousands a fraction in another](R2-A4-csv-thousands-became-fractions.md) | fixed |
| [A5: the files of one folder got different decimal signs](R2-A5-files-got-different-decimal-signs.md) | fixed |
| [R2-A6: A `from` whose records had been removed was accepted](R2-A6-a-from-with-removed-records-was-accepted.md) | fixed as far as the brokers tell |
| [R2-A7: One stale machine of five decided a Delta table's version](R2-A7-one-stale-machine-decided-a-tables-version.md) | fixed |
| [R2-A8: A bad bit in one machine's Delta file changed a run's sum](R2-A8-a-bad-bit-in-a-tables-file-changed-the-answer.md) | fixed |
| [R2-A9: An Iceberg hint that lagged brought deleted rows back](R2-A9-a-lagging-hint-brought-deleted-rows-back.md) | fixed |
| [B1: A copy of a cluster removed the original's backups](R2-B1-a-copy-removed-the-originals-backups.md) | fixed |
| [B10: an upgrade failed a run that it promised to pause](R2-B10-an-upgrade-failed-a-run.md) | fixed |
| [B11: A damaged list of runs stopped every later backup](R2-B11-a-damaged-list-stopped-all-backups.md) | fixed |
| [B2: A newer backup was called restored over an older one](R2-B2-a-newer-backup-was-called-restored.md) | fixed |
| [B3: A restored run with `retain` never delivered again](R2-B3-a-restored-run-with-retain-never-delivered.md) | fixed |
| [B4: A slow backup replaced a later one](R2-B4-a-slow-backup-replaced-a-later-one.md) | fixed |
| [B5: A damaged blob spoilt every later backup](R2-B5-a-damaged-blob-spoilt-later-backups.md) | fixed |
| [B6: A backup that had failed was restored as if it were whole](R2-B6-a-failed-backup-was-restored-as-whole.md) | fixed |
| [B7: what an upgraded run saved could not be read](R2-B7-an-upgraded-run-could-not-be-read.md) | fixed |
| [B8: `delete --ended-before` took a run that had just ended](R2-B8-a-run-that-had-just-ended-was-deleted-as-old.md) | fixed |
| [B9: an upgraded run went on with another meaning](R2-B9-an-upgraded-run-went-on-with-another-meaning.md) | fixed |
| [R2-C1: A second run lost and doubled rows of a folder that was named twice](R2-C1-shares-of-two-equal-tables-were-mixed.md) | fixed |
| [R2-C2: A fork got a corrected file's old values from the cache](R2-C2-a-fork-got-a-corrected-files-old-values.md) | fixed |
| [R2-C3: A `count(DISTINCT x)` that nothing read called a sound file damaged](R2-C3-an-unused-count-distinct-read-an-unpinned-column.md) | fixed |
| [R2-C4: A fork of a fork called a sound file damaged](R2-C4-a-fork-of-a-fork-kept-too-narrow-a-pin.md) | fixed |
| [R2-C5: Synthetic claims of two seeds had one digest in `show`](R2-C5-synthetic-claims-of-two-seeds-had-one-digest.md) | fixed |
| [F1: a worker's death gave a sweep's runs different inputs](R2-F1-a-sweeps-runs-had-different-inputs.md) | fixed |
| [F10: a fork took the parameter 0.7, and refused 0.75](R2-F10-a-fork-refused-one-more-digit.md) | fixed |
| [F2: an unchanged fork read a batch that had been replaced](R2-F2-a-fork-read-a-replaced-batch.md) | fixed |
| [F3: a fork that froze its rules scored by those of the wrong version](R2-F3-frozen-rules-were-applied-at-the-wrong-version.md) | fixed |
| [F4: `fork --id` gave the fork of a deleted run that had the parent's id](R2-F4-a-forks-id-gave-another-parents-fork.md) | fixed |
| [F5: a sweep's own retry started a deleted run again](R2-F5-a-sweeps-retry-started-a-deleted-run.md) | fixed |
| [F6: a fork's new table started from rows that were written after the fork was accepted](R2-F6-a-new-table-started-from-a-later-refresh.md) | fixed |
| [F7: a void amendment applied in a fork, whose `show` did not list it](R2-F7-a-fork-hid-an-amendment.md) | fixed |
| [F8: the preview of a failed iteration showed a batch that the run never read](R2-F8-a-failed-iterations-preview-showed-another-batch.md) | fixed |
| [F9: a plain fork was refused for a partition that it never reads](R2-F9-a-fork-demanded-a-pruned-partition.md) | fixed |
| [R2-H1: One catalog member's restart and another's death left no quorum for good](R2-H1-a-restart-and-a-death-close-the-catalog.md) | fixed |
| [H10: a coordinator that is held up every second or so takes half a minute to give up a frozen worker](R2-H10-a-stuttering-coordinator-waits-long-for-a-frozen-worker.md) | fixed |
| [H11: a loop that is amended more often than it iterates saves nothing, while it says `running`](R2-H11-amendments-keep-a-slow-loop-from-saving.md) | fixed |
| [H12: a large state table took a worker far past its memory budget](R2-H12-a-large-state-takes-a-worker-far-past-its-budget.md) | fixed, and open for the rest of K33 |
| [R2-H2: After one old disk, three live members never had a quorum again](R2-H2-one-old-disk-leaves-no-quorum.md) | fixed |
| [H3: no run could be deleted on full disks](R2-H3-no-run-could-be-deleted-on-full-disks.md) | fixed |
| [H4: a drain counted on dead machines, and stopped every run](R2-H4-a-drain-counted-on-dead-machines.md) | fixed |
| [H5: a run that S3 refuses keeps other large runs queued](R2-H5-a-run-that-s3-refuses-keeps-others-queued.md) | fixed |
| [H6: a few files that keep timing out in S3 keep a wide run at version 0](R2-H6-two-files-that-time-out-keep-a-wide-run-at-version-0.md) | fixed |
| [H7: a run over the whole fleet, with slow iterations, saves nothing during a rolling restart](R2-H7-a-wide-run-saves-nothing-during-a-rolling-restart.md) | fixed |
| [H8: a folder whose files were all replaced under new names pauses a run for ever, as a missing mount](R2-H8-an-overwritten-folder-pauses-a-run-for-ever.md) | fixed |
| [H9: a drain of a worker that had left never returned](R2-H9-a-drain-of-an-absent-worker-never-returned.md) | fixed |
| [K10: Beyond the fault model, acknowledged orders are undone](R2-K10-orders-are-undone-beyond-the-fault-model.md) | no fix is possible; the loss is reported once any machine knows of it |
| [K11: A copy of a cluster changed its original](R2-K11-a-copy-changed-its-original.md) | fixed for a copy at other addresses, as the manual has it |
| [K12: A follower of a copy could read the original](R2-K12-a-follower-of-a-copy-read-the-original.md) | fixed |
| [K13: Every version came again once a run's progress was removed](R2-K13-versions-came-again-without-the-progress.md) | fixed |
| [K14: lost versions of an earlier release were never computed again](R2-K14-lost-versions-of-an-earlier-release.md) | fixed as far as it can be |
| [K24: dozens of drains at once timed out](R2-K24-dozens-of-drains-at-once-timed-out.md) | mended before a42355aa, as far as one host can show |
| [R2-K3: A stream's batch was read before its digest was durable](R2-K3-a-batch-was-read-before-its-digest-was-durable.md) | fixed |
| [K30 and K31: waits for an operator, after a restart and without most reference machines](R2-K30-waits-for-an-operator.md) | required |
| [K32: a wide run's first attempt can crash many workers at once](R2-K32-a-wide-run-crashes-many-workers-at-once.md) | open |
| [K34: an endless run's memory grew](R2-K34-an-endless-runs-memory-grew.md) | fixed |
| [K38: a follower once waited 10.7 s while others could read](R2-K38-a-follower-once-waited-long.md) | not reproduced |
| [K39: A killed backup's pin stayed, and one backup removed another's](R2-K39-a-killed-backups-pin-stayed.md) | fixed |
| [R2-K4: False statistics prune rows that match](R2-K4-false-statistics-prune-rows-that-match.md) | fixed as far as anything that is read shows it; the rest is no fault, as DuckDB and pyarrow give the same |
| [K41: the host's speed decides whether a workflow is refused or paused, and which error is named](R2-K41-the-hosts-speed-decides.md) | no fault: each error that is named is true, and the limits are in the manual |
| [K42: the report of deliveries listed every run in one entry of the catalog](R2-K42-the-report-of-deliveries-has-a-bound.md) | already mended; only the journal still had it |
| [K43: a failed command may still take effect, and a cut-off worker takes 5 s to refuse a list](R2-K43-a-failed-command-may-take-effect.md) | required |
| [K44: on an overloaded fleet the longest runs get little](R2-K44-long-runs-get-little.md) | no run starves; the rest is a matter of speed |
| [K45: keys that differ only in brackets or casts were said to be refused](R2-K45-keys-that-differ-in-brackets.md) | not reproduced |
| [K46: 200 workers twice took over a minute to start, and etcd once kept losing its quorum](R2-K46-two-slow-starts.md) | not reproduced |
| [R2-K5: Damage that leaves a Parquet file readable gives wrong values](R2-K5-damage-that-leaves-a-sound-file.md) | no fix is possible, if most machines have the damage before the submission |
| [K8: Delivery changed values in silence](R2-K8-delivery-changed-values.md) | fixed; nanoseconds are rounded as PostgreSQL rounds them, which is no fault |
| [M1: XGBoost's categories were taken for their codes](R2-M1-categories-taken-for-codes.md) | fixed |
| [M2: a model that was trained further lost its new trees](R2-M2-new-trees-were-dropped.md) | fixed |
| [M3: LightGBM's categories went to another feature](R2-M3-categories-of-another-feature.md) | fixed |
| [M4: text categories of digits were taken for codes](R2-M4-digits-taken-for-codes.md) | fixed |
| [M5: XGBoost's `missing=-999` was ignored](R2-M5-missing-value-ignored.md) | fixed |
| [M6: categories passed through inexact doubles](R2-M6-inexact-categories.md) | fixed |
| [M7: a LightGBM file without its end lost its categories](R2-M7-a-file-without-its-end.md) | fixed |
| [M8, K9: a `dart` regressor was beyond the promised bound](R2-M8-dart-beyond-the-bound.md) | fixed |
| [M9: two kinds of sound model were refused](R2-M9-sound-models-refused.md) | fixed |
| [N: A fourth correction in the last iteration was void](R2-N-amendments-a-fourth-correction-was-lost.md) | fixed |
| [N: `show` listed a replaced amendment as in force](R2-N-amendments-show-missed-a-replacement.md) | fixed |
| [The API's description called a cut's digest an integer](R2-N-api-a-cuts-digest-was-called-an-integer.md) | fixed |
| [N: One bad bit of a root's format stopped every backup](R2-N-backups-a-damaged-format-stopped-all-backups.md) | fixed |
| [N: An older backup brought a deleted run back under a reused id](R2-N-backups-a-deleted-run-came-back-under-a-reused-id.md) | fixed |
| [A gateway's page passed for a stored backup](R2-N-backups-a-gateways-page-passed-for-a-write.md) | fixed |
| [N: An older backup called a left-out run deleted](R2-N-backups-a-left-out-run-was-called-deleted.md) | fixed |
| [N: A moved folder passed for a copy](R2-N-backups-a-moved-folder-passed-for-a-copy.md) | fixed |
| [A newer backup of a42355aa's keeps a run that an older one has brought](R2-N-backups-a-newer-backup-keeps-a-deleted-run.md) | fixed |
| [N: A repeated `restore` undid `allow-delivery`](R2-N-backups-a-repeated-restore-held-deliveries.md) | fixed |
| [N: A worker of the original served the cluster that replaced it](R2-N-backups-a-worker-of-the-original-served-the-new-cluster.md) | fixed |
| [N: A wrong `--allow-data` failed a restored stream for good](R2-N-backups-a-wrong-data-root-failed-a-stream.md) | fixed |
| [N: An output folder mixed a run with its restored or copied self](R2-N-backups-an-output-folder-mixed-two-clusters.md) | fixed |
| [N: A run that could be read failed every backup](R2-N-backups-lost-files-failed-every-backup.md) | fixed |
| [A diverged catalog member counted towards a quorum](R2-N-catalog-a-diverged-member-counted-towards-a-quorum.md) | fixed |
| [A catalog member that was rejoining waited for good, with the only copy of some writes set aside](R2-N-catalog-a-learner-had-given-up-the-only-copy.md) | fixed |
| [N: A mirror was replaced while it read the first pages of a snapshot](R2-N-catalog-a-mirror-was-replaced-during-its-first-pages.md) | fixed |
| [A catalog member's note of leaving kept three of five from rebuilding](R2-N-catalog-a-note-of-leaving-blocked-a-rebuild.md) | fixed |
| [N: A member with a read-only disk kept the others from rebuilding](R2-N-catalog-a-read-only-disk-blocked-the-rebuild.md) | fixed |
| [The catalog rebuilt from a laggard and a disk that was known to be old](R2-N-catalog-a-rebuild-from-an-old-disk.md) | fixed |
| [A catalog member whose disk hangs kept the two others from a quorum](R2-N-catalog-a-stalled-disk-kept-the-quorum-away.md) | fixed |
| [The end of abandoned work hid a catalog member's stalled disk](R2-N-catalog-abandoned-work-hid-a-stalled-disk.md) | fixed |
| [Two catalog members that had missed a rebuild drew the others back, and writes were lost](R2-N-catalog-two-members-that-missed-a-rebuild.md) | fixed |
| [A key that was no time found no rows](R2-N-clients-a-bad-time-found-no-rows.md) | fixed |
| [A follower did not wait for a restored run](R2-N-clients-a-follower-did-not-wait-for-a-restored-run.md) | fixed |
| [Python turned values into texts, and times into days](R2-N-clients-python-changed-values.md) | fixed |
| [Python gave a retained run's tail in silence](R2-N-clients-python-hid-that-versions-were-gone.md) | fixed |
| [Python took a dict's keys for its values](R2-N-clients-python-took-keys-for-values.md) | fixed |
| [`--state` took rows that were not meant](R2-N-clients-state-got-rows-that-were-not-meant.md) | fixed |
| [`why --not` lost a claim at a union](R2-N-clients-why-not-lost-a-claim-at-a-union.md) | fixed |
| [`why --not` mixed up the sides of a self-join](R2-N-clients-why-not-mixed-up-the-sides-of-a-join.md) | fixed |
| [R2-N: a click lost a claim's history](R2-N-console-a-click-lost-a-claims-history.md) | fixed |
| [R2-N: a live run's duration went by the browser's clock](R2-N-console-a-duration-went-by-the-browsers-clock.md) | fixed |
| [R2-N: a plot swapped ids and weights](R2-N-console-a-plot-swapped-ids-and-weights.md) | fixed |
| [R2-N: an enlarged editor snapped back](R2-N-console-an-enlarged-editor-snapped-back.md) | fixed |
| [R2-N: a filter of two conditions gave no rows](R2-N-console-two-conditions-gave-no-rows.md) | fixed |
| [N: a drain left runs without a coordinator for seconds](R2-N-coordinator-a-drain-left-runs-without-a-coordinator.md) | fixed |
| [N: A failed save of a failed iteration's digests leaves a small file](R2-N-core-a-failed-save-leaves-a-small-file.md) | fixed where disks refuse the file |
| [N: After a restart beside a full disk, a status went back to version 0](R2-N-core-a-status-went-back-after-a-restart.md) | fixed |
| [A batch in which pandas wrote `5.0` failed a stream of whole numbers](R2-N-csv-a-blank-in-a-pandas-batch-failed-a-stream.md) | fixed |
| [A declared type changed a whole number](R2-N-csv-a-declared-type-changed-a-whole-number.md) | fixed |
| [A filter that missed a row of totals let it be counted](R2-N-csv-a-filter-missed-the-totals.md) | no fault, as every record is a row |
| [A refreshing fork kept a mended column as text](R2-N-csv-a-fork-kept-a-mended-column-as-text.md) | fixed |
| [A later batch mixed decimal signs in one column](R2-N-csv-a-later-batch-mixed-decimal-signs.md) | fixed |
| [A placeholder among numbers or dates was never NULL](R2-N-csv-a-placeholder-was-never-null.md) | fixed; among words or codes it is no fault |
| [A refresh turned a ratio into a division of integers](R2-N-csv-a-refresh-changed-a-division.md) | fixed |
| [A refreshed value that the kept type cannot hold fails the run](R2-N-csv-a-refresh-that-does-not-fit-fails.md) | fixed |
| [A row of totals that one query left out counted in another](R2-N-csv-a-total-counted-in-another-query.md) | no fault, as every record is a row |
| [A claim whose kind, `Total loss`, stood after its amounts failed a stream](R2-N-csv-a-total-loss-after-its-amounts-failed-a-stream.md) | fixed, as nothing looks for totals |
| [A claim with a total loss was taken for a row of totals](R2-N-csv-a-total-loss-failed-a-stream.md) | fixed, as nothing looks for totals |
| [A refresh without values made a column forget that it is text](R2-N-csv-an-empty-refresh-forgot-a-type.md) | fixed |
| [An upgrade failed a stream with decimal commas](R2-N-csv-an-upgrade-failed-a-german-stream.md) | fixed |
| [Codes and partitions that differ by a zero were merged](R2-N-csv-codes-were-merged.md) | fixed |
| [Common dates and amounts were ordered as text](R2-N-csv-dates-and-amounts-were-ordered-as-text.md) | fixed for dates and amounts; other text is ordered as text |
| [A stream's later batches raise no doubts about a type](R2-N-csv-later-batches-raise-no-doubts.md) | fixed, as a stream declares its columns |
| [Many sound amounts were taken for codes](R2-N-csv-many-amounts-were-taken-for-codes.md) | fixed |
| [Padded amounts with signs, and the dates of Java and JavaScript, were ordered as text](R2-N-csv-signed-amounts-were-ordered-as-text.md) | fixed |
| [Some quantities and months were ordered as text](R2-N-csv-some-quantities-are-ordered-as-text.md) | no fault, as text is ordered as text |
| [Some rows of totals are still counted](R2-N-csv-some-totals-are-still-counted.md) | no fault, as every record is a row |
| [A row of totals without a label was counted](R2-N-csv-totals-without-a-label-were-counted.md) | no fault, as every record is a row |
| [A day of whole amounts failed a stream that drops duplicates](R2-N-csv-whole-amounts-failed-a-stream.md) | fixed, as a stream declares its columns |
| [N: A copy took its own versions for the original's](R2-N-delivery-a-copy-took-its-versions-for-the-originals.md) | fixed |
| [N: A table that a view only looked up stopped delivery](R2-N-delivery-a-looked-up-table-stopped-a-view.md) | fixed |
| [N: A moved cluster disowned the deliveries of its finished runs](R2-N-delivery-a-moved-cluster-disowned-finished-runs.md) | fixed |
| [N: A nanosecond or a U+0000 stopped delivery to Baton's own table](R2-N-delivery-a-nanosecond-stopped-batons-own-table.md) | fixed |
| [N: A rolling upgrade made a restored run differ](R2-N-delivery-a-rolling-upgrade-made-a-run-differ.md) | fixed |
| [N: A table that could not be searched got no new run](R2-N-delivery-a-table-that-could-not-be-searched.md) | fixed |
| [A run with `retain` that was restored twice stopped delivering](R2-N-delivery-a-twice-restored-run-stopped.md) | fixed for the backups that this release makes |
| [N: A queue that was worked off got every version again](R2-N-delivery-a-worked-off-queue-got-all-again.md) | fixed |
| [N: A version without rows made a restored run differ](R2-N-delivery-an-empty-version-made-a-run-differ.md) | fixed |
| [N: Another cluster's rows counted as delivered](R2-N-delivery-another-clusters-rows-counted.md) | fixed |
| [A late copy of a drain took a restarted worker away](R2-N-drains-a-late-copy-took-a-restarted-worker-away.md) | fixed |
| [A drain counted on a machine that could not save](R2-N-drains-a-machine-that-cannot-save-was-counted-on.md) | fixed |
| [A drain took a machine that was back for lost](R2-N-drains-a-machine-that-was-back-counted-as-lost.md) | fixed |
| [A drain that begins right after two of five machines have died does not end](R2-N-drains-two-dead-of-five-hold-a-drain.md) | fixed |
| [A fork over a replaced input was told to try again, which could not help](R2-N-forks-a-fork-was-told-to-try-again-in-vain.md) | fixed |
| [A fork was accepted although it needed more of a later refresh than was left](R2-N-forks-a-later-refresh-paused-a-fork-for-good.md) | fixed |
| [`preview --refresh` failed for an input that is another run's table](R2-N-forks-a-preview-could-not-refresh-a-captured-table.md) | fixed |
| [`fork --refresh` passed over a topic's late records](R2-N-forks-a-refreshed-topic-lost-late-records.md) | fixed |
| [An error that only a `start` would meet failed a fork](R2-N-forks-a-start-that-is-not-run-failed-a-fork.md) | fixed |
| [A sweep that widened a filter was refused where machines have their own copies](R2-N-forks-a-sweep-could-not-widen-a-filter.md) | fixed |
| [A fork of a fork rounded a state table that its file had given another type](R2-N-forks-kept-types-hid-a-changed-table.md) | fixed |
| [A fork that reads more columns of a stream fails on a true copy of a batch](R2-N-forks-more-columns-of-a-true-copy-fail.md) | fixed |
| [A month without a day failed the run](R2-N-functions-a-month-without-a-day-failed-the-run.md) | fixed |
| [A doubt ended at another run's table](R2-N-inputs-a-doubt-ended-at-another-run.md) | ended by a new rule |
| [A pandas index of evenly spaced ids was NULL](R2-N-inputs-a-pandas-index-was-null.md) | fixed |
| [A filtered refresh of copies paused for good](R2-N-inputs-a-refresh-of-copies-paused.md) | fixed |
| [N: A stray file in a bare mount point failed a run](R2-N-inputs-a-stray-file-failed-a-run.md) | fixed; files that are renamed in the data root itself pause a run, and no fix is possible |
| [Machines that were stale one after the other made a majority](R2-N-inputs-machines-that-were-stale-in-turn-made-a-majority.md) | fixed |
| [R2-N-inputs: One machine's copy decided a column that only a fork reads](R2-N-inputs-one-copy-decided-a-forks-new-column.md) | fixed |
| [R2-N: `Prämie` and `PRÄMIE` were two columns](R2-N-inputs-two-spellings-with-an-accent.md) | fixed |
| [A compaction during a pause lost records](R2-N-kafka-a-compaction-during-a-pause-lost-records.md) | fixed |
| [A deposed leader hid records, and failed runs](R2-N-kafka-a-deposed-leader-hid-records.md) | fixed |
| [After an outage, one late record made rejects of sound ones](R2-N-kafka-a-late-record-made-rejects-of-sound-ones.md) | fixed |
| [A restart failed a run that waited for its `from`](R2-N-kafka-a-restart-before-from-failed-the-run.md) | fixed |
| [An emptied partition refused any past `from`](R2-N-kafka-an-emptied-partition-refused-any-past-from.md) | settled: the refusal has the offsets |
| [One old record that was dated ahead failed every new run](R2-N-kafka-an-old-record-dated-ahead-failed-every-run.md) | fixed |
| [R2-N: An open transaction emptied the batches of other producers' records](R2-N-kafka-an-open-transaction-emptied-batches.md) | fixed |
| [Late records behind one that was dated ahead vanished](R2-N-kafka-late-records-behind-one-dated-ahead-vanished.md) | fixed |
| [A busy Delta table could not be submitted](R2-N-lake-a-busy-delta-table-was-refused.md) | fixed, and open for copies of an Iceberg table |
| [A partition's folder shadowed its files' own column](R2-N-lake-a-folder-shadowed-its-files-column.md) | fixed |
| [R2-N: A list of manifests that was cut short gave an empty table](R2-N-lake-a-list-cut-short-was-an-empty-table.md) | fixed; without counts it is a valid empty list, and no fault |
| [A `metadata` folder refused every input beside it](R2-N-lake-a-metadata-folder-refused-its-neighbours.md) | fixed |
| [A coarser partition value replaced a file's own](R2-N-lake-a-partition-replaced-exact-values.md) | fixed |
| [A refresh read a table without its log as plain files](R2-N-lake-a-refresh-read-a-table-as-plain-files.md) | fixed |
| [A refresh went back to a table's older version](R2-N-lake-a-refresh-went-back.md) | fixed |
| [An empty `_delta_log` failed a restored run](R2-N-lake-an-empty-log-folder-fails-a-run.md) | fixed |
| [An upgrade never checked a table's partition values](R2-N-lake-an-upgrade-never-checked-partition-values.md) | fixed |
| [An upgrade stopped ordinary runs over lake tables](R2-N-lake-an-upgrade-stopped-ordinary-runs.md) | fixed |
| [Credentials for one prefix of the data root could not read it](R2-N-lake-credentials-for-one-prefix-were-refused.md) | fixed |
| [Midnights in the folders of their own days were refused](R2-N-lake-midnights-in-their-own-folders-were-refused.md) | fixed |
| [Ordered categories were ordered as text](R2-N-lake-ordered-categories-were-ordered-as-text.md) | fixed |
| [R2-N: Partition values that were not matched, or had no text, became NULL](R2-N-lake-partition-values-became-null.md) | fixed |
| [A `char(n)` was an unseen category](R2-N-models-a-char-was-an-unseen-category.md) | fixed |
| [A `real` is an unseen category](R2-N-models-a-real-is-an-unseen-category.md) | fixed |
| [N: `status --workers` did not show a full disk](R2-N-operator-a-full-disk-was-not-shown.md) | fixed |
| [A failed amendment took effect after later orders](R2-N-orders-a-failed-amendment-took-effect-late.md) | fixed |
| [The list denied a run whose delete had failed](R2-N-orders-a-list-denied-a-run.md) | fixed |
| [An acknowledged amendment was lost when the catalog came back empty](R2-N-orders-an-acknowledged-amendment-was-lost.md) | fixed |
| [A `char(n)` equalled no padded text](R2-N-postgres-a-blank-char-equalled-nothing.md) | ended by a new rule |
| [A `uuid` that was cast to text still had its partner's spelling checked](R2-N-postgres-a-cast-uuid-fails-a-join.md) | fixed |
| [A join on a `char(n)` doubled rows](R2-N-postgres-a-char-join-doubled-rows.md) | ended by a new rule |
| [A concurrent refresh of a materialized view refused a submission](R2-N-postgres-a-concurrent-refresh-refused-a-submission.md) | fixed |
| [A view gave old rows with a function's new body](R2-N-postgres-a-replaced-function-met-old-rows.md) | fixed |
| [A restart of the primary turned a refresh back](R2-N-postgres-a-restart-turned-a-refresh-back.md) | fixed |
| [Sound comparisons of a `uuid`'s text were refused](R2-N-postgres-a-uuids-text-was-refused.md) | fixed |
| [An item of an array of enums was ordered as text](R2-N-postgres-an-item-of-an-array-of-enums-was-ordered-as-text.md) | fixed |
| [An upgrade failed a run for another spelling of a uuid](R2-N-postgres-an-upgrade-failed-a-run-for-a-spelling.md) | fixed |
| [An upgrade paused runs that refresh a PostgreSQL table](R2-N-postgres-an-upgrade-paused-refreshes.md) | fixed |
| [Delivery skipped a table's `INSERT` rules](R2-N-postgres-delivery-skipped-insert-rules.md) | fixed |
| [A plain `numeric` with more places pauses a refresh](R2-N-postgres-more-places-pause-a-refresh.md) | fixed for a declared column |
| [An address in another spelling matched nothing](R2-N-postgres-other-spellings-matched-nothing.md) | ended by a new rule |
| [Row-level security without a policy gave an empty input](R2-N-postgres-row-security-hid-every-row.md) | fixed |
| [State of the type `char(n)` kept its padding](R2-N-postgres-state-keeps-its-padding.md) | ended by a new rule |
| [PostgreSQL's enums, addresses and `citext` were compared as text](R2-N-postgres-types-compared-as-text.md) | fixed |
| [A missing value from pandas became NaN](R2-N-python-a-missing-value-became-nan.md) | fixed |
| [A frame whose index repeats a column was refused](R2-N-python-a-repeated-index-was-refused.md) | fixed |
| [A refresh waited for a coordinator that could not read the input](R2-N-refresh-only-the-coordinator-was-asked.md) | fixed |
| [A refresh with other columns changed what the SQL means](R2-N-refresh-other-columns-changed-what-the-sql-means.md) | fixed |
| [A run over partitions is lost with all workers' disks](R2-N-runs-a-submission-is-lost-with-all-disks.md) | fixed |
| [A submission's file is not written again after the loss of all disks](R2-N-runs-a-submission-is-not-put-back.md) | fixed |
| [The copies of a submission with partitions dwindled](R2-N-runs-copies-of-a-submission-dwindled.md) | fixed |
| [A gateway's maintenance page failed a run](R2-N-s3-a-maintenance-page-failed-a-run.md) | fixed |
| [N: One 404 for a listing dropped a partition](R2-N-s3-one-404-dropped-a-partition.md) | fixed |
| [A cancelled run delivered its backlog to someone who had left the group](R2-N-security-a-cancelled-run-delivered-its-backlog.md) | fixed |
| [A run that was closed to its owner went on delivering to their database](R2-N-security-a-closed-run-went-on-delivering.md) | fixed |
| [A cluster on older disks could not revoke a token](R2-N-security-a-copy-could-not-revoke-a-token.md) | fixed |
| [The manual did not say that a drain lifts a restriction](R2-N-security-a-drain-lifted-a-restriction.md) | fixed |
| [A lifted restriction opened the runs that had met it indirectly](R2-N-security-a-lifted-restriction-opened-its-runs.md) | fixed |
| [A linked log, or an empty table, escaped a later restriction](R2-N-security-a-linked-log.md) | fixed |
| [A refresh delivered restricted rows for an outsider](R2-N-security-a-refresh-delivered-restricted-rows.md) | fixed |
| [An unrelated restriction closed a run without files](R2-N-security-a-run-without-files-read-its-root.md) | fixed |
| [A second move of the catalog ended the tokens since the first](R2-N-security-a-second-move-ended-tokens.md) | fixed |
| [A token that was made during an outage could not be revoked](R2-N-security-a-token-from-an-outage.md) | fixed |
| [A CSV file's first row could still reach the catalog](R2-N-security-a-word-of-the-path-makes-a-header.md) | fixed |
| [An admin's run from a rolling upgrade stops delivering](R2-N-security-an-admins-run-is-bound-after-an-upgrade.md) | fixed |
| [An insider's delivery stopped for good](R2-N-security-an-insiders-delivery-stopped.md) | fixed |
| [Archived partitions close an open table](R2-N-security-archived-partitions.md) | fixed |
| [`baton up --etcd` needed a name that another user could have](R2-N-security-etcds-temporary-name.md) | fixed |
| [`forget` with a recovery token could fail half way](R2-N-security-forget-failed-half-way.md) | fixed |
| [The audit log's `input` lines were not counted](R2-N-security-input-lines-were-not-counted.md) | fixed |
| [A new fleet that lacked a worker gave no token to forget it with](R2-N-security-no-token-before-the-founding.md) | fixed |
| [N: part of a Kafka password was quoted to the analyst](R2-N-security-part-of-a-kafka-password-was-quoted.md) | fixed |
| [Resuming a halted run sent restricted rows to an outsider](R2-N-security-resuming-a-halted-run-waived-restrictions.md) | fixed |
| [N: the audit log named neither a run that was read as an input, nor the table of a sheet](R2-N-security-the-audit-log-missed-tables.md) | fixed |
| [Every user of a machine could read the key of encrypted submissions](R2-N-security-the-catalogs-key-was-readable.md) | fixed |
| [`baton up` forgot `--insecure`](R2-N-security-up-forgot-insecure.md) | fixed |
| [N: the simulator's operator counted a draining machine toward a majority](R2-N-sim-the-operator-counted-a-draining-machine.md) | fixed |
| [N: a column forgets how it was computed](R2-N-sql-a-column-forgets-how-it-was-computed.md) | ended by a new rule |
| [N: a constant beside a decimal lost its last zeros](R2-N-sql-a-constant-lost-its-last-zeros.md) | fixed |
| [N: a `TIMESTAMPTZ` default moved a column to UTC](R2-N-sql-a-default-moved-a-column-to-utc.md) | fixed |
| [N: a duration's days were not added on the clock](R2-N-sql-a-durations-days-ignored-the-clock.md) | ended by a new rule |
| [N: a `FLOAT` times a quotient of decimals had 32 bits](R2-N-sql-a-float-times-a-quotient.md) | fixed |
| [N: `-(0.1)` missed a `FLOAT`](R2-N-sql-a-negated-constant-missed-a-float.md) | fixed |
| [N: `-0.10` matched no `FLOAT`](R2-N-sql-a-negative-constant-missed-a-float.md) | fixed |
| [N: a `next` lost its fraction to a `DECIMAL(38, 0)`](R2-N-sql-a-next-was-rounded-to-a-whole-decimal.md) | fixed |
| [N: A quotient made a `DOUBLE` of a rounded key beside it](R2-N-sql-a-quotient-made-a-rounded-key-a-double.md) | fixed |
| [N: a pro-rata amount was a cent short](R2-N-sql-a-quotient-was-cut.md) | fixed |
| [N: `floor(days / 7) / 52` was truncated](R2-N-sql-a-rounded-integer-was-divided-as-one.md) | ended by a new rule |
| [N: a time with a zone minus a date was an hour off](R2-N-sql-a-zoned-time-minus-a-date.md) | fixed |
| [N: an unknown unit of a constant failed the run](R2-N-sql-an-unknown-unit-of-a-constant-failed-the-run.md) | fixed |
| [N: `date_bin` read its origin in UTC](R2-N-sql-bins-began-in-utc.md) | fixed |
| [N: `nullif` took the type of its second argument](R2-N-sql-nullif-took-the-type-of-its-second-argument.md) | fixed |
| [N: `preview` refused a step with an interval or a column `_version`](R2-N-sql-preview-refused-sound-steps.md) | fixed |
| [N: subtypes broke sound workflows](R2-N-sql-subtypes-broke-sound-workflows.md) | ended by a new rule |
| [N: The tests counted a worker whose metrics did not arrive as zero](R2-N-tests-an-unanswered-scrape-counted-as-zero.md) | fixed in the harness |
| [N: Expected failures that passed by chance](R2-N-tests-expected-failures-passed-by-chance.md) | fixed |
| [N: A backup amid an upgrade lacked a file, and every later backup failed for it](R2-N-upgrade-a-backup-lacked-a-file-for-good.md) | fixed |
| [N: A fork of a42355aa's fork mixed two meanings of its rules](R2-N-upgrade-a-fork-of-an-older-fork.md) | fixed |
| [N: An older worker that is turned away has made itself a member](R2-N-upgrade-a-refused-worker-becomes-a-member.md) | fixed |
| [A preview that is repeated after an upgrade can be refused](R2-N-upgrade-a-repeated-preview-is-refused.md) | fixed |
| [N: No client could read a delivering run from the other release's workers](R2-N-upgrade-no-client-read-a-delivering-run.md) | fixed |
| [N: The drain of the last older worker failed](R2-N-upgrade-the-last-drain-failed.md) | fixed |
| [N: a42355aa computed runs of this release with its own SQL](R2-N-upgrade-the-older-release-computed-newer-runs.md) | fixed for runs of edition 3 |
| [The upgrade pauses some runs whose meaning has not changed](R2-N-upgrade-unchanged-runs-are-paused.md) | no fix is possible |
| [An upgraded stream read fastparquet's missing time otherwise](R2-N-upgrades-a-missing-time-changed.md) | fixed |
| [Disks from before an upgrade founded a second cluster](R2-N-upgrades-old-disks-founded-a-second-cluster.md) | fixed |
| [`why --not` said that a sink had a row that it never released](R2-N-why-a-sink-had-a-row-that-it-never-released.md) | fixed |
| [`why` marked rules that did not hit the row shown](R2-N-why-marked-rules-that-did-not-hit.md) | fixed |
| [Q1: a function that gives a constant flagged other rows](R2-Q1-a-functions-constant.md) | fixed |
| [Q10: five rare expressions differed from both PostgreSQL and DuckDB](R2-Q10-five-expressions.md) | fixed |
| [Q11: an item of `array_agg` was refused](R2-Q11-an-item-of-array-agg.md) | fixed |
| [Q2: the upper tercile was one row too high](R2-Q2-the-upper-tercile.md) | fixed |
| [Q3: `arg_max` by a pair took NULL for the least](R2-Q3-arg-max-by-a-pair.md) | fixed |
| [Q4: `ORDER BY -lines` sorted by the total of that name](R2-Q4-order-by-a-groups-key.md) | fixed |
| [Q5: a constant in a row or a subquery was not exact](R2-Q5-constants-in-rows-and-subqueries.md) | fixed |
| [Q6: a cast of a list cut what a plain cast rounds](R2-Q6-a-cast-of-a-list.md) | fixed |
| [Q7: seconds since 1970 times an interval lost a microsecond](R2-Q7-seconds-times-an-interval.md) | fixed |
| [Q8: `FILTER` did not guard a second argument](R2-Q8-a-filters-second-argument.md) | fixed |
| [Q9: an error in a dropped group's key failed every median](R2-Q9-an-error-in-a-medians-key.md) | fixed |
| [S1: a run over a delivered table was open to those who may not read that table](R2-S1-a-run-over-a-delivered-table-was-open.md) | fixed |
| [S10: a secured cluster delivered in plain text by default (K15)](R2-S10-a-secured-cluster-delivered-in-plain-text.md) | fixed |
| [S11: values of rows reach the catalog (K21)](R2-S11-values-of-rows-reach-the-catalog.md) | fixed on a secured cluster |
| [S12: A backup into an existing folder could be read by all](R2-S12-a-backup-was-readable-by-all.md) | fixed |
| [S13: `baton_progress`, as an input, listed restricted runs](R2-S13-baton-progress-listed-restricted-runs.md) | fixed |
| [S14: the cache kept rows after their run and their input were deleted (K21)](R2-S14-the-cache-keeps-rows-of-deleted-runs.md) | fixed |
| [S2: an outsider saw into a restricted Iceberg table](R2-S2-an-outsider-saw-into-a-restricted-iceberg-table.md) | fixed |
| [S3: `refresh` went on copying a run that had become restricted](R2-S3-a-refresh-brought-restricted-rows.md) | fixed |
| [S4: a table's linked partition escaped the restriction of its place](R2-S4-a-linked-partition-escaped-its-restriction.md) | fixed |
| [S5: a fork escaped a later restriction of its parent](R2-S5-a-fork-escaped-a-later-restriction.md) | fixed |
| [S6: through `baton up`, other users of the host read its owner's files (K19)](R2-S6-other-users-of-the-host-read-through-up.md) | fixed |
| [S7: a connection for delivery read every table (K16)](R2-S7-a-connection-for-delivery-read-every-table.md) | fixed |
| [S8: a worker without a restriction let outsiders in (K20)](R2-S8-a-worker-without-a-restriction-lets-outsiders-in.md) | fixed |
| [S9: a revoked token worked again (K17, K18)](R2-S9-a-revoked-token-works-again.md) | fixed |
| [U1: Python dropped columns of the tables that it was given](R2-U1-python-dropped-columns.md) | fixed |
| [U2: Given state was cast to other values](R2-U2-given-state-was-cast-to-other-values.md) | fixed |
| [U3: `why --not` denied a claim whose id is bytes](R2-U3-why-not-denied-a-key-of-bytes.md) | fixed |
| [U4: `diff` called equal values changed](R2-U4-diff-called-equal-values-changed.md) | fixed |
| [U5: Python's `why` and `diff` rounded decimals](R2-U5-python-rounded-decimals.md) | fixed |
| [U6: `why --not` failed for the row that a guard had dropped](R2-U6-why-not-failed-for-a-guarded-row.md) | fixed |
| [U7: Ordinary frames raised Arrow's own errors](R2-U7-frames-raised-arrows-errors.md) | fixed |
| [U8: `--state` refused a duration that `table` had written](R2-U8-a-written-duration-was-refused.md) | fixed |
| [R2-V1: a fork from the console had another version's state](R2-V1-a-fork-had-another-versions-state.md) | fixed |
| [R2-V10: differences and readouts were rounded](R2-V10-differences-and-readouts-were-rounded.md) | fixed |
| [R2-V11: some of the console's controls did nothing](R2-V11-controls-did-nothing.md) | fixed |
| [R2-V12: cells had other digits than on the command line](R2-V12-cells-had-other-digits.md) | fixed |
| [R2-V2: the console's form changed what was not edited](R2-V2-a-form-changed-what-was-not-edited.md) | fixed |
| [R2-V3: Compare called an old answer the newest](R2-V3-a-comparison-called-an-old-answer-the-newest.md) | fixed |
| [R2-V4: one version stood in for another in the console](R2-V4-one-version-stood-in-for-another.md) | fixed |
| [R2-V5: State called changed columns unchanged](R2-V5-changed-columns-were-called-unchanged.md) | fixed |
| [R2-V6: a filter that was not understood gave no rows](R2-V6-a-filter-that-was-not-understood-gave-no-rows.md) | fixed |
| [R2-V7: a click explained other rows too](R2-V7-a-click-explained-other-rows-too.md) | fixed |
| [R2-V8: a search kept an ended run running](R2-V8-a-search-kept-an-ended-run-running.md) | fixed |
| [R2-V9: a redraw overwrote the version that was being typed](R2-V9-a-redraw-overwrote-the-typed-version.md) | fixed |
| [R2: The reproductions of the bugs of ae3bbdf, played again](R2-earlier-reproductions.md) | none shows its bug |
| [Leads on backups that were ruled out](R2-leads-backups.md) |  |
| [Leads in the clients](R2-leads-clients.md) |  |
| [Leads on lake tables that were no bugs](R2-leads-lake.md) |  |
| [Leads on memory](R2-leads-memory.md) |  |
| [Leads on models and upgrades](R2-leads-models-and-upgrades.md) |  |
| [R2: Leads on caches and pins that were ruled out](R2-leads-pins.md) |  |
| [Leads on SQL](R2-leads-sql.md) |  |
| [Leads on runs that stand still](R2-leads-stalls.md) |  |
| [R2: The search for tests that fail by chance](R2-leads-tests.md) | one lead is open |
| [R2: Tests that were made looser, or had failed by chance](R2-loosened-tests.md) | reviewed |

## At 3edf4c75, and while those were fixed

Independent checks tried to break the fixes: [copies stores and turns](attempts-R3-copies-stores-and-turns.md), [delivery](attempts-R3-delivery.md), [functions](attempts-R3-functions.md), [kept work](attempts-R3-kept-work.md), [lakes](attempts-R3-lakes.md), [leaving](attempts-R3-leaving.md), [models](attempts-R3-models.md), [names](attempts-R3-names.md), [the changes for speed](attempts-R3-the-changes-for-speed.md), [upgrade and rights](attempts-R3-upgrade-and-rights.md).

| what happened | state |
| --- | --- |
| [A1: three medium runs that only wait for the store keep a fourth in the queue, though it is warm and the fleet is idle](R3-A1-runs-that-wait-for-the-store-keep-a-warm-run-queued-on-an-idle-fleet.md) | open |
| [A2: a run over 10 billion claims counts as brief, and is admitted before an earlier one with 1/35 of its work](R3-A2-a-giant-counts-as-brief-and-jumps-the-queue.md) | fixed |
| [A3: a query that is being read never gives its memory back when asked, so a run waits for minutes on an idle cluster](R3-A3-a-slowly-read-query-keeps-a-run-queued-for-minutes-on-an-idle-cluster.md) | fixed |
| [A4: once one endless run has a priority, an ordinary run beside it never gives way, and a queued run waits for good](R3-A4-a-priority-for-one-run-ends-the-turns-of-all-others.md) | fixed |
| [A5: with four of five machines frozen, a run that somebody reads says `running` for a whole round longer](R3-A5-a-reader-delays-the-pause-of-a-run-in-an-outage.md) | fixed |
| [D1: A stream went on in a topic that was made anew](R3-D1-a-topic-made-anew-got-a-mark-over-the-loss.md) | fixed |
| [D2: After a failover to a lagging replica, a stream skipped the lost versions](R3-D2-a-failover-skipped-versions.md) | fixed |
| [D3: A late request took the Kafka mark back, and a version came twice](R3-D3-a-late-request-took-the-mark-back.md) | fixed |
| [D4: A dropped Delta table went on taking rows that nobody could read](R3-D4-a-dropped-delta-table-took-rows.md) | fixed |
| [D5: A worker without its mount made the Delta table on its own disk](R3-D5-a-worker-without-its-mount-made-a-table.md) | fixed |
| [D6: A commit on its way erased the Iceberg mark that a person had set](R3-D6-a-commit-erased-a-persons-iceberg-mark.md) | fixed |
| [D7: A refused message filled the topic with aborted rows](R3-D7-a-refused-message-filled-the-topic.md) | fixed |
| [D8: A keyed run that delivered late lost its own columns](R3-D8-a-late-run-lost-its-own-columns.md) | fixed |
| [D9: After the advised repair, an earlier run replaced a later one's rows](R3-D9-an-earlier-run-won-after-the-repair.md) | fixed |
| [D10: A fork with another `every` passed over records](R3-D10-a-fork-with-another-every-passed-over-records.md) | fixed |
| [D11, D12: A Delta checkpoint forgot removed files and transactions too early](R3-D11-D12-a-checkpoint-forgot-too-early.md) | fixed |
| [D13: A backlog of a partitioned Delta sink was never delivered](R3-D13-a-backlog-had-too-many-partitions.md) | fixed |
| [D14: One forbidden topic stopped all delivery to Kafka](R3-D14-a-forbidden-topic-stopped-all-delivery.md) | fixed |
| [D15: Four backlogs held up every other run, without a reason](R3-D15-four-backlogs-held-up-all-others.md) | fixed |
| [D16: An Iceberg writer that could not reach the store kept its lease](R3-D16-an-iceberg-writer-without-a-store-kept-its-lease.md) | fixed |
| [D17: A large Delta checkpoint stopped delivery](R3-D17-a-large-checkpoint-stopped-delivery.md) | fixed |
| [D18: A misspelt topic was made](R3-D18-a-misspelt-topic-was-made.md) | fixed |
| [D19: With nine Kafka runs, a list claimed the rows of a deleted topic](R3-D19-a-list-claimed-rows-of-a-deleted-topic.md) | fixed |
| [D20: Polars 1 read a partition's column as NULL](R3-D20-polars-read-a-partition-as-null.md) | fixed |
| [D21, D22: Iceberg manifests ignored the table's metrics](R3-D21-D22-manifests-ignored-the-tables-metrics.md) | fixed |
| [D23: Spark's filters missed a NaN](R3-D23-spark-missed-a-nan.md) | fixed |
| [D24: A fork could not go on past expired records](R3-D24-a-fork-could-not-pass-expired-records.md) | fixed |
| [G1: A second scan of a split reads every column](R3-G1-a-second-scan-reads-every-column.md) | fixed |
| [G2: Every epoch scans all finished splits again for a `start`](R3-G2-every-epoch-scans-finished-splits-for-a-start.md) | fixed |
| [G3: Columns on a worker's disk are fetched from the store while memory is full](R3-G3-columns-on-disk-are-fetched-while-memory-is-full.md) | fixed |
| [G4: Another run drops a run's splits between two of its epochs](R3-G4-a-runs-splits-are-dropped-between-two-epochs.md) | fixed |
| [G5: The log counts lost splits in eighths](R3-G5-the-log-counts-lost-splits-in-eighths.md) | fixed |
| [G6: A death in a slow load throws away every worker's half-read splits](R3-G6-an-epochs-end-throws-away-every-workers-half-read-splits.md) | fixed |
| [G7: A store that needs over 10 s for a read finishes none](R3-G7-a-slow-store-finishes-no-read.md) | fixed |
| [G8: Second requests all go to the one slow server, and slow it further](R3-G8-second-requests-all-go-to-the-one-slow-server-and-slow-it-further.md) | fixed |
| [G9: A giant's reads at one slow server hold up runs that never use it](R3-G9-a-giants-reads-at-one-slow-server-hold-up-runs-that-never-use-it.md) | fixed |
| [G10: after a death, no worker reads a claim until the last lost split of `policies` has been fetched again](R3-G10-after-a-death-one-late-read-of-the-joined-table-stops-all-reading.md) | fixed |
| [G11: One late object gets a healthy worker dropped with its splits](R3-G11-one-object-that-is-late-for-a-minute-gets-a-healthy-worker-dropped-with-its-splits.md) | fixed |
| [G12: a machine that gets SIGTERM during a load reads on for 25 s, hands nothing over, and is not used when it is back](R3-G12-a-restart-during-the-load-loses-all-that-the-machine-has-read.md) | fixed |
| [G13: when workers return to a run that is still loading, it fetches half of its finished splits again from the store](R3-G13-workers-that-return-during-the-load-make-it-fetch-finished-splits-again.md) | fixed |
| [G14: one death in 16 makes `rings` scan all claims again, and any new epoch repeats its dear first version](R3-G14-one-death-makes-rings-scan-all-claims-and-begin-its-dear-first-version-again.md) | the scan is fixed |
| [G15: versions that are being computed again get nowhere during a rolling restart, as each SIGTERM sends that back to version 1](R3-G15-lost-versions-are-computed-from-the-start-again-at-every-restart.md) | fixed |
| [G16: several workers that cannot read are left out in turn, so the run never ends](R3-G16-several-workers-that-cannot-read-are-left-out-in-turn.md) | open |
| [G17: a worker that gets no rows from a slow store is never left out](R3-G17-a-worker-that-gets-no-rows-from-a-slow-store-is-never-left-out.md) | fixed where the worker hears nothing at all; open where its listings are answered |
| [H1: answers of queries are outside the room for answers, so slow readers take a worker far past its budget](R3-H1-slow-readers-of-queries-take-a-worker-far-past-its-budget.md) | open |
| [H2: a flood of runs that each fit is admitted at once, and takes a worker to nearly twice its budget](R3-H2-a-flood-of-runs-is-admitted-at-once-and-takes-workers-past-their-budget.md) | open |
| [H3: four queries with a model of 20 kB stop another analyst's run, even after their author has hung up](R3-H3-a-small-sent-model-holds-a-workers-threads-and-stops-other-runs.md) | open |
| [H4: one query with `contributions` of an accepted model stops another analyst's run, long after its client has hung up](R3-H4-contributions-of-deep-trees-hold-a-worker-after-the-query-has-ended.md) | open |
| [H5: a running `product` over 20,000 rows halts the run for good, and the reason names functions that the workflow lacks](R3-H5-a-running-product-over-20000-rows-halts-the-run.md) | open |
| [H6: `max(x, 3)` of a group of 2 million numbers or more pauses its run for good with any memory, and the reason asks for more](R3-H6-the-top-three-of-five-million-rows-pause-a-run-whatever-its-memory.md) | open |
| [H7: a moving median cannot spill, so with a hot key its run pauses for good](R3-H7-a-moving-median-over-a-large-partition-never-spills-and-pauses-for-good.md) | open |
| [H8: a `GROUP BY provider, cents` that follows a window over a hot provider pauses the run for good, though each alone finishes](R3-H8-a-group-by-after-a-window-over-a-hot-key-pauses-for-good.md) | open |
| [H9: a window that spills holds all its output in memory, so a hot key pauses the run for good if the rows go to a sink](R3-H9-a-spilled-window-whose-rows-go-to-a-sink-pauses-for-good.md) | open |
| [H10: a join on a range alone does not spill, so its run pauses for good once one side outgrows a worker](R3-H10-a-range-join-without-an-equality-never-spills-and-pauses-for-good.md) | open |
| [H11: counting each row's earlier rows by a join on a range makes all the pairs, and 60,000 rows pause a run for good](R3-H11-counting-earlier-claims-by-a-range-join-makes-all-pairs-and-pauses-for-good.md) | open |
| [H12: `list` and `string_agg` over a few thousand groups never spill, so the run pauses for good though each list is small](R3-H12-lists-of-a-few-thousand-small-groups-never-spill-and-pause-for-good.md) | open |
| [H13: `baton sql ... \| less` loses the rest of its answer if the reader stops for 30 s, with no fault at all](R3-H13-a-query-fails-if-its-reader-pauses-for-30-seconds.md) | fixed |
| [H14: small queries are never queued, so of 40 at once most are refused for good with 400 `too little room`](R3-H14-queries-that-each-fit-are-refused-as-invalid-when-forty-come-at-once.md) | open |
| [H15: planning `DISTINCT` took cubic time](R3-H15-planning-distinct-took-cubic-time.md) | fixed |
| [H16: `count(*)` beside `count(DISTINCT x)`, grouped by a text, pauses a run for good on small workers](R3-H16-two-counts-by-a-text-key-pause-for-good.md) | open |
| [J1: a join that ordered two conditions searched the wrong way](R3-J1-a-join-that-ordered-two-conditions.md) | fixed |
| [J2: a range join passed over a cast that fails](R3-J2-a-range-join-passed-over-a-failing-cast.md) | fixed |
| [J3: two range joins shared sorted rows that only one could use](R3-J3-two-range-joins-shared-sorted-rows.md) | fixed |
| [J4: equal joins with different ranges made every pair](R3-J4-equal-joins-lost-their-search.md) | fixed |
| [M1: `predict` took the raw column](R3-M1-predict-took-the-raw-column.md) | fixed |
| [A frame was ignored unless the query named it](R3-M2-a-frame-is-ignored-by-the-steps.md) | fixed |
| [A `float32` parameter arrived as another number](R3-M3-a-float32-parameter-changes.md) | fixed |
| [A fork showed a model that it never used](R3-M4-a-fork-never-uses-its-model.md) | fixed |
| [A fork that set a model's path kept the sent model](R3-M5-a-fork-keeps-a-sent-model.md) | fixed |
| [A mean of CatBoost's folds gave log-odds](R3-M6-a-sum-of-catboost-models-gives-log-odds.md) | fixed |
| [CatBoost's labels got a softmax](R3-M7-catboost-labels-get-a-softmax.md) | fixed |
| [Any `exp` passed the guard of a Poisson model](R3-M8-any-exp-passes-the-poisson-guard.md) | fixed |
| [An XGBoost model began at minus infinity](R3-M9-xgboost-begins-at-minus-infinity.md) | fixed |
| [A turn whose answer was refused took no other](R3-M10-a-refused-turn-takes-no-answer.md) | fixed |
| [A NULL struct crashed the check of given rows](R3-M11-a-null-struct-crashes-the-check.md) | fixed |
| [A local cluster outlived its Python](R3-M12-a-local-cluster-outlives-python.md) | fixed |
| [`drive` raised no `RunError` for a cancelled run](R3-M13-drive-raises-no-runerror.md) | fixed |
| [N1: A database from before what `retain` kept never got another version](R3-N1-a-gap-from-retain-stopped-delivery.md) | fixed |
| [N2: A run could be deleted while a Delta file of it was missing](R3-N2-a-run-went-with-a-delta-file-missing.md) | fixed |
| [N3: Nothing wrote an Iceberg commit's files again](R3-N3-nothing-wrote-an-iceberg-file-again.md) | fixed |
| [N9: A first mark that came late had every version delivered again](R3-N9-a-late-first-mark-delivered-again.md) | fixed |
| [N11: Two false dates kept records out of a finite run in silence](R3-N11-false-dates-kept-records-out-in-silence.md) | the silence is fixed |
| [N13: A digest from another step was encoded twice](R3-N13-a-digest-was-encoded-twice.md) | fixed |
| [An `OrdinalEncoder` of doubles scored unknown categories](R3-N14-an-encoder-of-doubles-takes-unknown-categories.md) | fixed |
| [N20: `skewness` and `kurtosis` lost digits](R3-N20-skewness-lost-digits.md) | fixed |
| [N21: `\|\|` took a NULL list for an empty one](R3-N21-a-null-list-was-joined.md) | fixed |
| [N21: an alias in a sort expression](R3-N21-an-alias-in-a-sort-expression.md) | fixed |
| [N39: A fresh worker knew of no broker but the named one](R3-N39-a-fresh-worker-knew-no-other-broker.md) | fixed |
| [N40: A long throttle is taken for a silent broker](R3-N40-a-long-throttle-is-taken-for-silence.md) | open |
| [N41: A worker that could not finish its stop never retires](R3-N41-a-stop-that-could-not-finish-never-retires.md) | fixed |
| [N45: Slow logins opened over five sessions](R3-N45-slow-logins-passed-five-sessions.md) | fixed |
| [N50: A failing Iceberg catalog got new files at every retry](R3-N50-a-failing-catalog-got-new-files.md) | fixed |
| [N53: `fork --set` was refused if only a `start` and a future rule read the parameter](R3-N53-a-fork-refused-a-future-rules-parameter.md) | fixed |
| [Q1: a column with capitals meant the outer one](R3-Q1-a-column-with-capitals-meant-the-outer-one.md) | fixed |
| [Q2: `NATURAL`, `BY NAME` and `UNPIVOT` missed capitals](R3-Q2-natural-by-name-and-unpivot-missed-capitals.md) | fixed |
| [Q3: an alias lost to an outer column](R3-Q3-an-alias-lost-to-an-outer-column.md) | fixed |
| [Q4: The mean of a wide decimal had four places](R3-Q4-the-mean-of-a-wide-decimal.md) | fixed |
| [Q5: Two NULL items were a shared value](R3-Q5-two-nulls-were-a-shared-item.md) | fixed |
| [Q6: `list_sum` added decimals as floats](R3-Q6-list-sum-added-floats.md) | fixed |
| [Q7: `round_even` of a float missed nearly every half](R3-Q7-round-even-missed-halves.md) | fixed |
| [Q8: `json_group_array` ignored its order](R3-Q8-a-macro-dropped-its-order.md) | fixed |
| [Q9: `TRY_CAST` gave NULL for texts that DuckDB reads](R3-Q9-try-cast-gave-null-for-readable-texts.md) | fixed |
| [Q10: `TRY_CAST(text AS JSON)` checked nothing](R3-Q10-try-cast-to-json-checked-nothing.md) | fixed |
| [Q11: A column lost its zone to a value that it met](R3-Q11-a-column-lost-its-zone.md) | fixed |
| [Q12: `//` gave fractions once a column was widened](R3-Q12-whole-division-gave-fractions.md) | fixed |
| [Q13: Between tabs or bars, `1.250` was a fraction](R3-Q13-points-between-thousands-with-tabs.md) | fixed |
| [Q14: `arg_max` of two columns made a row that does not exist](R3-Q14-arg-max-made-a-row-that-does-not-exist.md) | fixed |
| [Q15: `OVER ()` and `DISTINCT ON` ignored the order of their subquery](R3-Q15-over-ignored-the-order-of-its-subquery.md) | fixed |
| [Q16: lists lost the order after a join or `unnest`](R3-Q16-lists-lost-the-order-after-a-join-or-unnest.md) | fixed |
| [Q17: a `LIMIT` after a join or `DISTINCT` dropped the order of its subquery](R3-Q17-a-limit-dropped-the-order-of-its-subquery.md) | fixed |
| [Q18: pages did not fit together](R3-Q18-pages-did-not-fit-together.md) | fixed |
| [Q19: `DESCRIBE` hid a timestamp's zone](R3-Q19-describe-hid-the-zone.md) | fixed |
| [Q20: a cast to `TIMESTAMP` renamed its call](R3-Q20-a-cast-to-timestamp-renamed-its-call.md) | fixed |
| [Q21: a chain of aliases was too long](R3-Q21-a-chain-of-aliases-was-too-long.md) | fixed, but for a query with aggregates or `GROUP BY` |
| [R1: A rolling replacement by SIGTERM loses finished runs](R3-R1-a-rolling-replacement-loses-runs.md) | fixed |
| [R2: SIGTERM amid a drain copies nothing](R3-R2-sigterm-amid-a-drain-copies-nothing.md) | fixed |
| [R3: A stop passes over a successor whose name was used before](R3-R3-a-successor-with-an-old-name-is-passed-over.md) | fixed |
| [R4: A stop counts on damaged copies](R3-R4-a-stop-counts-on-damaged-copies.md) | fixed |
| [R5: Workers that have retired are still waited for](R3-R5-retired-workers-are-still-waited-for.md) | fixed |
| [R6: A worker that was forgotten or drained counts as down for good](R3-R6-a-forgotten-worker-counts-as-down.md) | fixed |
| [R7: Each refresh of an input counts as a restart](R3-R7-a-refresh-counts-as-a-restart.md) | fixed |
| [S1: a backslash led into a restricted prefix](R3-S1-a-backslash-led-into-a-restricted-prefix.md) | fixed |
| [S2: someone who had left a group went on writing to its tables](R3-S2-a-former-member-went-on-writing.md) | fixed |
| [S3: an old run wrote through a connection that had been restricted since](R3-S3-an-old-run-wrote-through-a-restricted-connection.md) | fixed |
| [S4: a revoked token went on reading an answer](R3-S4-a-revoked-token-read-on.md) | fixed |
| [S5: the audit log did not show what a query read](R3-S5-the-audit-log-did-not-show-what-a-query-read.md) | fixed |
| [S6: a lift opened the lake tables that restricted runs had delivered to](R3-S6-a-lift-opened-delivered-lake-tables.md) | fixed |
| [U1: the fork after an upgrade dropped an acknowledged amendment](R3-U1-the-way-on-dropped-an-amendment.md) | fixed |
| [U2: the fork of a restored run delivered versions twice](R3-U2-a-restored-runs-fork-delivered-twice.md) | fixed |
| [U3: mending a saved rule lost versions of the rule set](R3-U3-mending-a-saved-rule-lost-versions.md) | fixed |
| [U4: the printed mend typed a refreshed CSV by today's file](R3-U4-the-mend-went-by-todays-file.md) | fixed |
| [U5: a run that had saved nothing lost its parameters and amendments](R3-U5-a-run-without-a-version-lost-its-settings.md) | fixed |
| [U6: a run that refreshed another's table froze after the upgrade](R3-U6-a-follower-froze-in-silence.md) | fixed |
| [U7, U8: the changelog of 0.2.0 left out answers that had changed](R3-U7-U8-the-changelog-left-out-changed-answers.md) | fixed |
| [The console lost edits in silence](R3-V1-V2-the-console-loses-edits.md) | fixed |
| [Small faults of the console](R3-V4-V5-V6-small-faults-of-the-console.md) | fixed |
| [A backup over a slow link gave up on its own downloads](R3-X-a-backup-gave-up-on-a-slow-link.md) | fixed |
| [A category of UUIDs has no rows](R3-X-a-category-of-uuids-has-no-rows.md) | fixed |
| [A constant did not take the zone of some unions](R3-X-a-constant-kept-its-zone-in-a-union.md) | fixed before it was released |
| [A Delta commit that lands in another log stays if its writer dies](R3-X-a-dead-writers-stray-delta-commit-hid-a-loss.md) | fixed |
| [The fork of a deleted run did not find that run's mark](R3-X-a-deleted-runs-mark-was-not-read.md) | fixed |
| [A Delta table was made inside an Iceberg table](R3-X-a-delta-table-was-made-inside-an-iceberg-table.md) | fixed |
| [A text that is no integer is said to be no decimal](R3-X-a-failed-cast-names-a-decimal.md) | fixed |
| [X: a struct's field with capitals was refused](R3-X-a-field-with-capitals-was-refused.md) | fixed |
| [A later batch's CSV file of one line was dropped](R3-X-a-file-of-one-line-was-dropped.md) | fixed |
| [A follower waits for ever if all the workers that it knows are replaced within 30 s](R3-X-a-follower-misses-a-quick-replacement.md) | fixed |
| [`status --follow` never returns for a restored run that has ended before its original did](R3-X-a-follower-waits-for-an-overtaken-run.md) | fixed |
| [X: the fork of a fork that had saved nothing began in its topic by dates](R3-X-a-fork-of-an-unsaved-fork-began-by-dates.md) | fixed |
| [A hexadecimal text is cast to a float](R3-X-a-hexadecimal-text-is-cast-to-a-float.md) | fixed |
| [After a lift, a delivered table's values could be read from its checkpoint](R3-X-a-lift-opened-a-delta-tables-checkpoint.md) | fixed |
| [A new rule of the planner hid the figures of earlier runs](R3-X-a-new-rule-hid-the-figures-of-earlier-runs.md) | fixed |
| [A topic's partition goes back, and its mark does not](R3-X-a-partition-went-back-without-its-mark.md) | fixed |
| [A partition's date beyond 9999 stopped delivery](R3-X-a-partitions-date-stopped-delivery.md) | fixed |
| [The value of a partition reached the log](R3-X-a-partitions-value-reached-the-log.md) | fixed |
| [A producer waited for minutes on a topic that was deleted amid its transaction](R3-X-a-producer-waited-for-a-deleted-topic.md) | fixed |
| [A `skip_last` that counted empty rows lost real ones](R3-X-a-raised-skip-last-lost-rows.md) | fixed before it was released |
| [X: a group key in another spelling sorted by the sum](R3-X-a-respelt-group-key-sorted-by-the-sum.md) | fixed |
| [A restore over a slow link gave up on its own uploads](R3-X-a-restore-gave-up-on-a-slow-link.md) | fixed |
| [After a restore, the restricted runs of anyone who was ever revoked stop delivering](R3-X-a-restore-stops-those-who-were-ever-revoked.md) | open |
| [A restored database took an idle stream's oldest version back](R3-X-a-restore-took-the-oldest-version-back.md) | fixed |
| [A restored run that ended early hid what its original had delivered](R3-X-a-restored-run-hid-its-originals-deliveries.md) | fixed |
| [A rolling restart ends an epoch at each machine](R3-X-a-rolling-restart-ends-an-epoch-at-each-machine.md) | fixed |
| [A rounding refuses a CatBoost regressor](R3-X-a-rounding-refuses-a-catboost-regressor.md) | fixed |
| [The table of histories ran out of file descriptors](R3-X-a-tests-path-ran-out-of-descriptors.md) | fixed |
| [X: a `UNION ALL` drops the places of `unnest`'s items in silence](R3-X-a-union-drops-the-places-of-items.md) | fixed |
| [A SIGTERM just after a start passed for a finished stop](R3-X-an-early-sigterm-passed-for-a-finished-stop.md) | fixed |
| [A second fork of an upgraded run did not know what the first had delivered](R3-X-an-older-backup-does-not-know-the-fork.md) | fixed |
| [An ordered category of numbers loses its order](R3-X-an-ordered-category-of-numbers-loses-its-order.md) | fixed |
| [CatBoost's export of classes that its training lacked](R3-X-catboost-exports-unseen-classes-wrongly.md) | fixed, by a refusal |
| [Two CSV decimals of 16 or 17 digits may become one number](R3-X-decimals-of-17-digits-become-one.md) | fixed, up to a million different numbers |
| [X: `deltalake` could not remove a file whose partition column is named outside ASCII](R3-X-deltalake-could-not-remove-a-partitions-files.md) | fixed, before any release had it |
| [A spreadsheet's empty rows used up `skip_last`](R3-X-empty-rows-used-up-skip-last.md) | fixed |
| [Five differences from DuckDB were listed, and neither mended nor refused](R3-X-five-differences-from-duckdb.md) | fixed, but for `infinity`, which the manual lists as a difference |
| [`check --fix` cut a fraction after `INTERSECT` or `EXCEPT`](R3-X-fix-cut-a-fraction-after-intersect.md) | fixed |
| [`check --fix` turned a rate into a whole quotient](R3-X-fix-truncated-a-rate.md) | fixed before it was released |
| [X: `HAVING` refused an alias that repeats a header with capitals](R3-X-having-refused-an-alias-with-capitals.md) | fixed before the release |
| [Kept partial groups outgrew the rows](R3-X-kept-groups-outgrew-the-rows.md) | fixed |
| [Two long decimals of a CSV column became one number](R3-X-long-decimals-became-one-double.md) | fixed |
| [A file without a header was split at its decimal commas](R3-X-names-and-two-delimiters.md) | fixed |
| [A state table moves the instants of `next` to the zone of `start`](R3-X-next-takes-the-zone-of-start.md) | fixed |
| [NumPy's bytes were cut at their first zero](R3-X-numpy-bytes-are-cut.md) | fixed |
| [If every column is `optional`, a later batch may lack its header](R3-X-optional-columns-hide-a-missing-header.md) | fixed, but for a line of words alone |
| [The places of unnested items broke the ties of an `ORDER BY`](R3-X-places-broke-the-ties-of-an-order-by.md) | fixed |
| [Workers that were replaced can open a lost catalog by themselves](R3-X-replaced-workers-open-a-lost-catalog.md) | fixed |
| [`--state` had a Parquet reader of its own](R3-X-state-has-another-parquet-reader.md) | fixed |
| [`STRICT` was ignored on a topic's column](R3-X-strict-is-ignored-on-a-topic.md) | fixed |
| [The console revives an edit that an amendment has spent](R3-X-the-console-revives-a-spent-edit.md) | fixed |
| [The fork of a restored run that had failed delivered versions twice](R3-X-the-fork-of-a-failed-restored-run-delivered-twice.md) | fixed |
| [Mending a carried-on run delivered again what it had left out](R3-X-the-fork-of-a-fork-forgot-the-mark.md) | fixed |
| [What the comparison of every function found besides](R3-X-what-the-sweep-of-functions-found.md) | fixed |
| [`why` crashed for every run that delivers](R3-X-why-crashed-for-a-run-that-delivers.md) | fixed, before any release |
| [Leads and limits without a test](R3-leads.md) | open |
