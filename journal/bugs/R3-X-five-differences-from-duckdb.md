# Five differences from DuckDB were listed, and neither mended nor refused

**State:** fixed. **Found by** [the comparison of every function](../every-function.md), which excused them.

| what | DuckDB gives | Baton gave | now |
| --- | --- | --- | --- |
| a NULL separator of `array_to_string`, or group of `regexp_extract` | `a,b`; an empty text | NULL | A constant is refused, as either could be meant. DuckDB takes no column there. |
| the cosine of a list of zeros | NaN | NULL | NaN |
| `from_json` to a struct, of what is no object | a struct of NULLs | NULL | as DuckDB. `TRY_CAST` of a plain text stays NULL, as there. |
| a cast between bytes and a text | `\xAA` for a byte | UTF-8 | as DuckDB, also in `concat` and `string_agg`. A cast that coercion makes, as for `LIKE`, stays UTF-8. So does `'é'`, which DuckDB refuses: `sha256(CAST(name AS BYTEA))` runs today. |
| `infinity` and `epoch` as a date or a timestamp | those values | an error, or NULL | the type's ends, as in DuckDB's files; 1970 |

**Test.** `tests/test_every_function.py`, whose excuses for them are gone, and `test_a_constant_separator_or_group_is_not_null` in `tests/test_exact.py`.
