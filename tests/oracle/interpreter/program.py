"""The sequential program of docs/workflows.md, with errors as values."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow.parquet as pq
import yaml

from ..compare import read_output
from .expressions import parse
from .groups import by_columns
from .queries import Query
from .values import ERROR, Row, Table, sort


@dataclass
class Outcome:
    """`released` has the rows of each table such as `sinks/out`, with `_version` first."""

    released: dict = field(default_factory=lambda: defaultdict(list))
    fails_at: int | None = None

    def check(self, folder):
        """Compares the rows with those in an output folder: a sink's in order, and a state table's as a bag."""
        found = {
            name: [(row.pop("_version"), *map(_frozen, row.values())) for row in table.to_pylist()]
            for name, table in read_output(folder).items()
        }
        for name in found.keys() | self.released.keys():
            arrange = Counter if name.startswith("state/") else list
            assert arrange(found.get(name, [])) == arrange(self.released.get(name, [])), f"{name} differs"


class _Failed(Exception):
    """An error has reached a result."""


def interpret(text, data):
    """The outcome of the workflow with this text."""
    program, outcome, iteration = _Program(yaml.safe_load(text), Path(data)), Outcome(), 1
    try:
        program.start()
        while True:
            rows, is_last = program.iterate(iteration)
            for name, table in rows.items():
                outcome.released[name] += [(iteration, *values) for values in table]
            if is_last:
                return outcome
            iteration += 1
    except _Failed:
        outcome.fails_at = iteration
        return outcome


class _Tables(dict):
    """The tables of one iteration. A step is evaluated when it is first read."""

    def __init__(self, given, steps, parameters):
        super().__init__(given)
        self.steps, self.query = steps, Query(self, parameters)

    def __missing__(self, name):
        self[name] = self.query.rows(self.steps[name])
        return self[name]


class _Program:
    def __init__(self, file, data):
        self.file, self.data, self.lag = file, data, file["loop"].get("in_flight", 1)
        self.steps = {name: parse(sql) for name, sql in file.get("steps", {}).items()}
        self.state, self.carry = file.get("state", {}), file.get("carry", {})

    def start(self):
        tables = _Tables(self._inputs(1), self.steps, {})
        first = {name: _result(tables, table["start"]) for name, table in self.state.items()}
        self.versions = [first] * self.lag
        self.carried = {name: _result(tables, table["start"]) for name, table in self.carry.items()}
        for name, table in self.carried.items():
            self._by_key(name, table)

    def iterate(self, i):
        """The rows that iteration `i` releases, and whether it is the last."""
        state, loop, parameters = self.versions[i - 1], self.file["loop"], {"iteration": i}
        tables = _Tables(self._inputs(i) | state | self.carried, self.steps, parameters)
        is_last = i == loop["iterations"]
        if not is_last and i > self.lag and "until" in loop:
            rows = _result(tables, loop["until"]).rows
            if len(rows) > 1:
                raise _Failed
            is_last = rows == [Row((True,))]
        parameters["last"] = is_last
        released = {f"state/{name}": [row.values for row in table.rows] for name, table in state.items()}
        for name, sink in self.file.get("sinks", {}).items():
            table = _checked(tables[sink["from"]])
            order, names = by_columns(len(table.columns)), [name for _, name in table.columns]
            order = [order[names.index(column)] for column in sink.get("order_by", [])] + order
            released[f"sinks/{name}"] = sort((row.values for row in table.rows), order)
        if not is_last:
            self._feed_back(tables, parameters)
        return released, is_last

    def _feed_back(self, tables, parameters):
        for name, table in self.carry.items():
            if "delete" in table:
                old, keys = self.carried[name], {tuple(row.values) for row in _result(tables, table["delete"]).rows}
                self.carried[name] = Table(
                    old.columns, [row for key, row in self._by_key(name, old).items() if key not in keys]
                )
            if "update" in table:
                old = self.carried[name]
                update = Table(old.columns, _result(tables, table["update"]).rows)
                rows = self._by_key(name, old) | self._by_key(name, update)
                self.carried[name] = Table(old.columns, list(rows.values()))
        newest = self.versions[-1]
        seen = _Tables({name: tables[name] for name in self.steps} | newest, {}, parameters)
        rows = {name: _result(seen, table.get("next", f"SELECT * FROM {name}")) for name, table in self.state.items()}
        self.versions.append({name: Table(newest[name].columns, table.rows) for name, table in rows.items()})

    def _by_key(self, name, table):
        names = [name for _, name in table.columns]
        rows = {tuple(row.values[names.index(it)] for it in self.carry[name]["key"]): row for row in table.rows}
        if len(rows) < len(table.rows) or any(None in key for key in rows):
            raise _Failed
        return rows

    def _inputs(self, batch):
        tables = {}
        for name, pattern in self.file.get("inputs", {}).items():
            first, own = (self.data / pattern.replace("{iteration}", str(it)) for it in (1, batch))
            columns = [("", name) for name in pq.read_schema(next(first.glob("*.parquet"))).names]
            rows = [row for file in own.glob("*.parquet") for row in pq.ParquetFile(file).read().to_pylist()]
            tables[name] = Table(columns, [Row(tuple(map(_frozen, row.values()))) for row in rows])
        return tables


def _result(tables, sql):
    return _checked(tables.query.rows(parse(sql)))


def _checked(table):
    if any(row.failed or ERROR in row.values for row in table.rows):
        raise _Failed
    return table


def _frozen(value):
    return tuple(value) if isinstance(value, list) else value
