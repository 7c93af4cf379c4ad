# H12: A waiting stream keeps its memory after a restart

**State:** fixed. **Against:** P79.

**How it showed.** After any failure, a run that waits for its stream's next batch keeps every large run behind it in
the queue. A daily run joins each day's batch to the claims. It has saved version 1, and waits for tomorrow's batch. One
of its workers is restarted ("restart one: just do it"), so it goes on in a new epoch. Another analyst then submits a
run that does not fit in memory beside it. That run stays `queued` until the next batch comes, be it a day later or
never, although all the workers are idle. Without the restart it is admitted after 30 s. (Even then the next such run
waits 300 s, as the daily run has come back from the queue in an epoch that has saved nothing.)

**Cause.** A run yielded only once its present epoch had saved a version. The scheduler's way out for a run that saves nothing
held only in its first epoch.

**Fix.** A run that has saved all it can, and only waits for a batch, yields when it is asked. It is then `paused`, with the reason
`waiting for _SUCCESS`, and joins the queue again only when the batch has come. And a run that has been asked to yield for ten
turns is no longer counted, in whichever epoch.

**Test.** The story `idle_stream`, and `a_run_that_can_no_longer_save_is_not_waited_for_without_end` in
`protocol/src/admission/tests.rs`.

**Cost.** A run that has given way sees its batch in a reconciler's next round, which takes a few seconds, and must then wait for its
turn and prepare its tables again.
