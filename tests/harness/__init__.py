"""Drives the real `baton` binary from outside, as a user would."""

from .cases import Case, load_case, load_cases
from .cluster import Cluster
from .command import BATON, ROOT, Processes, baton, find, wait_for
from .data import claims_data, write_data

__all__ = [
    "BATON",
    "ROOT",
    "Case",
    "Cluster",
    "Processes",
    "baton",
    "claims_data",
    "find",
    "load_case",
    "load_cases",
    "wait_for",
    "write_data",
]
