"""The plain queries that analysts ask between their runs."""

import json
import math
import subprocess
import time
from dataclasses import dataclass

from .client import Client
from .source import Question


@dataclass
class Answer:
    began: float
    seconds: float
    """Infinite if the query failed."""
    is_wrong: bool = False
    error: str | None = None


def ask(client: Client, question: Question) -> Answer:
    began = time.time()
    try:
        rows = [json.loads(line) for line in client.sql(question.query, question.data).splitlines()]
    except subprocess.TimeoutExpired:
        return Answer(began, math.inf, error="it did not end")
    except subprocess.CalledProcessError as failure:
        return Answer(began, math.inf, error=failure.stderr[-500:])
    return Answer(began, time.time() - began, rows != question.rows)
