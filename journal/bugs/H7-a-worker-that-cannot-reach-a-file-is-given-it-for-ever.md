# H7: A worker that could not reach a file was given it in every epoch

**State:** fixed. **Against:** P24, P59.

**How it showed.** In a partial partition, a worker reached none of the copies of a checkpoint's file, and its coordinator did.
The worker ended the epoch, the coordinator found the file, and began the next with the same worker, for ever.

**Cause.** Whether a file is lost was judged by what the coordinator reaches, and it was read by what the worker reaches.

**Fix.** A worker that finds no copy asks the coordinator to relay the file, and checks its digest (`Executor::load`, in
`runtime/src/executor/files.rs`). For the rest of the epoch it asks the coordinator first. So the epoch ends only if the
coordinator finds none either. Leaving the worker out would not do: every other worker may be in the same position.

**Test.** The simulator's story `unreached_copies`.

**Cost.** A new call between workers. Relayed files cross the network twice. A file that is really lost is searched for twice.
