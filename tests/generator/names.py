"""Random queries whose names collide: tables, aliases, `WITH` queries and columns all draw on the same few.

The generator keeps its own model of scopes, and writes only names that have one meaning. It avoids those that DuckDB
reads in its own way: DuckDB lets a query name its own aliases anywhere, and takes every derived table for lateral.
"""

import random
import re
from dataclasses import dataclass, replace

import duckdb
import yaml

from oracle import dialect

TABLES = {
    "a": (["k", "x"], "(1, 2), (2, 2), (3, NULL), (NULL, 1), (3, 4), (1, 3)"),
    "b": (["y", "k"], "(1, 2), (3, 3), (NULL, 4), (2, NULL), (2, 1)"),
    "c": (["x", "k", "y"], "(2, 1, 3), (4, 3, 3), (1, 5, NULL), (2, 2, 1)"),
}
ALIASES = ["a", "b", "c", "t"]
COLUMNS = ["k", "x", "y", "z"]
# Each rule set is named after the column that its one rule tests.
RULES = {"k": "on_k", "a.x": "on_a_x"}
FILTERS = ["SEMI JOIN", "ANTI JOIN"]
JOINS = ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"] * 2 + FILTERS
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


def positions(names):
    return ", ".join(str(position + 1) for position in range(len(names)))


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
            prefix = "WITH {1} AS {0} ".format(*self.subquery(name, outer, tables, depth, columns))
            tables = tables | {name: columns}
        if depth and self.chance(0.15):
            operator = self.rng.choice(["UNION", "INTERSECT", "EXCEPT"]) + self.rng.choice(["", " ALL"])
            sides = [self.query(outer, tables, depth - 1, it) for it in (names, self.some_names(len(names)))]
            return f"{prefix}({sides[0]}) {operator} ({sides[1]}){self.limit(names, names)}"
        return prefix + self.select(outer, tables, depth, names)

    def subquery(self, alias, outer, tables, depth, names):
        """A query in parentheses, and its alias. One of the two gives the columns these names."""
        if self.chance(0.2):
            alias, names = f"{alias}({', '.join(names)})", self.some_names(len(names))
        return f"({self.query(outer, tables, depth - 1, names)})", alias

    def some_names(self, count=None):
        return self.rng.sample(COLUMNS, count or self.rng.randint(1, 3))

    def select(self, outer, tables, depth, names):
        source, columns = self.source(outer, tables, depth)
        scope = Scope(tuple(columns), tuple(Column(None, name) for name in names), outer)
        where = f" WHERE {self.condition(scope, tables, depth)}" if self.chance(0.4) else ""
        bare = [column.name for column in columns if column.is_bare]
        if bare == names or (len(bare) == len(names) and depth == DEPTH):
            return f"SELECT * FROM {source}{where}"
        if (star := self.star(columns, names)) and self.chance(0.5):
            return f"SELECT {star} FROM {source}{where}{self.limit(scope.own(), names)}"
        values, rest, keys = self.grouped(scope, names) if self.chance(0.25) else self.rows(scope, tables, depth, names)
        items = ", ".join(self.item(value, name) for value, name in zip(values, names, strict=True))
        if self.chance(0.07):
            key = self.rng.choice(keys + names)
            return f"SELECT DISTINCT ON ({key}) {items} FROM {source}{where}{rest} ORDER BY {key}, {positions(names)}"
        distinct, keys = ("DISTINCT ", []) if self.chance(0.15) else ("", keys)
        return f"SELECT {distinct}{items} FROM {source}{where}{rest}{self.limit(keys + names, names)}"

    def item(self, value, name):
        return value if re.fullmatch(rf"(\w\.)?{name}", value) else f"{value} AS {name}"

    def star(self, columns, names):
        """A `*` of one table that gives these names, if there is one."""
        for table in ALIASES:
            own = [column.name for column in columns if column.table == table]
            is_in_order = all(column.is_bare for column in columns)
            if len(names) == 1 and names[0] in own or is_in_order and [it for it in own if it in names] == names:
                others = ", ".join(name for name in own if name not in names)
                return f"{table}.* EXCLUDE ({others})" if others else f"{table}.*"
        return None

    def grouped(self, scope, names):
        """The values of a select list, the clauses after `WHERE`, and what it can be sorted by."""
        key, total = (self.rng.choice(scope.own()) for _ in range(2))
        choices = [key, f"{key} + 1", f"sum({total})", "count(*)", f"rank() OVER (ORDER BY max({total}))"]
        values = [self.rng.choice(choices) for _ in names]
        spellings = [key, key, f"ROLLUP ({key})"] + ([values.index(key) + 1] if key in values else [])
        having = f" HAVING max({total}) > 1" if self.chance(0.5) else ""
        return values, f" GROUP BY {self.rng.choice(spellings)}{having}", [f"min({total})", key]

    def rows(self, scope, tables, depth, names):
        """The same without groups."""
        values = [self.window(scope) if self.chance(0.07) else self.value(scope, tables, depth) for _ in names]
        qualify = f" QUALIFY {self.window(scope)} <= 2" if self.chance(0.07) else ""
        sums = [f"{self.rng.choice(scope.own())} + {self.rng.choice(scope.own())}"]
        return values, qualify, scope.own() + sums

    def window(self, scope):
        value, partition, order = (self.rng.choice(scope.own()) for _ in range(3))
        return f"{self.rng.choice(['rank()', f'count({value})'])} OVER (PARTITION BY {partition} ORDER BY {order})"

    def limit(self, keys, names):
        """Sorts by one of `keys`, and spells out the order of ties."""
        key = self.rng.choice(keys) + self.rng.choice(["", " DESC"])
        return f" ORDER BY {key}, {positions(names)} LIMIT 3" if self.chance(0.3) else ""

    def source(self, outer, tables, depth):
        """A `FROM`, and its columns."""
        aliases = self.rng.sample(ALIASES, self.rng.choice([1, 2, 2, 3]))
        sql, left = self.table(aliases[0], outer, tables, depth)
        for alias in aliases[1:]:
            if depth and self.chance(0.15):
                names = self.some_names()
                join = self.rng.choice(["CROSS JOIN LATERAL {} {}", "LEFT JOIN LATERAL {} {} ON true"])
                lateral = join.format(*self.subquery(alias, Scope(tuple(left), (), outer), tables, depth, names))
                sql, left = f"{sql} {lateral}", left + [Column(alias, it) for it in names]
                continue
            table, right = self.table(alias, Scope((), tuple(left), outer), tables, depth)
            join, bare = self.rng.choice(JOINS), [column.name for column in left if column.is_bare]
            common = [column.name for column in right if column.name in bare]
            shared = [name for name in common if bare.count(name) == 1]
            if not shared or self.chance(0.3):
                both = Scope(tuple(left + right)).own()
                # DuckDB loses rows of some semi joins whose condition names only the right side.
                first = [it for it in both if join not in FILTERS or it in Scope(tuple(left)).own()]
                sql, shared = f"{sql} {join} {table} ON {self.rng.choice(first)} = {self.rng.choice(both)}", []
            elif shared == common and self.chance(0.3):
                sql = f"{sql} NATURAL {join} {table}"
            else:
                shared = self.rng.sample(shared, self.rng.randint(1, len(shared)))
                sql = f"{sql} {join} {table} USING ({', '.join(shared)})"
            if join in FILTERS:
                continue
            merged = [replace(it, table=None) if it.name in shared else it for it in left if it.is_bare]
            sides = [replace(it, is_bare=False) for it in left if it.table and (it.name in shared or not it.is_bare)]
            left = merged + sides + [replace(it, is_bare=it.name not in shared) for it in right]
        return sql, left

    def table(self, alias, outer, tables, depth):
        if depth and self.chance(0.3):
            names = self.some_names()
            sql = " ".join(self.subquery(alias, outer, tables, depth, names))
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
            test = self.rng.choice(
                [f"{value} IN", f"{value} IN", f"{value} NOT IN", f"{value} <= ANY", "EXISTS", "NOT EXISTS"]
            )
            query = self.query(scope, tables, depth - 1, self.some_names(1))
            # The parser takes no second parenthesis after `ANY`.
            return f"{test.replace('<= ANY', 'IN') if query.startswith('(') else test} ({query})"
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
