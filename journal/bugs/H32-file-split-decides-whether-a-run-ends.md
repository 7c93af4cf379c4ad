# H32: A fixed limit for one batch pauses a run, by how its files are split

**State:** fixed. **Against:** P5, P45.

**How it showed.** The same rows finish from 16 files and pause for good from one, with a reason that asks for memory
which does not help. 64,000 rows each get a text of about 2.5 kB, which is 160 MB in all, and the step takes the
greatest. The workers have 4 GiB each. From 16 files the run finishes. From one file it pauses with "its expressions
give over 64 MiB for one batch of rows". That limit is a constant, so neither more memory nor `baton resume` ever helps.
How a file is encoded can decide it too: the same rows finish without dictionary encoding, and pause with it.

**Cause.** `evaluate_in_pieces` in crates/columns/src/evaluator.rs cuts a batch that is too large, but then puts the
pieces together again, under `most_bytes` of crates/columns/src/column/width.rs. The aggregate could take the pieces one
by one, as a projection does.

**Fix.** Aggregates, `DISTINCT`, the probing side of a join, a window's partitions and a top-k now take their keys and
arguments a few rows at a time, as a projection does (`Evaluator::each_piece`). Where an operator needs the values of
all its rows at once, as a sort does, the limit is no longer a constant: it is half of a thread's share of the memory,
if that is more. So more memory helps, as the reason says. An aggregate that is numbered once also needs a whole batch,
and gives way as in [H31](H31-hoisted-join-pauses-a-small-run.md).

**Test.** `tests/hostile/cases/evaluating/wide_arguments_from_one_file.yaml` and `wide_keys_from_a_dictionary.yaml`

**Cost.** Not measured. A batch that fits is evaluated as before.
