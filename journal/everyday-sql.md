# Everyday SQL

## The problem

Analysts write DuckDB's SQL. Of 24 wordings that a new user had tried, none ran. Asking `baton check` for each name in
`duckdb_functions()` showed that about 300 were missing, collations aside. Each would need typing, NULLs, windows, rules and one
answer in any order, so the question was how few mechanisms could give them all.

## The choices

| what | chosen | rejected, and why |
| --- | --- | --- |
| other wordings | One table, `macros.sql`, expanded by the code that expands a workflow's `functions`. A call's `FILTER`, `OVER` and `DISTINCT` go to each aggregate of the body, so `count_if`, `regr_r2` and `kurtosis` work in every frame with no accumulator. | Expanding after names are bound: the binder would need to know which macros are aggregates. An accumulator for each: about 130 lines apiece. |
| scalars | A crate, `scalars`, on `regex`, `strsim`, `serde_json`, `unicode-normalization` and `libm`. Each says whether it is cheap, and so needs no sandbox. | DataFusion's Spark crate has Spark's values. Chrono's formats differ in `%f`, `%c`, `%x` and `%z`, and it fills in no missing fields. |
| lambdas | A parameter becomes a call that has the type of the list's items, so no pass before lowering knows of lambdas. A kernel runs the ordinary evaluator over all items of a batch. | DataFusion's higher-order functions: Baton's own typing, three binders and the evaluator would each need a new kind of node. `unnest` and `array_agg`: a rule can hold no subquery. |
| `EXCLUDE` | Up to four ordinary frames, put together by a formula. | A hole in `Frames`: every aggregate's fast path, the spilled window and the range buckets would have to learn it. Subtracting the row's own value: wrong for NaN, and for a row that dwarfs the rest. |
| moving quantiles | A Fenwick tree over ranks, logarithmic in any frame. | Gathering each frame: quadratic for a running median. |
| `skewness`, `kurtosis` | From the exact `covar_pop(x², x)` and `var_pop(x²)`. Only `x²` and the last formula round, so the error grows with (mean / spread)² and ³, where sums of powers have ³ and ⁴. | Exact sums of fourth powers: thirteen exact sums a row, against three for a variance. |
| `hash` | `UBIGINT`, so that `hash(x) / 2^64` means what it does in DuckDB. Equal values hash alike, so a fold survives a column's change of type. | 63 bits in a `BIGINT`: that idiom would silently give half the range. |
| samples | The draw is of the whole row and its number among equal rows. | The row's hash alone is far cheaper, but samples `SELECT is_fraud` to all or nothing. |
| an alias used again | It comes after the columns of outer queries too, so no query changes its meaning. | |

A workflow's function hides a macro or a new scalar of its name. Otherwise each function that a release adds would break the workflows that had defined it for themselves.

## What they cost

`bench/functions.py`, 2,000,000 rows on 3 cores, through the Python client: the best of three in ms, and the worst. **These are rough.** The host
had a load of over 300, the engine's other crates were built at `opt-level = 1`, and its front end unoptimized. So 1,000 rows took Baton 50 to 130 ms and
DuckDB 4 to 11, and the first row, which calls no function, shows what is fixed. All answers agreed. Measure again on a release build before acting on them.

