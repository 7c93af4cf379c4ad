# An iteration costs only the rows in doubt

Most loops change their state a little in each iteration: a cutoff moves by two points, a weight by one percent. Most rows
are nowhere near a cutoff, so they contribute the same as they did the time before. This entry describes how Baton proves
that for any expression, and then leaves those rows out.

## The problem

[The sieve](sieve.md) did this for one wording, which was `rule_score` plus a fixed bonus, compared with a threshold. The
same scores written with `CASE` took twice the processor time, and a logistic score 3.5 times. Even where the sieve applied,
the cleared rows still went through the join and the aggregate in every iteration, with a constant in place of their score.
So an iteration cost something for every claim, however few were near the cutoff.

## The design

A stage that reads a prepared table takes a **box** around the present state. Every number that it reads gets an interval:
the cells of the tables that it joins, the weights of its rules, the numbers in their predicates, and `$iteration`. Whatever is
not a number, such as a table's keys or the form of a predicate, must stay as it is.

One **pass** then takes all rows through the stage's operators by interval arithmetic. A row is **settled** if every branch
either drops it in all states of the box, or adds the same values to the same group of an aggregate. Settled rows are
aggregated during the pass. The others are **in doubt**, and are copied. Each later version checks that its state is in the
box, runs the ordinary operators over the copies, and merges the settled groups in.

- **Conditions are intervals too**, from "surely true" to "maybe true". So `CAST(a > b AS INT) * w` needs no special case.
- **Floats need no allowance for rounding.** The ends are computed by the same kernels in the same order as the value, and
  rounding to the nearest float is monotone. Only `exp`, logarithms and the like are widened, by one part in 10^12.
- **A row that may fail anywhere in the box is in doubt.** So the ordinary operators raise every error, in the same version.
- **A partial top-k settles rows as well.** A row that is sure to be worse than k others of its group is dropped.
- **Boxes nest**, three deep at most. A wide one lasts, and a narrow one is made from its rows in doubt.
- **A sample chooses the box.** Each number gets room for as far as it has ranged lately. Boxes meant for 4 to 64 versions are
  tried on 2,048 to 16,384 rows, and a small cost model takes the best, or none. With none, it asks again after 4, 8, 16 versions.
- **Copies take at most a seventh of what the table takes.** Beyond that a box keeps one bit for each row.

On `calibrate` with 10 million claims, a worker made three passes over all its rows in the 100 versions (at versions 1, 4 and
88), and five or six over the 8% that the wide box had left. The iterations ran 4 to 5% of the rows, where 0.94% are flagged.

## The options

Only the design above was built. These were rejected on paper.

| option | why not |
| --- | --- |
| Rewrite each expression into a lower and an upper one, for the ordinary evaluator | A product names both ends of both factors, so nested products grow exponentially. It also cannot use what a batch shows, such as that a column is never negative. |
| DataFusion's interval arithmetic | It bounds one interval at a time, for planning. A pass needs one for each row, in vectors. |
| Keep a result for each batch, as the sieve did | The rows in doubt of one batch are too few to run, and each batch would have its own partial groups to merge. |
| Run the settled rows through the ordinary operators once, to aggregate them | The pass has already computed their keys and arguments, so that would be a second pass for nothing. |
| Settle the rows that are always flagged for `provider_load` | They must be run anyway, as their scores go to the queue, and the number of groups to send would not change. |

The sieve is gone. Two other special cases stay, because they serve where no box does. A rule that stands still
[remembers its rows](unseen-workflows.md): `rulebook` replaces three rules in every version, so no box lasts there. A prepared
column keeps its tally, which serves any aggregate that must see all rows.

## After the scan

With the scan mostly gone, the 1% of flagged rows were most of `calibrate`'s loop. A profile showed three costs.

- `rules_hit` was written out as lists for every flagged claim, when it waited in a table for the provider totals. That took
  1.7 of the loop's 9.8 busy seconds at 40 million claims. It now waits as one bit for each rule, and the table takes 0.2 s.
- The partial top-k sorted its whole first batch, and later copied every column of its candidates. It now finds its first
  thresholds by counting, and leaves the columns unread. Each of its lanes sends 3,200 rows however few it gets, so it also
  has fewer lanes. Together with its sending, its share of the loop fell only from about a quarter to a fifth.
- Each worker had a lane for each thread in every stage after a shuffle, because that went by the size of the input. In a
  loop that skips rows it now goes by the rows that those stages are expected to get.

[A second round](rows-in-doubt.md) cut these costs further.

## Figures

All of these are single runs on a host whose 32 cores had three to six times as many busy threads. So they are processor times,
and two runs of one pair could differ by a third. "Old" is commit 05b55ff, and the answers were the same.

