# Cache keys

**Problem.** Baton reuses work in many places: a table that one run prepared is offered to the next, a thread remembers
a function's results, and the planner computes equal expressions once. Each of these has a key, and if two different
things get one key, the answer is silently wrong. An independent check found three such defects by reading the code.
We fixed them, read every other cache in the same way, and found five more.

| what went wrong | what the key left out | how we knew |
| --- | --- | --- |
| Two `unnest`s of one list gave the same items, in a second run or after a pause. | A table's fingerprint named an item by its list, and not by which `unnest` made it. | the independent check |
| One instant had the same hour in two time zones, even across runs. | DataFusion's `ScalarValue` compares timestamps without their zones. | the independent check |
| An edited workflow under an old id returned the old results. | The id was the whole key. | the independent check |
| A workflow that divides by zero failed on a fresh cluster, and succeeded on a used one (before [errors were values](errors-as-values.md)). | The fingerprint did not say whether a division came before a filter or after it. | reading, then a test |
| A union of a folder and one of its files had wrong rows in a second run, if the file had its columns in another order. | The key of a split had the file, and not the input that it was read as. | reading, then a test |
| `unnest([(a + b) * c])` and `unnest([a + b * c])` gave the same column, in a first run. | DataFusion finds an expression by its name, which leaves out brackets, casts and subqueries. | running pairs of similar expressions together and alone |
| With the group key `CAST(f AS INT)` selected, `ORDER BY f` sorted by the cast. | The same names. | the same |
| A run could be given the rule cache of another workflow, and panic on it. | A run's key is its id and its day, which an emptied catalog can give out again. | reading only; no test shows it |

**Why the tests missed them.** The random workflows do share one cluster, but each has its own data folder, and the
folder was part of every fingerprint. So no table of one was ever offered to another. The tests that share tables on
purpose check that sharing happens, and none tried a workflow that is nearly the same and must not share. Two random
expressions are almost never alike in all but one detail, and the generator had no time zones. The test of ids submitted
the same file twice.

## What we chose

**A column is named by the rows that it is made for.** In `plan/src/fingerprint.rs` every column that an operator makes
is hashed together with the fingerprint of the rows at that place. This one rule mends both the `unnest` and the hidden
error. The file takes each structure of a plan apart without `..`, so a new field does not compile until someone decides
what it means for the key, and expressions go in by their derived `Hash`.

**A constant is a key only together with its type.** `baton_plan::Constant` has exact equality, and hashes every item of
a list, where DataFusion gives a list 64 bits.

**An id is bound to its request.** A run's record has a digest of the workflow's text and the data root. The owner and
the number of workers are not in it, because they do not change the output. Even an edited comment makes another
workflow. Comparing with the stored submission would need no new field, but the submission can be out of reach when the
record is not.

**DataFusion's names are trusted only for listed syntax.** There was a list of what its names leave out, and it applied
to aggregates and windows. Now there is a list of what they are known to show, and any other aggregate, window or
`unnest` gets a number in its name (`sql/src/query/calls.rs`). A selected group key that an `ORDER BY` could be mistaken
for is wrapped, so that DataFusion does not match it (since replaced: see [binding-names](binding-names.md)).

We considered these too, and built none of them:

- *Hashing the whole stage, as a derived `Hash` would.* It cannot forget anything. But a scan's other readers and the
  positions of its columns would change the key, so a second run with other rules would prepare everything again.
- *`Constant` in place of `ScalarValue` throughout the plan.* An `Expr` already has its type beside its literal, and
  constant rows are compared together with their schema, so those keys were exact.
- *Wrapping every cast and bracket, so that all of DataFusion's names are exact.* `SELECT (a + b) ... GROUP BY a + b`
  would then be refused.

**Wrong guesses.** We expected `coalesce` inside a scalar subquery and outside it to have one fingerprint. They did
not, because a join always lies between the two. Our first tests of the hidden error and of the split both passed on the
old binary: the planner had moved the filter below the division, and the two splits had gone to different workers.

## Every cache, and its key

"Exact" means that the key holds all that the value depends on. "Speed only" means that a wrong entry can change which
way is taken, and not the rows.

