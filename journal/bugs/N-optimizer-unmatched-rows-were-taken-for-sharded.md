# N: After an outer join, rows without a match were looked for in the wrong shard

**State:** fixed. **Against:** P5.

**How it showed.** One of 8,000 random workflows with colliding names (seed 1027033) gave eight rows for seven. No name was
to blame. Its shortest form is `totals t RIGHT JOIN people p ON t.person = p.id AND t.person = p.payer`, followed by a join or a `GROUP BY` on
`p.payer`. Depending on the plan, matches were missed or groups came twice, and nothing said so. The faulty code is older than ae3bbdf.

**Cause.** `totals` was sharded by `person`, so `people` was sent to the shards of `id`. The optimizer then took the joined rows to be sharded by
every column that `person` is compared with. That is true of rows with a match. One without is placed by `id` alone.

**Fix.** If a join keeps the looked-up rows that have no match, its result is placed as that side was (`optimizer/src/layout/join.rs`).

**Test.** `tests/cases/sql/join_outer_one_key_with_two.yaml`, which fails at 24b9b77.

**Cost.** Such a query exchanges its rows once more.
