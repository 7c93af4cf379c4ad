# Attempts to break the fixes to times and maps, and to find wrong answers in everyday SQL

An independent check ran about 750 expressions and queries by hand, over one table of six rows. It compared them with DuckDB where that takes them.

| what was assumed | what was tried | what it found |
| --- | --- | --- |
| [A text that becomes a time](N-functions-a-text-that-becomes-a-time-is-cut.md) is checked as the cast reads it, and shielding a constant harms no function. | About 65 expressions: results, lists, maps, set operations, `USING`, written casts, and functions of texts. | [Spaces and bare numbers](N-functions-a-text-became-a-made-up-time.md). |
| [Maps with structs](N-functions-a-map-with-structs-failed-for-a-wider-key.md) can be cast to a wider key. | About 40 comparisons, lookups, joins and set operations, with fields in other orders. | Nothing in the fix. But [`<` and `max` disagreed](N-functions-a-null-in-a-list-had-two-orders.md). |
| Decimals are exact. | About 190 sums, products, roundings, powers, casts and meetings with other types. | Nothing that the documents do not say. |
| Dates are read and computed rightly. | About 220 intervals, parts, bins, formats and casts. | [Numbers in 1970](N-functions-a-number-became-a-time-in-1970.md), and [lost hours](N-functions-a-text-became-a-made-up-time.md). |
| Texts, aggregates, windows, subqueries and joins are right with NULLs. | About 210. | Nothing. |
| A CSV file is read or refused. | 16 small files: a byte order mark, line ends, ragged rows, codes that look like numbers. | Nothing. |

Rule sets, streams and large inputs were not tried.

**Left as it is.** These are DataFusion's meanings, which the documents offer.

- A number that is cast to `TIMESTAMP(3)` or `TIMESTAMP(6)` counts that unit.
- `%y` takes 69 for 2069.
- `$` in the replacement of `regexp_replace` names a group. A text of over nine decimals is cut to nanoseconds.
- A `FLOAT` is compared with `0.1` as a `DOUBLE`, and `nvl(day, 0)` is a text.
- `m[k]` is refused if `k` has another type than the map's keys. `map_extract` takes it.

[A later check](attempts-made-up-times-and-deep-queries.md) fixed what else was listed here.
