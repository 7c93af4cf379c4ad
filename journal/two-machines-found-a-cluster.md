# Two machines found a cluster

## The problem

[A backup from when a cluster had one machine was believed](bugs/N-catalog-a-backup-of-a-cluster-of-one-machine.md) while the machines that had joined it
were away. There was a proof that this cannot be fixed: the restored machine cannot tell that history from one in which no one ever joined, and in that one
it must answer. The premise was wrong. One machine can save no version, so it need not answer.

## The rule

> Every recovery hears two machines, and every change is on two.

A cluster can also come down to one machine by `baton forget`. A backup from then has the same flaw, and a second machine with an empty disk would
satisfy the rule while the one that really joined is away.

| option | verdict |
| --- | --- |
| Believe any two machines. | Loses orders in that history. |
| Refuse a `forget` that leaves one machine. | Sound. But the manual tells operators to forget a machine when it dies, before there is a new one. |
| Ask for the `forget` again in each such recovery. | The operator would repeat a true statement, which says nothing of the machine that is away. |
| **Found the cluster again:** if the witnesses remember fewer than two machines, `--bootstrap-expect` applies. | Chosen. It is the rule for empty disks, for the same reason: no one knows the names, so the operator gives the number. |

As at the first founding, a number that is too low defeats it.

## What it costs

- One machine used to accept runs, and hold them until a second came. It now refuses them. `baton up --workers 1` still returns, and the list of
  workers is still given, as that is how an operator sees who is missing. `baton run --workers 1` was refused already.
- The last machine of a fleet still gives its rows while the catalog keeps running. After a restart of the catalog it needs a second, which may be empty.

## What could not be deleted

The special cases that counted one machine as enough have gone. It was hoped that late records, recovered ids and check-ins would go too, as nearly all their
tests began on one machine. But a forgotten worker that returns needs the first two, and the manual promises that. Those tests now take the catalog and
both founders back, which is more than the guarantees cover, and so reach the same code.
