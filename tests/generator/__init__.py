"""Random workflows, each a function of its seed. `python tests/generator SEED` prints one as a case file."""

from .workflows import random_case

__all__ = ["random_case"]
