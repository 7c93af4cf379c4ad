# H26: A file name that is not UTF-8 was taken for an outage

**State:** fixed. **Against:** P13, P48.

**How it showed.** A batch had a file with a name in Latin-1. The run was retried for ever, and said that there was no
such file.

**Cause.** The listing replaced the name's odd bytes, and the file was then looked for under the new name.

**Fix.** A data file with such a name refuses its folder, which fails the batch's iteration.

**Test.** `crates/connectors/tests/inputs/folders.rs`: `a_name_that_can_never_be_read_is_the_inputs_fault`.

**Cost.** None known.
