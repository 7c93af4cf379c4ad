# N-inputs-a-frozen-worker-delays-a-batch: A question to a frozen worker holds up a batch that has arrived

**State:** fixed. **Against:** no promise; it made a fault test fail now and then.

**How it showed.** On a loaded host, `test_c_a_kill_with_200_markers_in_flight_saves_each_version_once` waited in vain for
its markers. The batches had arrived, but no version opened before the frozen worker was given up, 1.5 s later.

**Cause.** A coordinator that does not see a batch asks two other machines, in case its own mount is stale. If one of them
was silent it waited 2 s, and did not look again itself. The test met that when a question fell between the freeze and the
batch's arrival. Load makes that gap longer.

**Fix.** `pin_batch` goes on looking while it waits for the answers. Once it sees the batch it drops the question and holds
the usual vote, which needs a majority and no one machine.

**Test.** `a_question_to_a_frozen_worker_holds_up_no_batch`, the simulator's story `frozen_voter`.

**Cost.** One listing every 20 ms while a question is unanswered, as between questions. Not measured.
