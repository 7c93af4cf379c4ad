# A run over partitions is lost with all workers' disks

**State:** fixed. It was a cost of [the fix for S11](R2-S11-values-of-rows-reach-the-catalog.md), and takes more faults than the fault model allows.

**Found by** the review of that fix.

**How it showed.** All workers came back with empty disks, while the catalog and the inputs were whole. A finished run over `year=2026/` was still listed,
but could not be read, and `backup` failed. a42355aa computes it again.

**Cause.** A submission that may have a value of a row was kept out of the catalog, so its only copies were on the workers' disks (`cluster/src/submissions.rs`).

**Fix.** The catalog also has such a submission, encrypted with ChaCha20-Poly1305 (`security/src/cipher.rs`). The key comes from `tokens.pub`, the only
thing that every machine of an existing fleet has, and that neither the catalog's data nor a client does. The file stays, for earlier releases and for a fleet with a new authority.

**Test.** `tests/faults/test_submissions_with_values.py::test_a_run_is_computed_again_after_the_loss_of_all_workers_disks`, and the last in `tests/test_catalog_values.py`.

**Cost.** Whoever has both a copy of the catalog and a machine's `tokens.pub` can decrypt the values. An open cluster has no secret, so there they are only out of
plain sight; whoever may read its catalog may read its rows too. The loss of a run is worse than that. A submission of over 64 KiB is only a file, as in a42355aa.

**Not taken.** A new secret in each machine's folder, which would make every fleet issue its credentials anew. To find the values again in the inputs, which may have grown since.
