# F5: a sweep's own retry started a deleted run again

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** The answer to a sweep was lost, and one of its runs was deleted. The client's retry computed it again. With `--deliver`, that new
run would deliver its rows too.

**Cause.** A sweep quoted no orders and no command, so every id without a live run counted as lacking.

**Fix.** A sweep is an order like a submission. Each of its runs records its command, and it quotes the sum of the orders that their ids had before. A
run that this command began is never begun again.

**Test.** `tests/faults/test_sweeps.py::test_a_sweep_whose_answer_is_lost_starts_and_delivers_no_run_twice`.

**Cost.** One more round trip if the ids were used before.
