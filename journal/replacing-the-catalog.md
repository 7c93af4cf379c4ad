# A plan for putting the catalog on its one rule

[The rule](the-catalogs-rule.md) is written and checked. None of what follows is built. Sizes of new files are estimates.

## What goes

| files | lines |
| --- | --- |
| `cluster/`: `attest`, `catch_up`, `check_in`, `departures`, `enrolled`, `enrolment`, `evidence`, `kept`, `late_records`, `old_files`, `read_back`, `recovery`, `retirement`, `shared_reads`, `spares`, `standings`, `watermarks`, `witness`, `witness_state`; `protocol/`: `late_records`, `quorum`, `recovery`, `standing`, `watermark` | 3,570 |
| the witnesses' parts of `registry`, `revocations`, `message`, `handovers` and `submissions`; the record's `term`, `sequence`, `ordered_in`, `acknowledged`, `skipped_epochs`, `displaced_epoch` and `predecessors` | about 450 |
| `catalog/etcd/`: `gateway`, `answers`, `patience`, `breaker` | 380 |
| `catalog/launcher/disk/`, `crashes`, `scrub`, and the steps `Rebuild`, `Yield` and `Import`, last of all | about 850 |

The launcher reads etcd's files only to save the last disk. With mirrors, members that find no quorum can set their data aside and
found an empty etcd. But the tests that lose every worker's disk rely on the catalog's, so keep whatever those still need.
`etcd/incarnation.rs` and `launcher/stamping.rs` stay: an unnoticed rollback fails a third of the model's histories. `etcd/confirm.rs` stays
for whoever cuts a batch, as a member that has skipped a write would otherwise spread that to the mirrors.

## What comes

| file | job | lines |
| --- | --- | --- |
| `catalog/lib.rs` | `transact` (several conditions and writes), a paged `list`, and `watch(prefix, from)`, also embedded and simulated | 250 |
| `catalog/etcd/client.rs` | `etcd-client`: one connection to each member, backing off with jitter | 250 |
| `cluster/mirrors/copy.rs` | A copy on the host's `Disk`: a snapshot and sealed batches, each with its `Report`. The types of `baton-mirror` become `Stored`. | 250 |
| `cluster/mirrors/follow.rs` | Watches `Control`, feeds `Mirror`, syncs, publishes. It alone gives the tag. | 150 |
| `cluster/mirrors/confirm.rs` | Cuts and confirms, for whoever waits. It asks `f + 3` mirrors that have the last batch, and more when one is slow. | 200 |
| `cluster/mirrors/open.rs` | Closes on a new `Era`, opens, founds, and words each `Obstacle` for `status`. It loads under a new prefix, which the opening swap names. | 250 |
| `cluster/mirrors/roster.rs` | Silence of 30 s, drains, `forget`, and the operator's `f` | 120 |
| `cluster/confirmed.rs` | A `Catalog` whose calls return once a confirmed batch covers them. Everything above uses only this. | 150 |
| `cluster/migration.rs` | See below. | 200 |

Leases, roll calls and reports go under a prefix that is not mirrored. Every mirrored write also logs its key under the next batch's
number, in the same transaction, so that no batch depends on etcd's 10 s of history. Workers that are not asked for copies watch
only the term, or 1,000 of them would wake for every batch.

## The migration from formats 8 and 9

It takes one stop of the fleet, and applies while no report has a note and some disk has a witness's state.

1. Each worker publishes its witnessed records, members and revocations beside its report. It changes nothing on its disk.
2. The opener waits for every witness that the catalog or a report names, or for `forget`. That is today's wait, for the last time.
3. Under a new prefix it writes the old entries, and for each id the record with the highest `age()`. Revocations take their maximum,
   and lost submissions come from their spare copies. `late_records` can go only once a history shows that hearing everyone makes it needless.
4. One swap founds the cluster on that prefix. A kill before it leaves only a prefix to remove.
5. A worker removes `records/` once it has a note. The old keys go after the first confirmed batch.

Freeze folders of format 9 first, one of them in the middle of a recovery.

## Three parts that can be built at once

| | first | then |
| --- | --- | --- |
| the client | The new trait, embedded and simulated, which the others wait for | `etcd-client`; watches in place of polls; the launcher; the start of 1,000 workers |
| the mirrors | `mirrors/`, tested in the simulator beside the witnesses | One commit that switches over and deletes; the simulator's stories, of which 27 files name witnesses |
| the users | Fixtures, `migration.rs`, and `registry` on `confirmed.rs`, with live and ended runs apart | Twins of the tests in which two machines carry on; paged lists; `backup` and `restore`, which are a copy and a founding |

## `etcd-client` 0.21

Tried against etcd 3.4.23 and 3.6.17, without TLS: 500 transactions at once and a watch share one socket, and every header has the Raft term
that the stamp needs. `--host-whitelist` does not stop it. A list of 5 MB fails until its limit of 4 MiB is raised, or the list is paged.

- It runs `protoc` while it builds, and `protox`, in Rust, works in its place. Cargo cannot build one dependency's tool for another. So set
  `PROTOC` in `.cargo/config.toml` to a script that hands over the compiled description (44 KB), or the README needs a third tool.
- It changes the features of `tower` and `hyper-util`, so DataFusion is built again. Add it before anything else.
- On one connection a dead link holds up every call, so it needs HTTP/2 pings.

It was not put under today's client, because most of what would have been ported goes, and nothing would use the watches yet.
