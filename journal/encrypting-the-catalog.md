# The catalog is encrypted whole

## The problem

No value of a row should be in the catalog's disks or snapshots. Baton guessed which submissions had one: models, partitions, and CSV headers that the workflow
did not name. Those became files on every machine, with an encrypted copy in the catalog and a task that made each from the other. The guess missed a link's target, the path in a
reason, and a first row that shared a word with the workflow. The files brought three bugs of their own.

## Options

| option | |
| --- | --- |
| Encrypt the fields that may hold values | Not built. It is the same guess, for each new field. |
| Encrypt records and submissions where they are written | Not built. Reports of deliveries and the restrictions have reasons and places too. |
| Wrap the worker's client of the catalog | Chosen. No caller knows of it. An open cluster, whose key was public, has no wrapper. |

A value gets 48 bytes: a mark, the key's id, a random salt from which its key is derived, and the tag. One without the mark is an earlier release's, and is passed on.
The few keys that a worker of another release must read to be turned away stay in the clear. Mirrors hold what workers see, so they are in the clear, like the rows beside them.

## A new authority

The secret is `tokens.pub`. After a break-in the operator makes a new authority, and now the whole catalog would be unreadable, and not only a spare copy.

| option | |
| --- | --- |
| `baton certs` carries the old key over | Not built. A new authority in a new folder, which is the natural way, would lose every run. |
| Write every value again | Not built. It needs the old key just the same, and changes every revision. |
| Workers keep each key that they have had, and put the former ones into the catalog under the present one | Chosen. New writes use the new key, and a worker with an empty disk learns the others. |

The price: if the authority and all workers' disks are lost at once, the catalog alone is of no use. That is what encrypting it means. The error says where to put a copy of the key.

## Speed

It was not measured, as the only host at hand was overloaded. Each value that a secured worker writes or reads costs one derivation of a key and one pass of the cipher.
`bench/tls` compares a secured cluster with an open one, and would show it.
