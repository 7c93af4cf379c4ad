# What a cold run costs before its loop

The section on pinning is superseded by [pins-by-column](pins-by-column.md): any column can now be left out, and workflows still share the cached ones.

A cold run finds nothing in memory. Before its first iteration it pins its inputs, which means that it takes digests of
their contents. Then it reads and decodes them, joins them, and keeps the result as a prepared table. Once the loop had
become cheap, this was most of calibrate's cost. This entry says where the time went and what was done about it.

All figures are from a 32-core virtual machine that was busy with other work, at a load of 5 to 90. So they are processor
times and shares of profiles, and single runs unless they say otherwise. The workload is calibrate with `iterations: 1`,
called `c1.yaml` here, on the files of `baton gen D --claims 40000000`:

    perf record taskset -c 0-15 baton run c1.yaml --data D --out O --workers 4

| seconds of processor time | at 700f9a2 | now | what changed |
| --- | --- | --- | --- |
| the kernel clears fresh memory | 0.9 to 7 | 2 to 5 | fewer bytes are touched |
| Snappy | 1.1 | 1.1 | nothing; see the failures below |
| gathering the columns of `policies` | 1.1 | 0.6 | one word a row |
| reading and hashing for the pins | 0.55 | 0.28 | the notes are left out |
| zeroing buffers, and expanding dictionaries | 0.8 | 0.25 | a decoder of our own |
| all user time | 5.0 to 6.1 | 3.4 | |

Against 05b55ff, in three turns at a load of about 150, `c1.yaml` took 7.6 s of processor time (7.1 to 7.9) where that commit
took 10.5 s (9.3 to 10.8). Such a load inflates both, and no elapsed time was measured on a quiet host.

    taskset -c 0-15 bench/against OLD D c1.yaml

## The first touch of memory

The first line varies so much because this machine gets its memory from its host lazily, and gives back what has been free
for two seconds. A run straight after another had 1.5 s of system time, and the same run after a pause of 4 s had 4.9 to 5.9.

We expected more huge pages to help, but the allocator already uses them. Without them (`MIMALLOC_ALLOW_THP=0`) the system
time was a steady 2.1 s and the user time 0.7 s higher. That is worse than a warm run with huge pages and better than a cold
one, probably because small pages came from fragments that other processes had just freed. A fresh machine has no such
fragments, so huge pages stay on. What remains is to touch fewer bytes.

A worker grew by 50 bytes for each further claim, where its tables account for 37. Much of the rest was rounding. mimalloc
gives a large block whole slices of 64 KiB, and adds room for a header first. A column of 32,768 four-byte integers is
exactly 128 KiB, and so took 192. With huge pages the unused slice is resident too. **A batch now has 31,744 rows**, and the
allocator's large size classes end one page short of a slice. Readers give batches of that size, so they are no longer joined
in pairs. Together with the pins below, that took the largest worker from 620 MiB to 553.

## Pinning only what can be read

A submission promises that the run reads the bytes that its inputs had at that moment
([inputs-by-content](inputs-by-content.md)). On 10 million claims that cost 50 ms and 0.25 s of processor time, which was
nearly all of the slowdown since 05b55ff. Over half of the bytes are notes, which few workflows read.

| option | verdict |
| --- | --- |
| Digest each byte when it is first decoded, so that it is read once | It cannot tell a true copy on another machine from a file that changed after the submission. The promise would rest on times again. Not built. |
| Digest exactly the columns that the workflow reads | Each workflow would then have other pins of the same file, and could not use another's cached columns. Not built. |
| Leave out only the bulky text columns that the workflow cannot read | **Chosen.** Most workflows then agree on one pin. Needed bytes are still read twice. |

A column is bulky if it takes a quarter of the input's first file, and only inputs of over 64 MiB are treated so. The dry run
decides which columns can be read, and it needs the inputs' schemas first. So the first pin goes by whether the workflow's text
mentions the column. If the dry run then finds that a `*` reaches it, the input is pinned again in full. A stream's later
batches leave out every text column that cannot be read. No contents match a block that was left out, so a mistake here gives an
error and never unchecked bytes.

