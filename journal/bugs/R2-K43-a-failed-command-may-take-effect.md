# K43: a failed command may still take effect, and a cut-off worker takes 5 s to refuse a list

**State:** required. **Found by:** the project's own documents.

**The command.** A client that gets no answer cannot know whether its request was lost or is late, and it must not hang (P70). So it fails, and
[the run's next order voids it](../../docs/guarantees.md#orders).

**The list.** A worker without the catalog may not know every run, so it must refuse, and it cannot tell a cut from an election until its call times out. It then
says `no catalog quorum`. A client that knows other workers does not wait for that: with `--timeout 2`, six of six lists came in about 0.5 s.

**Test.** `test_an_amendment_that_was_held_up_is_void_after_another_order` in `tests/faults/test_late_orders.py`, and the last of
`tests/faults/test_required_waits.py`.

**Cost.** None, as no code was changed.
