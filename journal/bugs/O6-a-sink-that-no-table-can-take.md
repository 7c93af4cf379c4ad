# O6: A sink that no table can take was accepted

**State:** fixed. **Against:** P65.

**How it showed.** A column named `xmin`, or two sinks to `queue` and `public.queue`, passed `check`, and delivery waited for
ever.

**Cause.** The checks knew neither PostgreSQL's system columns, nor that a name without a schema may be the same table as one
with a schema.

**Fix.** Both are refused with their line, and so is a sink with more columns than a table can have.

**Test.** `tests/cases/refused/sink_that_no_table_can_take.yaml`.

**Cost.** Two sinks of one workflow that go to `queue` and `other.queue` must now both name their schema.
