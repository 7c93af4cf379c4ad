# Promises

Every promise that Baton makes, one checkable statement a row, with its present state. A promise is given in its strong
form, also where another document admits an exception, and is never reworded to fit the code. Speeds are left out; bounds
on waits and on memory are in. [Another entry](why-the-promises-hold.md) says why the main ones hold.

- **Source.** A word in lower case is a page of docs/, followed by its section as of commit ddb02e3. *Requirements* are what Baton was
  asked to do, and *Design* is the specification from which it was built.
- **State.** A promise is `broken` while any bug is open against it. It is `held` if a check has shown no breach, which
  means no more than its evidence says. Otherwise it is `unchecked`.
- **Open bugs.** These are the ids of the files in [journal/bugs/](bugs).
- **Evidence.** Unless it names a test or an older commit, this is from the independent checks of commits 9795525, 7fea1af, b9d8254, 24b9b77, f90e28f, 66be8e8, 149804f, 48ad35c, 715ab1c and 8f4de52. Their
  *scenes* recorded all that clients sent and got back while nodes were killed, paused, cut off and restarted under load, and
  judged the record. They also staged single histories, and ran the scripts that had first shown the bugs, whose files in the
  journal name their tests. Every node was a process on one host, so writes that were not synced were dropped in only one history, and none of etcd's. Most
  bugs were found by reading the code and aiming at it, so a broken promise can have evidence that shows no breach.

"The answer" is the output of the same workflow over the same input in a run without failures, which must itself agree
with an independent implementation. [journal/checking-drains-and-upgrades.md](checking-drains-and-upgrades.md) has the latest checks.

A recorded check of ab9d6347 (16 scenes, 571 runs, 72,985 operations, 173 faults; secured clusters, five catalog members and rolling upgrades among them) showed no wrong or lost row.
One of e1995913 (21 scenes, 665 runs, 94,456 operations, 202 faults; upgrades from both earlier releases) showed none either. It left out 76 promises, whose evidence is older. Six of its scenes were repeated on d57ddff6 (147 runs, 36 faults), without a breach.
One of 150da0f5 (15 scenes, 86,051 operations, 155 faults) showed no wrong or lost row. It did not check P19, P113 or P117, nor the promises on SQL, formats and clients.

Of the 193 promises, 190 held, and 3 are broken. Those that 0.2.0 has reworded rest on the project's own tests.

## Versions and answers

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P1 | Every output row has exactly one `_version`, and every operator applied that version's state to it, also with several iterations in flight. | Requirements; Design; guarantees 1 | held | | No breach in the recorded scenes. Every file of three such workflows was looked at. |
| P2 | After any crash, pause, restart or partition, each sink has exactly the answer's rows: no duplicates, no gaps. A topic's record that is late or dated ahead may get another batch. | Requirements; Design; guarantees 2 | held | | No breach in the recorded scenes. The scripts that showed L8, W20, W25, W27 and W40 now pass, as that of H17 did at e7b72ee. |
| P3 | Each version of the state is made once: none is lost or doubled by a recovery, and a finished run has exactly the versions 1 to last. | Requirements; Design | held | | No breach in the recorded scenes. |
| P4 | An update of a carried table is applied exactly once, and iteration i reads the table as iteration i - 1 left it. | Design | held | | No breach: `saw_carry` in the recorded scenes. The script that showed W45 now passes. |
| P5 | The output is that of the sequential program, and does not depend on the number of workers, threads, timing, the plan, or how files are split. | Design; workflows, What it means | held | | The tests of runs that had paused or not by how their files were split now pass. 12 workflows agree with DuckDB, and bit for bit on every size of fleet that was tried. The scripts that showed the wrong answers in names, functions and types now pass, as do those of H32. |
| P6 | No setting changes a run's output. | configuration, first paragraph | held | | No breach for waves, splits, ranges and replanning, in the scenes `tiny` and `fetching`. Other settings were not varied. `tests/test_errors.py::test_no_switch_decides_whether_damage_is_noticed` has W36. |
| P7 | Skipping settled rows, fetching by key, waves, fixed keys, replanning, moving shards and spilling change no row and no error. | workflows, Which rows an iteration skips; commands, Finding the bottleneck; architecture, Invariants | held | | The scripts that showed C4 to C6 and H29 to H31 now pass. No rows differed in 713 workflows whose plans were made to change in mid-run. |
| P8 | No answer depends on what a worker has run before or has in its cache, also after restarts. | architecture, Invariants; operations, The cache | held | | No breach in the recorded runs that read a cache. The scripts that showed W35, S1 and C3 now pass. |
| P9 | Sums and averages of floats are the same to the last bit in any order of rows, and ties are broken by the remaining columns. | Design; workflows, The SQL | held | | No breach: `logistic` and `calibrate`, bit for bit, in the recorded scenes. |
| P10 | A sink's rows are in the order `_version`, `order_by`, the remaining columns, however it was cut into ranges and files. | Design; architecture, Durability | held | | No breach in the recorded runs with sinks in ranges. |
| P11 | Whatever could differ between two runs, and any SQL that the engine cannot run, is refused at submission, with its line. | Design; workflows, The SQL | held | | The tests of structs that meet rows pass. The scripts that showed W8, W38, W43, W44 and W48 now pass. |
| P12 | A column keeps its meaning, zone and unit from input to output, or its type is refused by name. | Design; workflows, Types | held | | The scripts that showed W21, W22, W37, W49 and W52 now pass, as that of O7 did at e7b72ee. `tests/test_types.py` passes each type through a run. |
| P13 | An error in iteration i fails the run, names the step and the cause, and releases exactly the versions before i. | Design; workflows, What it means | held | | The tests of damaged footers pass. No breach in the recorded runs of `overflowing`. The scripts that showed W23, W24 and W42 now pass, as those of H25 and H26 did at e7b72ee. |
| P14 | Whether a run fails, and where, depends only on the workflow and its input. No fault of a machine fails a run. | Design; guarantees, The same failure every time | held | | The test of a stray file in a mount point passes. No good run failed in the recorded scenes. The scripts that showed W29 and W33 to W35 now pass. |
| P15 | An error that reaches no result does no harm. | workflows, Errors | held | | No breach in the recorded runs that changed to the tracking plan. The scripts that showed W29 to W32 now pass. The tests of R2-Q9 pass. |

