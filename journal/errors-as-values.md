# Errors as values

## The problem

A run's output was meant to depend only on its workflow and its input. For a run in which some expression fails, it did
not. An independent check found two cases.

- A claim in 25th place had a division by zero, and the sink took the first ten. Each lane drops the rows that cannot be
  among the first ten of those it has seen, so whether the division was evaluated depended on which rows had met in a
  lane. The run failed in iteration 1, 2, 3, 4 or 5, or never.
- A column that nothing read had a division by zero, and the plan left it out. In version 23 a rule named a column that
  the plan had not foreseen. The next plan kept every column, and failed in whichever iteration it happened to start.

The documents said that every step is evaluated, but the engine never evaluated unread steps or columns. In place of a
rule, each rewrite had its own idea of what it must not move, and one of those ideas also kept
`i_current_price > 0.99` above a join, because the comparison casts a decimal.

## Why the tests missed it

- The random workflows were built so that nothing in them can fail.
- The oracle was DuckDB, whose optimizer also chooses what to evaluate. It cannot say what should have been.
- In each of the 21 failing cases the error was in a value that a result needed, so every way to evaluate them agrees.
  They also ran on one cluster only, and not under the other plans as all other cases do.

## The rules that we weighed

We built only the last. The others were rejected on paper.

1. **Everything is evaluated**, for every row of every step, as the documents said. This is the simplest to state and to
   check. But any addition of two `BIGINT`s can overflow, so nearly every step can fail. No such column could be left
   out, no filter could move into an earlier step, and a report behind `WHERE $last` would have to be computed in every
   iteration. Each skipped row would need a proof that it cannot fail.
2. **Everything that is read is evaluated**, on the rows that its clause gets as written. That allows unread columns to
   go, and is close to what the engine did. But a filter still could not pass a step that can fail, gates would need an
   exception of their own, and every future rewrite would again need its own caution. The outcome would also change when
   an analyst moves a condition from one step to the next.
3. **An error is a value**, and fails the run only when it reaches a result. It is the laziest rule, so nearly any rewrite
   that is right for values is right for errors too. A row that is sure to be dropped may be skipped, whatever it holds.
   [docs/workflows.md](../docs/workflows.md#errors) has the rule in full.

The third leaves a choice where an error decides about other rows.

- **A join key.** The pure rule pairs a row whose key is an error with every row of the other side. That is the same in
  any join order, but a key that fails for all rows, such as a wrong cast, would turn a clear error into a cross join that
  never ends. So the row is paired with one row of errors. The price is that a planner must not reorder a join whose key
  can fail, or is a column that may hold errors.
- **An order.** An error in a window's order spoils its partition, and one under `LIMIT` spoils the result. So the rewrite
  that [ranks first and joins after](top-k-pushdown.md) still needs a path that cannot fail, and a partial top-k cannot take its
  length from a quota that is joined by a key that can fail.

## The mechanism

To carry errors in every batch would touch each operator, the wire form and the spill files, and slow down the runs
that have none. So a run has two plans, as a JIT compiler has optimized code and a fallback.

The first plan is the one that we had. It stops at any expression that fails, but that now only ends the epoch. The next
epoch goes on from the last saved version, with a plan of a rewritten graph (`optimizer/src/rewrite/errors/`). There each
column that may hold errors has a second column of messages, and so has each row that may have failed. Only this plan can
fail a run. It consists of ordinary operators, and goes through the same rewrites as any other. The evaluator learned
three expressions for it (`columns/src/eval/attempt.rs`). It finds the rows that fail by halving the batch, except for
integer division, where the zeros show them.

The first plan therefore has one duty: it must not lose an error that would have reached a result. It may add any. The
cautions that remain in hoisting, in the order of conjuncts and in the lowering of SQL no longer decide any outcome. They
only spare runs the second plan.

A damaged column cannot be made a value so cheaply. It matters only when a rule names an unforeseen column, since the next
plan then reads more. That epoch now ends only once all earlier versions are saved, so the failure has a fixed iteration.

## What it costs

Processor time of `baton run FILE --workers 2` on 4 million claims from Parquet, in turns with commit 05b55ff, on a host
that was very busy. The last column is a single run with `BATON_TRACK_ERRORS=true`, before the change described below.

| workflow | 05b55ff | first plan | plan that tracks errors |
| --- | --- | --- | --- |
| `calibrate`, median of 3 | 3.50 s | 3.46 s | 8.95 s |
| `routes`, median of 3 | 11.2 s | 8.9 s | 11.0 s |
| `benford`, median of 5 | 3.61 s | 3.68 s | 5.55 s |

Of the workflows in `examples/` and `bench/` that read no stream, `baton explain` shows another first plan only for
`routes` and `benford`. In each a filter now moves further down. The tracking plan of `calibrate` has no sieve.

## Wrong guesses

- **That a failing run could afford to finish its iteration.** With errors as values, a sum of four million errors is
  added up to the end before anything fails: 14 s of processor time, where it had been 0.15 s. A test in which every row
  is slow to fail ran into its time limit. Now an analysis finds the columns whose errors are sure to reach a result, and
  those fail on the spot (`strictness.rs`): 1.9 s. It sees only through projections, aggregates and unions. With a `HAVING`
  on the same sum, the run still takes 18 s of processor time to fail.
- **That random workflows would find a lost error.** We removed the two cautions above from the planner, and 450 random
  workflows did not notice. An error is lost only if it is the run's only one, and lies just in the skipped rows. Two
  cases written by hand do notice, `key_of_a_quota` and `condition_behind_a_queue`. A new way to skip rows needs such a
  case of its own.

## How it is checked

`tests/oracle/interpreter/` follows the rule row by row in Python, with no optimizer. `tests/test_errors.py` compares it
with the engine under five kinds of plan, on the failing iteration and on every released row. About a third of its random
workflows fail. While the generator was being extended, the engine agreed with it on about 3,000 of them
(`pytest tests/test_errors.py -k random --seeds FIRST:END` takes every third seed). The binary of 05b55ff disagreed on 5
of 50 random workflows, and on 12 of the first 15 cases.

The interpreter knows only the SQL that those tests use. What the rule says of `INTERSECT`, `EXCEPT`, `LATERAL`, `ANY`
and correlated subqueries other than equalities follows from how they are lowered, and is not compared with it.
