# Attempts to break the fixes to dropped zones, to numbers as times, and to the keys of maps

An independent check ran about 105 expressions over a table of three rows, with the fixes and without them. No ordinary query has changed its answer.

| what was assumed | what was tried | what it found |
| --- | --- | --- |
| [Only a text whose zone would be dropped](N-functions-a-format-dropped-the-zone.md) is an error. | About 40 texts: ISO with offsets and `Z`, several formats, NULLs, epochs, names of zones, far years. | [A contradicting offset is dropped](N-functions-an-offset-beside-a-zone-is-dropped.md). [Summer time ends in 2099](N-functions-a-zone-in-a-text-has-no-summer-after-2099.md). |
| [Only numbers are refused](N-functions-a-number-still-counted-nanoseconds.md), and a `BIGINT` is still cast. | About 45 casts, defaults of `lag` and uses of `AT TIME ZONE`, also in subqueries. | [Numbers in lists pass](N-functions-a-number-in-a-list-becomes-a-time.md). |
| [A key of the map's own type](N-functions-a-large-key-failed-only-in-the-run.md) is taken. | About 20 keys: integers, floats, decimals, texts, NULL. | Nothing. |

All three bugs are older than the fixes. The fixes changed no existing case of a test.

**Answers that have become errors.**

- `lag(at, 1, 0)`, and `TRY_CAST` of a count of nanoseconds to `TIMESTAMP(9)`, as documented. `to_timestamp_nanos` reads that.
- A NULL that is cast to a number, as the default of a timestamp's `lag`. A plain `NULL` works.
- `to_timestamp('2024-03-01 +05:00', '%F %Z', '%F +05:00')`, whose second format drops the offset on purpose. The check takes an offset
  for the name of a zone, as DataFusion does not, and so judges the text by the first format.
