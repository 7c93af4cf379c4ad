# A run that was closed to its owner went on delivering to their database

**State:** fixed for new runs; open for those of earlier releases.

**Found by:** a second reading of the fix for S3.

**How it showed.** An outsider's run refreshed another run's sink, or read a stream. That data became restricted. The run closed to the outsider, but
its new rows still arrived in their table.

**Cause.** Rights were checked for requests, and delivery makes none.

**Fix.** A submission stores its client's groups. Before each page is delivered, they are held against the cluster's restrictions and all that the run
has read. If they fall short, delivery waits and says why.

**Test.** `tests/test_real_sources.py::test_a_run_delivers_only_what_its_submitter_may_read`. Its case `earlier` is a strict xfail.

**Cost.** One more read of the run's record for each page. If a restriction gets other groups, the runs of the old ones stop delivering until a `resume`.

**Left.** Earlier releases stored no groups, and an outsider's run cannot be told from an insider's. The changelog says to cancel such runs.
