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

## Public files

The 267 CSV files of Python packages such as statsmodels, scikit-learn and plotnine were each read by `SELECT *` with no option, beside DuckDB. The aim was to misread none, and to refuse at most one in ten. **The second is missed: 30% are refused.**

| files | outcome |
| --- | --- |
| 183 | DuckDB's rows. For 5 of them that is without its empty records. |
| 5 | Only a type differs: dates such as `Jan 1 2000` and padded numbers are text in DuckDB, and `Yes` is text here. |
| 37 | Refused: no header. |
| 30 | Refused: R's `NA` among numbers. |
| 8 | Refused with lines to paste: titles, ambiguous dates, a repeated name, labels beside a digit, R's labels of rows. |
| 4 | Refused without such lines: short rows (2), another delimiter, and a first line that is too wide. |

The two large groups follow from the rules, which guess neither a header nor a NULL. One paste mends 70 files, and two mend 5. Of those 67, 65 then give DuckDB's rows under the same options; one has `Yes`, and one has columns without a name, which are passed over.
Of 71 ways to save one file, 14 were refused. Dates as a spreadsheet's serial numbers were read as numbers.

## Wrong guesses

- I expected to find the line of a cell by reading the file again when a message needs it. But a guessed block fails often, and an unread column's objection would have cost a second pass. Each block counts its own lines, and the survey adds them up.
- An ambiguous column is text, so `sum(paid)` fails to compile before anyone knows that `paid` is read. A workflow that does not compile therefore also gets the objections to the columns that its text names.
- An objection is stored with its input, and at first it kept its cell, so a value of an unread column reached the catalog. A stored one now has only its kind, and a fork that reads the column needs `--refresh` to be told more.
- Lines that end a refusal need not give the right answer. `nulls: ["Total"]` had a row of totals summed, and `nulls: ["f", "r"]` emptied a column of labels. Codes and labels now get `VARCHAR`, and a label in the last row gets `skip_last`.
- `check --fix` first declared the new rules' types, so a stream's `F` and `M` became a boolean and a failure. It now writes `VARCHAR` where the release before read text.
- It also wrote plain types, and a declared number takes `007`, `$7` and `(7)`. So a later batch's postcode `01234` became 1234 in silence, where the release before had failed. Judging by all batches that are there would not cover those to come,
  and refusing `007` for every declared number would break what the manual has always allowed. So `--fix` writes its types with `STRICT`, which reads cells as inference does.
  A list of strict columns beside `columns` lost, because it says each name twice.
- The `nulls` that a message offered held for every column, so `NA` pasted for an amount also blanked Namibia. It now offers them for the one column.

## What it costs

- A column of telephone numbers such as `+4420794600`, or of codes such as `250.0` and `V70.0`, must be declared, also if it is only passed on.
- `9 weeks`, `9:30` and `Q1 2024` are ordered as text, and one `080` makes a column of amounts a column of codes.
- A stream with decimal commas gives `decimal`, or a later file in which `1,250` is the only fraction fails.
