# W18: DISTINCT ON (1) took another column

**State:** fixed. **Against:** P5.

**How it showed.** It went by the second item, if that was called what the first one read.

**Cause.** A patch put in the item's text, which DataFusion then read as an alias.

**Fix.** [Names are bound once](../binding-names.md). The item is put in with its names bound.

**Test.** `tests/cases/sql/names_of_keys.yaml`.

**Cost.** None known.
