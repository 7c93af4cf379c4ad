# The closing check

An independent check of release 0.2.0, at 5dbb115f. **It found no wrong row and no loss.** One run was slow to say why it waited, and one test of the simulator is weaker than it was.
Later commits have not been through it.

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

## What was found

**A run said `running` for 13 s with four of five machines frozen.** They woke then, so it is not known how long that would have lasted. Its parent took 10.5 s to pause, and two other runs 6 s. Nothing was saved meanwhile, and its rows were right.
It was a fork on a stream that delivered everywhere, and its coordinator froze amid a write to the catalog. Eleven more such outages did not repeat it. **The cause is not known.**
Our first guess, that runs are taken over one at a time, was wrong: eight paused together after 5.8 s. Another is untested: a takeover loads the submission, perhaps from silent workers, before it finds itself alone.

**Three changed tests** were read:

| test | verdict |
| --- | --- |
| `test_groups.py`, for `turn` and `answer` | As strict. Outsiders still get 403 on both. A colleague's 400 shows only that the guard has let them pass. |
| `test_onnx.py`, for NULL | As strict. The unknown category that it dropped is now an error, which has its own test. |
| The simulator's `rolling_restart`, since 62f9182b | **Weaker.** An epoch that ends by a loss passes, as does any stop that takes 25 s. Its test is still named `..._loses_no_epoch`. |

On real processes that promise held: in 20 restarts under load, 71 epochs ended by a planned switch, 3 for a row's error, and none by a loss.

**The check's own mistakes.** Each first looked like a finding:

- A follower that falls behind `retain` fails, and leaves its tables at different versions. The judge had wanted them level, which the manual does not promise. It now wants each without a gap.
- An amendment beyond the last saved version is `void` only if the run has ended. The judge had never seen one that is paused for good.
- A cast to an integer after `Tanh` turns a difference within the promised 1e-5 into another class. The random models now have only exact operators.
- The recorder asked a dead host whether a deleted run was gone, and then waited for that run.

A forgery also showed a hole: one refused fork had excused rows of any unknown run in a lake's table. That is closed, and the record was judged again.

## Not covered

- A real loss of power. SIGKILL keeps the page cache, so nothing here tests fsync.
- Installing from a wheel or a git URL, and the manual's figures of speed.
- More than 12 workers, large inputs, and runs that spill.
- Kafka with several brokers, a hosted Iceberg catalog, Spark as a reader, Delta in S3, and TLS to the destinations.
- Backups of a secured cluster, restored runs that deliver to Delta, Iceberg or Kafka, and restricted rows that are delivered.
- The console, and what SQL means beyond these workflows.
