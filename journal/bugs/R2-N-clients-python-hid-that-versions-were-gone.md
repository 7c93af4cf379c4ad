# Python gave a retained run's tail in silence

**State:** fixed.

**Found by.** The first independent check of the connectors.

**How it showed.** `results` began at the oldest version left, without a word.

**Cause.** A command's notes were read only if it had failed.

**Fix.** The notes of `table`, `preview`, `why` and `diff` are Python's warnings.

**Test.** `tests/test_given_values.py::test_python_warns_of_versions_that_are_gone`.

**Cost.** None.
