# Attempts to break the changes to SQL since ae3bbdf

An independent check read what had changed in the compiler, the optimizer, the plan, the kernels and the submission. It then ran
about 1,100 queries by hand against DuckDB, and about 930 random workflows.

| what was assumed | what was tried | what it found |
| --- | --- | --- |
| Every name reaches the binder. | About 300 queries with odd names, and then each of the parser's 1,100 keywords as a column. | [`user`](N-sql-a-column-called-user.md). About forty other keywords are refused in some place without quotes. |
| Marked aliases are unique. | Subqueries side by side with the same names. 116 outer columns whose type coercion changes. | [A timestamp with another column's type](N-sql-outer-column-with-the-type-of-its-namesake.md). |
| Only the unit of coercion's timestamps was wrong. | About 400 meetings of dates, texts and timestamps, in each unit, with and without zones, also in rules. | [A lost zone](N-functions-a-date-took-the-zone-from-an-instant.md). |
| DataFusion's names for expressions are told apart. | Casts in group keys, `DISTINCT ON`, `unnest`, named windows and rows. | [Two refusals](N-sql-rows-and-named-windows-were-refused.md), and [a lost total](N-sql-group-by-all-lost-its-total.md). |
| A cast of feedback has a meaning. | 145 pairs of types for `start` and `next`. | [A date that became a number](N-sql-feedback-made-a-number-of-a-date.md). |
| No plan decides whether a run fails. | Random nests of failing expressions in joins, `USING`, set operations, `LATERAL`, `ROLLUP`, `DISTINCT ON`, `QUALIFY` and computed sort keys. Each ran by the usual plan, the one that tracks errors, and one without optional rules on the plain kernels. The interpreter judged half, and DuckDB the saved rows. | Nothing. A third of them failed, as they should. |
| The checks of functions refuse only what cannot run. | 117 calls, many with `$iteration`. Ten queries over 120,000 rows, with long texts and large partitions. | Nothing. |
| Fingerprints and cache keys cover the new fields. | They were only read. `checked` is hashed. `domain` is empty in every plan. `ranges` only choose among plans, and are in the key of a plan. | Nothing. |

The cautious fallback plan was only read, since no setting asks for it.

**Left as it is.**

- In `a JOIN b USING (k), c`, where `c` has a `k` too, a bare `k` is ambiguous, in a rule as in `WHERE`. The query has that name twice,
  and the documents say that this is refused. DuckDB takes the shared column. If `c` has no `k`, the rule works.
- A timestamp with a zone minus a date is the difference on that zone's clock. An origin of `date_bin` without a zone is in UTC.
- DataFusion's types refuse `coalesce(day, '9999-12-31')`, and a timestamp that is looked for in a list of dates. A cast helps in each.
  They also refused [a `TIME` in microseconds against `TIME '12:00:00'`](N-functions-times-in-two-units-were-refused.md), which has been fixed since.
- `GROUP BY (a, b)`, `ROLLUP((a, b), c)` and a window function without an aggregate under `GROUP BY ALL` are refused.
