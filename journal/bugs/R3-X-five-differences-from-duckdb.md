# Five differences from DuckDB were listed, and neither mended nor refused

**State:** fixed, but for `infinity`, which the manual lists as a difference. **Found by** [the comparison of every function](../every-function.md), which excused them.

| what | DuckDB gives | Baton gave | now |
| --- | --- | --- | --- |
| a NULL separator of `array_to_string`, or group of `regexp_extract` | `a,b`; an empty text | NULL | A constant is refused, as either could be meant. DuckDB takes no column there. |
| the cosine of a list of zeros | NaN | NULL | NaN |
| `from_json` to a struct, of what is no object | a struct of NULLs | NULL | as DuckDB. `TRY_CAST` of a plain text stays NULL, as there. |
| a cast between bytes and a text | `\xAA` for a byte | UTF-8 | as DuckDB, also in `concat` and `string_agg`. A cast that coercion makes, as for `LIKE`, stays UTF-8. So does `'é'`, which DuckDB refuses: `sha256(CAST(name AS BYTEA))` runs today. |
| `infinity` and `epoch` as a date or a timestamp | those values | an error, or NULL | `epoch` is 1970. `infinity` is an error or NULL, as before: see below. |

An independent check of these changes found two faults.

- `infinity` was first read as the end of its type. Casts between dates and timestamps, `date_trunc` and `epoch` took that for a finite time, so `ts::DATE < 'infinity'` counted infinite rows, where it had been refused. It was taken back.
- Only a written cast read `\xAA`. So `b = 'a\xFF'` matched nothing, and `array_to_string` dropped items that are not UTF-8. Both now go by the escapes.

**Test.** `tests/test_every_function.py`, whose other excuses for them are gone; and the tests of a constant separator, of `infinity` and of bytes in `tests/test_exact.py`.
