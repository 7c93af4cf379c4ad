# Two CSV decimals of 16 or 17 digits may become one number

**State:** fixed, up to a million different numbers. **Found by** an independent check.

**How it shows.** `1700000000.1234567` and `1700000000.1234568` in an undeclared column are one `DOUBLE`.

**Cause.** With over six places they passed for a written float, so that the search for twins (`csv/twins.rs`) would not read every file of floats twice.

**Fix.** That guess is now a proof. A `DOUBLE` has one shortest decimal that is nearest to it, which is what most programs write, and so two of those are never twins. A few products of 128 bits tell whether a number is one. Any other of over 15 digits starts the search.

**Tests.** `tests/test_csv_guesses.py::test_two_decimals_of_16_or_17_digits_that_are_one_double_are_refused`, and a generated one in `twins.rs`.

**Cost.** The survey parses each number of 16 or 17 digits once more. A file that was written with `%.17g` is searched.

**Left.** The search gives up after a million different numbers, as it did for longer ones. To object then would refuse every large file of floats with too many digits. A search that spills was not tried. `test_long_twins_are_found_among_over_a_million_numbers` is expected to fail.
