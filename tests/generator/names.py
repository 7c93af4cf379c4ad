"""Random queries whose names collide: tables, aliases, `WITH` queries and columns all draw on the same few.

The generator keeps its own model of scopes, and writes only names that have one meaning. It avoids those that DuckDB
reads in its own way: DuckDB lets a query name its own aliases anywhere, and takes every derived table for lateral.
"""

import random
from dataclasses import dataclass, replace

import duckdb
import yaml

from oracle import dialect

TABLES = {
    "a": (["k", "x"], "(1, 2), (2, 2), (3, NULL), (NULL, 1), (3, 4)"),
    "b": (["y", "k"], "(1, 2), (3, 3), (NULL, 4), (2, NULL)"),
    "c": (["x", "k", "y"], "(2, 1, 3), (4, 3, 3), (1, 5, NULL), (2, 2, 1)"),
}
ALIASES = ["a", "b", "c", "t"]
COLUMNS = ["k", "x", "y", "z"]
# Each rule set is named after the column that its one rule tests.
RULES = {"k": "on_k", "a.x": "on_a_x"}
JOINS = ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
QUERIES = 20
DEPTH = 2


@dataclass(frozen=True)
class Column:
    table: str | None
    name: str
    is_bare: bool = True


@dataclass(frozen=True)
class Scope:
    columns: tuple = ()
    avoided: tuple = ()
    """Columns that DuckDB would find here, and that are not in scope."""
    outer: "Scope | None" = None

    def own(self):
        bare = [column.name for column in self.columns if column.is_bare]
        qualified = [f"{column.table}.{column.name}" for column in self.columns if column.table]
        return 2 * [name for name in bare if bare.count(name) == 1] + qualified

    def names(self):
        hidden = {part for column in self.columns + self.avoided for part in (column.table, column.name)}
        around = self.outer.names() if self.outer else []
        return self.own() + [name for name in around if name.split(".")[0] not in hidden]


