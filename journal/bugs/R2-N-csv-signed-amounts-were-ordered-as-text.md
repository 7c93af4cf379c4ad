# Padded amounts with signs, and the dates of Java and JavaScript, were ordered as text

**State:** fixed. **Found by:** the second independent check of the inputs and clients.

**How it showed.** `-00900.00` was greater than `+00100.00`, and `Mon Jul 01 10:00:00 BST 2024` later than August.

**Cause.** Zeros in front were taken for the mark of a code, whatever else the values had. Zones were a short list.

**Fix.** No code has a sign. Any capitals after a time of day count as a zone, and a zone's name in brackets is passed over.

**Test.** In `tests/test_csv_guesses.py`: `test_dates_and_amounts_are_not_ordered_as_text`.

**Cost.** None.
