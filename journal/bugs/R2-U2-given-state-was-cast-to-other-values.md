# U2: Given state was cast to other values

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** A struct's fields swapped, a time lost its zone, `0930` became 930 microseconds and `1e39` infinite. Inside a struct in
JSON, 1.5 became 1.

**Cause.** Arrow's cast was trusted if the way back gave the same values. It casts structs by position both ways, and its parsers are
lenient.

**Fix.** Nested values are taken apart, fields go by name, and each plain value is converted by the one rule. A float becomes a decimal by
its digits.

**Test.** `tests/test_given_values.py::test_state_that_would_change_is_refused`,
`tests/test_given_values.py::test_a_float_gives_a_decimal_its_own_digits`,
`tests/test_given_values.py::test_state_in_json_is_exact_inside_a_struct`.

**Cost.** Numbers in a CSV file are parsed one by one.
