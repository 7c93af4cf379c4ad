# The closing check

Independent checks of release 0.2.0. **No run gave a wrong row, and none lost a version that it had to keep.** One delivery stopped for good after its database was restored, and runs queued for a minute behind loops that had no client.

| commit | what was checked | outcome |
| --- | --- | --- |
| 5dbb115f | Every scene below, several times, in parts | One run was slow to say why it waited. |
| b7da5495 | All 12 steps in one go, with one seed; the code since 5dbb115f, by reading; 274 random loops; the new SQL; stops beside a dear run | The steps and the loops held. Two lists differ from DuckDB's. |
| 4cb7479b, which changes one line of the optimizer | All 12 steps, with another seed; 83 random loops | **11 steps held, and one did not**: see [the second check](#the-second-check). The loops held. |

Two later changes have not been through it: that of `list_concat`, and a rule that was taken out of the scheduler. The counts of the next sections are those of 5dbb115f.

## The problem

[The list of promises](promises.md) is older than standbys, shared rows, driven loops, queries, ONNX and three of the four destinations. No record had those together with TLS and tokens, or spanned an upgrade from b5b3acb8.

## The method

Every node is a process. Each machine has a network namespace, and the catalog is three members of etcd. The destinations are real: PostgreSQL, a Kafka broker, and SeaweedFS with its Iceberg catalog behind the tests' gateway.
Clients write down all that they send and get back, with the times. Meanwhile machines are killed, frozen, stopped, drained, cut off, and given old, empty, damaged or full disks.

A judge then reads the record, and asks no node anything. Rows are compared with a sequential program in Python. In its workflow each version depends on all before it, and every operator writes down the version that it saw.
For shared rows the reference is b5b3acb8, and for models ONNX Runtime. Each new rule was given a forged record, and rejects it.

| how to cover the new features | verdict |
| --- | --- |
| A scene for each | Kept for standbys and shared rows, which need larger inputs. |
| **One run that delivers everywhere, on a secured fleet** | Chosen. All the older rules, for amendments, forks and `retain`, then judge it too. |
| **One record that spans two releases** | Chosen. What b5b3acb8 confirmed is held against the new release by the same rules. |

The scripts are not in the repository: they are terse, and grew from others that are not either.

## The promises

| promise | where | what the judge demands | checked |
| --- | --- | --- | --- |
| One version for each row, and the same output after any failure | guarantees 1, 2 | Every table that a client read is the sequential program's. A run fails in exactly the iteration of its error. | 900,000 versions of tables |
| Only saved versions, in increasing order | guarantees 3, 4 | No status or state goes back. Nothing is handed out that a later status lacks. | every answer |
| A pause, never a guess | guarantees 5 | In an outage nothing is saved or accepted, and after 10 s no run says `running` without a reason. | **one run, once, did** |
| Orders, amendments and backups | guarantees; experiments; operations | As in [the earlier checks](checking-the-promises.md). | every one |
| Delta and Iceberg get each saved version whole, once and in order | delta; iceberg | Each reading is a prefix of the run's rows, numbered from 1, with all that a status has claimed and nothing unsaved. Others compact, append and expire meanwhile. | 380 readings of a run each; 41 commits that were late, refused, doubled or unanswered |
| So does Kafka | kafka | A consumer with `read_committed` gets every row once, in order, in Java's partition. | 70,527 messages |
| With `key`, the later run wins | postgresql | In one snapshot, the table is what the marks of progress imply. | 255 snapshots, with 14,269 contested keys |
| Tokens, groups and revocations | security | No token gets nothing, and an outsider never sees a restricted run. A revoked token changes nothing, and reads nothing after a second. No log has a token. | 5,616 requests |
| A turn's first answer counts, and is durable | python | Clients race. Each verdict is true of the history, and no answered turn comes again. | 5,516 answers |
| A query is right, or fails | queries | Its rows are NumPy's. | 463 |
| A standby changes no row | architecture | Faults are also aimed at the moment when one begins or is ready. | 81 standbys; 9 aimed faults |
| Borrowed rows count once | architecture | Random loops, with `BATON_SHARING=always`, TLS, and a worker that stutters. | 467 million borrowed rows |
| Machines are replaced without a command | operations | Finished runs stay readable with their inputs gone, while retired workers' disks are emptied. | 53 stops |
| b5b3acb8's folders open whole | operations | Unfinished runs deliver what they saved, pause, and go on as the manual's forks. Tokens and revocations stay. The first start is killed three times. | 35 unfinished runs |
| ONNX refuses what ONNX Runtime does | workflows | Row by row, for random arithmetic before each operator that can fail. Under faults, only a row that is kept fails its iteration. | 232 models, with 465 refused rows; 210 readings of runs |
| What was confirmed outlasts the death of all nodes at once | guarantees | Runs, versions, orders, amendments and answers stay, with the embedded catalog. | 9 times, by SIGKILL |

## The counts

| scene | plays | runs | faults |
| --- | --- | --- | --- |
| The earlier ones: plain, S3, Kafka inputs, the grid | 9 | 185 | 48 |
| Secured, with every destination | 7 | 93 | 34 |
| Upgrade | 4 | 94 | 10 |
| Standbys | 4 | 29 | 21 |
| Shared rows | 3 | 36 | 17 |
| Replacements | 3 | 112 | 25 |
| All nodes killed | 3 | 686 | 9 |

That is few faults. The check had three cores of a host with four to five busy threads for each, and most faults last ten seconds or more.

## What was found at 5dbb115f

**A run said `running` for 13 s with four of five machines frozen.** They woke then, so it is not known how long that would have lasted. Its parent took 10.5 s to pause, and two other runs 6 s. Nothing was saved meanwhile, and its rows were right.
It was a fork on a stream that delivered everywhere, and its coordinator froze amid a write to the catalog. Eleven more such outages did not repeat it. **The cause is not known.**
Our first guess, that runs are taken over one at a time, was wrong: eight paused together after 5.8 s. Another is untested: a takeover loads the submission, perhaps from silent workers, before it finds itself alone.

**Three changed tests** were read:

| test | verdict |
| --- | --- |
| `test_groups.py`, for `turn` and `answer` | As strict. Outsiders still get 403 on both. A colleague's 400 shows only that the guard has let them pass. |
| `test_onnx.py`, for NULL | As strict. The unknown category that it dropped is now an error, which has its own test. |
| The simulator's `rolling_restart`, since 62f9182b | **Weaker.** An epoch that ends by a loss passes, as does any stop that takes 25 s. a92635bf has mended the first. |

On real processes that promise held: in 20 restarts under load, 71 epochs ended by a planned switch, 3 for a row's error, and none by a loss.

**The check's own mistakes.** Each first looked like a finding:

- A follower that falls behind `retain` fails, and leaves its tables at different versions. The judge had wanted them level, which the manual does not promise. It now wants each without a gap.
- An amendment beyond the last saved version is `void` only if the run has ended. The judge had never seen one that is paused for good.
- A cast to an integer after `Tanh` turns a difference within the promised 1e-5 into another class. The random models now have only exact operators.
- The recorder asked a dead host whether a deleted run was gone, and then waited for that run.

A forgery also showed a hole: one refused fork had excused rows of any unknown run in a lake's table. That is closed, and the record was judged again.

## The second check

It used the gate's optimized builds, on six cores beside the gate. All 12 steps take nine minutes there.

### What was found

In the step that did not hold, `delete` was refused for 45 s for two runs, as their database lacked versions. To refuse was right. But:

**A restore behind `retain` stops a delivery for good.** The database had version 79, `retain` let those before 77 go, and the database was restored to 71. It then got none of the next 777.
The manual says under `retain` that such a database is refused. But the page on PostgreSQL promises that what a backup lacks is delivered again, the reason is "the saved rows cannot be read", and `redeliver` refuses.
To see it, deliver an endless loop with `retain: {versions: 20}`, back the database up, wait until `oldest_version` has passed that, and restore. The build from before these commits does the same. **It is not mended.**

**A delivery waited for over 45 s without a reason.** It was a cancelled fork with 11 versions, which arrived within 90 s. Two faults fell into that time, and other runs were delivering a backlog at 7 versions a second.
Perhaps it waited for a session. That is a guess, and it has not been repeated.

**`list_concat(NULL, NULL)` gives `[]`**, and DuckDB gives NULL. That takes two bare NULLs, and is mended since. `list || [x]` for a NULL list gives `[x]`, as in PostgreSQL and b5b3acb8, where DuckDB gives NULL.
Of 77 other queries with the new SQL, 69 were DuckDB's and 8 were refused by one side or both.

### Random loops

Each was compared bit for bit with the build from before these commits, without rules or kernels, and 79 also with DuckDB. A worker was killed during 189, and 72 had 50 workers.

| kind | loops | what varies |
| --- | --- | --- |
| Rankings after a join | 176 | Ties, NULLs, tiny groups, crowded files, and bounds that jump. Lanes sent shares in 72, but only 3 of those were unforced plans. |
| Stages that are empty in some versions | 56 | Chains of joins, unions and windows behind the gate. On 50 workers, exchanges were silent 15,000 times, counted on each worker. |
| Quantiles, bands, far-apart sums, dates | 66 | Keys, types, NULLs and signs. |
| Shuffles with a carried table | 59 | Waves, and the moment of the kill. |

The first drafts reached neither shares nor silent exchanges, and passed. Only counting those showed it. The gated loops are silent mainly without `skip-settled-rows`, so that was off on 50 workers.
Eleven wrong answers came from a build that turned out to have a planted fault in the shares. So the comparison can find one.

Beside a run over 300 million rows, a stopping worker stayed for 1 to 18 s: while it prepared, in its loop, and next to a death. The rows were those of a calm run. The longest stay, 80 s, was not reached.
An idle worker was under 50 MiB after 9 s in 8 of 8 tries, and settled at 45 to 48. Twelve new or changed tests that depend on timing passed three times each.

### Changed tests

| test | verdict |
| --- | --- |
| `test_churn.py` | As strict. NumPy gives every version, and is itself held against the oracle for three. |
| `failing_objects` | As strict for reads. A HEAD no longer fails, which has its own test. |
| `test_sql.py`: a death in a query, and the limits | As strict. The first repeats until its kill comes before the command's end. |
| `test_sink_coordinators.py` | Stricter: the rows must arrive while the broker is still cut off. |
| `test_changed_rows.py` | As strict. It still does not assert that its kill came in time. |
| The S3 reader's rest; CatBoost's logarithm | Stricter, with more cases. |
| Iceberg's fixture; `digest` for `sha256`; `ISNULL` | As strict. |
| The kernel of `string_to_array` | A little narrower: one plain column and five delimiters, but against Rust's own `split`. |
| `rolling_restart` | Still a little weaker than before 62f9182b. Any number of stops may take 25 s, and a loss passes if its cause equals the last. |

## A real loss of power

Four machines of two cores, with the embedded catalog and commit 022683a3, lost their power together three times under load, once with slow disks. One stayed dead after the last. A file that was never synced lost 70 to 100% of its lines each time.
The load had 593 runs, 260 amendments and 817 answers to driven loops. **Nothing that had been confirmed was lost,** and 81,000 versions were the sequential program's. A new run was accepted 5.5 to 7.5 s after each cut, of which the machines were off for 5 to 7.

**The judge's verdict was still a breach, of "runs go on".** Three resumed runs were queued for over 60 s, behind up to 76 others, and hardly a run began in that minute. The load had left dozens of driven loops without a client.
The queue moved as soon as the judge cancelled those, so **loops that wait for a client appear to keep their places,** and not to take turns. That is not mended.
The three then finished, and a second reading found their rows and amendments right. In that doubled record the judge missed one of its 11 forgeries, having rejected all in the first.

## Not covered

- A loss of power with etcd as the catalog, or on the large fleet.
- The manual's figures of speed. Installing from a wheel and from a git URL is in the gate, with its own build.
- More than 50 workers, or more than 12 under any fault but a kill. Large inputs, runs that spill, and a crowded fleet's narrowed runs.
- Kafka with several brokers, a hosted Iceberg catalog, Spark as a reader, Delta in S3, and TLS to the destinations.
- Backups of a secured cluster, restored runs that deliver to Delta, Iceberg or Kafka, and restricted rows that are delivered.
- The console, and what SQL means beyond these workflows.
