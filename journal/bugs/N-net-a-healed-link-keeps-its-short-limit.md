# N: A link that had healed kept its short time limit

**State:** fixed. **Against:** P24.

**How it showed.** It was found by reading, and shown by the test. Once a link to a peer had been given up as stuck, the next was given up
after 2 s in place of 20, even long after the path had healed. So passing congestion would have ended epochs.

**Cause.** Only an echo ends [that limit](H6-half-cut-coordinator-holds-run.md), and only calls carried echoes. Two workers of a run
may send each other rows, and never make a call.

**Fix.** While a peer has the short limit, every connection to it that is in use carries echoes (`Connection::tick`).

**Test.** `a_link_that_has_healed_gets_its_full_time_again_without_a_call`, in `crates/net/tests`.

**Cost.** One more lock for each connection that waits, eight times a second. Not measured.
