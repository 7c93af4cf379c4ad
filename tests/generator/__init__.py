"""Random workflows, each a function of its seed. `python tests/generator SEED` prints one as a case file."""

from .corners import random_corners
from .hazards import Hazardous
from .joins import random_joins
from .names import random_names
from .pipelines import Pipelines
from .queries import Queries
from .queues import Queues
from .ranges import random_ranges
from .scorings import random_scoring
from .skips import Skips
from .workflows import random_case

__all__ = [
    "Hazardous",
    "Pipelines",
    "Queries",
    "Queues",
    "Skips",
    "random_case",
    "random_corners",
    "random_joins",
    "random_names",
    "random_ranges",
    "random_scoring",
]
