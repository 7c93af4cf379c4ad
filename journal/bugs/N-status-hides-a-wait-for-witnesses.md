# N: A run stood still for ever, and said that it was waiting for a later batch

**State:** fixed. **Against:** P44, P45.

**How it showed.** One of two machines was replaced twice under new names, with no `baton forget`. The run then stayed at
`running, 8 of 12: waiting for _SUCCESS in days/10/`, though the ninth batch was there.

**Cause.** The newest machine rightly did not count as a witness yet, so the ninth version could not be shown. The status
had its version cut back to the watermark, but kept the reason of the run itself, which had gone on.

**Fix.** A running run whose version is cut back says why, and what ends the wait (`RunStatus::up_to`). The rule for
witnesses is unchanged.

**Test.** `tests/faults/test_evidence.py::test_a_run_whose_new_machine_does_not_count_yet_says_what_it_waits_for`. It replaces the
machine once, as [the first newcomer now waits too](N-catalog-a-newcomer-known-to-one-disk.md).

**Cost.** None known.
