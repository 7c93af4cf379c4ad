# N: The test of 200 markers in flight could look too late on a loaded host

**State:** fixed. **Against:** P3.

**How it showed.** On a host with five times as much work as cores,
`test_c_a_kill_with_200_markers_in_flight_saves_each_version_once[open-coordinator]` once found version 21 saved, where it
must still be open.

**Cause.** The test freezes a worker, and must count 200 markers to it before the failure detector ends the epoch, 1.5 s
later. The traces show that the markers had been sent 0.8 s after the freeze, and that the engine then did what it should.
But each count parsed every marker that any worker had sent, tens of thousands, and the test did not have its answer until
the next epoch had saved the version.

**Fix.** The count parses only the lines about the frozen worker, an eighth of them. The limits, the workload and the
assertions are the same. The race with the detector is inherent in the test, and now has a wider margin.

**Test.** That test itself.

**Cost.** None.

**An independent check** read the change, and found the test as strict as before. The filter only leaves lines out, and the test's
own condition on `to` is still applied to the rest, so the count cannot be higher than it was. If the trace's spelling changed, the
count would be 0 and the test would fail. No other caller passes a filter.
