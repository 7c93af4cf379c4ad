# Floods, the audit log, and who may read a run

A review of 05b55ff found four gaps at the edge of a worker. Half-sent requests without a token took a worker from 75 MB
to 1 GB. A web page could write to the embedded catalog. The audit log had only changes, and only after they were made, so
a submission that killed a worker left no line. And every token could read every run.
[docs/security.md](../docs/security.md) describes what holds now. This entry has the choices.

## What a full port does

Timeouts alone do not bound memory, since a caller can open thousands of connections within any timeout. So there is a
cap, and the question is what happens at it.

| option | |
| --- | --- |
| Stop accepting, as a semaphore or tower's `ConcurrencyLimit` would | Not built. 512 silent sockets would lock out every analyst until they time out, and could then do so again. Workers share the port, so runs would stop too. |
| A cap for each address | Not built. Analysts behind one gateway share an address, and so does everything on a laptop. |
| Close the oldest connection of whoever has the most | Chosen. A flood displaces itself. Connections that have shown a token move to a pool of their own, and workers leave the pools. |

A new connection is safe for 100 ms, or for 3 s if no address has more than 16. Without that, a fleet that dials one
worker all at once would close its own handshakes. The price is that callers wait in the kernel's backlog during a fast
flood, and that a flood from 32 addresses or more can keep them waiting.

`bench/flood` gives these figures for a secured worker, and `BATON=PATH bench/flood` for the older binary. They are from
one run of each on a very busy host (load about 100 on 32 cores), so the times are rough. The time is that of the slowest
of about 700 to 1,100 requests for a status, each on a new connection. None failed.

| flood | size at 05b55ff | size now | slowest at 05b55ff | slowest now |
| --- | --- | --- | --- | --- |
| none | 75 MiB | 72 MiB | 52 ms | 18 ms |
| 1,500 unfinished heads of 30 kB | 353 MiB | 110 MiB | 45 ms | 13 ms |
| 1,500 unfinished heads of 400 kB | 960 MiB | 110 MiB | 30 ms | 15 ms |
| 2,500 to 4,000 silent connections a second, from another address | 120 MiB | 93 MiB | 31 ms | 482 ms |
| the same, from the analyst's address | 124 MiB | 93 MiB | 25 ms | 529 ms |

The last two rows are the price: the median stayed at 5 ms, but the slowest request got slower.

The head's timeout and size are hyper's own settings, and the timeout for an answer that nobody reads is
`tokio-io-timeout`. Bodies are read by our own few lines, because tower's limit is for each request, and 512 requests of
2 MiB are still a gigabyte. They are counted as they arrive, against one budget for the pool. Reserving by
`Content-Length` would have let a few bytes claim the whole budget.

One wrong guess: with a budget of 64 MiB, the embedded catalog grew by 166 MiB in the flood of `tests/test_servers.py`. I
blamed a buffer that doubled as it grew, but reading into blocks still gave 152 MiB. The budget is now 32 MiB, and a
worker writes at most 8 MiB of a submission at a time.

etcd takes a list of hosts and of origins, which stops a page from reading. It has no way to refuse a blind write from
another origin, so that remains a limitation of an etcd without TLS.

## Files

Setting a mode at each call that makes a file would have to be remembered at every new call, and does not reach etcd or
libraries. A node sets its umask once, at its start, and its children inherit it.

## An audit that no route can skip

The routes used to get the worker as the router's state. Now the router has no state. The middleware that checks the
token writes the audit line, and only then hands the route a handle on the worker that carries the caller's groups. A
route that is added anywhere else has no worker to ask. Within the worker, a request about one run gets its record from
one function, which checks the groups. The list, a run's role, a repeated submission and a status without a quorum find
their records in other ways, and check for themselves. Two tests go through every route of `docs/openapi.yaml`, which
another test holds to the router: one looks for its audit line, and one asks it about a restricted run.

The log must be bounded, and it must be complete. Each simple way gives up one of these:

| option | |
| --- | --- |
| A file of fixed size that rotates | Not built. A flood would push out the lines that matter. |
| Drop lines beyond some rate | Not built. An analyst could flood first, and then read unseen. |
| An allowance for each caller; count repeats; refuse a token that has used it up | Chosen. Whatever is served to a token has a line in the same 10 s with that name, address and path. |

So it is the rate that is bounded, and the lines go to the node's log, which operators already ship and rotate. They are
not synced. A line survives the death of the process, but perhaps not a power cut.

## Groups

Groups are in the signed token, so that a worker can judge a request without a catalog quorum, and taking a group away is
the revocation that there already was. Restrictions are options of the worker, like `--allow-data`, and
[each worker heeds those of all](bugs/R2-S8-a-worker-without-a-restriction-lets-outsiders-in.md).

The harder question is what a run's record should hold.

| option | |
| --- | --- |
| The groups that could read it at submission | Not built. Old runs would not follow when a folder is restricted later, or passes to another group. |
| Every real file that it has read | Not built. A stream would have to change its readers in mid-run, and the list has no bound. |
| The names of its inputs, judged at each request | Chosen. |

Names can lie, through symbolic links. Instead of following links into the record, `connectors` refuses to open a file
that is really in a restricted folder under a name that is not. It already judges each file after opening it, so this
holds for a link that changes and for a batch that comes later. The cost is that even a member of the group cannot reach
the folder through a link from outside.

Since then [the cluster keeps them](lasting-restrictions.md). Judging by the current options had a weakness: one worker that is started without them would show everything. So the
record also names the restrictions that applied at submission, and a worker that lacks one shows the run only to admins.

A hidden run is refused with 403, and not passed off as absent with 404. Ids are one namespace, so a submission would show
that the id is taken anyway, and clients take 404 as proof that their delete has worked.
