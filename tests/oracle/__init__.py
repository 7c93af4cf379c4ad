"""The right answer to a workflow, worked out one iteration at a time on DuckDB. It shares no code with the engine."""

from .compare import Difference, compare, read_output
from .interpreter import interpret
from .program import IterationFailed, run
from .workflow import Workflow

__all__ = ["Difference", "IterationFailed", "Workflow", "compare", "interpret", "read_output", "run"]
