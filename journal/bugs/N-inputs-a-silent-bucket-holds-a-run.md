# N: A worker that was cut off from the store held a run up for 45 s

**State:** fixed. **Against:** P44, P59.

**How it showed.** In the scene `s3`, one machine was cut off from the object store. A run waited 45 s, partly with no reason.

**Cause.** A request is tried for up to 20 s, and holds a compute thread meanwhile. So the reads of several runs sat out that time
one after another. Only the wait for a stream's listing had a reason. This comes from reading the code.

**Fix.** A worker keeps track of how long a bucket has answered none of its requests (`connectors/src/store/s3/silence.rs`).
After 4 s, a run that reads it and saves nothing says `WORKER gets no answer from the object store`. After 10 s only one request at
a time goes on trying, and the others fail at once. Any byte of any answer ends the silence, so a slow store is not affected.

**Test.** `tests/test_s3.py::test_a_worker_that_the_store_does_not_answer_is_named_and_left_out`, and the unit test in `silence.rs`.

**Cost.** A run can still wait about 20 s. Two requests that both hang for 10 s, with no other answered meanwhile, now cost an epoch.
