# W48: `DECIMAL(268, 2)` was read as `DECIMAL(12, 2)`

**State:** fixed. **Against:** P11.

**How it showed.** A `TRY_CAST` of a long amount gave NULL.

**Cause.** DataFusion narrows the precision and the scale to a byte before it checks them.

**Fix.** They are checked as they were written, also inside other types.

**Test.** `tests/cases/refused/decimal_with_too_many_digits.yaml`.

**Cost.** None known.
