# A claim whose kind, `Total loss`, stood after its amounts failed a stream

**State:** fixed, as nothing looks for totals. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the review of the fixes for CSV and PostgreSQL inputs.

**How it showed.** Claims with 1, 2 and 1 cars were enough.

**Cause.** The [search before a label](R2-N-csv-some-totals-are-still-counted.md) looked only at numbers.

**Fix.** It passes over a row with any other text, such as an id or a date. A label that is more than `Total` counts only if the file ends with one.

**Test.** In `tests/test_csv_guesses.py`: `test_a_claim_with_an_id_is_no_total_of_those_around_it`.
`test_totals_with_another_text_are_refused_though_the_label_is_last` is expected to fail.

**Cost.** Totals with another text, and their label right of all amounts, are not found.
No rule finds just those: `currency,paid,kind / EUR,500,Glass / EUR,1500,Theft / EUR,2000,Total` is two claims with their total, and byte for byte
also three claims, of which one is a total loss. Refusing both is what failed the stream.
