# Common dates and amounts were ordered as text

**State:** fixed for dates and amounts; other text is ordered as text. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the first independent check of the connectors, after a lead of the round's opening check.

**How it showed.** `max` was wrong for Oracle's timestamps, `Mar-24`, `03/2024`, `₹900`, `900 SEK`, and amounts of which one
was `080`. And `%Y%m%d` made dates of ids such as 10010101.

**Cause.** Only some spellings were known, and one zero in front ended all doubt.

**Fix.** A month's name among digits, a period, any currency symbol, the common currency codes and lakhs raise a doubt. A
zero in front ends it only if the lengths are those of codes. Digits become dates only if one of them is in the years 1900 to
2099.

**Test.** In `tests/test_csv_guesses.py`: `test_dates_and_amounts_are_not_ordered_as_text`,
`test_a_date_format_of_digits_leaves_ids_alone`.

**Cost.** Short codes of several lengths, such as `01` and `7`, must be declared to be ordered. The spellings are still a
list.
