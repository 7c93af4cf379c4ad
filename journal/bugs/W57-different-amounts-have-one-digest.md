# W57: 12.34 and 1.234 had the same `digest`

**State:** fixed. **Against:** docs/commands.md.

**How it showed.** So had a time in seconds and one in milliseconds, and any two columns with the same stored bits.

**Cause.** Only the stored bits were hashed.

**Fix.** Each table's column names and types are hashed too, with scales, units and zones.

**Test.** `tests/test_types.py::test_the_same_bits_with_another_meaning_have_another_digest`. The digest that is pinned in
the same file was replaced. That test compares its rows and types by hand first, and those did not change.

**Cost.** Every output has another digest than before. To compare with an older output, run the new `baton digest` on both
folders.
