"""Each engine gives, for an expression, one outcome for each row of `t`: a value or a `Failure`."""

import json
import uuid
from dataclasses import dataclass

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness import baton

from .table import COLUMNS, IDS, TABLE

# `baton check` reports no more mistakes than this.
EXPRESSIONS_PER_RUN = 100


def parts(items):
    return [items[at : at + EXPRESSIONS_PER_RUN] for at in range(0, len(items), EXPRESSIONS_PER_RUN)]


def only_in(rows, sql):
    return sql if rows == list(IDS) else f"CASE WHEN id IN ({', '.join(map(str, [-1, *rows]))}) THEN {sql} END"


@dataclass
class Failure:
    message: str
    # Whether it is about a row's values. Otherwise the engine does not take the expression at all.
    is_of_row: bool


class Single(float):
    """A float of 32 bits."""


class Peer:
    def outcomes(self, expression):
        def attempt(where=""):
            try:
                return [
                    value for (value,) in self.execute(f"SELECT {expression} FROM t {where} ORDER BY id").fetchall()
                ]
            except (duckdb.Error, psycopg.Error) as error:
                return [Failure(str(error).partition("\n")[0], isinstance(error, self.ERRORS_OF_ROWS))]

        whole = attempt()
        if len(whole) == len(IDS):
            return whole
        return [attempt(f"WHERE id = {row}")[0] for row in IDS] if whole[0].is_of_row else whole * len(IDS)


class PostgresPeer(Peer):
    ERRORS_OF_ROWS = psycopg.DataError
    FUNCTIONS = "SELECT proname FROM pg_proc"

    def __init__(self, session):
        self.execute = lambda sql: session.execute(sql.replace("//", "/"))
        session.execute("SET TIME ZONE 'UTC'")
        # It sorts by code point, and knows the case of every letter.
        collated = {"text": 'text COLLATE "C.utf8"'}
        columns = ", ".join(f"{name} {collated.get(kind, kind)}" for name, (_, kind, _) in COLUMNS.items())
        session.execute(f"CREATE TEMPORARY TABLE t (id bigint, {columns})")
        for row in TABLE.to_pylist():
            session.execute(f"INSERT INTO t VALUES ({', '.join(['%s'] * len(row))})", list(row.values()))


class DuckPeer(Peer):
    ERRORS_OF_ROWS = (duckdb.DataError, duckdb.InvalidInputException)
    FUNCTIONS = "SELECT function_name FROM duckdb_functions()"

    def __init__(self):
        session = duckdb.connect(config={"threads": 1})
        self.execute = session.execute
        session.execute("SET TimeZone = 'UTC'")
        session.from_arrow(TABLE).create("t")


class Baton:
    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        pq.write_table(TABLE, folder / "t.parquet")

    def refusals(self, expressions):
        """The messages for those of the expressions that are refused at submission."""
        steps = "".join(f"  s{at}: {json.dumps(f'SELECT {it} AS v FROM t')}\n" for at, it in enumerate(expressions))
        done = baton("check", self._write(steps), "--data", self.folder, "--json", check=False)
        found = {expressions[it["line"] - 2]: f"{it['cause']}; {it['hint']}" for it in diagnostics(done)}
        assert bool(found) == bool(done.returncode), done.output
        return found

    def run(self, expressions):
        """The command's outcome, and the folder of the rows if it has succeeded."""
        columns = ", ".join(f"{it} AS v{at}" for at, it in enumerate(expressions))
        steps = f"  s: {json.dumps(f'SELECT id, {columns} FROM t')}\nsinks: {{s: {{from: s}}}}\n"
        out = self.folder / uuid.uuid4().hex
        done = self.cluster.run(self._write(steps), self.folder, out, check=False)
        return done, None if done.returncode else out / "sinks/s"

    def outcomes(self, expressions):
        """One run computes them all. If it fails, each half gets a run."""
        done, out = self.run(expressions)
        if out:
            return [values(column) for column in pq.read_table(out).drop_columns(["_version", "id"])]
        if len(expressions) == 1:
            return [[Failure(done.stderr.partition("failed")[2] or done.stderr, is_of_row=True)] * len(IDS)]
        half = len(expressions) // 2
        return self.outcomes(expressions[:half]) + self.outcomes(expressions[half:])

    def _write(self, steps):
        path = self.folder / "workflow.yaml"
        path.write_text(f"steps:\n{steps}inputs: {{t: t.parquet}}\nloop: {{iterations: 1}}\n")
        return path


def diagnostics(done):
    return [it for it in map(json.loads, done.stdout.splitlines()) if "line" in it]


def values(column):
    return [Single(it) if it is not None and column.type == pa.float32() else it for it in column.to_pylist()]
