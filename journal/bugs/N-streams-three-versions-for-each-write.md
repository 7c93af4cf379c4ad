# N: Slow writes of its record kept a run on streams far below its `in_flight`

**State:** fixed. **Against:** no promise; it made a test fail at times.

**How it showed.** The control of `test_a_skewed_join_holds_few_bytes_however_large_the_data`, which has no limit on credit, held
20 to 78 MiB where it had held 67 to 77. It must hold over 32. In its traces, versions opened three at a time, with few in flight.

**Cause.** A version opens once the digest of its batches is in the run's record, and only three versions were pinned ahead. So
three opened for each write. The likely reason that it shows now is that a write waits for a second member of the catalog.

**Fix.** As many are pinned ahead as may be in flight, up to eight (`coordinator/streams.rs`).

**Test.** That test, unchanged. With the fix its control held 69 to 79 MiB in 24 runs. The host was so busy then that 12 runs
without the fix held 67 to 79 too, so that comparison proves little.

**Cost.** A batch must stay as it is from up to eight versions before its own. Time was not measured.
