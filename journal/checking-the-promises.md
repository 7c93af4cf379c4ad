# Checking the promises

[docs/promises.md](../docs/promises.md) lists what Baton promises. An independent check records what clients send and get
back while nodes fail under load, and judges that record against the list. Every node is a process, the catalog is three
members of etcd, and each machine is a network namespace of one host. The answers come from runs without faults, which
are first compared with DuckDB.
