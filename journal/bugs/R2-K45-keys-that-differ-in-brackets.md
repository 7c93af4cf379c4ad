# K45: keys that differ only in brackets or casts were said to be refused

**State:** not reproduced. **Found by:** the round's opening check of the project's own texts.

**How it showed.** The README and journal/cache-keys.md said that two such `GROUP BY` keys or named windows are refused as duplicates. None of twelve tries was.

**Cause.** The texts were outdated: `tell_group_keys_apart` and `tell_window_apart` deal with both.

**Fix.** The texts are corrected.

**Test.** `test_keys_and_windows_may_differ_only_in_brackets_or_casts` in `tests/test_any_depth.py`, which ab9d6347 passes too.

**Cost.** None.
