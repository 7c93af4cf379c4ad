# N: An enormous folder, or many streams over a large one, kills a worker

**State:** fixed. **Against:** P75, P77, P96.

**How it showed.** On workers with 512 MiB, an input of 200,000 files with paths of 3.5 kB took one to 1,959 MiB. As a
stream's second batch, that folder took the coordinator past 2 GiB, where it was killed. So did 16 streams over one batch
of 18,000 such files.

**Cause.** The limit of [C18](C18-many-inputs-over-one-folder-fill-a-worker.md) was looked at only once an input had been
listed and pinned, and not at all for later batches. Stopping a request does not stop the thread that lists for it.

**Fix.** That limit now also holds for each listing, before paths are made, and on whichever worker lists
(`crates/connectors/src/listing.rs`). A folder is read no further than is needed to see that. The batches of all streams
for one version have the limit together. A submission is refused, and a later batch pauses the run, since larger workers
could go on.

**Test.** `enormous_folder.yaml`, `enormous_batch.yaml` and `one_batch_as_every_stream.yaml` in
`tests/hostile/cases/schemas/`.

**Cost.** A batch of over some 200,000 files pauses a run on the smallest workers. At most eight streams' batches are
listed at once in a bucket, or voted on one by one. The time was not measured. A bucket's answer is still taken whole
before it is checked; that was not tried.
