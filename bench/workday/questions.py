"""The plain queries that analysts ask between their runs. Polars works out their answers from the same rows."""

import json
import math
import random
import subprocess
import time
from dataclasses import dataclass

import polars as pl

from .books import book
from .client import Client
from .options import Options

DAYS_ASKED_ABOUT = 3


@dataclass
class Answer:
    began: float
    seconds: float
    """Infinite if the query failed."""
    is_wrong: bool = False
    error: str | None = None


class Questions:
    def __init__(self, options: Options) -> None:
        self._rows: dict[str, list[dict[str, object]]] = {}
        for day in range(options.days - DAYS_ASKED_ABOUT, options.days):
            claims, rest = book(options, day)["claims"], f"FROM 'claims/' WHERE booked = {day}"
            totals = claims.group_by("claim_type").agg(n=pl.len(), most=pl.max("amount_cents")).sort("claim_type")
            query = f"SELECT claim_type, count(*) AS n, max(amount_cents) AS most {rest} GROUP BY 1 ORDER BY 1"
            self._rows[query] = totals.to_dicts()
            dearest = claims.sort("amount_cents", "claim_id", descending=True, nulls_last=True).select("claim_id")
            query = f"SELECT claim_id {rest} ORDER BY amount_cents DESC, claim_id DESC LIMIT 5"
            self._rows[query] = dearest.head(5).to_dicts()

    def ask(self, client: Client, chance: random.Random) -> Answer:
        query, began = chance.choice(list(self._rows)), time.time()
        try:
            rows = [json.loads(line) for line in client.sql(query).splitlines()]
        except subprocess.TimeoutExpired:
            return Answer(began, math.inf, error="it did not end")
        except subprocess.CalledProcessError as failure:
            return Answer(began, math.inf, error=failure.stderr[-500:])
        return Answer(began, time.time() - began, rows != self._rows[query])
