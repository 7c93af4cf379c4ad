# New hostile inputs: an independent check

Someone who had not written the [containment](containing-a-run.md) read its code, and then tried 431 new workflows, files
and requests. Fifteen of them killed a worker, kept another run waiting, or went on using processors with no run to cancel.
Those are fixed. None showed claim data to someone who may not read it, or put it into a log or the catalog.

## What was tried

Each workflow and file went to four workers with two threads and 256 MiB each, beside an innocent run whose output was
compared with the right answer. A worker that came to 1,400 MiB with its child processes was killed, and counts as dead.
(Operators are always allowed 512 MiB, so that is under three times the real budget.) The HTTP requests went to a secured cluster
with a restricted folder. The scripts were not kept. The cases that showed a defect are in `tests/hostile/cases/`.

| kind | tried | harmful |
| --- | --- | --- |
| windows, joins, aggregates, sorts, `unnest` and series | 63 | 6 |
| expressions and the functions that run in the worker; long chains of steps | 36 | 1 |
| rule sets | 16 | 4 |
| state, carried tables, many sinks or versions | 14 | 2 |
| Parquet files that lie, 14 of them as a stream's later batch | 81 | 1 |
| CSV files | 24 | 1 |
| YAML | 20 | 0 |
| sinks that go to PostgreSQL | 13 | 0 |
| requests: another group's runs, spellings of paths, tokens, odd numbers, malformed HTTP | 121 | 0 |
| the port between workers: garbled frames and requests to an open cluster, and a hello without TLS to a secured one | 43 | 0 |

## What was fixed

Most were in our own operators, which run in the worker and are trusted to report what they hold. They reported it after a
batch, and one batch was enough. `pytest tests/hostile -k CASE` runs a case.

| what happened | the fix | case |
| --- | --- | --- |
| One text of 20 MB in 900 columns, or in 300 aggregates, killed a worker. Each column was within its limit. | The limit is on all columns together. A single row that passes it claims its memory before an operator copies it. | `one_long_text_in_every_column`, `one_long_text_in_every_aggregate` |
| So did 90 scalar subqueries with a long `max` each. | An aggregate counts what it keeps also when no group is new. | `many_long_scalar_subqueries` |
| So did 900 window functions over one partition (two inputs). | A window claims its results call by call. | `many_window_functions` |
| So did `rules_hit` with 20,000 or more rules that every row hits (three inputs). | Hits are limited by their size as lists, and the batch is halved. The old limit failed the run, although it depended on the batch. | `every_row_hits_every_rule` |
| So did a state of 10 MB with `in_flight: 1024`. | The coordinator claims the state of all versions in flight before it sends any. | `large_state_in_flight` |
| So did a carried table that doubles. | An update claims its working memory. | `carried_table_that_doubles` |
| A join with no matches, or 50,000 slow rules, kept every thread. The innocent run, or `explain`, got no answer (three inputs). | An evaluation offers its thread every 50 ms. It does not while it builds a join's index, as others wait for that on a lock. | `join_without_matches`, `slow_rule_set` |
| A CSV file of 3 GiB without line breaks kept seven cores busy, with no run to cancel. Each block searched to the file's end. | A guess at where a block's rows begin stops at the block's end. | `csv_without_line_breaks` |
| A million empty pages in 500 columns kept a thread after the run had failed. | Every page counts towards the limit at which decoding moves to a child process. | a unit test in `parquet/screen.rs` |

One wrong guess: the scalar subqueries seemed to be rows that wait for credit without a claim. Claiming those changed
nothing, and was taken out again.

## What was found and not fixed

- **A run that is merely enormous neither ends nor pauses.** Twenty-six were still running after 10 to 15 s, and were
  cancelled: cross joins, a footer that claims a trillion rows, thousands of regular expressions. Only an operator's limit on
  a run's time stops them. One took up to 2 s to give up its processors.
- **Nine took a worker and its children to between 800 and 1,150 MiB.** Among them were a chain of 1,500 steps, 200,000
  rules, a CSV file of 9,999 columns, and exact sums of floats of very different sizes.
- **Reading a CSV file at submission cannot be cancelled.** It now takes time in proportion to the file's size.
- A join's key is evaluated, and a rule set is compiled, without giving up the thread.
- `GET /v1/runs/ID/role` answers `"none"` for another group's run, where every other request gets 403. It shows nothing.

## Three changed tests

- `StalledRun` in `tests/test_s3.py` is as strict as it was. The store fails from the moment that the run exists, and if any
  rows had been read by then, the tests that expect an error for a changed object would fail.
- The simulator's `check_ending` had become looser: it accepted "the full message is out of reach" at any time, so workers
  that never saved a message would have passed. Now the run without faults must give the full message, and so must every run
  once the faults are over, if any disk has it.
- `check_tidy` had become looser too: it excused an error's file of which no copy was left, even if the workers had removed
  it themselves. Now that is excused only if no disk took the file, or a fault destroyed a copy.