| query | Baton | DuckDB |
| --- | --- | --- |
| `paid` | 98 (142) | 38 (77) |
| `year(day) + month(day)` | 115 (151) | 64 (86) |
| `date_diff('month', day, filed)` | 208 (265) | 118 (213) |
| `day(last_day(day))` | 127 (153) | 63 (83) |
| `epoch(time_bucket(INTERVAL 7 DAY, filed))` | 142 (202) | 62 (113) |
| `len(strftime(filed, '%Y-%m-%d %H'))` | 234 (353) | 179 (273) |
| `epoch(strptime(written, '%d/%m/%Y %H:%M'))` | 188 (381) | 246 (257) |
| `jaro_winkler_similarity(insured, payee)` | 799 (928) | 343 (727) |
| `jaro_winkler_similarity(surname, payee)` | 1198 (1640) | 381 (969) |
| `damerau_levenshtein(insured, payee)` | 2925 (3484) | 6730 (7334) |
| `len(strip_accents(surname))` | 956 (1209) | 1108 (1483) |
| `len(string_split(notes, ' '))` | 332 (918) | 338 (389) |
| `len(regexp_extract(notes, '([A-Z][A-Z])-([0-9]+)', 2))` | 717 (830) | 608 (789) |
| `len(regexp_extract_all(notes, '[A-Z][a-z]+'))` | 954 (1033) | 1166 (1341) |
| `len(regexp_split_to_array(notes, '[,;] '))` | 818 (1004) | 1089 (1577) |
| `len(printf('%08d %.2f', id, paid))` | 2348 (2695) | 742 (1232) |
| `len(detail ->> '$.loss.cause')` | 2147 (2648) | 439 (662) |
| `len(detail -> 'loss' ->> 'cause')` | 3175 (3486) | 744 (911) |
| `list_transform(parts, lambda x: x * 2 + id)[2]` | 337 (753) | 273 (441) |
| `len(list_filter(parts, lambda x: x > 5))` | 265 (371) | 221 (295) |
| `list_reduce(parts, lambda a, x: a * 3 + x)` | 336 (432) | 343 (385) |
| `if(hash(id, 7) % 5 < 5, 1, 0)` | 145 (179) | 37 (86) |
| `lgamma(paid + 1)` | 160 (215) | 78 (123) |
| a moving `median` | 1258 (1382) | 943 (1235) |
| `avg`, `ROWS ... EXCLUDE` | 488 (612) | 538 (669) |
| `count`, `RANGE ... EXCLUDE` | 722 (777) | 656 (946) |
| `count_if(paid > 9000)` | 150 (188) | 54 (97) |
| `first(paid ORDER BY filed)` | 152 (292) | 103 (166) |
| `kurtosis(paid)` | 272 (374) | 55 (63) |
| `mad(paid)` | 441 (673) | 113 (218) |
| `mode(id % 9 // 5)` | 222 (255) | 57 (103) |
| `PIVOT` | 324 (451) | 139 (213) |
| `UNPIVOT` | 307 (389) | 91 (112) |

The aim of twice DuckDB's speed is met only by `damerau_levenshtein`. What stands out, and what to try:

- **JSON** takes four to five times as long. Each step of a path reads its value again, and a chain of `->` also writes each level out. One `DeserializeSeed` that descends
  as it goes would read each byte once, and a chain of constants could be joined into one path.
- **`jaro_winkler_similarity`** and **`printf`** take two to three times. Both cross to a sandbox. The first falls back on `strsim` beyond ASCII, and the second allocates for each number.
- **`kurtosis`**, **`mad`** and **`mode`** take four to five times. The first has five aggregates that each keep their own sum of `x`. The others go through a window, where `mode` could be two `GROUP BY`s.

## Wrong guesses

- I wrote the similarities over bytes, as I remembered DuckDB to. The release in the tests goes by characters: 39 comparisons failed.
- A `RANGE` frame that ends just before its peers has them all the same where the key is NULL, so `EXCLUDE CURRENT ROW` counted them twice. The comparison with DuckDB found it in the row of NULLs.
- A kernel hides its body from the check of enums that are ordered by their text, and so did the new aggregate for moving quantiles. Reading that check found both; no comparison with DuckDB could have.
- Using `baton sql` as an analyst would showed that `WITH r AS (... ORDER BY x DESC) SELECT * FROM r LIMIT 5` gave the five least rows. SQL allows that, and nobody means it. A query now keeps the order of its one subquery.

## An independent check

Ten workflows were written in DuckDB's manner before the page on SQL was read. **Five** were accepted, all with DuckDB's rows. Now nine are, but that is no longer a blind figure. The tenth has a `PIVOT` without a list, whose columns depend on the rows.
Of 345 further wordings, 195 gave DuckDB's rows, and now 260 do. Three gave another answer in silence, and are mended: `substr(s, -3)` was the whole text, `list_distinct` kept a NULL, and a text that was cast to a list became its only item.

