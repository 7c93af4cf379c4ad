# Agreeing with PostgreSQL and DuckDB

## The problem

Fourteen ordinary queries gave wrong values without a word. `billed > allowed * 1.15` was true of 115.00 and 100.00. A weight that
began as 1 stayed 1 when it was multiplied by 1.5. Several were documented as DataFusion's ways.

The tests could not see them. The oracle runs on DuckDB, but first translates a query *to Baton's meaning*: it writes `0.5` as
`0.5e0`, and truncated a `next` as Baton did. An oracle that is bent to the engine confirms the engine.

So the first step was `tests/test_peers.py`, which gives the same text to Baton, PostgreSQL 15 and DuckDB 2.0. Its first table had
5,951 expressions, and commit fc3fce1 was faulted for 831. That count is too high: it includes refusals, and some faults of the test
itself, such as rows on which one peer fails. After the first change 193 were left. An independent check had its own 1,670 expressions
on which both peers agree, and went from 117 other values to 32. It found three things that our table lacked: functions of a `FLOAT`,
a name in `ORDER BY`, and rounding before 1970.

## Where to choose types

| option | why not, or why |
| --- | --- |
| DataFusion's `parse_float_as_decimal` | Every score would be a decimal, and leave the float kernels and the proofs that skip rows. |
| Undo coercion's casts while lowering | A cast that coercion made looks like a written one, and the operators above already have the wrong type. |
| The planner's hook for operators | It sees no `CASE`, call or `UNION`, and a union's columns have the first side's types there. It serves only for what the planner would refuse. |
| **One pass between planning and coercion** | Chosen: `query/typing/`. Comparisons, `CASE`, `UNION`, `IN`, `coalesce` and `lag` share one rule, `meet`. |

The pass carries each part's type upward, as asking DataFusion at each level is quadratic in a long sum. It also carries *why* a number
is a `DOUBLE`. One that is so only for its constants, such as `1 + n * 0.01`, is typed again with decimals when it meets one.

## Quotients of decimals

They had four more places than the dividend, so `1 / 2.01` was 0.4975.

- **A `DOUBLE`, as in DuckDB.** `round(2.01 / 2, 2)` would be 1.00, where both fc3fce1 and PostgreSQL give 1.01. Money would get worse.
- **18 places.** Chosen. They are rounded, as [cutting them lost cents](bugs/R2-N-sql-a-quotient-was-cut.md). The price: 20 digits are left before the
  point, and a product of two quotients would have 2. So a product that outgrows 38 digits is made in 256 bits and rounded to 24 places.

Neither was timed. Arithmetic on a quotient no longer fits the kernels for 64 bits.

## The loop's casts

Refusing a `DOUBLE` for an integer at submission would refuse `round(x * 1.5)` too, which is common. Widening the table would change
the types of its files. So the value decides: it is cast down and up again, and it is an error if it has changed.

## What still differs, and why

| difference | reason |
| --- | --- |
| A rate of `1.15` from a `WITH`, a `VALUES` or a state table is a `DOUBLE` | A column has one type, whoever reads it. |
| `sum(n) / count(*)` and `extract(year FROM d) / 10` truncate | The peers agree only if DuckDB's `/` is not the integer one. The examples relied on it. It is [refused now](integer-division.md). |
| A date plus constant days is a `DATE` | It equals the peers' midnight in every comparison. A timestamp would change the types of sinks and break `due - filed`, for no gain. Only its text and that difference show it. |
| The hour of `t AT TIME ZONE 'Asia/Tokyo'` | The peers go by the session's zone, which Baton lacks. |
| `upper('ß')`, `\w` | PostgreSQL's answer depends on the collation. And a change would pause every stored run that calls `lower`. |
| `m * 1.10` has three places, not four | The parser drops the zero. The value is the same. |
| A `UNION` of signed and unsigned 64 bits is a decimal, so `/` keeps places | No integer holds both, and a `BIGINT` would fail for hashes. |

## Runs that were stored before

Every epoch compiles a run's text again, so an unfinished run would have gone on with the new meaning, and with other column types.

- **Keep the old rules for old runs.** That is a second dialect, there only to give wrong answers.
- **Pause every old run.** Nearly all are unaffected: of 66 workflows, 65 gave the same digest. The other, `stumps`, sorts by an
  expression of a name that it also selects.
- **Compare the stored schemas.** That misses `^`, and every comparison.
- **Each new rule notes that it applied.** Chosen. It errs toward pausing: any cast of a text column to a date counts, as a text may name a zone.

## Wrong guesses

- That a run which does not compile is paused. It was retried for ever, 177 epochs in a minute, and called `running`.
- That a decimal should meet any float as a `DOUBLE`. The `FLOAT` 79.19 then differs from the decimal 79.19, which an old case caught.
- That dropping a text's zone belonged in the front end. There it missed the texts inside lists, so it is in the cast itself.
