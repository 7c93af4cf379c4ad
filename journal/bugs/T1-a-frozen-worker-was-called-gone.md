# T1: Two tests failed by chance, or by how they were started

**State:** fixed. **Against:** P45, P69.

**How it showed.** `test_bad_links_end_no_epoch_and_hide_no_failure[connections break]` once found a frozen worker reported
as `is gone`, where it waits for `is silent`. And `test_an_interrupted_run_clears_up_even_a_frozen_worker[SIGHUP]` always
failed under `nohup`.

**Cause.** In the first, the word was wrong and the test was right. A peer that fell silent just after its socket had been
closed was taken for dead, although a firewall's reset looks the same. `is gone` also lets another worker take a run over
without waiting. In the second, Baton was right to go on ignoring a signal that `nohup` had told it to ignore, and the test
did not make the situation that it meant.

**Fix.** A peer is gone only if it refuses the connection or another process answers. Silence is always reported as silence.
The second test starts the command with the signals' default actions. Its assertions are the same.

**Test.** `crates/net/tests/net/resuming.rs`: `a_peer_that_freezes_as_its_socket_breaks_is_not_called_dead`. The test of bad
links is unchanged.

**Cost.** Under `baton run`, whose launcher holds the ports open, a worker that dies and is not back within the failure
detector's time now counts as silent, so a takeover from it waits for the lease.