| cache | lives for | key | verdict |
| --- | --- | --- | --- |
| prepared tables (`runtime/src/memory/cache/key.rs`) | the process; the disk, for one build of the program | fingerprint, and the shard and shard count, or the worker group, and the epoch and table that built it. For a split: the same with the input's [lineage](caches-by-file.md) in place of its contents, and the split's own contents in the columns that the table depends on | **fixed**, in the fingerprint and in the split |
| columns of inputs (the same file) | the process; the disk, for one edition and revision of the readers ([why](stalled-reads.md#columns-outlive-an-upgrade)) | the input's lineage; the split's files with their contents, partitions, deleted rows and kept row groups; the column's position, name, type and [own bytes](pins-by-column.md); whether it was compared with its statistics | exact |
| fetched matches (`runtime/src/memory/cache/matches.rs`) | the process | the fingerprints of the table's rows, of its key and of each column; the digest of a batch's keys | exact |
| waves of a shuffle (`runtime/src/executor/waves.rs`) | the work before a run's loop | the run, all that its plan is made from, the shuffle, the splits of every wave, the shard and the wave | exact |
| numbers of groups, matches and routes of fixed keys (`operators/src/key_cache.rs`); fixed columns that were sent (`runtime/src/executor/fixed_columns.rs`) | an epoch | the operator or the edge, and a digest of the types and values of the columns; for a match, also the index itself | added later; see [fixed keys](fixed-keys.md) |
| a region's programs (`operators/src/fused/spec.rs`) | an epoch | the lane's operators, `$last`, the outcome of each step, and how each column is stored | Complete: every value of a column or of the state is a parameter or an input, read anew for each batch. |
| totals of an incremental aggregate (`operators/src/incremental/`) | an epoch | the operator and the lane; a digest of the source's columns that are read; and the tables themselves, which are compared by value | added later; see [changed rows](changed-rows.md) |
| bases of differences (`runtime/src/executor/differences.rs`) | an epoch | the sender's rank and a number that it uses once | likewise |
| results of a function (`columns/src/fast/distinct.rs`) | a thread | the call, and each argument's type and values | **fixed** |
| a run by its id (`frontend/src/submit.rs`) | the catalog | id, checked against the request's digest | **fixed** |
| rule cache between epochs (`runtime/src/memory/rules.rs`) | a run | the run, and the digest of its workflow, parameters and inputs | **fixed** |
| DataFusion's computed columns | a query | their names | **fixed**, but see below |
| graphs and plans (`submission/src/plans.rs`) | the process | digest of the serialized workflow, query, parameters and inputs; the whole `Sizing`; a revised plan is not kept. A graph's key leaves out the inputs' fingerprints, which are added when it is planned | exact |
| a workflow's input paths, and the result of its dry run, with plans or without (the same file) | the process | digest of its text and of the names of the models that are sent with it; the same key as its graph | exact |
| submissions (`submission/src/cache.rs`), checkpoint files | the process, the disk | digest of their bytes | exact |
| decoded footers (`connectors/src/format/parquet/footer.rs`) | the process | the path, the offset and all the bytes of the footer, which are read and checked each time; whether statistics are kept | exact |
| equal operators (`sql/src/algebra/emit.rs`, `optimizer/src/rewrite/merge.rs`, `cut/draft.rs`) | a plan | the whole operator with its inputs and types, by derived equality | exact |
| equal expressions (`columns/src/eval/dag.rs`, `optimizer/src/rewrite/hoist.rs`) | a plan | the whole expression with its type; floats compare by their bits | exact |
| join indexes (`operators/src/part.rs`) | the table's part | the key's expressions, none of which depends on the version, and the kernels | exact |
| packed rows of a lookup table (the same file) | the table's part, until the loop begins | the column that is their key | exact |
| group numbers of keys that a join has looked up (`operators/src/keys/looked_up.rs`) | a key table | the joined table's columns, which it holds, and the position of the row in them | exact |
| the rules that were true of the batch scored last (`columns/src/rules/scored.rs`) | a thread, until its next batch | the predicates, compared by equality; the version and `$last`; and the columns themselves, which weak references keep from reuse | exact |
| parsed predicates, and bound rule sets (`columns/src/rules/cache.rs`, `rules/iteration.rs`) | a run, a version | the text or the state table, and the names and types of the columns in scope | exact |
| prepared predicates (`rules/prepared.rs`) | a run | the scope; the text apart from its numbers, the type of each, and the digits of those that have not varied | exact |
| rows of an unchanged rule (`rules/predicate.rs`) | a run | the predicate, and its columns' serial numbers, which are never reused; a predicate cannot read `$iteration` | exact |
| answers of a text column (`column/answers.rs`) | the column | the whole condition; its 64-bit hash only makes the comparison quick | exact |
| rows in doubt, and the partial groups of settled rows (`operators/src/skipping/`) | the process | the stage's operators, compared by equality; the fingerprints of the prepared tables that it joins; the source's batches, by their addresses, which the entry keeps from reuse (`runtime/src/memory/cache/skippers.rs`); and the box: the keys and texts of each table that the stage joins, the form of each rule, and an interval for each number; each version checks that its state is in it | exact |
| dictionary translations (`operators/src/keys/text.rs`, `column/concat.rs`) | a key table | 128-bit digest of the texts and their lengths; look-ups are forgotten when keys are added | exact |
| composed selections (`column/selection.rs`), a column's tally, size, runs and order; the sizes of numbered groups | the object | the object itself, whose address a weak reference keeps from reuse | exact |
| a stream's next batch (`runtime/src/executor/ahead.rs`) | an epoch | version, stage and the whole split | exact |
| copies of another worker's rows (`runtime/src/executor/sharing/`) | the process | for each batch, a name that its owner has given that very object once: 96 bits of a digest of the epoch's fence, the owner, the stage and the position. The entry's key only finds them | exact |
| `--out` folders (`client/src/output/`) | the folder | the run's uid, which is the digest of its submission, with a random number in it | exact |
| the console's tables, the Python client's runs | a page, an object | the uid | exact |
| the columns and cuts of CSV files in a folder (`connectors/src/snapshot.rs`) | the process | the data root, the input's path and options, and each file with the digests of all its bytes, which are read anew | exact |
| manifests of Delta tables in buckets (`connectors/src/metadata_cache.rs`) | the process | the bucket and data root, the whole request for the replay, and the name, size and ETag of every file in a fresh listing of the log | exact: the sidecars and deletion vectors that those name are never written twice |
| footers to guess from (the same file) | the process | the object's name and size, and its ETag or its time in the log | speed only |
| S3 clients and read-ahead (`connectors/src/store/s3/`) | the process, an open object | the bucket; an offset in one pinned version | exact |
| requests for a begun split (`connectors/src/store/s3/answers.rs`) | a run on one worker | the bucket, the object's key, ETag and version, and the range | exact |
| a join's sorted rows, and the states over them (`operators/src/join/sorted.rs`, `totals.rs`) | the index | each bounded expression with its direction, and whether it is sorted by or is the reach; the aggregate's call. None depends on the version | [**fixed**](bugs/R3-J3-two-range-joins-shared-sorted-rows.md) |
| whether a lane sends more than its share of a ranking (`operators/src/partial_top_k/share.rs`) | a plan on one worker | none | speed only: a lane that leaves rows out marks where |
| group counts, trials and the Bloom filters of joins (`operators/src/aggregate/`, `join/bloom_filter.rs`), the order of a prepared shard | a plan, an index | the operator | speed only |
| row counts and skews (`optimizer/src/replan.rs`) | a run | the node, and 64 bits of the key | speed only |
| which runs prepare the same tables (`submission/src/demand.rs`) | the queue | digest of the fingerprints, with each input's affinity in place of its contents | speed only |
| `why` | | It keeps nothing, and reads the saved versions each time. | |
| where a page of the list ended (`cluster/src/lists.rs`) | the process | the page's start and length | It only says where a read is cut in two. |
| that a partition has kept an end (`connectors/src/source/kafka/ends.rs`) | one client, for 30 s | the partition, the end's offset and epoch, and the present epoch | A log loses nothing within one leader's epoch. The topic's id is compared first. |
| that a run's last Delta commit is no stray (`delivery/src/delta/strays.rs`) | the process | the table, the run's marks, the commit's number, and its file's size, time and tag while it is listed | What a commit follows is fixed once it has landed. One that lands again in another table is another file. |
| a run's mark at the brokers (`delivery/src/kafka/readings.rs`) | the process | the connection and the run's uid | It holds only what the brokers have said, and no commit rests on it. It serves older sessions, and the sink writer's rounds until the run's turn comes. |
| an Iceberg table's metadata, for delivery (`delivery/src/iceberg/table.rs`) | a session, 5 s | the catalog's and the table's name | It is read again before each commit, which fails if another has come first. |
| a Delta table's newest version, for delivery (`delivery/src/delta/log.rs`) | the process | the table's path; the size, time and ETag of its newest checkpoint and of each commit since | The log is listed again before each commit, which fails if another has come first. |

Fingerprints and digests had 128 bits of XXH3, which an attacker could forge. They are now [BLAKE3](digests.md). The
fingerprint of an input's files, on which all prepared tables rest, is in [inputs-by-content](inputs-by-content.md) and
[pins-by-column](pins-by-column.md).

## The test

`tests/test_pairs.py` writes a workflow from named random choices, and a twin in which one choice differs: a constant,
its type, a time zone, a column, an operator, a join's kind, an order, a position, a rule or an input. It takes a choice
that changes the oracle's answer. Both run on a fresh cluster, then one after the other on a cluster that has run all
the earlier pairs, then paused halfway and resumed, and last as two halves of one workflow. `tests/test_caches.py` has a
direct test for each defect of a fingerprint, a memo or a name.

| command | result |
| --- | --- |
| `pytest tests/test_pairs.py`, with `BATON` naming a build of 05b55ff | 3 of 50 pairs fail. Seed 18 shows the time zones, and seed 108 the two `unnest`s. |
| `pytest tests/test_caches.py`, with that build | All 11 tests fail. |
| both, with the fixes | All pass. |
| `pytest tests/test_pairs.py --seeds 3000:3900`, with the fixes | All 300 pairs pass. |

The random pairs found nothing that reading had not. The generator learned the two defects of names only after they were
known, so it guards against their return, and did not discover them. Its tables have 120 rows, which is too few for
any to be skipped.

**Cost.** We ran `baton run examples/calibrate.yaml --data synthetic:claims=10000000,seed=1 --out DIR --workers 2` three
times with each binary, in turns, on a host with a load of about 100. The processor time was 8.7, 7.9 and 7.4 s before the
fixes to the fingerprint and the memo, and 8.5, 8.1 and 9.5 s after, with the same digest. That is too noisy to show a
small cost. The fixes add no work for each row: the memo's key has one more type for each argument of a call in a batch.
