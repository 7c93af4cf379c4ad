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

**Cost.** If a swept parameter prunes files, each run reads what any of them needs, and a damaged file among those fails them all. Each run may take
one more dry run.

**Not chosen.** A record of the sweep in the catalog would need its own backup, repair and removal. Pruning again for each run would look at files
that may have changed since.
