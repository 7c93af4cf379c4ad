"""The rows of one day. Each has policies and providers of its own, so what a run reads is in proportion to its days."""

import subprocess
import tempfile
from pathlib import Path

import polars as pl

from .options import Options

TABLES = ("claims", "policies", "providers")
KEYS = {"claim_id": "claims", "policy_id": "policies", "provider_id": "providers"}


def book(options: Options, day: int) -> dict[str, pl.DataFrame]:
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        size = ["--claims", str(options.claims_a_day), "--seed", str(options.seed * 1_000_000 + day)]
        subprocess.run([options.baton, "gen", folder, *size], check=True, capture_output=True)
        tables = {name: pl.read_parquet(Path(folder, name, "*.parquet")) for name in TABLES}
    if options.without_notes:
        tables["claims"] = tables["claims"].drop("notes")
    return {
        name: rows.with_columns(pl.col(key) + day * len(tables[owner]) for key, owner in KEYS.items() if key in rows)
        for name, rows in tables.items()
    }
