# A file is judged once, at the input

## The problem

The CSV reader guessed, and the compiler followed each guess through every query: whether a row was a total, whether a text was a placeholder, a measure or a date, whether a later batch wrote its decimals as the first had.
The guesses were lists of words, so they could not be finished. `Total` was refused and `Average` was summed. Of a real file of motor claims, split by day, 5 of 60 days were refused for claims whose severity is `Total Loss`.
An independent check found that 57 of 184 public files met a refusal in ordinary queries. Meanwhile three plain cases were wrong in silence: a renamed column was NULL in half of a folder, a file without a header lost its first row,
and `250.1` and `250.10` merged across a stream's batches.

## The choice

The survey gives each column a type or an **objection**. The dry run refuses a workflow that reads a column with an objection. Nothing else knows of it: no query is searched for what it does with the column.
[The manual](../docs/inputs.md#columns) has the rules. One mechanism covers an ambiguous cell, a declared cell that does not fit, a column that a file lacks, types that do not widen, a repeated name, a Parquet type that no plan has, and a stream's undeclared column.

An objection has a remedy, which is data and not prose. The remedies of all columns that are read are applied to the input's options, and the keys that changed are printed whole. So one paste mends all columns, and `check --fix` uses the same values.

| question | options | choice |
| --- | --- | --- |
| What is "read"? | The columns that some plan may scan. That is all of them wherever there is a rule set or a window's tie, so the main job would be refused for any odd column. | Those that reach a result, decide which rows do, or are named in the text of a rule. The others scan as NULL, and a later rule that names one is an error. |
| How is an unread column hidden? | Taking it out of the schema breaks `SELECT * EXCLUDE (x)` and a `UNION` of `*`. Reading it as text fails for Parquet files whose types differ. | It stays in the schema, and is never decoded. |
| Two spellings of one number | The old table of 1,024 numbers was filled for every column, and then gave up. | The survey notes only the counts of decimals. If those allow for twins, that column is read again with an exact table, which mostly ends after a few rows. |
| The commonest other text | An exact count takes unbounded memory. | The summary of Misra and Gries with 8 slots. It is exact up to 8 different texts, which is also when `nulls` is advised. Beyond that a count is low by at most a ninth. |
| `1,250` in a column that shows a decimal point | Reading it as thousands needs a sign stored for each column, and one file's evidence would decide another's value. | It is refused. A value's number never depends on another value, so the decoder has no state, and earlier runs' pins read as before. |
| A year of two digits | DuckDB reads `1/25/58` as 2058. | Refused, with the `date_format`. |
| `BIGINT` in one file and `DOUBLE` in another | Refusing by type would refuse what pandas writes once a column has a blank. | Widened, and a whole number that would be rounded fails the run. |
| A way out for no header, a header of years, and a repeated name | `header: false`, `header: true` and a rule for renaming. | One option, `names`, with `skip`. |

FIGURES

## Wrong guesses

- I expected to find the line of a cell by reading the file again when a message needs it. But a guessed block fails often, and an unread column's objection would have cost a second pass. Each block counts its own lines, and the survey adds them up.
- An ambiguous column is text, so `sum(paid)` fails to compile before anyone knows that `paid` is read. A workflow that does not compile therefore also gets the objections to the columns that its text names.

## What it costs

- A column of telephone numbers such as `+4420794600`, or of codes such as `250.0` and `V70.0`, must be declared, also if it is only passed on.
- `9 weeks`, `9:30` and `Q1 2024` are ordered as text, and one `080` makes a column of amounts a column of codes.
- A stream with decimal commas gives `decimal`, or a later file in which `1,250` is the only fraction fails.
