# A column keeps its meaning, or is refused by name

## The problem

An independent check of 05b55ff found three wrong answers at the boundary with Parquet. An input's time zone was
dropped, so 19:00 on New Year's Eve in New York fell in the next year. A duration was read as a number without a unit.
A timestamp in whole seconds was written as a plain integer. It also found that one timestamp near the year 262,143
stopped every worker that had to show it, because Arrow's formatter panics there.

The first two came from one decision. Baton ignored the Arrow schema that writers leave in a file's footer, so that
the answer would not depend on the writer. That is right for layout, such as dictionaries and views. But Parquet has
no name for a time zone and no type for a duration, so that schema is the only place that has them.

Going through every type found more of the same kind:

| where | what happened |
| --- | --- |
| Parquet input | An interval lost its months. An INT96 timestamp such as 9999-12-31 wrapped around to another year. A UUID became bytes. A pandas period became an integer, and a `VARIANT` a struct of bytes. |
| CSV input | Offsets were applied and then forgotten, also where only some rows had one. Integers of over 64 bits became `DOUBLE`. Nanoseconds were cut off. `-007` became -7, and `12E345` infinity. |
| output files | `Date64` and times in whole seconds were written as plain integers. |
| JSON | A map whose keys are not text was an error. |
| PostgreSQL | Durations became text. Years before 1 and after 9999 were sent in a form that it does not read. |

## Why the tests missed it

- A case's input is the result of a DuckDB query. In DuckDB a zone is a setting of the session and not part of a type,
  and there are no durations, so no input had either.
- The oracle reads its input with DuckDB too. Had there been such a column, the oracle would have lost the same
  information as the engine did, and agreed with it.
- The comparison with the oracle takes any two timestamp types for the same, whatever their units and zones.
- Cases were chosen by operator and not by type, and nothing listed the types. Four functions in three crates decided
  what a type becomes, each with a catch-all arm, so a type that nobody had thought of passed through in silence.

## What was chosen

The crate `types` has the mappings to a plan, to a file and to PostgreSQL, in one file, and each `match` names every
Arrow type. Parquet's logical types are matched in the same way in `connectors/src/format/parquet/types.rs`. A type that a
new release of either library adds is a compile error. docs/workflows.md has the resulting table.

- **The footer's Arrow schema is read by our own code.** The Parquet library can apply it, but that also brings the
  writer's layout into the plan. It also drops the zone of a column that pyarrow converted from seconds to milliseconds.
- **Files that differ in unit or zone are refused.** Converting to the first file's type would make the answer depend on
  the files' names, and converting to the finest unit can overflow. A stream could not do the latter at all, because its
  type is fixed before its later batches exist. The cost is that a folder with two zones, which used to be read as UTC,
  must now be rewritten.
- **An input is refused even if no query reads the column.** Otherwise, whether a run fails would depend on which columns
  its plan happens to prune.
- **INT96 is read in microseconds**, as DuckDB reads it ([but is never cut](bugs/N-inputs-int96-was-cut.md)), unless the Arrow schema says nanoseconds. pyarrow reads
  nanoseconds, which end in 2262, and 9999-12-31 is a common way to say "no end date". A file from Hive or Impala with
  real nanoseconds loses its last three digits.
- **A UUID is text.** A plan has no extension types. As bytes it would never equal a literal in a query.
- **The digest goes by the plan's types.** A file in which seconds became milliseconds has the plan's schema in its
  footer, and `baton digest` converts back. The same rows therefore have the digest that they had at 05b55ff, which a test
  pins. A column that is now read differently (INT96, UUID, some CSV columns) has other rows, and so another digest.
- **Dates and times are formatted by our own code**, over the whole range of their integers. Catching the panic would have
  been shorter, but a saved version could then never be shown or delivered. A test checks that ordinary values have the same
  text as Arrow gives them.

None of the alternatives was built or timed, because they differ in meaning and not in speed.

## What keeping the zone broke

A first version kept zones and passed the whole matrix of types. Trying date arithmetic on its columns then showed that
`filed - INTERVAL '1 day'` failed with "Timestamp out of range" whenever a result fell in the hour that New York's clocks
skip. Arrow refuses such a time, and one that the clocks repeat. While every zone was read as UTC this could not happen,
so the fix would have turned a wrong answer into a failed run for any large table. `types/src/zoned.rs` now does that
arithmetic, and a test compares every half hour of a year with DuckDB. Its first rule for a repeated time was to
take the later one. That differed from DuckDB in 2 of New York's 17,568 rows, and DuckDB is the oracle, so its rule was taken.

The same trials found two older defects. Casting an extreme constant timestamp to text or to a date panicked while
the workflow was compiled, and stopped the worker, as did a list of such constants when its plan was described. And comparing 9999-12-31 with a constant failed, because DataFusion
casts both sides to nanoseconds. Such a comparison is now made in the column's own unit. Other expressions that
DataFusion computes in nanoseconds, such as `CAST(x AS TIMESTAMP)`, still give an error after the year 2262.

## How it is checked

`scripts/test tests/test_types.py` writes each type with pyarrow, DuckDB, Polars or pandas, with extreme values. Each
goes through state, a carried table, a shuffle, a join, grouping, sorting and a window, and is compared with what
pyarrow and DuckDB read from the input. Spark is not installed, so pyarrow writes INT96 in its way, without an Arrow
schema. None of these tools can write a run-end encoded column to Parquet.
