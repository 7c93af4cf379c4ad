# Copies of a cluster

## The problem

A restore drill deleted 7 of 8 live runs. The folders of the catalog and of two of three workers were copied and started beside the
original, the third worker was forgotten there, and the runs were deleted there. The copies knew the third worker's address, and it took
them for its own cluster. It witnessed their tombstones, which were of a later term, and wrote them to the live catalog.

Looking for the kind, and not the example, showed four paths from a copy to its original. Only the first had been seen.

| path | what closes it |
| --- | --- |
| Workers knew each other by numbers on their disks. | A tag that is never stored. |
| etcd's data names its peers. A copied member dials the original's, with the ids of their cluster and of one of them. | etcd never runs on such data. |
| `up` gave a copied folder the original's ports. Workers that outlive one catalog then report to the other. | A copy gets new ports. |
| A copied `cluster.json` names the original's workers, so `delete --cluster COPY` went to them. | Clients refuse it until the copy has been started. |

## The tag

> A worker reports only to the catalog that it was given. That draws a random number whenever it starts from its disks, and workers talk only
> to those that have had the same from theirs.

The number existed already, as the catalog's incarnation. Two catalogs never share it, whatever was copied, and nothing that a worker
hears from another can change its own.

| option | verdict |
| --- | --- |
| Also go by the origins on the disk, as before. | Is the bug. |
| Store the last tag, so that a worker can restart while the catalog is away. | A hot copy has the live tag. |
| Keep all tags that the process has had. | No worker is ever out of touch after a restart of the catalog. But if the catalog's address comes to mean a copy for some workers, they join the two clusters together. |
| One tag, in each call. | No socket is dialled again. But links and datagrams would go unchecked, or need a second check. |
| **One tag, in each hello and datagram. A socket serves only under the tag with which it was welcomed.** | Chosen: one check, below everything. |

The objection on record was that the workers of one cluster differ after each restart of the catalog. Two things make that harmless. A
worker that is shown another tag first asks its own catalog, for up to 1 s, and so does one that is refused. And connections already outlive
their sockets, so a link goes on from its last byte once both ends have the new tag.

**What it costs.** A worker that cannot reach the catalog cannot be told from the original of a copy. So no one may write its records for it, and
that relay is deleted. A recovery waits for it as for a dead machine, and says which of the two it is. Workers that start while the catalog has no
quorum no longer compare revoked tokens among themselves. After each restart of the catalog every socket between workers is dialled again, which was
not measured on a large fleet.

**A wrong guess.** A refusal after 1 s was thought to come safely before the failure detector's 1.5 s. But the detector added up the waits of
connections that followed each other, and called the peer silent. A drain then believed that peer's old entry. A refusal now starts the count again.
That still left only 0.5 s, in every call. With nodes stopped at random for up to 0.6 s, a drain again counted on such a peer. Now only the first second after a new tag is shown is
spent waiting, and later callers wait 0.1 s. The story `old_tag` failed in 3 of 8 seeds before, and in none of 40 after.

## etcd's data

| option | verdict |
| --- | --- |
| Refuse to start. | The smallest, but no drill with etcd would be possible on one network. |
| Take the disk for empty, and recover from the workers. | Loses what only the catalog has, such as the records of workers that were not copied. |
| `--force-new-cluster`. | Keeps the ids, and by our reading replays the old peers from the log before it removes them. Not tried. |
| **Put the keys into a new cluster.** | Chosen. The check of the disk read them all already. |

Writes that were in the log and not yet in the database are left behind, and the workers bring them back like any that a catalog has lost.
The keys pass through memory.

## What the tag does not cover

It changes with every restart, so it says nothing to a database, a follower or a folder that is moved back. For those a copy finds out what it is by
its catalog's addresses: [K11](bugs/R2-K11-a-copy-changed-its-original.md) and [K12](bugs/R2-K12-a-follower-of-a-copy-read-the-original.md).
