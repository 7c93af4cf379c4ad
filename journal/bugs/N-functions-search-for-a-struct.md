# N-functions: `array_position` of a struct passed `check`, and could never run

**State:** fixed. **Against:** P11.

**How it showed.** `array_position`, `array_remove`, `array_replace` and their kin failed the run for any list of structs or maps that had an item.

**Cause.** DataFusion has no comparison for them there. The trial at submission has only NULLs, and so compares nothing.

**Fix.** Such a call is refused with its line. DataFusion does not offer it.

**Test.** `tests/cases/refused/search_for_a_struct.yaml`.

**Cost.** None known.
