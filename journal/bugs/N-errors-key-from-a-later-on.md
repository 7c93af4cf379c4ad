# N-errors: An equality in a later `ON` became a key of an earlier join

**State:** fixed. **Against:** P15.

**How it showed.** `a CROSS JOIN b JOIN c ON 10 / a.x = b.y AND c.k = b.k` failed for a zero in `a`, although no row of `c` matched.

**Cause.** The conditions of all inner joins were pooled, as those of `WHERE` are. The row with an error for that key was paired with
a row of errors, which then spoiled the key to `c`.

**Fix.** Such an equality is lowered as `NOT (a <> b)`, as in W30. The optimizer still makes a key of it where it cannot be an error.
`IS NOT DISTINCT FROM` was missed at first, and is now treated likewise, but never becomes a key again.

**Test.** `tests/cases/errors/later_on_gives_no_key.yaml`, and `tests/test_functions.py::test_a_null_safe_equality_in_a_later_on_is_no_key`.

**Cost.** If it could be an error, it is tested for each pair of the earlier tables. Where it was their only key, that is a cross join. It
was not measured.