## Saving

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P16 | A version counts as saved only when a checkpoint with it is on the disks of two machines. Two workers with one label are one machine. | Requirements; Design; guarantees 3 | held | | Nothing was saved in an outage, and each of four machines was emptied with the inputs away. The scripts that showed L1 to L3 now pass. |
| P17 | Rows are released only after their version is saved. | Requirements; Design | held | | No breach in the recorded scenes. |
| P18 | What was confirmed as saved is never lost: it can be read until the run is deleted, through any faults that leave one copy or the inputs. | Requirements; guarantees 2 and 3 | held | | Breached in a test, by a stale copy that is slow to compute. The tests of recovered runs pass, as do the stories of drains after an old backup. In the recorded scenes every run that was left was read again at the end. The scripts that showed L6 to L8 and L14 now pass. The tests of N-inputs-a-lone-right-copy-waits-for-a-slow-one pass. |
| P19 | Lost copies of saved files and records are made again, so faults that come one after another lose nothing. | guarantees 3; operations, Changing it | held | | No breach: five machines emptied 20 s apart, with the inputs removed. The scripts that showed L3 to L5 now pass. |
| P20 | If no copy of something saved is in reach, it is computed again, and the run carries on instead of waiting. Readers wait meanwhile, and never get a gap or other rows. | Requirements; guarantees 2 | held | | Breached in a test, by a stale copy that is slow to compute. The other tests of replays beside stale copies pass. As for any run, two machines must be able to read the fixed inputs and a stream's first batch. The script that showed H3 now passes. At ae3bbdf it held for finished, failed, cancelled and paused runs, with no hung disk. The tests of N-inputs-a-lone-right-copy-waits-for-a-slow-one pass. |
| P21 | Missing copies never fail a run. If they cannot be computed again, the run pauses, says so, and goes on when a copy is back. | guarantees 2 | held | | No breach in its staged history. The scripts that showed H27 and H28 now pass. |
| P22 | A worker that comes back with an old, empty or damaged disk gives no old or wrong answer: it catches up first, or refuses. | Requirements; guarantees 4; operations, Changing it | held | | The test of a backup of one machine passes. No breach in the recorded scenes. The script that showed L11 now passes. |
| P23 | A catalog member that comes back with an old or empty disk catches up before it votes or answers. | Requirements; guarantees 4 | held | | No breach: old, empty and damaged members in the recorded scenes. The script that showed L15 now passes, as that of H16 did at e7b72ee. |
| P24 | Data that can be recomputed (caches, prepared tables, spilled rows, a lost worker's shards) is not waited for: with two machines and a quorum, runs go on while a node is away. A stream over a plain folder also needs most of its reference machines. | Requirements; operations, Changing it; architecture, Recovery | held | | The tests of its former bugs pass. The tests of R2-H7 pass. |
| P25 | A damaged or deleted cache, spill file or saved file, and random bytes on a port, give an error or cost time, and never a crash or a wrong answer. | guarantees, Damaged bytes; operations, The cache | held | | At e7b72ee, bits that were flipped in a running member's file under load did no harm. The scripts that showed L13, L15 and W51 now pass. Random bytes are sent only by `test_random_bytes_arrive_on_every_port`. |

## Reading

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P26 | A client that reads loop state sees only saved versions, in increasing order, whichever node it asks. | Requirements; Design; guarantees 4 | held | | The test of a backup of one machine passes. No breach in the recorded scenes. The scripts that showed L11 and W51 now pass. |
| P27 | The same holds for the saved version in the list of runs and in the metrics. | Design | held | | The test of a backup of one machine passes. No breach in the recorded scenes. The scripts that showed W50 now pass. |
| P28 | `state --follow` gives every version from 1, once and in order, to the end of the run. | Design | held | | No breach in the recorded scenes. No breach in its staged history. |
| P29 | A follower waits through an outage of any length, finds other workers by itself, and does not stall while others can read newer versions. | commands, When nodes fail | held | | The longest wait in the six scenes of `faults.ordeal` was 2.8 s. No breach in its staged history. |
| P30 | `results` writes what has been released. Run again on the same folder, also after being killed, it carries on. | Design; commands, The output folder | held | | No breach in the recorded scenes. The script that showed L17 now passes. The tests of R2-N-backups-an-output-folder-mixed-two-clusters pass. |
| P31 | An output file appears whole and never changes, the names sort in output order, and a table without rows has one empty file. | Design; commands, The output folder | held | | No breach in the recorded scenes. |
| P32 | A folder that holds another run's output is refused, also that of a deleted run with the same id. | commands, The output folder | held | | No breach in its staged history. |
| P33 | `run` and `--follow` exit with 0 if the run finishes, and with 1 if it fails or is cancelled, after writing what was saved. | commands, below the table | held | | No breach in the recorded scenes. |
| P34 | `table`, and the API's pages of a sink, give exactly the answer's rows of the versions asked for. `table` is whole if it exits with 0. | commands; openapi, `released` | held | | No breach in the recorded scenes. The script that showed W53 now passes. |
| P35 | `why` gives exactly the saved versions that have the row, with the row and the state as they were. | commands, Why a row was flagged | held | | No breach in the recorded scenes. The scripts that showed W54 and W55 now pass. |
| P36 | The Python client gives the same rows and states, `wait` lasts through outages, and every failure is a `BatonError`. | python | held | | No breach in the recorded scenes. The script that showed W56 now passes. |
| P37 | The same rows have the same `digest`, however the files are cut. | Design | held | | No breach in the recorded scenes. |
| P38 | The end of a run is never taken back: its phase and saved version stay. | guarantees 4 | held | | The test of a backup of one machine passes. No breach in the recorded scenes. The scripts that showed L11 and W51 now pass. |
| P39 | When only one machine is left, it still shows the run up to the newest version that any client saw, and can still give its rows. | guarantees 4 | held | | No breach: in a fleet of two machines, whose catalog kept running. |
| P40 | The console and `explain` never show rows or state of versions that are not saved. | commands, The console | held | | At e7b72ee: no breach: while stalled disks kept a run from saving, `explain` and the requests of the console showed no later version at any of four workers. No browser was used. |

## Pausing, and saying why

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P41 | With fewer than two machines, a run pauses and says why. | Requirements; Design; guarantees 5 | held | | At 66be8e8, a queued run hid stalled disks, which is fixed since. The scripts that showed H4, O1 and O2 now pass. At 9795525, running runs paused within about 6 s of a kill, a pause or a whole cut. |
| P42 | Without a catalog quorum nothing is saved or released, no state is given, and status says so. | Design; guarantees 4 and 5 | held | | No breach in any loss of the quorum in the recorded scenes. |
| P43 | A run goes on by itself when the machines or the quorum return. | Design | held | | The tests of its former bugs pass. |
| P44 | A run that is not moving says why: status never says `running` with no reason while nothing can be saved. | Design; operations, Why a run is not moving | held | | The tests of its former bugs pass. The tests of R2-H11 pass. |
| P45 | The reason is the true one, and is among those that the documents list. | operations, Why a run is not moving | held | | The tests of a slow list of runs, and of a replay that waits, now pass. The scripts that showed H6, H18, H32, O1 and O4 now pass. |
| P46 | With too little room a run spills, queues, or pauses with `too little room`, and goes on by itself when there is room. A full disk costs time only. | Design; guarantees 5 | held | | The scripts that showed H10, H11 and H14 now pass. `tests/hostile` provokes `too little room`. |
| P47 | A submission that cannot be made durable is refused with a reason, not accepted. | Requirements; guarantees, A catalog that loses writes | held | | No breach in its staged history. |
| P48 | Every run that is not paused by a user ends, once the faults stop. | guarantees 5 | held | | The tests of very wide rows and keys now pass. In the recorded scenes every run ended. The scripts that showed H9, H17, H18, H29 and H31 now pass. |

## Submissions and orders

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P49 | Once `submit` has answered, no node denies the run, and every list has it, also if the catalog comes back old or empty. | Design; guarantees, A catalog that loses writes | held | | The test of a backup of one machine passes. No breach in the recorded scenes. The scripts that showed L11 to L14 now pass. |
| P50 | The same id again starts no second run, and is an error with another workflow or data root. | Design | held | | The test of a backup of one machine passes. No `uid` changed in the recorded scenes. The scripts that showed L10, L12 and L13 now pass. |
| P51 | No version is saved after a `pause` or a `cancel` has been answered, until a `resume`. | openapi, `control`; Design | held | | The test of a backup of one machine passes. No breach in the recorded scenes. The script that showed L11 now passes. |
| P52 | An acknowledged pause, resume, cancel or delete is never undone, and no earlier order takes effect after it. | guarantees, Orders; A catalog that loses writes | held | | The test of a backup of one machine passes. No breach in the recorded scenes. The scripts that showed L10 and L11 now pass. |
| P53 | What a cancelled or failed run released stays until `delete`. | Design | held | | The test of a backup of one machine passes. No breach in the recorded scenes. |
| P54 | A deleted run does not come back, whatever disks return, and its files go. | guarantees, Orders; security, Errors | held | | The tests of its former bugs pass. |
| P55 | `epoch` counts a run's attempts from 1, and never goes back. | Design | held | | The stories `lost_epochs` and `lone_epochs` pass. It is null while it is not confirmed. |
| P56 | `drain` returns when the worker can be stopped without loss. `forget` refuses a worker that is working. | commands; operations, Changing it | held | | `drains.py`. It was breached after an interrupted backup, when a drain never returned. |
| P57 | A run that passes `--max-run-time` or `--max-run-output` pauses at a saved version and says which. The counts survive restarts. | operations, Limits on a run | held | | No breach: through eight restarts. |

## Inputs and streams

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P58 | A run reads the bytes that its inputs had at submission, or stops. A changed input is an error, never another answer. | Design; guarantees, Inputs | held | | The tests of submissions over a second, lagging store now pass. No breach in its staged history. The scripts that showed W25 to W27 now pass, as those of H23, H24 and O8 did at e7b72ee. The tests of R2-H8 pass. |
| P59 | What one machine cannot read or reach is no error of the run: it goes on without that machine, or waits and says why. | Design; guarantees, Inputs | held | | The test of a stray file in a mount point passes. The script that showed H7 now passes. |
| P60 | Iteration i waits for batch i's `_SUCCESS`, says so, and reads the batch whole and once. A batch with only `_SUCCESS` is empty. | Design; workflows, The sections | held | | No breach in the recorded scenes. |
| P61 | Versions that are computed again are accepted only from the same batches. | guarantees, Inputs | held | | No breach in its staged history. |
| P62 | A folder is read whole or refused by name, never in part. | Design; workflows, The sections | held | | The tests of submissions over a second, lagging store now pass. No breach for three kinds of stray file. The scripts that showed W25 and W28 now pass. |
| P63 | Failing requests to S3, and refused credentials, cost time only, and status says why. | operations, S3 | held | | At ae3bbdf: no breach: the scene `s3`. For part of one wait the status was `running`, with no reason. The tests of R2-H6 pass. |

## PostgreSQL

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P64 | Each saved version arrives in one transaction, exactly once and in order, with all the sinks of its connection, and no unsaved one arrives. | guarantees, A sink's table; workflows, A review queue | held | | No breach in the scene `secured`. The scripts that showed L9, L13 and W49 now pass. |
| P65 | Delivery goes on with no client running. Another worker takes over within seconds if the writer dies or cannot reach the database; from the fourth silent cut in one version on, within about a minute. | workflows, A review queue; operations, PostgreSQL | held | | The bound was added, as [no rule can do better](bugs/N-delivery-a-fourth-silent-cut-in-one-version.md). The scripts that showed H5, H19 and O6 now pass. At ae3bbdf, a takeover after a pause or a whole cut of the writer took 5 to 10 s. |
| P66 | The run never waits for the database. `deliveries` says how far delivery is and why it waits, and never claims a version that the table lacks. | workflows, A review queue | held | | The tests of a failover pass. The scripts that showed H5 and O5 now pass. |
| P67 | After the database is restored from a backup, what it lacks is delivered again. If it has lost a run's mark of progress, delivery waits for an order. | operations, PostgreSQL | held | | No breach: one restore in the scene `secured`. |
| P68 | `delete` is refused while a saved version has not been delivered, unless forced. `run` and `status --follow` return only when all is delivered. | guarantees, A sink's table; commands | held | | The test of a `delete` just after a failover passes. The scripts that showed L9 now pass. |

## Bounds on waits and memory

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P69 | A silent machine is noticed within about 2.3 s, and two workers that cannot reach each other within 4 s; a stuck connection within 20 s. | limitations, Large fleets; architecture, When something goes wrong | held | | At e7b72ee: no breach, on a loaded host: a new epoch 1.6 s after a pause, 1.7 s after a whole cut, and 4.2 s after a cut between two workers. Those times include claiming the epoch. A stuck connection was not tried. The tests of R2-H10 pass. |
| P70 | No command hangs: one that does not follow begins no new attempt after `--timeout`, and moves on from a worker that is silent for a second. | commands, When nodes fail | held | | The scripts that showed H1, H8 and H20 now pass. |
| P71 | A command that fails exits non-zero with a message that says what to do, and never panics. With `--json`, stdout has one JSON value a line. | Design | held | | No breach in the recorded scenes. The script that showed L17 now passes. |
| P72 | `/health` answers at once whatever the state of the cluster, and `/ready` within 5 s. | operations, Watching it | held | | No breach in the recorded scenes, for `/health` only. |
| P73 | No node crashes or ends by itself, whatever befalls the others. | guarantees, Damaged bytes; architecture, The code | held | | No panic and no exit in the recorded scenes. The script that showed C1 now passes. Workflows that crash a worker by themselves are under P77. |
| P74 | Alignment does not buffer without bound: a join of 64 inputs with one skewed 20 times keeps rows in motion within the credit, 20 MiB a worker. | Requirements; architecture, Resources | held | | No breach: under 256 MiB a worker, on 20 million claims and four workers. |
| P75 | A worker stays within its memory budget, and 80 to 130 MiB of its own. | Design; architecture, Resources | broken | R2-K32 | The tests of small budgets and wide rows pass. The scripts that showed C4 to C21 now pass. |
| P76 | While nothing can be saved, a run gets at most 256 versions ahead. | guarantees 5 | held | | At 66be8e8, breached with an `in_flight` above 256, which is fixed since. No breach with less. |
| P77 | No plan deadlocks, and no run holds a thread or fills a worker: a hostile run harms no other. | architecture, Resources | held | | The test of a huge row now passes. The scripts that showed C2, C4 to C18, H21 and H22 now pass. |
| P78 | A machine that keeps failing is left out from its second failure, at most half of them are, and a run that crashes two workers is paused. | operations, A machine that keeps failing | held | | At e7b72ee: no breach: a machine was in a new run after its first failure, and left out after its second and third. `tests/faults/test_quarantine.py` shows the pause. The limit of half the machines was not tried. |
| P79 | A worker takes the runs that fit its memory, analysts take turns, and no run starves. A queued run shows its place and what it lacks. | operations, Sharing it between analysts | held | | The story of a new scheduler now passes. At ae3bbdf: no breach: every queued status had a reason, and every run ended. The tests of R2-H5 pass. |
| P80 | The cache takes at most `BATON_CACHE_DISK`, and with 0 no input rests on a worker's disk. | operations, The cache | held | | No breach: for 0 only. |

## Local clusters

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P81 | `up` returns when the cluster is ready, and on a used folder restarts the nodes that are down, from their disks. `down` stops them all. | Design | held | | No breach in its staged history. |
| P82 | `run` without `--cluster` restarts its processes that die, gives the answer, and leaves no process or temporary folder behind, however it ends. | Design; commands, When nodes fail | held | | `tests/faults/test_clearing_up.py` passes, and 70 runs that were ended by signals left nothing. |

## Security

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P83 | On a secured cluster a request without a good token gets nothing but `/health`, `/ready`, the API's description and the console's files. Nodes talk only mutual TLS. | security, Machines and People | held | | No breach: missing and forged tokens. Mutual TLS was not probed. |
| P84 | Only a run's owner or an admin steers it, and only an admin drains, forgets and revokes. | security, People | held | | No breach: for `cancel`, `pause` and `resume` only. |
| P85 | A revoked token changes nothing, and after a second reads nothing, also if the catalog comes back old or empty. | security, People | held | | Breached by a fast clock, and by a start on empty folders. No breach after the catalog was emptied. The script that showed S2 now passes. The tests of N-api-a-token-from-a-fast-clock-is-not-revoked, N-security-empty-folders-lift-every-revocation, R2-S9 pass. |
| P86 | A workflow reads only below `--allow-data`, and restricted data and its runs only with the group. | Design; security, Data and Groups | held | | No breach: a root and a link outside `--allow-data` were refused. The scripts that showed S1 and S5 now pass. The tests of R2-S8 pass. |
| P87 | No key, token or password is in an argument, a log, an answer or `cluster.json`, and no value of a row is in a log, a metric or the catalog. | security, Secrets and Errors | broken | R2-S11 | No secret was in a log of the scene `secured`. The script that showed S6 now passes. |
| P88 | A node's files can be used only by its own user, and an open cluster listens only on loopback. | security, Files and first paragraph | held | | No breach in its staged history. |
| P89 | Every request with a token is in the audit log, and floods are bounded by the listed limits. | security, The audit log and Floods | held | | At e7b72ee: no breach: all of 19 kinds of request were in the audit log, heads of 33,000 bytes and more got 431, and 700 idle connections were cut to 512, and closed after 30 s. The other limits were not tried. The script that showed S7 now passes. |

## Further promises

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P90 | `run --overwrite` replaces the earlier output in its folder, removes nothing else, and removes nothing if the workflow is refused. | commands, The output folder | held | | The scripts that showed L18 and S4 now pass. |
| P91 | Folders with different rows have different digests. | commands | held | | The script that showed W57 now passes. |
| P92 | A web page that an analyst opens can neither read from a cluster nor change it. | security, Web pages | held | | The script that showed S3 now passes, as does `test_a_web_page_does_not_write_to_an_open_etcd`. |
| P93 | The catalog needs no compacting or cleaning, and 1 GB of disk is enough for it. | operations, Catalog machines | held | | A run keeps at most 64 KiB beside its record, whatever its files. |
| P94 | What a reader downloads holds the rows of the output, and no value that the workflow has replaced by NULL. | implied by P2; security, Errors, logs and terminals | held | | The script that showed S8 now passes. |
| P95 | The sink writer opens at most five sessions in the database, however many runs there are. | operations, PostgreSQL | broken | N-delivery-slow-logins-overlap | Breached in a test, by slow logins at several addresses. At e7b72ee: the script that showed O5 passed. It allows one more session for each worker that stands by, and counted 11 with 16 workers. The writer's own were not counted apart. |
| P96 | A workflow that is too large is refused at submission, and one that is accepted harms no worker by its size. | workflows, Limits on a workflow's size | held | | The scripts that showed C2, C11 and C18 now pass. |
| P97 | Releases never guess: a node or a client refuses another protocol, API or disk format, and leaves such a folder untouched. | operations, Changing it | held | | At e7b72ee: no breach, against the binary of ae3bbdf: its client and its worker were refused in words, and each release left the other's folder untouched. |
| P98 | No name, row or message can steer a terminal or forge a line of a log, and each is cut to its stated bound. | security, Errors, logs and terminals | held | | No breach since [N-cli-a-name-makes-a-line-of-its-own](bugs/N-cli-a-name-makes-a-line-of-its-own.md) was fixed: `tests/test_text.py`. |
| P99 | Only an admin can resume a run that has passed a limit. | operations, Limits on a run | held | | At e7b72ee: no breach: the owner and another analyst were refused, also after the owner's `pause`, and an admin was not. |

## Experiments, tables and backups

The evidence here is from [the scenes of `faults.ordeal`, and from staged histories](checking-experiments-and-mirrors.md).

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P100 | An acknowledged amendment is in the output at its version, once, through any fault, and `show` lists it. | experiments, Amendments | held | | `experiments.py` plays the sequential program beside every scene that has it. |
| P101 | A fork has its parent's inputs as they were fixed, and its parent's rows but for its changes. It outlives its parent. | experiments, Forks | held | | The same, and `inputs.py` for forks that prune less or more. |
| P102 | A preview shows what that iteration read, and each run of a sweep has the output that it would have alone. | experiments | held | | Previews in the scenes; one sweep through two kills. |
| P103 | A state table that `table` has written is unchanged when it is given to `--state`. | experiments, Amendments | held | | It was breached by texts that begin with `-` or `=`, and by empty ones. `tests/test_amendments.py` now has those. |
| P104 | A run reads a Delta, Iceberg or PostgreSQL table, and another run's, as it was at submission, whatever becomes of it. | workflows | held | | `inputs.py`, while the tables grow and are compacted, and the other run is deleted. |
| P105 | Pruning, and caches by file, change no row. | workflows, Pruning; operations, The cache | held | | 93 conditions with and without pruning; 60 runs over the same files in other partitions. |
| P106 | Short runs go first, and a run that gives way has the same rows. | operations, Sharing it between analysts | held | | It was breached where memory was short: runs took their turns in the order of their arrival. |
| P107 | After a power cut runs go on while the spare machines stay dead, and nothing acknowledged is lost with the catalog's disks and one old disk of a worker. | guarantees, A catalog that loses writes | held | | The scenes `power` and `stragglers`. |
| P108 | A backup has every run, version and amendment that was acknowledged before it began, and a restored run goes on to the right rows. | operations, Backups | held | | `backups.py`, for backups that were made amid faults. |

## Runs without an end

The evidence here is from [the scene `endless`, and from staged histories](checking-endless-runs.md).

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P109 | Each committed record of a topic is read once, and no aborted one, or the run fails and says why. | inputs, Kafka | held | | `endless.py`. It was breached when a broker lost the end of its log. The tests of R2-A1 pass. |
| P110 | An input changes only at the versions that `refresh` names, and is then fixed anew. | workflows, Runs without an end | held | | `endless.py`, for a file and a table of PostgreSQL. |
| P111 | `retain` lets old versions go, but neither the newest nor any that a database has yet to get. | workflows, Runs without an end | held | | `endless.py`. |
| P112 | A fork has its parent's cuts and refreshed inputs, and a carried table loses just the keys of `delete`. | inputs, Kafka; workflows | held | | `endless.py`. |
| P113 | What cannot be computed again is on `f + 2` machines before it is acknowledged. | guarantees, The fault model | held | | It was breached by cuts. `tests/kafka/test_retention.py` now counts their copies. |

## Upgrades

The evidence here is from [the scenes `drains` and `upgrade`, and from staged histories](checking-drains-and-upgrades.md).

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P114 | From 0.2.0 on, neighbouring releases work together, so a rolling upgrade fails no run and changes no row. Earlier ones are turned away. | operations, Upgrading | held | | `faults/test_turned_away.py`; `faults/test_upgrades.py`, in which one build poses as the next. |
| P115 | The folders of fc3fce1 and of later releases open whole, and their runs go on. | operations, Upgrading | held | | 34 runs of each of two releases, after a power cut. |
| P116 | Drains leave two machines, however many come at once, and no run goes on with a drained worker. | operations, Changing it | held | | `drains.py`. The tests of R2-H4 pass. |

## The rest of the manual

These are as the manual of a42355aa has them. *The record* is that of the first independent check of the core, on that commit: 368 runs, 42,162 operations and 97 faults.
*Aimed at* means that a check tried to break the promise, and that what it found has [a file](bugs/README.md) and a test.

| # | promise | source | state | open bugs | evidence |
| --- | --- | --- | --- | --- | --- |
| P117 | Saved files go to three machines, and workers keep whole copies of the catalog. | guarantees, The fault model | held | | At ab9d6347: Every file that a backup listed was on three machines, but four that a fault had removed from every disk. Two scenes had lone files that no backup listed, which was not traced. |
| P118 | After more faults than the model allows, a worker that returns with lost writes puts them back. A run whose id was taken meanwhile returns, paused, as `ID-recovered-...`. Returning workers keep their old files until those that their logs name are back or forgotten. | guarantees, The fault model | held | | Aimed at. |
| P119 | A copy of a cluster that has its own catalog, at other addresses, and the original do not change each other. | guarantees, The fault model; commands, A local cluster | held | | Aimed at. |
| P120 | A cluster is founded only once `--bootstrap-expect` workers, on at least two machines, have answered with empty disks or been forgotten. Workers without the option only join. | operations, Founding a cluster | held | | Aimed at. |
| P121 | A restarted catalog stays closed until all workers but the spare machines' have reported, and commands name those that are missing. `forget` opens it, and loses nothing if the catalog's disks are current. A forgotten worker that starts is a member again. | operations, When the catalog restarts | held | | No breach in the record. |
| P122 | `f` is 0 up to three machines, and otherwise one in twenty, at least one, or the highest `BATON_SPARE_MACHINES`. With 0 any two machines carry on. A machine that is silent for 30 s no longer counts if three others are up. | guarantees, The fault model; operations, When the catalog restarts | held | | At ab9d6347: one history: 3 of 5 machines died 40 s apart, and the last two still answered from the catalog. `BATON_SPARE_MACHINES` was not varied. |
| P123 | Three members go on without one, and five without two. The same `baton catalog` command serves the first start, a crash and a new machine. A damaged catalog is set aside and restored, and members that all hang are started again. | operations, Catalog machines | held | | No breach in the record. |
| P124 | In CSV a text that begins with `=`, `+`, `-`, `@`, a tab or a line break, after any apostrophes, gets one more apostrophe, and a negative number none. NULL is an empty cell, and the empty text is `""`. | commands, For a spreadsheet | held | | At ab9d6347: 351 CSV tables, with 12 awkward texts, NULL, empty texts and negative numbers. Minus infinity is written `'-inf`. |
| P125 | `show` gives the workflow, the parameters, and each input's size, digest and version. The same text and parameters over the same digests give the same output. | commands, Repeating a run | held | | At ab9d6347: 351 `show`s: text, parameters, rows, and other contents have other digests. A digest also covers the path. |
| P126 | `status` lists the active runs and the newest 50, `--json` all, and `--limit`, `--owner`, `--name`, `--phase` and `--active` choose exactly the runs that match. | commands | held | | At ab9d6347: 25460 checks of `--json` with `--name`, `--phase`, `--active`, `--limit`, and an `--owner` without runs. Not the default of 50. |
| P127 | A command keeps to the cluster that first answers it. Ctrl-C during `run --cluster` leaves the run going. | commands, When nodes fail | held | | At ab9d6347: staged: Ctrl-C gives 130 and the run goes on; a follower did not pass to another cluster's run of that id. |
| P128 | The HTTP API is as openapi.yaml describes it, and floats that are not finite are `"NaN"`, `"Infinity"` and `"-Infinity"`. | commands; openapi | held | | At ab9d6347: 1128 checks: answers of 15 GET paths against openapi.yaml, and NaN and infinities in JSON. No POST bodies. |
| P129 | Runs do without a worker whose disk stalls (after about 5 s) or fills, `status --workers` shows it, and it comes back when the disk does. What only it holds is computed again after 30 s. | guarantees, The fault model; operations, A disk that does not answer | held | | At ab9d6347: Runs went on without a full disk, and four stalled disks were shown, left out and taken back. `test_the_list_of_workers_shows_a_full_disk`. The 30 s were not checked. |
| P130 | A command takes effect at most once, and only on the run that it first found, however often its answer is lost, or says that it cannot tell. `--uid`, and over HTTP `?orders=`, `?uid=` and `?command=`, give the same. | guarantees, Orders | held | | No breach in the record. |
| P131 | `delete --ended-before` deletes only ended runs of that age, and only the caller's unless the caller is an admin. | commands | held | | At ab9d6347: 29 `--ended-before` under faults took all old runs and no young one. Owners were not checked. |
| P132 | An unfinished run of fc3fce1 whose SQL has changed its meaning is paused and says which, and its saved versions stay readable. Stored runs read their CSV files as before. | CHANGELOG, SQL that has changed | held | | Aimed at. |
| P133 | On SIGTERM a worker takes no new work, and ends once its runs have, or after 8 s, or 25 s for a wide run, and up to 55 s more if that is dear to prepare. Any node may be killed at any moment. | operations, first paragraph; CHANGELOG | held | | No breach in the record. |
| P134 | A machine can be added, restarted, or replaced with an empty disk at any time: later runs use it, and its copies are made again. A drained worker that starts again is used again. | operations, Changing it | held | | No breach in the record. |
| P135 | `backup` works while the cluster does, and copies only what is new. `backup` and `restore` carry on if they are run again, name any damaged run, finish the others, and fail. | operations, Backups | held | | No breach in the record. |
| P136 | `--keep N` removes all but the newest N backups, only once every run was backed up, and those that are left can be restored. `restore --backup N` chooses one. | operations, Backups | held | | At ab9d6347: `--keep 3` under faults in 12 scenes, two survivors restored by number in each. Through an old worker more stay, and it says so. |
| P137 | A backup has the revocations, and one of any age brings no deleted run back into its cluster. The new cluster needs new tokens. | operations, Backups; guarantees, Orders | held | | No breach in the record. |
| P138 | A restored cluster delivers nothing before `allow-delivery`, and then goes on only if its runs give the rows that the original has delivered. Otherwise delivery stops, and the status says so. | operations, Backups | held | | Aimed at. |
| P139 | A plain folder holds what more than half of its reference machines see. Without that majority a submission is refused and a stream waits, naming the missing machines. | guarantees, Inputs | held | | At ab9d6347: one history: with 2 of 5 machines a submission was refused, naming the 3. A stream waited likewise. Differing copies were not tried. |
| P140 | In a bucket that keeps versions, changes after the submission do no harm. In any other they fail the run. | inputs, first paragraph | held | | 16 histories against moto, in which objects were overwritten, deleted or added. A stream without a copy of the input pauses instead of failing. |
| P141 | A column that only some files have is NULL in the others. A partition folder gives a column, with Hive's escapes and NULLs. A glob reads exactly the files that match. | inputs, Folders and globs | held | | Aimed at. |
| P142 | A later batch fails its iteration if it lacks a column of the first, or has a value that its type does not hold exactly. | inputs, Streams | held | | Aimed at. |
| P143 | A run with a stream keeps its own copy of each fixed input of up to 1 GiB, so that input may then change or go. | inputs, Streams | held | | Aimed at. |
| P144 | A CSV file is read by its options, or its detected delimiter and decimal sign. A column gets the first type that fits every value, no whole number loses a digit, and `01234` stays text. | inputs, CSV files | held | | Aimed at. |
| P145 | With a declared type, a value that would be rounded or cut is an error. | inputs, CSV files | held | | Aimed at. |
| P146 | A CSV column that is read and is ambiguous is refused, with the lines that settle it. Every record is a row. | inputs, CSV files | held | | `test_csv.py`, `test_csv_guesses.py`, `test_csv_totals.py`. |
| P147 | Dates in the legacy calendar of Spark or Hive, INT96, and fastparquet's zones, durations and `NaT` are read as they were written. Files that disagree on a type are refused. | inputs, Types; CHANGELOG | held | | Four files of Spark's, 2,003 INT96 values, 16 files of fastparquet, and six pairs of types that disagree. None of Hive's. |
| P148 | Damage in an input fails the run when it is read. | inputs, Types | held | | At ab9d6347: staged: one damaged page with a checksum fails the run. |
| P149 | A Delta table gives exactly the rows of its version, with checkpoints, deletion vectors, column mapping and changes of schema. Other reader features, variants, managed tables and shallow clones are refused. | inputs, Delta and Iceberg tables | held | | Aimed at. |
| P150 | An Iceberg table of versions 1 to 3 gives exactly the rows of its snapshot, with all kinds of deletes, defaults, and changes of schema and partitioning. ORC, Avro, encryption, variants and a folder without a hint are refused. | inputs, Delta and Iceberg tables | held | | A random history of PyIceberg's against a model, Spark's tables with each kind of delete, and 782 tables under faults. Avro and encryption were not tried. |
| P151 | All tables and views of one PostgreSQL connection are copied at the same moment, and keep their types and values, or are refused. | inputs, Tables of PostgreSQL and of other runs | held | | `lake/test_postgres_values.py`, `lake/test_postgres_texts.py`. |
| P152 | Another run's table is its one `version`, by default the last of a finished run, without `_version`. | inputs, Tables of PostgreSQL and of other runs | held | | At ab9d6347: 351 runs over another's table, newest or version 3, whose source was then deleted. |
| P153 | Partitions, files and row groups that every query's constant filters exclude are not read, and `explain` says how much was skipped. | inputs, Pruning | held | | At ab9d6347: staged: a damaged, pruned partition did no harm, and `explain` gives what was skipped. |
| P154 | Each committed record from the start's offsets on is in exactly one batch. Cuts are saved with their versions, and `show --cuts` lists them. New partitions are read from their beginning. | inputs, Kafka | held | | `kafka/test_outages.py`, `kafka/test_positions.py`, `kafka/test_faults.py`. |
| P155 | A record that is no object, does not fit, or is dated over an hour ahead fails its iteration, naming partition and offset, or is one row of `rejects`. | inputs, Kafka | held | | Seven kinds of bad record, through dead and frozen leaders. Dates near the limit were left out. |
| P156 | A compacted topic, and a `from` that the brokers show to have expired, are refused. The run fails if unread records expire, read ones are lost, or the topic is made anew; `fork --refresh` then goes on from the first record dated after batch V. | inputs, Kafka | held | | Aimed at. |
| P157 | When a Kafka leader dies or freezes, a run waits only for the election. `lag_ms` says how far it is behind. | operations, Kafka; CHANGELOG | held | | Three real brokers. A deposed leader broke it at e1995913; the scripts that showed that now pass. |
| P158 | An endless run goes on until it is cancelled or its `until` is true, and with `retain` its disk and memory do not grow. | workflows, Runs without an end | held | | At ab9d6347: staged: about 3 MB of disk over 174,000 versions. Memory was not checked (a known issue). |
| P159 | The status has `oldest_version`. A new reader begins there and says so. A reader or a restored database that has fallen behind it is refused, and never given a gap. | workflows, Runs without an end | held | | No breach in the record. |
| P160 | A fork can be made at any saved version but a finished run's last, also of a failed run, and has its parent's parameters, carried tables and next `in_flight` states. | experiments, Forks | held | | No breach in the record. |
| P161 | `--set`, `--file`, `--state` and `--refresh` change only what they name. A `--file` that does not keep the inputs, `in_flight` and the tables is refused. | experiments, Forks | held | | No breach in the record. |
| P162 | Without `--deliver`, a fork or a sweep sends nothing to a database. | experiments, Forks | held | | No breach in the record. |
| P163 | `--state` is refused if a cast would lose anything but a float's precision, the state would be too large, or a rule is not valid. | experiments, Amendments | held | | Aimed at. |
| P164 | A sweep is one run for each combination, up to 256, over inputs that are pinned once, and `--show` puts each run's parameters beside its own rows. | experiments, Sweeps | held | | At ab9d6347: 351 sweeps of 2 to 6 runs under faults, repeated with `--show`. Inputs did not change meanwhile. |
| P165 | `diff` gives exactly the rows that entered, left or changed between the newest versions, by a key that must be unique. | experiments, Forks | held | | At ab9d6347: 351 diffs equal the model's. A key that is not unique was not tried. |
| P166 | `preview` gives any step or carried table in any iteration, also the one that failed, and changes nothing. `why --not` names the step that dropped the row, with its values and the state that it met. | experiments, Previews | held | | No breach in the record. |
| P167 | Where PostgreSQL and DuckDB agree on an expression's value, Baton gives that value or refuses the expression, but for what the manual lists. | sql | held | | `test_peers.py`, `test_numbers.py`, `lake/test_durations.py`. |
| P168 | The listed joins, groupings, aggregates, windows, subqueries, sets, lists and limits run, and names, structs, frames, zones and units mean what sql-details says. | sql; sql-details | held | | Aimed at. |
| P169 | Integer overflow and division by zero are errors. Statistics and quantiles are exact, and mean what they mean in DuckDB. Constants that meet a decimal are exact. | sql, One answer | held | | Aimed at. The tests of R2-Q5 pass. |
| P170 | The cast of a `next` or an `update` never cuts off a fraction or a part of a time. A repeated or NULL key of a carried table is an error. | workflows, What it means | held | | Aimed at. |
| P171 | `check` points at every mistake, and an unknown key is an error. `until`, `$last`, `$iteration`, `in_flight` and `max_state_bytes` act as the sequential program says. | workflows, The sections | held | | At ab9d6347: `until`, `in_flight`, `$last` and `$iteration` in the record; an unknown key, staged. Not `max_state_bytes`. |
| P172 | A parameter is a constant with its default's type, in any query or rule, and is never read as SQL. An unknown name is an error. | workflows, Parameters | held | | At ab9d6347: texts with quotes, SQL and `$a` came back unchanged; an unknown name is refused. |
| P173 | A call of one of `functions` is its expression with each argument in parentheses, and `{file: x.sql}` is that file's text. | workflows, Functions | held | | Aimed at. |
| P174 | `predict` gives what the LightGBM or XGBoost library predicts from the saved file, within 1e-6, with NULL and unseen categories as missing. The run keeps the model as it was at submission. Other models, and a feature in another's place, are refused. | workflows, Models | held | | Aimed at. |
| P175 | `rule_score` sums the weights of exactly the rules of that version that are true of the row, and `rules_hit` lists their ids, ascending. | workflows, Rule sets | held | | No breach in the record. |
| P176 | An error's message quotes one row that really fails, and only to those who may read the run. | workflows, Errors | held | | At ab9d6347: 457 messages quote the one failing row. An outsider got no status of a restricted run. |
| P177 | Delivered rows that are updated or deleted do not come again, and `baton delete` leaves them. Rows that a trigger drops are counted in `rows_not_taken`, and not sent again. | postgresql | held | | `test_delivery_histories.py`, `test_delivery_waits.py`. |
| P178 | Values arrive unchanged, but for microseconds and U+0000. Delivery waits, and says why, if the table refuses a row, would change a value, or is `UNLOGGED`. Commits wait for the disk even with `synchronous_commit = off`. | postgresql, The table | held | | Aimed at. |
| P179 | Many runs can share a table, told apart by `_run`, `_uid`, `_version` and `_row`, and no run can divert another's rows. | postgresql, The table | held | | No breach in the record. |
| P180 | The URL and `sslmode` mean what they do in `psql`, and delivery works through PgBouncer, to views, under row-level security and with client certificates. | postgresql, Connections | held | | Aimed at. |
| P181 | Answers that are being made or read take at most a quarter of a worker's budget (at least 96 MiB, twice that if misjudged). A request without room gets 503 after 5 s, and the client asks again. | operations, Sharing it between analysts | held | | 120 downloads of 7 MB that nobody read grew a worker of 512 MiB by about 100 MiB. The rest got 503. |
| P182 | The listed metrics exist and mean what the table says, and a JSON log has one object a line. | operations, Watching it | held | | At ab9d6347: the listed worker metrics exist; `baton_run_saved_version` and `baton_catalog_quorum` agree with the record. Not other meanings, nor JSON logs. |
| P183 | Every command refuses to start if a `BATON_` variable is unknown or has a bad value, but for those of tests, benchmarks and Kubernetes. | configuration | held | | At ab9d6347: staged: one unknown variable and two bad values. |
| P184 | The README's commands, `demo --chaos`, the examples, the tutorial, `pip install .` and `scripts/package` work as written. | README; tutorial | held | | At ab9d6347: only `demo --chaos`. |
| P185 | Each Python call gives what its command gives. `wait` and `follow` raise `RunError` if the run fails or is cancelled, and interrupting a call leaves the run going. | python | held | | Aimed at. |
| P186 | Tables of Arrow, pandas and Polars go in and come out with their values, or a `BatonError` is raised. `local()` leaves nothing behind. | python | held | | Aimed at. |
| P187 | Every worker serves the console. Its plots, queues, downloads, comparisons and experiments show the same rows as the commands, never another run's, and any view can be linked to. | commands, The console | held | | In Chromium, at each of three workers, queues, downloads, a comparison and a plot equalled the commands'. The forms were not tried. |
| P188 | A run can be read, forked, previewed or used as an input only by those who could have submitted its inputs. To all others it is in no list or metric, and gets 403. Old runs follow a changed restriction. | security, Groups; inputs | held | | At ab9d6347: 1832 requests: an outsider saw no restricted sweep's run, nor one over its table, in any read, list or metric. Not forks, previews or changed restrictions. |
| P189 | `--restrict-postgres` binds PostgreSQL, Kafka and Iceberg connections, and a table that runs deliver to is an input only for those whom no restriction binds. | security, Groups; operations | held | | An outsider was refused each kind of connection, the member's run and its delivered table. |
| P190 | A token works only in the cluster that answered when it was made, and only between its dates. Clients send it only over TLS. | security, People | held | | At ab9d6347: staged: a token is refused by a new cluster of the same authority. Not dates. |
| P191 | Without a quorum a secured worker gives no state or rows. While the catalog is closed, `forget` needs a new admin's token. | security, People; operations, When the catalog restarts | held | | At ab9d6347: only 3 reads without a quorum; staged: `forget` takes only the recovery token. |
| P192 | Baton's ports take only TLS 1.3, UDP probes are signed, and a node does not start with a certificate that has expired or is for another name. | security, Machines | held | | At ab9d6347: 81 TLS 1.2 handshakes with workers failed. Not UDP, nor certificates. |
| P193 | Nobody can put their own plan, prepared table or cached column in the place of another's. | security, Groups | held | | 36 runs of two analysts that differ in one root, value, parameter or function got their own answers. |
