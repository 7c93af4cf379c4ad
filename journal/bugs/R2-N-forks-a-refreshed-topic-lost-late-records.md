# `fork --refresh` passed over a topic's late records

**State:** fixed.

**Found by:** a lead of the round's opening check, which was then tried on a42355aa.

**How it showed.** Three records came after a run's last cut, and two were dated before it. A fork that refreshed the topic had only one of them.

**Cause.** The fork dropped its parent's cut, and searched by time.

**Fix.** It goes on from the cut, past what has expired. It searches by time only if the topic or its timetable is another, or the brokers have lost
records before the cut.

**Test.** `tests/kafka/test_forks.py::test_a_fork_that_refreshes_a_sound_topic_passes_over_no_late_record`.

**Cost.** A few requests to the brokers for such a fork.
