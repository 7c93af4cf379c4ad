# F1: a worker's death gave a sweep's runs different inputs

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** A file arrived while a sweep's 60 runs were being entered, and the worker was killed. Three runs counted 100 claims, and 57 counted
150.

**Cause.** A repeated request pinned the inputs anew for the runs that were lacking.

**Fix.** The first run's pins cover what any of the runs can read, and are durable before the second is entered. Every other run inherits them from a
run that exists, whichever copy of the request enters it. The runs share a random number, so a run that was pinned by itself is refused as a member.

**Test.** `tests/faults/test_sweeps.py::test_a_sweep_that_another_worker_completes_has_the_same_inputs`,
`test_a_sweep_adopts_no_run_that_was_pinned_by_itself`.

**Cost.** Each run may take one more dry run. A repeated request is refused if it needs a file that can no longer be pinned as it was.

**Attempts.** At first every run also read all that was pinned. The review of the fix found that a run then failed for a file that only another
needed. So each run prunes the common pins for itself: `test_a_run_of_a_sweep_reads_only_the_files_that_it_would_alone`.
