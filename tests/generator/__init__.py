"""Random workflows, each a function of its seed. `python tests/generator SEED` prints one as a case file."""

from .pipelines import Pipelines
from .queues import Queues
from .scorings import random_scoring
from .workflows import random_case

__all__ = ["Pipelines", "Queues", "random_case", "random_scoring"]
