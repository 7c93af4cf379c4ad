"""Runs plain SQL queries as the steps of a workflow without a loop, and compares their rows with DuckDB's."""

import math
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow as pa
import yaml

from oracle import dialect
from oracle.compare import TOLERANCE


@dataclass
class Query:
    name: str
    sql: str
    tables: list[str]
    """The tables that it reads. Each is a folder of Parquet files in the data root."""
    width: int
    """How many columns it gives. They are renamed, since those of a sink need distinct names."""


def write_workflow(queries, file):
    """Each query is a step, with a sink of the same name."""
    steps = {
        query.name: f"SELECT * FROM ({query.sql}\n) AS answer({', '.join(f'c{n}' for n in range(query.width))})"
        for query in queries
    }
    sections = {
        "inputs": {table: f"{table}/" for query in queries for table in query.tables},
        "loop": {"iterations": 1},
        "steps": steps,
        "sinks": {name: {"from": name} for name in steps},
    }
    Path(file).write_text(yaml.safe_dump(sections, sort_keys=False))
    return file


def connect(data=None, threads=1):
    """DuckDB, with the `/` of integers that `check --fix` keeps, and a view of each table in the data root."""
    db = duckdb.connect(config={"threads": threads})
    for setting in dialect.SETTINGS:
        db.execute(setting)
    for table in Path(data).iterdir() if data else []:
        db.execute(f"CREATE VIEW \"{table.name}\" AS FROM '{table}/*.parquet'")
    return db


def difference(want, got):
    """How a sink's rows differ from DuckDB's, or None. Both are Arrow tables, and their order does not count.

    Where DuckDB divides decimals as floats, Baton gives a decimal that is cut off after its last digit. A query may
    add such quotients up or make a percentage of one, so the last two digits of those columns may differ.
    """
    got = got.drop_columns("_version")
    slack = [
        10.0 ** (2 - ours.type.scale) if pa.types.is_decimal(ours.type) and pa.types.is_floating(theirs.type) else 0
        for theirs, ours in zip(want.schema, got.schema, strict=True)
    ]
    if len(want) != len(got):
        return f"want {len(want)} rows, got {len(got)}"
    inexact = [any(pa.types.is_floating(table.schema[n].type) for table in (want, got)) for n in range(len(slack))]
    for wanted, found in zip(_sorted_rows(want, inexact), _sorted_rows(got, inexact), strict=True):
        if not all(map(_same, wanted, found, slack)):
            return f"want the row {wanted}, got {found}"
    return None


def _sorted_rows(table, inexact):
    # Floats go last, so that their last bits rarely decide the order.
    order = sorted(range(len(inexact)), key=inexact.__getitem__)
    rows = zip(*(column.to_pylist() for column in table.columns), strict=True)
    return sorted(rows, key=lambda row: [(row[n] is None, row[n]) for n in order])


def _same(a, b, slack):
    if all(isinstance(x, int | float | Decimal) for x in (a, b)) and float in (type(a), type(b)):
        return math.isclose(a, b, rel_tol=TOLERANCE, abs_tol=slack + TOLERANCE) or (math.isnan(a) and math.isnan(b))
    return a == b
