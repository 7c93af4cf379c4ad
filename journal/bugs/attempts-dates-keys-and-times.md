# Attempts to break the last fixes to dates, keys of maps and times of day

An independent check aimed at [those fixes](attempts-inferences.md) with about 170 expressions. It compared them with DuckDB where that takes
them, and most also with the binary of 66be8e8.

| what was assumed | what was tried | what it found |
| --- | --- | --- |
| Coercion's casts sit on an operand, or in a subquery's select list. | 47 comparisons of a date with Havana's two midnights: in rows, lists, maps, joins, set operations, groups and subqueries of many shapes, with and without written casts. | Nothing new. DuckDB takes the later midnight for a date, and Baton the first, as its documents say. |
| A map can be cast to a wider type of key. | About 40 lookups, with structs and lists as keys and as values. | [Failed runs, some of them new](N-functions-a-map-with-structs-failed-for-a-wider-key.md). |
| A text meets a time only as a plain operand. | About 70 expressions. | [Cut in comparisons](N-functions-a-text-was-cut-in-a-row-or-a-subquery.md), and [in results](N-functions-a-text-that-becomes-a-time-is-cut.md). |

**Left as it is.** A list of dates that is compared with a list of nanoseconds is cast to them. So a date after 2262 fails the run with that reason,
as it does in DuckDB.
