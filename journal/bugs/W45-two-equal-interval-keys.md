# W45: A carried table held `1 month` and `30 days` as two keys

**State:** fixed. **Against:** P4.

**How it showed.** An `update` did not replace the equal key, and a join then found two rows.

**Cause.** Intervals were refused as keys of `GROUP BY` and `DISTINCT`, but a carried table's `key` was not looked at.

**Fix.** It is refused for the same reason: nothing says which of two equal intervals to keep.

**Test.** `tests/cases/refused/carried_by_an_interval.yaml`.

**Cost.** Such a table must be keyed by a number or a duration.
