# W21: A stream's later CSV batch lost leading zeros

**State:** fixed. **Against:** P12.

**How it showed.** The first batch made a postcode a `BIGINT`. In the second, `01234` and `1234` became one group.

**Cause.** The survey and the decoder each had a definition of what fits a type, and a later batch has no survey.

**Fix.** Each type has one function that reads a text, and both use it (`format/csv/values.rs`). Going through those
functions showed three more values that were changed without a word: `12E-345` became 0, digits finer than a nanosecond
were dropped, and a leap second became the second after it. None of them fits its type now.

**Test.** `crates/connectors/tests/inputs/csv.rs`: `a_later_batch_must_fit_the_first_ones_types`,
`a_value_that_its_type_would_cut_is_text`.

**Cost.** Such a batch fails its iteration. A `DOUBLE` column still takes any number, as documented, and holds the
nearest double.
