# W23: Two stray quotes swallowed the rows between them

**State:** fixed. **Against:** P13.

**How it showed.** Claims 100 and 900 of 1,000 had a note that began with an open quote. The run finished with 200
claims.

**Cause.** `csv_core` reports no errors. If text follows a closing quote, it goes on with the field.

**Fix.** `format/csv/quoting.rs` follows the quotes in the bytes that the parser takes. Only a quote, a comma or a line
break may follow a closing quote.

**Test.** `crates/connectors/tests/inputs/csv.rs`: `a_malformed_file_is_refused`.

**Cost.** A second pass over records that have quotes, which was not measured. A space after a closing quote is refused
too. If the second stray quote ends its field, the file is valid CSV, and no reader can tell.
