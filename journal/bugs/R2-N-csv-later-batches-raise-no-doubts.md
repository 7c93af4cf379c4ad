# A stream's later batches raise no doubts about a type

**State:** fixed, as a stream declares its columns. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the first independent check of the connectors.

**How it showed.** The first batch has the code `401.9`, so the column is `DOUBLE`. In a later one `250.1` and `250.10` are
one group.

**Cause.** Doubts were weighed against the workflow when it is compiled, and a later batch was only read.

**Fix.** In part. The compiler finds the columns whose doubts would refuse the workflow, and each later file gathers evidence
for those (`format/csv/later.rs`). It fails if it has two spellings of one number. If the column is grouped, it also fails
if it writes its decimals otherwise than the first batch did (`Habit::Decimals`).

A column of texts rightly stays one when numbers come, since its type must not follow the day's values. But if it had only
a few words, such as `pending`, and the workflow orders it, a batch of numbers fails, and a refresh pauses the run.

**Left.** Two later files are not held against each other, as that needs evidence that is saved with each version. Nor are
the names of later partitions looked at, or columns that only rules compare.

**Not taken.** Fixing one spelling for each number at submission. After `12.55`, both `12.50` and `12.5` are ordinary.
So no check of one file can do. Nor would saved evidence give the answer: `401.91`, `250.1` and `250.10` in three files are three diagnoses, and byte for byte also two amounts, one of which two offices
spell differently. It could only fail both streams.

**Test.** In `tests/test_csv_guesses.py`: `test_a_later_batch_raises_doubts_too`,
`test_a_later_batch_that_changes_no_answer_goes_on`, `test_numbers_that_take_the_place_of_words_are_not_ordered_as_text`.
Expected to fail: `test_codes_that_differ_only_between_later_files_are_not_merged`.

**Cost.** A stream that groups by amounts which people type, first `12.5` and later `7.50`, must declare them.
