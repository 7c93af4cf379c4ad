# Ordered categories were ordered as text

**State:** fixed, also what is under Left: a key that only breaks a tie does not count. See [one type system](../one-type-system.md).

**Found by** a test of a lead.

**How it showed.** `max(risk)` was accepted, and went by text, where pandas had written `low < medium < high`.

**Cause.** A category becomes `VARCHAR`, and nothing kept that it had an order.

**Fix.** As for PostgreSQL's enums, ordering it is refused, unless the first dictionary of each file shows the order of texts (`parquet/categories.rs`).

**Test.** `tests/lake/test_ordered_categories.py`.

**Cost.** A survey reads one page for each such column and file. A workflow that means the text declares the column `VARCHAR`.

**Later.** The review found a regression: `arg_max(risk, id)` and ordered `string_agg` were refused too, until [only written keys counted](../one-type-system.md). CI found that Polars' sorted enums were refused, which `is_sorted_enum` mends.