That rests on a claim: no plan reads a column that the workflow as written does not need. We asserted it in every plan of
the random tests, and **it was false**. Top-k pushdown checked all sums of an aggregate for overflow, also those that nothing
used. The rule is mended, and the random queue workflows, which had found it, then passed with the assertion.

Pinning also waited 20 ms, so that a file's change time would be sure to move with the next write. For a file on a local disk
the kernel that stamps it is the one whose clock we read, so an old stamp needs no wait. Other file systems still get it.

## Decoding

`connectors/src/format/parquet/flat/` decodes flat columns of integers and long texts in the plain and dictionary encodings.
Integers go straight into the narrowest width, and no buffer is zeroed. The library still parses the headers. At anything
unexpected the decoder gives up, and the library reads the rest, so errors are the library's. The first version accepted a
page whose header lied about its size, and a hostile test caught that.

**A Snappy decoder without branches gained nothing.** Plain 64-bit integers compress to two tiny elements a value, so we
suspected mispredicted branches. A decoder that treats literals and copies alike took 7.5 to 7.9 ns a value, against 6.9 to 8.2
for the `snap` crate, at best of 15 in a small program of its own. Each element's position depends on the tag before it, and
that chain is probably the limit. It was never committed.

## Looking up policies

Each of four columns was gathered by itself from 4 million policies, and each gather missed the caches. Before the loop, a table
of numbers with a dense unique key is now packed into one 64-bit word for each key (`operators/src/join/packed.rs`). That is
one miss a row. The words are written straight from the table's batches, and take 31 MiB where the index's copy took 46.

## Synthetic claims

The generator's loops are now compiled for the processor's vector instructions, with the same values. `c1.yaml` on
`synthetic:claims=20000000` went from 3.0 s of user time to 1.5 s, with AVX-512. A processor with only AVX2 was not measured.

## Bytes for each claim

The aim was a peak of 45 bytes a claim for calibrate on 100 million claims, where 05b55ff took 63 to 65. **It is missed.** These
are single runs on `synthetic:claims=100000000,seed=11` with 4 workers, and all gave one digest.

| how it ran | bytes a claim |
| --- | --- |
| `baton run`, which caches no columns: the workers' own memory | 44.3 |
| the same, with the program's pages, which the kernel counts to each worker | 47.2 |
| on a cluster from `baton up`, with the program's pages, and before packed rows were freed ahead of the loop | 54.8 |

The prepared claims take 26.7 bytes. Each worker's copy of `policies` adds 4.8 in all, and is kept for later epochs and runs. On
a cluster the cached columns that the prepared table does not share add about 6. Memory grows by about 8 more during the loop. Fetching
policies by key in place of the copies had the same peak, and took over twice the user time before the loop.

With a budget of 310 MiB a worker, which is under a quarter of that cluster's peak, the digest was the same and the peak was 234 MiB.
It took 245 s of processor time in place of 43.

## What is left

- A window that breaks ties by all remaining columns still decodes them all, so that damage in them fails every plan alike. A
  `row_number()` straight over the claims takes 2.2 times the processor time that it took at 05b55ff. Most of that is Snappy.
- On a running cluster the dry run still follows the pinning. [`baton run` overlaps them](the-cost-of-a-start.md#a-second-round-the-dry-run-while-the-cluster-starts).

## Snappy, a second time

On DuckDB's files Snappy is a third of a cold iteration of `calibrate`, as each plain 64-bit value is a literal and a copy. We tried two decoders against the `snap` crate, on single pages,
at best of 40 turns on a crowded Xeon. Neither was kept.

| decoder | three columns of integers | long texts |
| --- | --- | --- |
| A short literal and the copy after it in one step, without a branch | 0.82 to 0.85 of the time | 1.23 |
| The same, and a value of up to 8 bytes is put together in a register | 0.67 to 0.90 | 1.31 |

That would be 5% of the iteration, for 100 lines of unsafe code. On that host the iteration took 1.9 times what Polars takes to decode, for 20 million claims on 4 cores, while pages were still
decompressed twice. [The figure on a quiet one](measurements.md#lakes-forks-and-sweeps) is better, and we did not tell the two causes apart.
