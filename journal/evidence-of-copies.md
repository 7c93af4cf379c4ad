# A copy counts only on evidence

An independent check found five ways in which Baton counted a copy that did not exist (L1 to L5), and two in which it took
one node for another (L14, C1). Each time something was remembered or assumed where it could have been asked. This page has
the design that replaced those assumptions.

## Who answers

A peer used to be its address. It is now `NAME@ADDRESS` together with its cluster (`net/identity.rs`). Each hello and each
datagram of the failure detector says whom it is from, whom it is for, and the sender's cluster. The receiver refuses what
is not meant for it before it acts on anything, and the caller takes that as proof that the worker it meant is gone. Doing
this below the calls covers every message at once, where a check in each reply would have been forgotten in the next one.

A cluster needs no configured name. A worker knows it by a few random numbers, and two workers talk if they share one
(`cluster/identity.rs`). The origins of the cluster are on each disk, and serve while the catalog is away. The catalog's
incarnation serves a worker with an empty disk, which must take part in a recovery before there is an origin to learn.
A worker that calls the witnesses also goes by the origins of those that it has heard, as a witness that cannot reach the catalog has no other number.
It does not go by the catalog's before that has recovered, as the catalog may be a copy.

## What a disk vouches for

A file gets its name only after its bytes are fsynced (`Disk::write_durably`). Removing a file after a failed fsync would
have been simpler, but a process can die between the two, and its successor would read the bytes from the page cache. If
the fsync of a folder fails, the name is taken back, and so are all others that were under way, because the kernel reports
the error only once (`host/naming.rs`). Witnesses write their records in the same way.

A local store has a **stamp**, a number that it draws at its start and changes whenever its disk gives an error or loses
a file. It vouches only for files that it has read and fsynced under its present stamp (`store/inventory.rs`). So after one
error a dead disk vouches for nothing, and a sound one earns its files back by reading them. A full disk is not in doubt.
A disk that has [stalled](stalled-disks.md) vouches for nothing until it answers.

## At a commit

Before each commit the coordinator has answers from two machines for every file that the checkpoint needs: the head, the
segments, the carried rows and the files of large sinks (`store/evidence.rs`). Asking about every file each time would
make commits slower as a run grows. But an answer stands while its holder's stamp does, so a holder is asked only for its
stamp and about new files. A file with one holder is copied first. If no copy is in reach, the saved versions are
[computed again](replicas-out-of-reach.md). Answers that have grown old while the catalog was away are asked for again
(`coordinator/durability.rs`).

## Repair

Repair counts the machine that an answer names, and not the one in the list. It waits 2 s for a member, and then asks that
member nothing more until the answer has come (`store/repair.rs`). It works on eight runs at a time. A worker that drains
has the others read their copies before it removes its own.

## What this assumes

- A disk can still fail just after it has answered, and damage is unknown until the file is next read.
- A disk is emptied before it moves to another cluster. Otherwise its worker brings the old cluster's origins along.
- A client has no name for its cluster, so it believes the first worker that carries out one of its requests. After that it
  [keeps to that worker's cluster](bugs/N-client-believes-another-cluster.md).
- If a process dies between a folder's failed fsync and taking the name back, [its successor does that](bugs/N-host-a-death-hides-a-folders-error.md).
  This needs the kernel's boot id.
