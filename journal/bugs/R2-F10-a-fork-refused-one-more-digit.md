# F10: a fork took the parameter 0.7, and refused 0.75

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** A state table started as a decimal times a parameter. `--set share=0.75` was refused, as a change of that table.

**Cause.** A constant that meets a decimal has the digits that it is written with, so the type of the `start` changed.

**Fix.** If a fork fits with its parent's values, its tables keep their parent's types, and `next` and `update` are cast to those as always. The types
take the place of `has_amended_rules` in messages, and need feature level 12.

**Test.** `tests/test_inheritance.py::test_a_forks_tables_keep_their_types_whatever_digits_a_parameter_has`.

**Cost.** Up to three more dry runs for such a fork.

**Not chosen.** Making the parameter a plain `DOUBLE` would make `paid > $limit` inexact. Casting the checkpoint to the new type would round it when
the value has fewer digits.
