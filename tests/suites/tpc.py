"""TPC-H and TPC-DS at any scale: their data, their queries, and DuckDB's answers. Nothing here depends on pytest."""

import os
import re
import subprocess
import sys
from pathlib import Path

from harness.data import made_once

from . import INSTALLED
from .query import Query, connect

QUERIES = {"tpch": 22, "tpcds": 99}


class Tpc:
    """One suite, whose data is made once and kept under `cache`. `data` is the data root."""

    def __init__(self, suite, scale, cache, threads=1):
        def generate(folder):
            command = [sys.executable, Path(__file__).with_name("generate_tpc.py"), suite, str(scale), folder]
            subprocess.run(command, env=os.environ | {"PYTHONPATH": str(INSTALLED / "tpc")}, check=True)

        self._folder = made_once(Path(cache, f"{suite}-{scale}"), generate)
        self.data = self._folder / "data"
        self.db = connect(self.data, threads)

    @staticmethod
    def names(suite):
        return [f"{suite}_{number:02}" for number in range(1, QUERIES[suite] + 1)]

    def query(self, name):
        sql = (self._folder / f"queries/{name}.sql").read_text()
        tables = [table.name for table in sorted(self.data.iterdir()) if re.search(rf"\b{table.name}\b", sql)]
        return Query(name, sql, tables, len(self.db.sql(sql).columns))

    def answer(self, query):
        """DuckDB's rows. It is told to break ties at the final LIMIT as Baton does: by the columns, left to right."""
        columns = "".join(f", {n + 1}" for n in range(query.width))
        sql = re.sub(r"(ORDER BY\b.*)(\sLIMIT \d+\s*)$", rf"\1{columns}\2", query.sql, flags=re.DOTALL | re.IGNORECASE)
        return self.db.sql(sql).to_arrow_table()
