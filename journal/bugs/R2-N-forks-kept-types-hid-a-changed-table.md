# A fork of a fork rounded a state table that its file had given another type

**State:** fixed.

**Found by:** the review of the fix for [F10](R2-F10-a-fork-refused-one-more-digit.md), which had caused it.

**How it showed.** A fork kept its parent's decimal types. Its own fork, with a file that made that column a `DOUBLE`, was accepted, and rounded it to 0.

**Cause.** The kept types were inherited before the two workflows were compared, so they always agreed.

**Fix.** The two are compared with the same parameters and without kept types.

**Test.** `tests/test_inheritance.py::test_a_forks_tables_keep_their_types_whatever_digits_a_parameter_has`.

**Cost.** More dry runs for such forks, and for those that are refused for their tables.
