# H32: A fixed limit for one batch pauses a run, by how its files are split

**State:** open. **Against:** P5, P45.

**How it showed.** The same rows finish from 16 files and pause for good from one, with a reason that asks for memory
which does not help. 64,000 rows each get a text of about 2.5 kB, which is 160 MB in all, and the step takes the
greatest. The workers have 4 GiB each. From 16 files the run finishes. From one file it pauses with "its expressions
give over 64 MiB for one batch of rows". That limit is a constant, so neither more memory nor `baton resume` ever helps.
How a file is encoded can decide it too: the same rows finish without dictionary encoding, and pause with it.

**Cause.** `evaluate_in_pieces` in crates/columns/src/evaluator.rs cuts a batch that is too large, but then puts the
pieces together again, under `most_bytes` of crates/columns/src/column/width.rs. The aggregate could take the pieces one
by one, as a projection does. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/known/file-split-decides-whether-a-run-ends.py`, which is expected to fail:
`scripts/known-bugs H32`. Default settings, at any `--memory`.