The loop of `calibrate` at 40 million claims took 9.6 s of processor time, where old took 28.4 s. Each is a whole run on four workers, less
a run with `iterations: 1`. The aim of 4 s was not met there, and the loop was not timed on a quiet host. About half of what is left
is work on the flagged rows. The workers' peak memory was 62.7 bytes a claim, and 61.6 with `BATON_DISABLED_RULES=skip-settled-rows`.

These are whole cold runs on 10 million claims, as a share of old's processor time. They include gains in reading the input, which
are not from skipping. They were taken before the last two changes under "After the scan", and some again after them.

    bench/against OLD DATA examples/calibrate.yaml bench/workflows/variants/*.yaml --turns 1

| workflow | share | workflow | share | workflow | share |
| --- | --- | --- | --- | --- | --- |
| `calibrate` | 0.59, 0.56 | `top_scores` | 0.22 | `subqueries` | 0.45 |
| `case_when` | 0.38, 0.32 | `centres` | 0.37 | `linear` | 0.46 |
| `by_provider` | 0.39, 0.52 | `ratio` | 0.39 | `two_keys` | 0.46 |
| `like_notes` | 0.33, 0.33 | `bands` | 0.42 | `two_cutoffs` | 0.51 |
| `logistic_weights` | 0.28, 0.27 | `tree` | 0.45 | `rules_come_and_go` | 1.00 |
| `sigmoid_of_rule_score` | 0.37, 0.29 | `all_flagged` | 0.80, 0.68 | `mean_score` | 1.07 |

`case_when` took 1.12 and 1.14 times as long as `calibrate`. Three examples gain next to nothing from skipping: `logistic` took 1.09 of
old's processor time, `rulebook` 1.11 and `clearinghouse` 1.03. That binary had some crates less optimized than a release has, and we
did not find out whether these differences are real.

## Tests

- `columns/src/tests/bounds.rs` draws random expressions over columns of intervals, with NULLs, NaNs, infinities and values
  that overflow. Every value that the plain evaluator gives must be within the bounds, and every failure foreseen.
- `tests/test_skipping.py` runs random scoring workflows with the rule `skip-settled-rows` on and off. They must give the same
  bits, or fail in the same version. `test_random_scoring` compares the same shapes, without hazards, with DuckDB.

We planted nine bugs, one at a time, and ran the 50 random workflows of `test_skipping.py`.

| planted bug | caught by |
| --- | --- |
| The state is never checked against the intervals | the 2nd workflow |
| A rule that may be hit does not count | the 4th |
| An inner box forgets the groups that the outer one settled | the 4th |
| A row that only may pass a filter is settled for the aggregate after it | the 5th |
| A row that may fail is settled | the 10th |
| A row that only may reach a top-k counts against the others | the 13th |
| An anti join keeps a row that may have a match | none |
| `$last` is not checked | none |
| An end that is NaN or infinite is believed | none |

A random workflow often has one reader that keeps all rows in doubt, and then it tests nothing of the others. So we added a
test with each kind of reader by itself, which catches the anti join and `$last`. The third is not caught there, because NaN
compares as the greatest number, which makes that bug harmless for most expressions. Both tests in `columns/src/tests/bounds.rs`
fail when it is planted, and one of them was written for it.

A tenth bug was planted later: a lane that gets only the rows in doubt is given the punctuations of the whole table.
`test_a_streaming_aggregate_gets_each_group_once` catches it.

## What we got wrong

- The first version used the tracking evaluator to find the rows for which a fixed part fails. That evaluator lets the right
  side of an `OR` make up for an error on the left, so it missed failures that the fast plan raises. The test of bounds found it.
- A join's readers were visited once for each match, with a limit for each join but none for a chain of joins. An independent
  check made a worker with a budget of 256 MiB take 1.2 GiB that way. A proof now has a limit on its visits and on its bytes.
- A proof evaluates its expressions for the whole batch, including rows that a filter drops first. The same check made it wait 10 s
  for a `repeat` of a length that no surviving row had. Functions whose result can be of any size are no longer evaluated
  in a proof. Other costly functions still are.
- We expected the pass to be the main cost. At 40 million claims all passes together were a fifth to a third of the loop.

## What is left

- One step that needs every row, such as the mean score, stops all skipping in its stage (`variants/mean_score`, and
  `examples/logistic`). An integer sum that is linear in the state could be settled as one sum for each coefficient.
- A rule that is added or dropped costs one pass (`variants/rules_come_and_go`).
- A box knows nothing of how numbers move together. In `calibrate` the weights and the cutoffs fall together, which would
  allow a far longer life.
- Boxes now [outlast an epoch and a run](keeping-work.md#boxes), but not a worker's loss of a split.
- Workers now [choose the same boxes](less-for-each-worker.md), so that their passes fall in the same versions.
