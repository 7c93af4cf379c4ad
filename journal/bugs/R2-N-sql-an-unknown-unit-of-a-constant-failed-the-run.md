# N: an unknown unit of a constant failed the run

**State:** fixed. **Found by:** a comparison of 12,800 generated expressions with PostgreSQL and DuckDB.

**How it showed.** `date_trunc('decade', $day)` was accepted, and then failed the run. Of a column it was refused.

**Cause.** A call of constants is not tried at submission, as its error may be guarded.

**Fix.** The unit of `date_trunc` and `date_part` is tried alone.

**Test.** `tests/test_any_depth.py::test_an_unknown_unit_is_refused_also_for_a_constant`.

**Cost.** None.
