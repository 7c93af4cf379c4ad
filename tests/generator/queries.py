"""Random queries, one shape to a method."""

from dataclasses import dataclass

from .expressions import KINDS, expression

MOST_ROWS = 20_000


@dataclass
class Table:
    """`columns` maps names to kinds, and `rows` is an upper bound. The first column is always an integer."""

    name: str
    columns: dict
    rows: int

    def scope(self, alias):
        return {f"{alias}.{name}": kind for name, kind in self.columns.items()}


@dataclass
class Query:
    """`oracle_sql` is the same query with its ties broken in full, if it has any."""

    sql: str
    kinds: list
    rows: int
    oracle_sql: str | None = None


class Queries:
    """Makes queries over `tables`, which the caller adds to. A query's columns are named c0, c1, ..."""

    def __init__(self, random, tables):
        self.random, self.tables = random, tables

    def any(self):
        shapes = [self.project, self.join, self.join, self.aggregate, self.aggregate, self.distinct]
        shapes += [self.union, self.window, self.top, self.subquery, self.unnest]
        return self.random.choice(shapes)(self.random.choice(self.tables[-4:] + self.tables))

    def project(self, table, kinds=None):
        scope = table.scope("a") | ({"$iteration": "int"} if self.random.random() < 0.2 else {})
        select, kinds = self._select(scope, kinds)
        return Query(f"SELECT {select} FROM {table.name} a{self._where(scope)}", kinds, table.rows)

    def join(self, left):
        right = self.random.choice(self.tables)
        how = self.random.choice(["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "LEFT SEMI", "LEFT ANTI", "CROSS"])
        both = left.scope("a") | right.scope("b")
        source, rows = right.name, (left.rows + 1) * (right.rows + 1)
        keys = [self._equality(left, right) for _ in range(self.random.choice([1, 1, 1, 2]))]
        if how in ("LEFT SEMI", "LEFT ANTI"):
            rows = left.rows
        elif rows > MOST_ROWS:
            # One row for each key keeps the join as small as its sides.
            how = "INNER" if how == "CROSS" else how
            first, *rest = right.columns.items()
            folded = [f"{'bool_or' if kind == 'bool' else 'max'}({name}) AS {name}" for name, kind in rest]
            source = f"(SELECT {', '.join([first[0], *folded])} FROM {right.name} GROUP BY {first[0]})"
            keys[0], rows = f"{self._column(left.scope('a'), 'int')} = b.{first[0]}", left.rows + right.rows
        if self.random.random() < 0.35:
            keys.append(f"{self._column(left.scope('a'), 'int')} <= {self._column(right.scope('b'), 'int')} + 3")
        on = "" if how == "CROSS" else f" ON {' AND '.join(keys)}"
        scope = left.scope("a") if " " in how else both
        select, kinds = self._select(scope)
        return Query(f"SELECT {select} FROM {left.name} a {how} JOIN {source} b{on}{self._where(scope)}", kinds, rows)

    def aggregate(self, table):
        scope = table.scope("a")
        keys = self.random.sample(list(scope), min(len(scope), self.random.randint(0, 2)))
        items = [("count(*)", "int"), *((key, scope[key]) for key in keys)]
        items += [self._aggregate(scope) for _ in range(self.random.randint(1, 3))]
        self.random.shuffle(items)
        items.sort(key=lambda item: item[1] != "int")
        sql = f"SELECT {_named(sql for sql, _ in items)} FROM {table.name} a{self._where(scope)}"
        if keys:
            sql += f" GROUP BY {', '.join(keys)}" + self.random.choice(["", "", " HAVING count(*) > 1"])
        return Query(sql, [kind for _, kind in items], table.rows + 1 if keys else 1)

    def distinct(self, table):
        query = self.project(table)
        return Query(query.sql.replace("SELECT", "SELECT DISTINCT", 1), query.kinds, query.rows)

    def union(self, table):
        first = self.project(table)
        second = self.project(self.random.choice(self.tables), first.kinds)
        how = self.random.choice(["UNION ALL", "UNION ALL", "UNION"])
        return Query(f"{first.sql} {how} {second.sql}", first.kinds, first.rows + second.rows)

    def window(self, table):
        value = self._column(table.columns, "int")
        function = self.random.choice(
            [
                "row_number()",
                "rank()",
                "dense_rank()",
                "ntile(7)",
                "floor(percent_rank() {} * 1024)",
                "floor(cume_dist() {} * 1024)",
                "CASE WHEN percent_rank() {} > 0.7 THEN 9 ELSE 0 END",
                "floor(cume_dist() {} * 5)",
                f"max({value})",
                f"lag({value})",
                f"lead({value}, 2)",
                f"sum({self.random.enlarge(value)})",
                "count(*)",
            ]
        )
        frame = ""
        if function.startswith(("sum", "count", "max")):
            frame = self.random.choice(["", " ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING", " ROWS UNBOUNDED PRECEDING"])
        partition = self.random.choice(["", *(f"PARTITION BY {name} " for name in table.columns)])
        keep = self.random.choice(["", "", " WHERE w <= 3"])

        def sql(order):
            call = (function if "{}" in function else function + " {}").format(
                f"OVER ({partition}ORDER BY {order}{frame})"
            )
            inner = f"SELECT *, {call} AS w FROM {table.name}"
            return f"SELECT {_named([*table.columns, 'CAST(w AS BIGINT) % 10007'])} FROM ({inner}) t{keep}"

        order, in_full = self._order(table)
        sees_ties = frame or function.startswith(("row_number", "ntile", "lag", "lead"))
        return Query(sql(order), [*table.columns.values(), "int"], table.rows, sql(in_full) if sees_ties else None)

    def top(self, table):
        limit = self.random.choice([1, 3, 20])
        sql, oracle_sql = (
            f"SELECT {_named(table.columns)} FROM (SELECT * FROM {table.name} ORDER BY {order} LIMIT {limit}) t"
            for order in self._order(table)
        )
        return Query(sql, list(table.columns.values()), limit, oracle_sql)

    def subquery(self, table):
        other = self.random.choice(self.tables)
        mine, theirs = self._column(table.scope("a"), "int"), self._column(other.scope("b"), "int")
        source = f"FROM {other.name} b"
        condition = self.random.choice(
            [
                f"{mine} IN (SELECT {theirs} {source}{self._where(other.scope('b'))})",
                f"{mine} NOT IN (SELECT {theirs} {source}{self._where(other.scope('b'))})",
                f"EXISTS (SELECT 1 {source} WHERE {self._equality(table, other)})",
                f"NOT EXISTS (SELECT 1 {source} WHERE {self._equality(table, other)})",
                f"{mine} < (SELECT max({theirs}) // 2 {source})",
                f"{mine} >= (SELECT min({theirs}) {source} WHERE {self._equality(table, other)})",
            ]
        )
        select, kinds = self._select(table.scope("a"))
        return Query(f"SELECT {select} FROM {table.name} a WHERE {condition}", kinds, table.rows)

    def unnest(self, table):
        first, second = (self._column(table.columns, "int") for _ in range(2))
        select = _named([f"unnest([{first}, {second} + 1])", *table.columns])
        return Query(f"SELECT {select} FROM {table.name}", ["int", *table.columns.values()], 2 * table.rows)

    def _select(self, scope, kinds=None):
        kinds = kinds or ["int", *self.random.choices(KINDS, k=self.random.randint(1, 4))]
        depths = [self.random.choice([0, 0, 1, 2]) for _ in kinds]
        return _named(expression(self.random, scope, *wanted) for wanted in zip(kinds, depths, strict=True)), kinds

    def _where(self, scope):
        if self.random.random() < 0.6:
            return ""
        # Half of the rows pass regardless, so that a chain of filters rarely leaves nothing to test with.
        escape = self.random.choice(["", f" OR {self._column(scope, 'int')} % 2 = 0"])
        return f" WHERE {expression(self.random, scope, 'bool')}{escape}"

    def _column(self, scope, kind):
        name = self.random.choice([name for name in scope if scope[name] == kind])
        return self.random.endanger(name) if kind == "int" else name

    def _equality(self, left, right):
        kind = self.random.choice([kind for kind in left.columns.values() if kind in right.columns.values()])
        return f"{self._column(left.scope('a'), kind)} = {self._column(right.scope('b'), kind)}"

    def _aggregate(self, scope):
        kind = self.random.choice(KINDS)
        value = expression(self.random, scope, kind, 1)
        forms = [("count({})", "int"), ("count(DISTINCT {})", "int")]
        forms += [(f"{name}({{}})", kind) for name in (["bool_and", "bool_or"] if kind == "bool" else ["min", "max"])]
        forms += {"int": [("CAST(sum({}) % 10007 AS BIGINT)", kind)], "float": [("sum({})", kind)]}.get(kind, []) * 3
        form, kind = self.random.choice(forms)
        return form.format(self.random.enlarge(value) if form.startswith("CAST(sum") else value), kind

    def _order(self, table):
        """An order with ties, and the same with the remaining columns added."""
        first = self.random.choice(list(table.columns))
        order = first + self.random.choice(["", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
        return order, ", ".join([order, *(name for name in table.columns if name != first)])


def _named(expressions):
    return ", ".join(f"{sql} AS c{n}" for n, sql in enumerate(expressions))
