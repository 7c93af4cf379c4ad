"""Random queries that let the engine skip rows, so that an error in one of those could be missed."""

from .queries import Queries, Query, _named


class Skips(Queries):
    """Each query mostly reads the one before it, and often keeps only a few of its rows."""

    def any(self):
        steps = [table for table in self.tables if table.name.startswith("step_")]
        table = self.random.choice(steps[-1:] * 4 + steps[-2:] if steps else self.tables[:1])
        shapes = [self.few, self.few, self.quota, self.only_value, self.project, self.join, self.aggregate]
        return self.random.choice([*shapes, self.window, self.subquery, self.distinct])(table)

    def few(self, table):
        """A filter that could move into the step before, and that leaves some of its columns unread."""
        column = self._column(table.columns, "int")
        condition = self.random.choice([f"{column} > 11", f"{column} % 4 = 2", f"{column} = $iteration + 3", "$last"])
        first, *others = table.columns
        kept = [first, *self.random.sample(others, self.random.randint(0, len(others)))]
        sql = f"SELECT {_named(kept)} FROM {table.name} WHERE {condition}"
        return Query(sql, [table.columns[name] for name in kept], table.rows)

    def quota(self, table):
        """A ranking that is cut short by a constant, or by a number from the state."""
        key, order, value = (self._column(table.columns, "int") for _ in range(3))
        ranked = f"SELECT {key} % 3 AS k, {value} AS v, rank() OVER (ORDER BY {order} DESC) AS w FROM {table.name}"
        on, most = self.random.endanger("r.k"), self.random.choice(["l.level", "l.level", "4"])
        sql = f"SELECT r.w AS c0, r.v AS c1 FROM ({ranked}) r JOIN levels l ON l.k = {on} WHERE r.w <= {most}"
        return Query(sql, ["int", "int"], table.rows)

    def only_value(self, table):
        """A scalar subquery that may have several rows, in a branch that few rows take."""
        other = self.random.choice(self.tables)
        mine, theirs = self._column(table.scope("a"), "int"), self._column(other.scope("b"), "int")
        subquery = f"(SELECT {theirs} FROM {other.name} b WHERE {theirs} = $iteration)"
        select = _named([*table.scope("a"), f"CASE WHEN {mine} % 40 = 17 THEN {subquery} ELSE 0 END"])
        return Query(f"SELECT {select} FROM {table.name} a", [*table.columns.values(), "int"], table.rows)
