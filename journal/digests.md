# Digests

Baton finds earlier work by a digest, and compares nothing else. Runs of different analysts share that work, so a digest
that can be forged lets one of them change the answers of another ([S1](bugs/S1-digests-could-be-forged.md)).

## The digest

`crates/digest` has the one type, `Digest`: the first 128 bits of BLAKE3, from the `blake3` crate, which DataFusion
already brought in. A sequence goes in with the length of each part, and under a key of its own, so it never has the
digest of other parts or of plain bytes. `Digest::of_value` treats each write of a value's `Hash` as such a part.

It names workflows, definitions and plans; prepared tables, cached columns and their splits; fetched matches; fixed
columns, dictionaries and all that is remembered under them, such as join indexes, numbered groups and their results;
saved files and sealed records; and each block of an input, which had only 64 bits before. Settled rows are found under
their table's fingerprint, and their recipe and rows are then compared. Two places added digests up to combine them.
Sums can be forged whatever the hash is, so they now hash the digests.

**Why 128 bits.** An attack on another's run must match a digest that is given, which takes about 2^128 tries. Two
things of one's own with one digest take about 2^64, and the victim would have to use one of them. 256 bits would double
every file name, key and list of blocks, and those lists are in the catalog.

**Blocks.** A list has at most 2^18 digests of 16 bytes, where it had 2^19 of 8. So it still has 4 MiB at most up to an
input of 1 TiB, and blocks begin to grow at 16 GiB and not at 32.

## Where a weak hash remains

`tests/test_digests.py` fails if any other file uses one.

| where, below `crates/` | hash | why a collision does no harm |
| --- | --- | --- |
| `net`: frames and the hello; `columns/wire` | XXH3 | They are checksums against accidents. Only the fleet writes these bytes, and TLS keeps others out. |
| `catalog`: entries in etcd, and etcd's own files | CRC-32C, FNV | Likewise. etcd has chosen those of its files. |
| `client`: the notes in an output folder | CRC-32C | It finds damage. Whoever can forge a note could compute any digest of it too. |
| `columns/hash.rs`, `row_hash.rs`, `operators/keys/bytes.rs` | XXH3, and mixing of integers | They choose a slot or a shard, and keys are then compared. |
| `columns/eval/dag.rs` | SipHash with a fixed key | The expression is compared too. |
| `connectors/split.rs` | SipHash with a fixed key | It chooses where files are cut into splits. A split is then named by its own files, with BLAKE3. |
| `inputs/digests.rs` | XXH3 | It chooses which worker reads a file. |
| `optimizer`: names of nodes and keys, random layouts and switches | XXH3 | They choose among the plans of one run, which all give the same answer. |
| `scalars/hash.rs` | XXH3, and mixing of integers | It is the value of SQL's `hash`. Nothing is saved or found by it. |
| the sum of a sink's row hashes, in a run's history | `row_hash.rs` | Nothing is found by it. It checks that a replay gave the same rows, from inputs that are pinned by BLAKE3. |

Some tags are a few bits of a digest: a writer's in a file's group, a run's in a crash report, and an analyst's in the
queue of threads. They say where to look first, whom to suspect and whose turn it is.

An object in S3 is still known by its path, ETag and version, which the store chooses.
