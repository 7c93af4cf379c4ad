# Versions for stored types

## The problem

The disk format went from 3 to 8 in two days, and each step refused every earlier folder, while operations.md said "Runs go
on". The cause was postcard, which goes by position: any new field made old bytes unreadable. Manifests, parameters and input
options were all about to add fields.

| what is stored | in format 8 | now |
| --- | --- | --- |
| submissions; a checkpoint's head, segments, pending states and carried rows; a failure's message | postcard, named by its digest | `Stored` |
| a witness's records and state; revocations | postcard, sealed with a digest | `Stored` |
| an ended run's figures; a sink writer's report | postcard, in the catalog | `Stored` |
| the catalog's other entries, tokens, `cluster.json`, an output folder's notes | JSON | the same |
| lists of pieces, etcd's stamp, the frames of the embedded table and of etcd's entries | digests, numbers and checksums | the same; they have no fields to add |
| the planner's hints in a record; the cache on disk | postcard, dropped if unreadable or of another build | the same |

## Options

| option | verdict |
| --- | --- |
| Convert each folder at its first start | Most values are named by their digest, and the name is in records on other machines and in a run's `uid`. It also needs its own recovery from a crash. |
| A version number and postcard, with a copy of each type for each version | One new field in `File` would copy four types, for good. |
| JSON | No bytes, and no pairs as keys. |
| Protobuf | A second set of types, and conversions for every field. |
| **MessagePack with field names, behind a version byte** | The serde types stay, and `#[serde(default)]` adds a field, as it already did for the JSON entries. |

Format 8 is 160 frozen lines. They convert nothing by hand: old bytes are decoded by position, written out with names, and read as
version 1. So they never change when a type does. The new form begins with `80 00`, a varint that postcard never writes, so the
two cannot be mistaken. Before anything changed, tens of thousands of generated values of six types were read both ways, and
were equal. The same generator now fails when a field of those lacks its default. Submissions are guarded by `tests/formats/`.

## Costs and wrong guesses

- Names add about 100 bytes for each pinned file. I expected the catalog to grow. It shrank: 8,000 files with long names took
  2.42 MB and now take 2.02, because the pieces now pass the threshold for compression. Two tests that relied on the size failed.
  The spare copies on workers are not compressed, and have grown.
- A run's figures would have been about three times as large, by count of their names, so they go without. Compression was no
  way out: their size would depend on measured times, and the simulator could not replay a seed.
- A witness checked its disk by encoding its state again and comparing the bytes. After an upgrade every disk would have looked spoilt.
- Three tests searched the catalog's file for private values, spelt as varints. One of them would have passed whatever was stored.
- The wire form of rows, and Arrow's row format inside `digest_rows`, are stored too, and have no version of their own. Only the
  frozen folders guard them.