| what | chosen | rejected, and why |
| --- | --- | --- |
| `list(x)` without an order | The order of its subquery, and then that of the values of all such calls together. | Sorting each list alone: `list(a)[i]` and `list(b)[i]` would be of different rows, which DuckDB's users rely on. |
| capitals | A name that nothing has exactly means the one column that differs only in capitals. | Folding all names: workflows that have both `"Class"` and `class` would change their meaning. |
| `max(x, n)`, the bit aggregates | Macros over `array_agg`. They hold a group's values, or its distinct ones. | An accumulator for each. It is the next step if groups of over 2 GiB matter. |
| `histogram` | Counts by a window, and gathers the distinct pairs. | Counting a gathered list, which holds every row. |
| `HUGEINT` | `BIGINT`, whose overflow is an error. | `DECIMAL(38, 0)`, for which `//` gives a fraction. |
| a hint for an unknown function | Only a name that is one slip away. A test asks for every function of DuckDB's. | The nearest name, which offered `age` for `date`. |
| JSON | A scanner of our own follows a path in one pass, and a chain of `->` becomes one path. A test holds it to `serde_json`. | A `DeserializeSeed`, which must parse a number to learn that it has no children, and so fails on `1e999`. |

For a million rows on 2 busy cores, in ms, the best and the worst of two or three turns, each beside DuckDB's in the same sitting:

| | before | DuckDB | after | DuckDB |
| --- | --- | --- | --- | --- |
| `detail ->> '$.loss.cause'` | 812 (1028) | 277 (316) | 263 (491) | 160 (196) |
| `detail -> 'loss' ->> 'cause'` | 1370 (1490) | 463 (485) | 192 (338) | 194 (386) |
| `jaro_winkler_similarity` beyond ASCII, whose letters now get a byte each | 454 (493) | 162 (366) | 245 (406) | 188 (377) |

In that first sitting, on a release build, `printf` took 2.1 times DuckDB's time, `UNPIVOT` 2.8, and `kurtosis`, `mad` and `mode` about 1.5. Those are unchanged.

## Where PostgreSQL and DuckDB disagree

At first `sha256`, `to_hex` and `string_to_array` kept DataFusion's values, which are PostgreSQL's, and the manual said so. But a shared function is promised DuckDB's value, and a join on `sha256(x)` with DuckDB's texts would find nothing.
To find the whole kind, every expression in `tests/peers` on which the two disagree was compared with DuckDB alone. 157 differed, and they had three more functions: `split_part` at an empty separator, `array_cat` of NULLs, and `array_to_string` of only NULLs.
All six now have DuckDB's values. The rest are operators, casts and types, for which PostgreSQL's rule stays: rows with NULLs, `LIKE`'s backslash, `SIMILAR TO`, and wider results for mixed numbers. `decode` with a format is another function in DuckDB.

| option for `sha256` | verdict |
| --- | --- |
| refuse it, with a mend, as for `/` | It breaks both those who wrote for the release before and those who write for DuckDB. |
| bytes for bytes, and text for a text | DuckDB gives text for both. |
| **text, but bytes directly inside `encode(..., format)`** | DuckDB has no such `encode`, so that wording has one meaning. A digest that is encoded in a later step does change, and the changelog says so. |

No run mixes the two meanings, as this release computes no run of the edition before.

**A step's order.** `list(x)` followed the `ORDER BY` of a subquery, and sorted by value once that was moved into a step. A step now hands its keys to its readers as a subquery does. Keys that it does not select are further columns of
a node before its own, which the optimizer drops if nothing asks for the order. So a `LIMIT` over an ordered step is accepted, and a query of one is in its order.

**`SUMMARIZE`** is a query that is written once the columns are known, with one aggregate query for each. Its distinct counts and quartiles are exact, where DuckDB's are estimates. It reads its table once for each column, and was not timed.

**`TRY` stays refused.** The optimizer substitutes expressions into each other, so an error of an earlier step would be caught in one plan and not in another. It needs a barrier that every rule heeds.
