# Turning earlier releases away

**Problem.** Release 0.2.0 names the fields of its messages, so it cannot talk to b5b3acb8 or any release before. That also ends two holes that no change
could reach: an earlier worker heeded only its own restrictions, and took tokens that a loss of disks had ended. But to refuse a connection is not enough.
Workers also act through the catalog: they list themselves, stage writes, read revocations, and close and open it. And the level used to rise only once
every member had answered, so one dead machine would have kept the cluster at the old level for good.

**Options.**

| option | why not |
| --- | --- |
| Only raise the level | b5b3acb8 looks at it when it lists itself, so one that was frozen through the stop would go on serving. a42355aa lists itself first, and counted as a member whenever it was restarted. |
| Move the whole catalog under a new prefix | An earlier worker would see an empty catalog, and could found a second cluster from its disk. |
| Mark our entries in the list of members | An earlier worker with a dead member's name overwrites that member's entry. |
| Let the first new worker take over at once | An operator who tries a rolling upgrade would stop the whole cluster with the first machine. |
| Refuse while any listed address answers as an earlier release | A copy of a cluster's folders, made to rehearse the upgrade, lists the original's addresses. |

**Choice** (`cluster/one_stop.rs`). Each part uses a check that the earlier binaries already make.

1. A new worker exits if a listed worker rejects its hello, and an earlier release has touched this very catalog since that started. It gives its folder's stamp back, so the old binary runs there again.
2. Otherwise it closes the catalog, as after a restart. The state that it writes has version 2, which earlier releases refuse to read. They then pass no gate, so they read no record or revocation and stage nothing.
3. The catalog opens by the usual rule, which needs no dead machine, and the opening sets the level.
4. Members are listed under `workers/`. The old entries are removed, which makes a worker that is still running list itself again, see the level, and exit.

**What it cannot do.** The earlier binary's own words are fixed: it exits with "upgrade this machine", and only the new one names the stop. a42355aa
does not exit, as it never gets to read the level. It answers 503, and is no member.

**A wrong guess.** To raise the protocol's version by one would have done nothing, as b5b3acb8 takes 13 for a neighbour of its 12. It is 14.
