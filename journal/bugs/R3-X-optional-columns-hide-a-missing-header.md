# If every column is `optional`, a later batch may lack its header

**State:** fixed, but for a line of words alone. **Found by** an independent check.

**How it shows.** The first row of such a CSV file, such as `A3,70`, is taken for a header and lost, and the others are read as NULL.

**Cause.** A sound file may lack all the columns, so any first line passed.

**Fix.** Such a file is refused if its first line could be a row: it has a number, a date, an empty field, or a value of one of the columns' types. A sound one that is so refused is read once one of its own columns is declared.

**A wrong guess.** That every file without any of the columns could be refused. A stream knows only its declared columns, so `id,paid_cents` with an optional `paid` is such a file, and two tests have it.

**Left.** A line of words alone, where no column is a text, is still taken for a header. It has no value of any column, so only the count of rows can be wrong. Nothing tells it from the sound file above. `test_a_first_row_of_words_is_counted` is expected to fail.

**Test.** `tests/test_csv_guesses.py::test_a_later_batch_needs_a_header_also_if_every_column_is_optional`.
