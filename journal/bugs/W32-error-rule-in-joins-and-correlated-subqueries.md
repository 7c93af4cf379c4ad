# W32: Comma joins and correlated subqueries did not follow the rule on errors

**State:** fixed. **Against:** P15.

**How it showed.** Three forms failed where the rule says that they finish. `HAVING NULL AND error` in a correlated subquery
was an error. `FROM a, e, b` with `e` empty failed for a key of `a`. And a subquery that divides by an outer column in its
own `IN` list or `PARTITION BY` was an error for all outer rows if one had a zero. More of the kind turned up while these
were fixed: a condition without a column, such as `$iteration > 2`, was tested before a later table's rows with an error for
a key were joined in. An equality that can fail was no key if it came after a subquery, or if a `LEFT JOIN` followed its
join.

**Cause.** The lowering of SQL chose the order of joins and placed conditions before it knew which columns may hold errors.
It turned `HAVING` into a `CASE`, in which NULL does not count as false. And it evaluates a correlated subquery for all
outer rows at once, so an error that spoils a whole join or window spoiled it for all of them.

**Fix.** Joins stay in their written order until they are emitted. They are reordered there only if `Fallibility`, which has
moved to `baton-plan`, shows that no key can be an error. A condition without a column stays where it was written, and an
equality between tables always reaches its join. `HAVING` uses `never_null`, as any other condition does. A join and a
window now know their `domain`, the values that say which outer rows a row is for, and an error in a key or a partition
spreads only within one value of it.

**Test.** In `tests/cases/errors/`: `having_in_a_correlated_subquery`, `commas_join_in_the_order_written`,
`key_after_a_subquery`, `error_stays_with_its_outer_row` and `key_that_another_order_would_skip`. The random workflows of
`tests/generator/corners.py` have this kind too. The interpreter now evaluates a correlated subquery of any form, once for
each outer row.

**Cost.** The plan that tracks errors runs a cross join if the written order has one and a key at or before its table's own
key may be an error. The first plan does so only if one side of such a key reads several tables. Otherwise it computes the
key twice. Neither was measured.

**Attempts that failed.** Keeping the written order in every plan made a cross join of `FROM a, b, c WHERE a.id = c.id AND
b.id = c.id + 1`, as the sum may overflow. The new rule `free-comma-joins` avoids that while no key is an error.
