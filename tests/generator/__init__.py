"""Random workflows, each a function of its seed. `python tests/generator SEED` prints one as a case file."""

from .pipelines import Pipelines
from .workflows import random_case

__all__ = ["Pipelines", "random_case"]