class Names:
    def __init__(self, rng):
        self.rng = rng

    def chance(self, share):
        return self.rng.random() < share

    def query(self, outer, tables, depth, names):
        """A query whose columns have these names."""
        prefix = ""
        if depth and self.chance(0.2):
            name, columns = self.rng.choice(ALIASES), self.some_names()
            prefix = f"WITH {name} AS ({self.query(outer, tables, depth - 1, columns)}) "
            tables = tables | {name: columns}
        if depth and self.chance(0.15):
            operator = self.rng.choice(["UNION", "INTERSECT", "EXCEPT"]) + self.rng.choice(["", " ALL"])
            sides = [self.query(outer, tables, depth - 1, it) for it in (names, self.some_names(len(names)))]
            return f"{prefix}({sides[0]}) {operator} ({sides[1]}){self.limit(names, names)}"
        return prefix + self.select(outer, tables, depth, names)

    def some_names(self, count=None):
        return self.rng.sample(COLUMNS, count or self.rng.randint(1, 3))

    def select(self, outer, tables, depth, names):
        source, columns = self.source(outer, tables, depth)
        scope = Scope(tuple(columns), tuple(Column(None, name) for name in names), outer)
        where = f" WHERE {self.condition(scope, tables, depth)}" if self.chance(0.5) else ""
        bare = [column.name for column in columns if column.is_bare]
        if bare == names or (len(bare) == len(names) and depth == DEPTH):
            return f"SELECT * FROM {source}{where}"
        if self.chance(0.25):
            key, total = (self.rng.choice(scope.own()) for _ in range(2))
            values = [self.rng.choice([key, f"{key} + 1", f"sum({total})", "count(*)"]) for _ in names]
            rest = f" GROUP BY {key}" + (f" HAVING max({total}) > 1" if self.chance(0.5) else "")
            keys = [f"min({total})", key]
        else:
            values, rest, keys = [self.value(scope, tables, depth) for _ in names], "", scope.own()
        items = ", ".join(f"{value} AS {name}" for value, name in zip(values, names, strict=True))
        distinct, keys = ("DISTINCT ", []) if self.chance(0.15) else ("", keys)
        return f"SELECT {distinct}{items} FROM {source}{where}{rest}{self.limit(keys + names, names)}"

    def limit(self, keys, names):
        """Sorts by one of `keys`, and spells out the order of ties."""
        ties = ", ".join(str(position + 1) for position in range(len(names)))
        key = self.rng.choice(keys) + self.rng.choice(["", " DESC"])
        return f" ORDER BY {key}, {ties} LIMIT 3" if self.chance(0.3) else ""

    def source(self, outer, tables, depth):
        """A `FROM`, and its columns."""
        aliases = self.rng.sample(ALIASES, self.rng.choice([1, 2, 2, 3]))
        sql, left = self.table(aliases[0], outer, tables, depth)
        for alias in aliases[1:]:
            if depth and self.chance(0.15):
                names = self.some_names()
                query = self.query(Scope(tuple(left), (), outer), tables, depth - 1, names)
                sql, left = f"{sql} CROSS JOIN LATERAL ({query}) {alias}", left + [Column(alias, it) for it in names]
                continue
            table, right = self.table(alias, Scope((), tuple(left), outer), tables, depth)
            join, bare = self.rng.choice(JOINS), [column.name for column in left if column.is_bare]
            common = [column.name for column in right if column.name in bare]
            shared = [name for name in common if bare.count(name) == 1]
            if not shared or self.chance(0.3):
                both = Scope(tuple(left + right)).own()
                sql, shared = f"{sql} {join} {table} ON {self.rng.choice(both)} = {self.rng.choice(both)}", []
            elif shared == common and self.chance(0.3):
                sql = f"{sql} NATURAL {join} {table}"
            else:
                shared = self.rng.sample(shared, self.rng.randint(1, len(shared)))
                sql = f"{sql} {join} {table} USING ({', '.join(shared)})"
            merged = [replace(it, table=None) if it.name in shared else it for it in left if it.is_bare]
            sides = [replace(it, is_bare=False) for it in left if it.table and (it.name in shared or not it.is_bare)]
            left = merged + sides + [replace(it, is_bare=it.name not in shared) for it in right]
        return sql, left

    def table(self, alias, outer, tables, depth):
        if depth and self.chance(0.3):
            names = self.some_names()
            sql = f"({self.query(outer, tables, depth - 1, names)}) {alias}"
        else:
            table = self.rng.choice(sorted(tables))
            sql, names = table if table == alias else f"{table} {alias}", tables[table]
        return sql, [Column(alias, name) for name in names]

    def value(self, scope, tables, depth):
        name = self.rng.choice(scope.names())
        tested = [column for column in RULES if column in scope.own()]
        if tested and self.chance(0.1):
            return f"rule_score({RULES[self.rng.choice(tested)]})"
        if depth and self.chance(0.15):
            [column] = self.some_names(1)
            return f"(SELECT max({column}) FROM ({self.query(scope, tables, depth - 1, [column])}) t)"
        return f"{name} + {self.rng.choice(scope.names())}" if self.chance(0.2) else name

    def condition(self, scope, tables, depth):
        value = self.value(scope, tables, 0)
        if depth and self.chance(0.6):
            test = self.rng.choice([f"{value} IN", f"{value} IN", "EXISTS", "NOT EXISTS"])
            return f"{test} ({self.query(scope, tables, depth - 1, self.some_names(1))})"
        return f"{value} {self.rng.choice(['=', '<=', '<>'])} {self.value(scope, tables, 0)}"


def random_names(seed):
    """A case file. Queries that DuckDB cannot run, such as some correlated outer joins, are left out."""
    names, db, steps = Names(random.Random(seed)), duckdb.connect(config={"threads": 1}), {}
    data = {}
    for table, (columns, rows) in TABLES.items():
        data[f"{table}/"] = f"SELECT COLUMNS(*)::BIGINT FROM (VALUES {rows}) t({', '.join(columns)})"
        db.execute(f"CREATE TABLE {table} AS {data[f'{table}/']}")
    tested = {rule_set: column for column, rule_set in RULES.items()}
    while len(steps) < QUERIES:
        columns = names.some_names()
        query = names.query(None, {table: own for table, (own, _) in TABLES.items()}, DEPTH, columns)
        sql = f"SELECT * FROM ({query}) answer({', '.join(columns)})"
        try:
            db.execute(dialect.bind(sql, 1, False, lambda _, rule_set: f"({tested[rule_set]})"))
        except (duckdb.NotImplementedException, duckdb.BinderException):
            continue
        steps[f"q{len(steps)}"] = sql
    rule = "SELECT 1 AS rule_id, '{} > 1' AS predicate, 2 AS weight"
    workflow = {
        "inputs": {table: f"{table}/" for table in TABLES},
        "loop": {"iterations": 1},
        "state": {rule_set: {"start": rule.format(column)} for column, rule_set in RULES.items()},
        "steps": steps,
        "sinks": {name: {"from": name} for name in steps},
    }
    return yaml.safe_dump_all([workflow, {"data": data}], sort_keys=False, width=10_000)
