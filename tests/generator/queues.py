"""Random review queues: the first rows of a ranking, whose rows have been joined with totals."""

from .queries import Queries, Query, _named


class Queues(Queries):
    """Nothing below the ranking can fail, so the planner may join only the top-k candidates."""

    def any(self):
        table = self.random.choice([table for table in self.tables if table.rows >= self.tables[0].rows / 2])
        scope = table.scope("a")
        source = f"(SELECT * FROM {table.name} WHERE {self._column(table.columns, 'int')} % 5 <> $iteration % 5) a"
        tests = ["true"]
        for alias in "bc"[: self.random.randint(1, 2)]:
            other, key = self.random.choice([table, *self.tables]), self._column(scope, "int")
            how = self.random.choice(["INNER", "INNER", "INNER", "LEFT", "LEFT SEMI", "LEFT ANTI"])
            totals, on = f"({self._totals(other)}) {alias}", f"ON {key} = {alias}.k"
            is_flipped = alias == "b" and how in ("INNER", "LEFT") and self.random.random() < 0.3
            source = (
                f"{totals} {how.replace('LEFT', 'RIGHT')} JOIN {source} {on}"
                if is_flipped
                else f"{source} {how} JOIN {totals} {on}"
            )
            if " " not in how:
                scope |= {f"{alias}.n": "int", f"{alias}.total": "int"}
                tests += self.random.choice([[], [f"coalesce({alias}.n, 0) % 3 <> 1"], [f"{alias}.total > {key}"]])
        columns = [f"c{n}" for n in range(len(scope))]
        joined = f"(SELECT {_named(scope)} FROM {source} WHERE {' AND '.join(tests)}) j"
        select = _named(
            f"CAST({column} % 10007 AS BIGINT)" if kind == "int" else column
            for column, kind in zip(columns, scope.values(), strict=True)
        )
        first = self._first(joined, columns, columns[: len(table.columns)])
        return Query(f"SELECT {select} FROM ({first}) t", list(scope.values()), table.rows)

    def _totals(self, table):
        key, value, tested = (self._column(table.columns, "int") for _ in range(3))
        having = self.random.choice(["", " HAVING count(*) > 1", f" HAVING max({value}) % 4 <> 0"])
        return (
            f"SELECT {key} AS k, count(*) AS n, sum({self.random.enlarge(value)}) AS total FROM {table.name} "
            f"WHERE {tested} % 7 <> $iteration % 7 GROUP BY {key}{having}"
        )

    def _first(self, source, columns, own_columns):
        keys = [self.random.choice(own_columns), *self.random.sample(columns, self.random.randint(0, 1))]
        order = [key + self.random.choice([" NULLS LAST", " NULLS FIRST", " DESC NULLS LAST"]) for key in keys]
        limit, function = self.random.choice([1, 3, 20]), self.random.choice(["row_number", "rank", None])
        order = ", ".join(order if function == "rank" else order + columns)
        if not function:
            return f"SELECT * FROM {source} ORDER BY {order} LIMIT {limit}"
        partition = self.random.choice(["", *(f"PARTITION BY {name} " for name in own_columns)])
        ranked = f"SELECT *, {function}() OVER ({partition}ORDER BY {order}) AS w FROM {source}"
        return f"SELECT * FROM ({ranked}) r WHERE w <= {limit}"
