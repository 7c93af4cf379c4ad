# Python turned values into texts, and times into days

**State:** fixed.

**Found by.** The first independent check of the connectors.

**How it showed.** `None` ran as `'None'`, an infinite default made a text parameter, an empty sweep started a run, and a `datetime` after a
`date` lost its time.

**Cause.** Any object was formatted as a setting, and PyArrow cuts objects to the type of the first.

**Fix.** Only plain values are settings. A column of objects is compared with what Arrow has made of it, and refused with the value that
differs.

**Test.** `tests/test_given_values.py::test_a_parameter_is_not_turned_into_a_text`,
`tests/test_given_values.py::test_a_column_that_would_change_is_refused_by_name`.

**Cost.** Columns of objects other than texts are walked once more, in Python.
