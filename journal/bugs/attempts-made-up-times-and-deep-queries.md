# Attempts to break the fixes to made-up times, to the order of lists, and to the depth of queries

An independent check ran about 110 expressions over a table of three rows, with the fixes and without them. It ran about 40 deep queries with them.

| what was assumed | what was tried | what it found |
| --- | --- | --- |
| [The new order of lists and structs](N-functions-a-null-in-a-list-had-two-orders.md) changes only answers with a NULL inside. | About 25 comparisons and calls of `greatest`: empty lists, maps, NaN, fields in other orders, items of other types. | Nothing in the fix. But [a struct and a row](N-sql-a-struct-compared-with-a-row-fails-the-run.md) fail the run. |
| [No number becomes a time](N-functions-a-number-became-a-time-in-1970.md), and a `BIGINT` is still cast. | About 50 casts, defaults and functions. | [Three other ways](N-functions-a-number-still-counted-nanoseconds.md). |
| [A text is read whole](N-functions-a-text-became-a-made-up-time.md), or is an error. | About 20 formats and casts. | [Zones were dropped](N-functions-a-format-dropped-the-zone.md). |
| `m[k]` is right or refused. | About 12 keys. | [A large key failed the run](N-functions-a-large-key-failed-only-in-the-run.md). |
| [Deeper queries](N-sql-a-hundred-levels-of-parentheses-were-refused.md) crash nothing. | Up to 195 levels of calls, casts, `CASE`, lists, types, subqueries and unions. | No crash. But [some within the limits are refused](N-sql-some-queries-within-the-limits-are-too-deep.md). |

One right answer has become an error: the hour `00` with the format `%F %H`. Every other hour was wrong with that format.
