"""Random workflows with many joins, for the rules that reorder joins and move conditions between their tables.

The tables differ in size, so that the written order is seldom the cheapest. Their keys have NULLs and values without a
match. In some workflows one division fails for a few rows, in a key, in a condition or in a column that is joined on.
"""

import random

import yaml

SIZES = {"a": 160, "b": 48, "c": 20, "d": 8, "e": 4}


def random_joins(seed):
    """The text of a case."""
    return Joins(random.Random(seed)).case()


class Joins:
    def __init__(self, rng):
        self.rng = rng
        self.hazards = rng.choice([0, 1, 2])

    def case(self):
        steps = {
            "totals": "SELECT x AS id, y AS x, count(*) AS y, min(n) AS n, max(n) AS z FROM a GROUP BY x, y",
            "merged": "SELECT * FROM a UNION ALL SELECT * FROM c",
            "shares": f"SELECT {self.hazard('id', 'z', 0.3)} AS id, x, y, n, z FROM b",
        }
        steps["paired"] = (
            "SELECT s.id, s.x, t.y, s.n, t.z FROM totals s JOIN totals t ON s.id = t.id WHERE s.x = 1 AND t.x IN (0, 2)"
        )
        queries = {f"q{number}": self.query() for number in range(2)}
        workflow = {
            "name": "joins",
            "inputs": {table: f"{table}/" for table in SIZES},
            "loop": {"iterations": 3},
            "state": {
                "bar": {
                    "start": "SELECT id, x, y, n, z FROM d",
                    "next": "SELECT id, x, y, (n + 3) % 10 AS n, z FROM bar",
                }
            },
            "steps": steps | queries,
            "sinks": {name: {"from": name} for name in queries},
        }
        data = {f"{table}/": self.table(rows) for table, rows in SIZES.items()}
        return yaml.safe_dump_all([workflow, {"data": data}], sort_keys=False, width=1000)

    def table(self, rows):
        p, q, r, s = (self.rng.choice([3, 7, 11, 13, 17]) for _ in range(4))
        return (
            f"SELECT i AS id, nullif(i * {p} % 23, 5) AS x, nullif(i * {q} % 5, {p % 9}) AS y, i * {r} % 10 AS n, "
            f"(i + {s}) % 19 AS z FROM range({rows}) t(i)"
        )

    def hazard(self, value, zero, chance):
        """`value`, which may be made an error where `zero` is."""
        if self.hazards and self.rng.random() < chance:
            self.hazards -= 1
            return f"{value} + 0 // {zero}"
        return value

    def source(self):
        return self.rng.choice([*SIZES, *SIZES, "totals", "paired", "merged", "shares", "bar"])

    def key(self, new, names):
        rng, old = self.rng, self.rng.choice(names)
        mine, theirs = rng.choice([("id", "x"), ("id", "y"), ("id", "id"), ("id", "id"), ("id", "n"), ("x", "id")])
        key = f"{new}.{mine} = {self.hazard(f'{old}.{theirs}', f'{old}.z', 0.2)}"
        return key + (f" AND {new}.y = {rng.choice(names)}.y" if rng.random() < 0.12 else "")

    def test(self, names):
        rng, name = self.rng, self.rng.choice(names)
        column = f"{name}.{rng.choice(['id', 'x', 'y', 'n'])}"
        return rng.choice(
            [
                f"{column} < {rng.randint(3, 30)}",
                f"{column} >= {rng.randint(1, 3)}",
                f"{column} IN (0, 1, 2, 4, 7)",
                f"{column} IS NOT NULL",
                f"({column} IS NULL OR {name}.n > 1)",
                f"coalesce({column}, 1) <> 2",
                f"{column} <> {rng.choice(names)}.n",
                f"{column} <> $iteration",
                f"{self.hazard(column, f'{name}.z', 0.3)} < 40",
            ]
        )

    def subquery(self, names):
        rng = self.rng
        rows = f"FROM {self.source()} s WHERE {self.key('s', names)}"
        return rng.choice(
            [
                f"EXISTS (SELECT 1 {rows} AND {self.test(['s', *names[:1]])})",
                f"NOT EXISTS (SELECT 1 {rows} AND s.n < 3)",
                f"(EXISTS (SELECT 1 {rows}) OR {self.test(names)})",
                f"{rng.choice(names)}.x IN (SELECT s.x FROM {self.source()} s WHERE {self.test(['s'])})",
                f"{rng.choice(names)}.n <= (SELECT max(s.n) FROM a s WHERE s.x = {rng.choice(names)}.id)",
            ]
        )

    def query(self):
        rng, names, joins = self.rng, ["t0"], [f"{self.source()} t0"]
        for number in range(1, rng.choice([2, 3, 3, 4, 5, 6, 11])):
            new = f"t{number}"
            on, kind = self.key(new, names), rng.choice(["", "", "", "", "", "LEFT ", "LEFT ", "RIGHT ", "FULL "])
            if rng.random() < 0.15:
                on = " OR ".join(f"({on} AND {self.test([new])} AND {self.test(names[:1])})" for _ in range(2))
            elif rng.random() < 0.2:
                on += f" AND {self.test([new, *names])}"
            joins.append(f"{kind}JOIN {self.source() if number < 4 else rng.choice('bcd')} {new} ON {on}")
            names.append(new)
        tests = [self.test(names) for _ in range(rng.randint(1, 3))] + [
            self.subquery(names) for _ in range(rng.randint(0, 2))
        ]
        columns = ", ".join(f"{name}.{rng.choice(['id', 'x', 'n'])} AS c{name}" for name in names)
        return f"SELECT {columns} FROM {' '.join(joins)} WHERE {' AND '.join(tests)}"
