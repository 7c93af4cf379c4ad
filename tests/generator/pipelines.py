"""Random scoring pipelines: long chains in which fixed and changing work alternate, so the planner has much to move."""

from .expressions import KINDS, expression
from .queries import Queries, Query, _named


class Pipelines(Queries):
    """Each query mostly reads the one before it."""

    def any(self):
        steps = [table for table in self.tables if table.name.startswith("step_")]
        table = self.random.choice(steps[-1:] * 3 + steps[-2:] if steps else self.tables[:1])
        shapes = (
            [self.enrich] * 4 + [self.score] * 3 + [self.aggregate, self.subquery, self.window, self.gate, self.totals]
        )
        return self.random.choice(shapes)(table)

    def enrich(self, table):
        """Joins with up to three tables that have a key, some fixed and some state, on either side."""
        source, scope = f"{table.name} a", table.scope("a")
        if self.random.random() < 0.3:
            source, scope = f"{source} CROSS JOIN (SELECT max(level) AS m FROM levels) z", scope | {"z.m": "int"}
        keyed = {"levels": "k", "totals": "k", "one": "id", "two": "id"}
        others = [other for other in self.tables if other.name in keyed]
        for alias in "bcd"[: self.random.randint(1, 3)]:
            other = self.random.choice(others)
            value = self._column(scope, "int")
            value = self.random.choice([value] * 3 + [f"{value} % 5", f"{value} + $iteration"])
            how = self.random.choice(["INNER", "INNER", "LEFT", "LEFT", "LEFT", "LEFT SEMI", "LEFT ANTI", "RIGHT"])
            on = f"ON {value} = {alias}.{keyed[other.name]}"
            if " JOIN " not in source and how in ("INNER", "RIGHT"):
                source = f"{other.name} {alias} {how} JOIN {source} {on}"
            else:
                source = f"{source} {how.replace('RIGHT', 'LEFT')} JOIN {other.name} {alias} {on}"
            scope |= {} if " " in how else other.scope(alias)
        return self._scored(source, scope, table.rows)

    def score(self, table):
        return self._scored(f"{table.name} a", table.scope("a") | {"$iteration": "int"}, table.rows)

    def totals(self, table):
        value, over = (
            self._column(table.columns, "int"),
            self.random.sample(list(table.columns), self.random.randint(0, 2)),
        )
        over = f"OVER (PARTITION BY {', '.join(over)})" if over else "OVER ()"
        totals = [f"CAST(sum({self.random.enlarge(value)}) {over} % 10007 AS BIGINT)", f"count(*) {over}"]
        sql = f"SELECT {_named([*totals, *table.columns])} FROM {table.name}"
        return Query(sql, ["int", "int", *table.columns.values()], table.rows)

    def gate(self, table):
        condition = self.random.choice(["$last", "$iteration % 2 = 0"])
        sql = f"SELECT {_named(table.columns)} FROM {table.name} WHERE {condition}"
        return Query(sql, list(table.columns.values()), table.rows)

    def _scored(self, source, scope, rows):
        kinds = ["int", "int", *self.random.choices(KINDS, k=3)]
        select = _named(expression(self.random, scope, kind, self.random.choice([0, 0, 0, 2, 3])) for kind in kinds)
        return Query(f"SELECT {select} FROM {source}{self._where(scope)}", kinds, rows)
