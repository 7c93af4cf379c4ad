# N-sql: A sort key that repeats an item was applied twice

**State:** fixed. **Against:** P5.

**How it showed.** `SELECT -k AS k FROM a ORDER BY -k LIMIT 2` gave the other end of the table, and `amount / 100 AS amount`
with `ORDER BY amount / 100` sorted by a ten-thousandth. With `DISTINCT ON`, such a query was refused. An independent check
found it. It came with [the binding of names](../binding-names.md).

**Cause.** The key was compared with the items only after its names had been bound, and in a sort key `k` means the item.

**Fix.** A key that is written just as an item is that item, as it was before.

**Test.** `tests/cases/sql/names_of_items.yaml`.

**Cost.** None known.
