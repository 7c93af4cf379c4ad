"""An oracle for runs in which expressions fail: docs/workflows.md, "Errors", followed row by row in Python.

DuckDB cannot say whether such a run fails, because its optimizer chooses what to evaluate. This interpreter has no
optimizer, and evaluates every query as it is written. It is slow, and knows only the SQL that the tests of errors use.
"""

from .program import Outcome, interpret

__all__ = ["Outcome", "interpret"]
