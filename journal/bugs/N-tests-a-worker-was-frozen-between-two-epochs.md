# N: The story `frozen_voter` sometimes froze its worker between two epochs

**State:** fixed. **Against:** none.

**How it showed.** An unrelated change gave the simulator's seeds other histories, and the story's test counted nine pinned batches of ten.

**Cause.** In about one seed of 50 the run changed its plan just after its last version. The worker was frozen while the next epoch began, so the
run waited for that worker, and not for its stream as the story assumes.

**Fix.** The story waits until the epoch stays the same. Its limits, its seeds and the count that it needs are as before.

**Test.** `a_question_to_a_frozen_worker_holds_up_no_batch`.

**Cost.** None.

**Attempts that failed.** None.
