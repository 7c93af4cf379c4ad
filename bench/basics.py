"""Where the benchmarks find their workflows, and how they read a count. Needs only Python's standard library."""

from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
WORKFLOW_FOLDERS = ("examples", "bench/workflows", "bench/workflows/variants")


def count(text: str) -> int:
    unit = {"k": 10**3, "m": 10**6, "b": 10**9}.get(text[-1].lower())
    return int(text[:-1]) * unit if unit else int(text)
