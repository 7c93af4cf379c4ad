# S6: through `baton up`, other users of the host read its owner's files (K19)

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** A user who could not open a private CSV file submitted a workflow to a worker's port on loopback, and got its rows.

**Cause.** Without TLS a worker has no guard, and loopback was taken to be private.

**Fix.** A node with neither `--tls` nor `--insecure` asks the kernel whose the other end of each connection is, and serves only its own user and root.
It also asks whose a port is that it has dialled, as anyone can take that of a dead node. A probe's datagram needs the tag, which only the catalog gives.
etcd cannot ask, so under `baton up` it listens on a private Unix socket behind the launcher's relay, and its members show each other a certificate from
the cluster's folder. The temporary folder of `baton run`, which holds the workflow, is private too. A client that reads `cluster.json` asks who listens, as that of `baton run` does.
In a user namespace the kernel calls every unmapped user 65534. A node that runs as that user there admits a socket only if it can see a process that holds it.

**Test.** `tests/test_other_users.py`, which needs root to act as another user.

**Cost.** One question to the kernel for each connection, and the relay's hop under `baton up --etcd`. A request is dropped if its sender has closed the
socket before the node accepts it, as the kernel then names no user. The owner of a node that runs as 65534 in a namespace must be in that namespace too.

**Left.** An etcd member that is started by hand without `--tls` has its own ports open to the host. A client that is given only addresses
cannot know whose cluster it means, and does not ask who listens. Each has a strict xfail in the same file.

**Attempts that failed.** None was built. A secret in the cluster's folder would have to be given to browsers and to `curl`.

**Later.** What was left is closed: an etcd member needs `--tls` or `--insecure`, and a client always asks who listens, unless it is given `--insecure`.
