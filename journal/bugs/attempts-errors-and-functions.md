# Attempts to break the fixes of errors, functions and types

An independent check, of W29 to W34 and W36 to W48.

| row | what was tried | what it found |
| --- | --- | --- |
| W30 to W32 | 400 random workflows of new shapes, against the interpreter, by the usual plan, the one that tracks errors and one without half of the rules. Comma joins with keys that fail, under 22 kinds of reader; subqueries in `ON`; keys that name an outer column. | A [key from a later `ON`](N-errors-key-from-a-later-on.md). No outcome depended on the plan. An aggregate's `FILTER` treats errors as `CASE` does, which the documents now say. |
| W37, W46, W47 | About 400 queries against DuckDB, many also against the earlier release: dates, texts and timestamps of each unit in subqueries, joins, sets, windows, `VALUES`, lists and structs. | [Zones in lists](N-functions-zones-in-lists.md), [far dates](N-functions-far-dates-in-subqueries-and-lists.md), and [two new bugs](N-functions-nanoseconds-cut-or-refused.md). |
| W39 to W42 | 320 calls with extreme arguments on the earlier release, and the doubtful ones again after the fixes. | [Made-up values](N-functions-more-made-up-values.md), and [a call that could never run](N-functions-search-for-a-struct.md). [`trunc` of an integer](N-functions-rounding-changed-an-integer.md), and [an infinite `FLOAT`](N-functions-a-float-became-infinite.md). |
| W29, W33, W34, W36, W38, W43 to W45, W48 | The changes were read, and the first reproductions were run again. No new case was run. | Nothing. |

The changed tests were read too, and are as strict as before. The interpreter now takes an equality in `WHERE` for a key of an
inner join that a `LEFT JOIN` follows. That is what the rule had always said: "for inner joins, an equality in `WHERE` counts too".

## A second check

About 120 new queries and workflows, aimed at the six fixes above and at W29, W33, W34, W38, W43 to W45 and W48. None was aimed at W36.
They found two gaps, both fixed: a number still became a [`TIME` beyond the day](N-functions-more-made-up-values.md) inside a list, and
`IS NOT DISTINCT FROM` in [a later `ON`](N-errors-key-from-a-later-on.md) was still a key. A date plus a column of times now
[keeps its nanoseconds](N-functions-nanoseconds-cut-or-refused.md) too.
