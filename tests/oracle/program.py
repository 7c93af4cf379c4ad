"""The sequential program that defines a run's output (docs/workflows.md), on DuckDB."""

from pathlib import Path

import duckdb

from . import dialect


class IterationFailed(Exception):
    """The workflow is in error at `iteration`. The output holds exactly the versions before it."""

    def __init__(self, iteration, cause):
        super().__init__(f"iteration {iteration}: {cause}")
        self.iteration = iteration


class _BadRows(Exception):
    """Rows that break a rule of the workflow language, though DuckDB has nothing against them."""


def run(workflow, data, out, *, views=False, threads=None, amendments=(), forks=None):
    """Writes the answer under `out`, and returns the last version.

    A step with several readers is stored once in each iteration, or with `views` computed again for each reader.
    An amendment is a version, a state table, and a query for its rows.
    `forks` has, by version, the workflow that takes over after it.
    """
    out, iteration = Path(out), 1
    with duckdb.connect(config={"threads": threads} if threads else {}) as db:
        program = _Program(db, workflow, Path(data), out, views, amendments)
        try:
            program.start()
            while not program.iterate(iteration):
                if forks and iteration in forks:
                    program.go_on_as(forks[iteration], iteration)
                iteration += 1
        except (duckdb.Error, _BadRows) as error:
            for file in out.glob(f"*/*/{_file_name(iteration)}"):
                file.unlink()
            raise IterationFailed(iteration, error) from error
    return iteration


