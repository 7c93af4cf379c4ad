# Disks from before an upgrade founded a second cluster

**State:** fixed. **Found by:** the first independent check of the operator's tools.

**How it showed.** A fleet of two had grown to four since fc3fce1. After a power cut the catalog and one worker had their disks of that release, and one an empty disk. They founded a cluster, which refused the two sound workers, so runs and orders were lost.

**Cause.** The migration from format 8 waited only for the workers that those old disks named, whatever `--bootstrap-expect` said.

**Fix.** It also waits for as many workers as any other founding.

**Test.** `tests/formats/test_founding.py`.

**Cost.** A fleet that has shrunk below its `--bootstrap-expect` must lower that for its first start after fc3fce1. The status says so.
