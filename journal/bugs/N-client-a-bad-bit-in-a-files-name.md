# N: One bad bit in the name of an output file dropped versions, or wrote them twice

**State:** fixed. **Against:** P30, P71.

**How it showed.** The names of a table's files are the record of what has been written. With a 4 turned into a 6 in the last one,
`results` would go on from version 7 without an error. A name that no longer parsed was overlooked, and its versions were written again.

**Cause.** Only a name that has a successor was checked, by that successor's first version.

**Fix.** A file's footer repeats its name, and the last file of each table is compared with it when the folder is opened. A `.parquet`
file of any other name is refused, and so is a last file without a sound footer.

**Test.** `crates/client/src/output/tests.rs`: `a_bad_bit_in_a_files_name_or_an_emptied_last_file_is_refused`.

**Cost.** One footer is read for each table. The rows in a file are not read again, so damage to those is not found.

**Attempts that failed.** The name first had a key of its own in the footer. Readers take such keys into the schema, which then differed
from file to file, and `baton demo --chaos` called equal outputs different. It is now part of the writer's signature.