class _Program:
    """State table `t` at version 7 is the table `t@7`, and `t` is a view of whichever version is being shown."""

    def __init__(self, db, workflow, data, out, views, amendments=()):
        self.db, self.data, self.out, self.views, self.amendments = db, data, out, views, amendments
        self.types = {}
        self._follow(workflow)

    def _follow(self, workflow):
        self.workflow = workflow
        self.varying = workflow.varying_steps()
        # `next` is shown a newer state than the steps were, so what it reads of them cannot stay a view.
        self.stored = workflow.steps_fed_back() | (set() if self.views else workflow.shared_steps())

    def go_on_as(self, workflow, version):
        """What a fork does: only a new table's `start` is run."""
        for name in self.workflow.steps:
            self.db.execute(f'DROP {"VIEW" if name in set(self.varying) - self.stored else "TABLE"} "{name}"')
        self._follow(workflow)
        self._begin(range(version + 1, version + workflow.in_flight + 1))

    def start(self):
        workflow = self.workflow
        for setting in [*dialect.SETTINGS, "SET enable_progress_bar = false"]:
            self.db.execute(setting)
        for name in workflow.inputs:
            self._open(name, 1)
        self._begin([workflow.in_flight])

    def _begin(self, versions):
        workflow = self.workflow
        for name, sql in workflow.steps.items():
            if name not in self.varying:
                self.db.execute(f'CREATE TABLE "{name}" AS {sql}')
        for name, table in workflow.state.items():
            for version in [] if name in self.types else versions:
                self._create(name, f"{name}@{version}", table["start"])
        for name, table in workflow.carry.items():
            if name not in self.types:
                self._create(name, name, table["start"])
                self._check_key(name, table["key"])

    def iterate(self, i):
        """Runs iteration `i`, and says whether it was the last."""
        workflow = self.workflow
        self._show_state(i)
        last = i == workflow.iterations or (i > workflow.in_flight and self._until(i))
        for name in workflow.streams():
            self._open(name, i)
        for name in self.varying:
            kind = "TABLE" if name in self.stored else "VIEW"
            self.db.execute(f'CREATE OR REPLACE {kind} "{name}" AS {self._bind(workflow.steps[name], i, last)}')
        for name, sink in workflow.sinks.items():
            self._emit(f"sinks/{name}", i, sink["from"], sink.get("order_by", []))
        for name in workflow.state:
            self._emit(f"state/{name}", i, name, [])
        if not last:
            self._update_carried(i)
            self._make_next_state(i)
        return last

    def _until(self, i):
        if self.workflow.until is None:
            return False
        rows = self.db.execute(self._bind(self.workflow.until, i)).fetchall()
        if len(rows) > 1:
            raise _BadRows("`until` gave several rows")
        return rows == [(True,)]

    def _update_carried(self, i):
        carry = {name: table for name, table in self.workflow.carry.items() if "update" in table}
        for name, table in carry.items():
            self._create(name, f"{name}@update", self._bind(table["update"], i))
            self._check_key(f"{name}@update", table["key"])
        deleting = {name: table for name, table in self.workflow.carry.items() if "delete" in table}
        for name, table in deleting.items():
            self.types[f"{name}@delete"] = [(column, dict(self.types[name])[column]) for column in table["key"]]
            self._create(f"{name}@delete", f"{name}@delete", self._bind(table["delete"], i))
        for name, table in deleting.items():
            kept = f'FROM "{name}" ANTI JOIN "{name}@delete" USING ({_listed(table["key"])})'
            self.db.execute(f'CREATE OR REPLACE TABLE "{name}" AS {kept}')
        for name, table in carry.items():
            self.db.execute(
                f'CREATE OR REPLACE TABLE "{name}" AS FROM "{name}@update" UNION ALL '
                f'FROM "{name}" ANTI JOIN "{name}@update" USING ({_listed(table["key"])})'
            )

    def _make_next_state(self, i):
        version = i + self.workflow.in_flight
        self._show_state(version - 1)
        for name, table in self.workflow.state.items():
            self._create(name, f"{name}@{version}", self._bind(table.get("next", f'FROM "{name}"'), i))
        for amended, name, sql in self.amendments:
            if amended == version:
                self._create(name, f"{name}@{version}", sql)

    def _show_state(self, version):
        for name in self.workflow.state:
            table = f"{name}@{max(version, self.workflow.in_flight)}"
            self.db.execute(f'CREATE OR REPLACE VIEW "{name}" AS FROM "{table}"')

    def _open(self, name, batch):
        pattern = self.workflow.inputs[name]
        source = _files(self.data / pattern.replace("{iteration}", str(batch)))
        if source is None:
            source = f"{_files(self.data / pattern.replace('{iteration}', '1'))} LIMIT 0"
        self.db.execute(f'CREATE OR REPLACE VIEW "{name}" AS FROM {source}')

    def _create(self, name, table, sql):
        """Stores a query's rows with the names and types that `name` had the first time, by position."""
        types = self._types_of(name, f"({sql})")
        columns = ", ".join(f'{dialect.cast_whole(f"c{n}", to)} AS "{column}"' for n, (column, to) in enumerate(types))
        positions = ", ".join(f"c{n}" for n in range(len(types)))
        self.db.execute(f'CREATE OR REPLACE TABLE "{table}" AS SELECT {columns} FROM ({sql}) AS q({positions})')

    def _types_of(self, name, source):
        # Integer literals and sums have 64 bits in DataFusion.
        wider = {"INTEGER": "BIGINT", "HUGEINT": "BIGINT", "INTEGER[]": "BIGINT[]"}
        if name not in self.types:
            described = self.db.execute(f"DESCRIBE FROM {source}").fetchall()
            self.types[name] = [(column, wider.get(kind, kind)) for column, kind, *_ in described]
        return self.types[name]

    def _emit(self, folder, version, table, order_by):
        types = self._types_of(table, f'"{table}"')
        columns = ", ".join(f'CAST("{column}" AS {to}) AS "{column}"' for column, to in types)
        order = _listed([*order_by, *(column for column, _ in types if column not in order_by)])
        (self.out / folder).mkdir(parents=True, exist_ok=True)
        self.db.execute(
            f'COPY (SELECT CAST({version} AS BIGINT) AS _version, {columns} FROM "{table}" ORDER BY {order}) '
            f"TO {_quoted(self.out / folder / _file_name(version))}"
        )

    def _check_key(self, table, key):
        is_null = " OR ".join(f'"{column}" IS NULL' for column in key)
        bad = self.db.execute(f'SELECT {_listed(key)} FROM "{table}" GROUP BY ALL HAVING count(*) > 1 OR {is_null}')
        if row := bad.fetchone():
            raise _BadRows(f"{table} has a repeated or NULL key: {row}")

    def _bind(self, sql, i, last=False):
        return dialect.bind(sql, i, last, self._expand_rules)

    def _expand_rules(self, function, table):
        rules = self.db.execute(f'SELECT rule_id, predicate, weight FROM "{table}" ORDER BY rule_id').fetchall()
        if any(None in rule for rule in rules) or len({rule[0] for rule in rules}) < len(rules):
            raise _BadRows(f"{table} has a NULL or a repeated rule_id")
        params = self.workflow.params
        rules = [(rule_id, dialect.translate(predicate, params), weight) for rule_id, predicate, weight in rules]
        if function == "rules_hit":
            ids = ", ".join(f"CASE WHEN ({predicate}) THEN {rule_id} END" for rule_id, predicate, _ in rules)
            return f"list_filter(CAST([{ids}] AS BIGINT[]), lambda hit: hit IS NOT NULL)"
        kind = dict(self.types[table])["weight"]
        terms = [f"CASE WHEN ({predicate}) THEN '{weight}'::{kind} ELSE 0 END" for _, predicate, weight in rules]
        return f"({' + '.join([f'CAST(0 AS {kind})', *terms])})"


def _files(path):
    """The files at a path as a table, or None for a folder without any."""
    if path.is_file():
        return _quoted(path)
    for ending in ("parquet", "csv"):
        if any(path.glob(f"*.{ending}")):
            return _quoted(path / f"*.{ending}")
    if not path.is_dir():
        raise _BadRows(f"{path} is missing")
    return None


def _file_name(version):
    return f"{version:08}.parquet"


def _listed(columns):
    return ", ".join(f'"{column}"' for column in columns)


def _quoted(path):
    return "'" + str(path).replace("'", "''") + "'"
