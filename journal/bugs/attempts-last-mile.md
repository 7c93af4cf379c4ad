# What an independent check tried against the last mile

It read what had changed since ae3bbdf in the delivery to PostgreSQL, the client, the frontend and the Python client, and the API's handling
of answers. Then it ran 65 new cases. They found four bugs, which have been fixed.

| what was assumed | cases | outcome |
| --- | --- | --- |
| a commit that can be seen is durable | 2 | [Not with `synchronous_commit = off`, nor in an unlogged table](N-delivery-a-crash-took-back-delivered-rows.md). |
| a worker that passes the trial does better than the sink writer | 2 | [Not if each writer fills its own link](N-delivery-the-lease-went-round-for-ever.md). |
| a column made by hand keeps a value, or delivery waits | 34 | It held. A `json` or `jsonb` column gets the JSON that the text spells, as is meant: `jsonb` keeps the last of two equal keys, and an empty list's text is `{}`. |
| one machine's clock gives only one sign against a token | 2 | [It can give two](N-client-one-clock-ends-a-follower-that-reaches-no-other.md). |
| pandas and Polars keep a value, or refuse it | 24 | [Six values were changed](N-client-polars-and-pandas-changed-extreme-times.md), all of them extreme times. A float's NULL is NaN in pandas, as is its custom. |
| a server that answers is the database | 1 | Not one that is read-only. That was fixed with [`delete` after a failover](N-delivery-a-delete-just-after-a-failover.md). |

Only read, with nothing found: a kill between any two steps of writing or replacing an output folder; a reader's position across outages; the
fence between two sink writers; `why`.

Not tried: the console under a wrong clock, as it is served by one worker and has no other to ask; and a disk's listing that hangs for
[30 s](attempts-stalled-disks.md), which is on no path of rows to a client.
