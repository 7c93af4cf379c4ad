# N: A catalog member that was catching up began again whenever the others were slow

**State:** fixed. **Against:** none.

**Found by.** The test `chaos::no_write_is_lost_while_at_most_one_disk_at_a_time_is_bad`, which failed once on a far overloaded host.

**How it showed.** The quorum came and went, and a learner did not get back in. The log of that failure was not at hand. With six copies of the test on one
core, learners logged "the quorum was lost while this member caught up" though no voter had stopped, and a return took up to 36 s.
With every etcd stopped for about 5 s at a time, and then let run for 0.5 or 1 s, the test failed in both runs, as a member did not come back within 90 s.

**Cause.** A member reports a quorum only while its probe is answered within 1 s. A learner gave up if none had done so for 3 s, threw its data away, and changed
the list of members twice more. Where one attempt takes longer than the time between two such gaps, none ends.

**Fix.** A learner also goes on while a majority of the members, without itself, have been running ever since they had a quorum (`are_voters_running`).
If too many have stopped, it gives up after 3 s as before, so that the others can rebuild.

**Test.** `faults::a_learner_keeps_its_progress_while_the_voters_are_only_held_up`. With the fix, both runs with the stops passed, and no return took over 27 s.

**Cost.** A learner whose voters run but have no quorum now waits for up to 15 s, not 3 s, before it begins again. A rebuild waits with it.

**Attempts that failed.** At first that wait was 120 s. An independent tester showed that a hung voter then left the cluster without a catalog for all that time.
The test after that one has it. A longer limit for every case was not built, as it would hold up a rebuild.
