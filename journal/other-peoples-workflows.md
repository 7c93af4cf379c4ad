# Workflows that the engine was not tuned on

This entry reports what happened when someone who had not worked on the engine wrote new workflows for it: one defect,
and several wordings of the main job that ran far slower than the original.

The planner and the kernels were made while watching four examples. An independent check wrote 18 other fraud workflows
(z-scores, percentiles, duplicate claims, connected components, mined rules, budgets and so on), 20 rewordings of
`examples/calibrate.yaml`, and 185 single queries. It compared their output with a sequential program on DuckDB: on 1
million claims with 2 to 16 workers, other strategies, the grid and 48 MiB a worker, and 17 of them on 8 million.

## One query, several plans

No workflow gave a wrong row. But one of them took 19 s for 3 s of processor time, which was put down to a busy host.
Then `baton explain`, run on it for another reason, gave another plan in 3 tries of 12. Its epochs were not counted.

Its query was `SELECT predicate ... ORDER BY frauds * 1000 / (n + 5) LIMIT 1`. DataFusion adds the unselected columns
`frauds` and `n` in the order of a hash set, which differs between processes. Each worker plans for itself, and an epoch
ends if a worker's plan is not the coordinator's. So such a run can start only once all workers have drawn alike, which a wide
worker group never would. `sql/src/query/steady.rs` sorts those columns. Reading DataFusion's planner for other hash sets found
one more, in `GROUP BY unnest(...)`.

Sending the coordinator's plan to the others would end this whole kind of bug, and was not built: a plan holds DataFusion's
functions, and has no wire form.

## Rewordings that were slow

Each is `examples/calibrate.yaml` with 40 iterations and one change. The figures are seconds of processor time, user and
system, from `/usr/bin/time baton run FILE --data ROOT --out OUT --workers 4` on 8 million claims. The host had 32 cores
and a load of 90 to 200, so elapsed times meant little. Unchanged, it takes 4.5 to 5.3. Each figure is one run, and each
range two or three.

| the change | before | after | what was done |
| --- | --- | --- | --- |
| Rank all of `judged`, and keep `place <= quota`, from a state table | 118 to 121 | 15.1 | A partial top-k's limit can be the greatest value in a column of the state |
| `JOIN bands ON score >= lo AND score < hi`, with four bands | 18.3 to 18.6 | 7.4 to 8.0 | Each of a few right rows is tried as constants |
| One query, with `amount_cents > cutoff * 10` ahead of the joins with policies and providers | 23.9 to 29.8 | 17.8 | See below |
| `unnest(rules_hit(rules))` of all rows, filtered in a later step | 11.8 to 12.3 | 7.6 | The filter passes the `unnest` |
| `array_has(rules_hit(rules), 7)` in the score | 10.5 to 10.8 | 6.1 | It is that rule's mask |
| `array_length(rules_hit(rules))` in the score | 8.9 | 6.3 | It is a score with weights of 1 |
| `rules_hit(rules) AS reasons` in `scored`, and not in `flagged` | 7.3 to 7.4 | 5.1 to 5.3 | The lists are written only for the rows that are kept |

In the third, three conditions were guessed to leave under 1% of the rows, and left 65%. The planner gathered them all on
the coordinator, to save a few messages. A better guess would only move the cliff. Now rows that have passed a condition in the
loop are never gathered just to be looked up in a table that every worker can have. The examples' plans on 1 million
claims stayed the same, for 4 and for 64 workers. It is still slow, as the two joins run in each iteration.

For the last row, the planner could have moved the call past the filter. That would also move its errors. A column that
is written late changes no error, and works through joins too.

## What is still slow

- Several `count(DISTINCT)` in one `GROUP BY` took 13 s where DuckDB took 16, and grouping by a number and a text, with
  millions of groups, 10 against 22 (5 iterations, 8 million claims). The time goes to filling and growing hash tables.
  Both were mended later: [many-groups](many-groups.md).
- Two rankings of all rows, one after the other, were gathered on the coordinator with 40 workers and 8 million claims. That
  ends only at 512 MB an iteration. With 48 MiB a worker and 1 million claims, the same workflow was paused for room.
- `LIMIT (SELECT size FROM control)` sorts all rows. Only `place <= size` is cut short.
