# H4: a drain counted on dead machines, and stopped every run

**State:** fixed, but for machines that have only just died. **Found by:** the round's opening check of stalls.

**How it showed.** One of four machines had long been dead, and two more were drained. The last drain was accepted and never
ended, and the run paused with one machine.

**Cause.** `Registry::find_staying` counted every member that was neither draining nor forgotten.

**Fix.** It also leaves out those that were struck off for their silence. A small fleet strikes no one off, so it leaves out those
whose calls have been failing for 30 s too. A drain that waits for machines says how it is taken back: by a restart of its worker.

**What is open.** A machine is still counted on until the worker that is asked has been calling it in vain for 30 s. Such a drain
pauses the runs until a machine returns or the drained worker is restarted. Demanding an answer of each would end that, but the
story `leaving_witness` and `test_evidence.py` need a drain to begin while a peer is briefly away. The better cure is for a
draining worker to go on working while too few others do.

**Test.** `tests/faults/test_operator_orders.py`: `test_a_drain_does_not_count_on_a_machine_that_was_struck_off`, and
`test_nor_on_a_dead_one_of_three`, whose case without a wait is expected to fail.

**Cost.** None known.
