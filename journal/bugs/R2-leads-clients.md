# Leads in the clients

| lead | outcome | test |
| --- | --- | --- |
| `--state` stacks several versions, and takes an empty last line for a row | [fixed](R2-N-clients-state-got-rows-that-were-not-meant.md) | `tests/test_given_values.py::test_state_that_would_change_is_refused` |
| A parameter of `None` becomes `"None"` | fixed: it is refused | `tests/test_given_values.py::test_a_parameter_is_not_turned_into_a_text` |
| Datetimes among dates lose their times | fixed: they are refused | `tests/test_given_values.py::test_a_column_that_would_change_is_refused_by_name` |
| The console amid a change of plan, a drain, a skewed clock, an expired token or a notice of delivery | holds | `tests/test_console_cluster.py` |
| The console with a column named `__proto__` | holds | `tests/test_console_values.py` |
| The manual's examples may not run | they do | `tests/test_manual_examples.py`, `tests/test_tutorial.py`, `tests/test_handbook.py` |

Not run from the manual's own text: the commands that build, test and benchmark the project, and the lines that name a fleet's addresses or an outside server.
