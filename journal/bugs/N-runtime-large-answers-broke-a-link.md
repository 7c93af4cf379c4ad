# N: Large answers to a fetch broke their link, and a worker was blamed

**State:** fixed. **Against:** P45, P77.

**How it showed.** One key had 1.4 GB of matches on two healthy workers, and twelve lanes on each asked for it. Five epochs in a row
ended with `worker-1 was lost`. The sixth happened to have an answer of over 1 GiB, and so gave up fetching.

**Cause.** Each answer was under the limit of 1 GiB. But answers take no credit, and together they passed the bound on a link's
backlog. That closes the link, for every run that uses it. Each was also copied on the thread that answers probes.

**Fix.** An answer of 4 MiB or more waits until the link's backlog has room for it within half of its bound, and another thread
runs the tasks while it is copied. Rows of that size wait for room too, before they wait for credit.

**Test.** `test_large_answers_take_turns_at_a_link`, in `tests/test_huge_messages.py`. The wait of rows has no test.

**Cost.** None while less than 1 GiB waits for one worker. Only the sender's own link is looked at, so in a grid several senders
could still fill a gateway's. That was not tried.
