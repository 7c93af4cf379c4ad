# L12: Two blank workers on an emptied catalog founded a second cluster

**State:** fixed. **Against:** P49, P50.

**How it showed.** After a power cut the catalog and two of five workers had empty disks, and were the first to start. They
accepted a second run under an old run's id, and that run vanished when the other three started.

**Cause.** Without `--bootstrap-expect`, two workers were enough to found a cluster. The simulator's story and the test on real
processes gave the option whenever more than one worker was blank, so neither met the default (the part of T2 that hid L12).

**Fix.** The option has no default. Workers that were given no number join a cluster that exists, and found none. They say why
they wait, in their logs too. `baton up`, `baton run` and the demo pass the number themselves.

**Test.** `tests/faults/test_forgetful_catalog.py::test_workers_with_empty_disks_do_not_take_an_emptied_catalog_for_a_new_cluster[2]`,
and the story `blank_workers`, which now starts up to six blank workers with or without the number.

**Cost.** A new fleet that is started with plain `baton worker` commands no longer comes up. A message between workers has changed.
