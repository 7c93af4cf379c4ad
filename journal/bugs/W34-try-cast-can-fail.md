# W34: `TRY_CAST` of a list could fail, and the plan decided whether the run did

**State:** fixed. **Against:** P14.

**How it showed.** `TRY_CAST(days AS VARCHAR[])` failed the run for a list with the date `infinity`, in a row that the next
step drops, unless the filter happened to be pushed down.

**Cause.** The planner took every `TRY_CAST` to be infallible, and so tracked no errors for it. Arrow fails in some casts
even when it is asked for NULLs.

**Fix.** A `TRY_CAST` may fail unless its two types are known not to. So may any operator or function with a list, a struct
or a map for an argument.

**Test.** `tests/cases/sql/try_cast_of_a_list_in_a_dropped_row.yaml`. The sweep in `crates/sql/tests/functions` now also
fails if any call gives an error although the planner takes it to be infallible.

**Cost.** The optimizer moves such expressions less freely, and does not reorder a join that has one for a key. It was not
measured.
