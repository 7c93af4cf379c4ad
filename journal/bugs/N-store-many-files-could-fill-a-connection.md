# N: Many files of ordinary size could fill a connection

**State:** fixed. **Against:** P45, P77.

**How it showed.** In a test of the store alone, 3,200 MiB were on their way to one machine. A connection breaks at 2,176 MiB, and other runs share it.
A real run with a carried table of 6 GB did not break one, as loopback kept up.

**Cause.** [Only files of over 64 MiB took turns](N-store-huge-files-broke-connections.md). A worker hands over a 64th of its memory at once for each version of a
carried table, and all files of a sink's range.

**Fix.** Of the files between 1 and 64 MiB, at most 512 MiB are on their way at once (`store/src/spread.rs`).

**Test.** `crates/store/tests/backlog.rs`.

**Cost.** A file keeps its part of that for up to 5 s while a spare copy is slow. A worker then saves about 100 MB a second.

**Attempts that failed.** None.
