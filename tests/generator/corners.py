"""Random workflows of one small query, in which it matters just where the rule on errors draws its lines.

The tables have a few rows or none, so that an error often meets nothing. Conditions come in any order, and the one
that fails is seldom guarded. Many are errors in one iteration only, and a filter in a later step may drop their rows.
"""

import random

import yaml


def random_corners(seed):
    """The text of a case."""
    return Corners(random.Random(seed)).case()


class Corners:
    def __init__(self, rng):
        self.rng = rng

    def case(self):
        rng = self.rng
        steps = {
            "shares": "SELECT id, 6 // z AS k, z FROM a",
            "few": f"SELECT * FROM b WHERE id < {rng.choice(['0', '1', '$iteration - 2'])}",
            "found": rng.choice([self.joins, self.joins, self.subqueries, self.correlated, self.correlated])(),
            "shown": f"SELECT * FROM found WHERE {rng.choice(['z <> 0', 'z <> 0', 'id < $iteration - 1', 'true'])}",
            "share": f"SELECT 6 // ({rng.choice([2, 4, 4, 4, 9])} - $iteration) AS v",
        }
        feedback = rng.choice(["SELECT * FROM share", "SELECT v + 0 FROM share", steps["share"]])
        workflow = {
            "name": "corners",
            "inputs": {table: f"{table}/" for table in "ab"},
            "loop": {"iterations": 4},
            "state": {"budget": {"start": "SELECT 1 AS v", "next": feedback}},
            "steps": steps,
            "sinks": {"shown": {"from": "shown"}},
        }
        data = {f"{table}/": self.table() for table in "ab"}
        return yaml.safe_dump_all([workflow, {"data": data}], sort_keys=False, width=1000)

    def table(self):
        k, z = (self.rng.randrange(4) for _ in range(2))
        return f"SELECT i AS id, nullif((i + {k}) % 4, 3) AS k, (i + {z}) % 4 AS z FROM range(4) t(i)"

    def source(self):
        return self.rng.choice(["a", "a", "b", "b", "few", "shares"])

    def value(self, name, divisor=None):
        """A value of the table `name`. It may be an error, or only look as if it could."""
        divisor = divisor or name
        forms = [
            "{}.id",
            "{}.k",
            "{}.k + 1",
            "{}.id + 7",
            "{}.k // {divisor}.z",
            "{}.id // ({divisor}.z + $iteration - 3)",
        ]
        return self.rng.choice(forms).format(name, divisor=divisor)

    def scalar(self):
        item = self.rng.choice(["s.k", "max(s.k)", "6 // count(*)"])
        return f"(SELECT {item} FROM {self.source()} s)"

    def test(self, names):
        rng, name = self.rng, self.rng.choice(names)
        return rng.choice(
            [
                f"{self.value(name)} > {rng.choice([0, 1, 9])}",
                f"6 // {name}.z > 1",
                f"{name}.z <> 0",
                rng.choice([f"$iteration > {rng.randint(1, 4)}"] * 3 + ["1 = 0"]),
                f"{self.value(name)} = {self.scalar()}",
            ]
        )

    def membership(self, name):
        return f"{self.value(name)} IN (SELECT {self.value('s')} FROM {self.source()} s)"

    def shuffled(self, conditions, connective="AND"):
        return f" {connective} ".join(self.rng.sample(conditions, len(conditions)))

    def joins(self):
        rng, names = self.rng, ["t0", "t1", "t2", "t3"][: self.rng.choice([2, 2, 3, 3, 4])]
        conditions = [self.test(names) for _ in range(rng.randint(0, 2))]
        # The last table has a key to each of the others, which have none between them.
        conditions += [f"{self.value(name)} = {self.value(names[-1])}" for name in names[:-1]]
        select, tables = "SELECT t0.id, t0.z FROM", [f"{self.source()} {name}" for name in names]
        if len(names) == 2 and rng.random() < 0.6:
            kind, where = rng.choice(["LEFT", "RIGHT", "FULL"]), rng.choice(["", f" WHERE {self.test(names)}"])
            return f"{select} {tables[0]} {kind} JOIN {tables[1]} ON {self.shuffled(conditions)}{where}"
        conditions += [self.membership("t0")] * (rng.random() < 0.2)
        joined = ", ".join(tables)
        if rng.random() < 0.25:
            joined = f"{' CROSS JOIN '.join(tables)} LEFT JOIN {self.source()} u ON {self.value('u')} = t0.id"
        return f"{select} {joined} WHERE {self.shuffled(conditions)}"

    def subqueries(self):
        conditions = [self.test(["t"]), self.rng.choice([self.test(["t"]), self.membership("t")])]
        return (
            f"SELECT t.id, t.z FROM {self.source()} t WHERE {self.shuffled(conditions, self.rng.choice(['AND', 'OR']))}"
        )

    def correlated(self):
        rng, rows = self.rng, self.rng.choice(["a", "b", "b", "few"])
        own = f"SELECT {self.value('s', 'o')} AS k FROM {rows} s WHERE s.id <> o.id"
        having = self.shuffled(["max(s.k) >= 0", "6 // count(*) > 1"])
        placed = f"SELECT row_number() OVER (PARTITION BY {self.value('s', 'o')} ORDER BY s.id) AS r FROM {rows} s"
        value = rng.choice(
            [
                f"(SELECT count(*) FROM {rows} s WHERE s.k = o.id HAVING {having})",
                f"(SELECT count(*) FROM b t WHERE t.k {rng.choice(['IN', 'NOT IN'])} ({own}))",
                f"(SELECT max(t.r) FROM ({placed}) t)",
                f"(SELECT count(*) FROM b t {rng.choice(['', 'LEFT', 'RIGHT', 'FULL'])} JOIN ({own}) u ON t.k = u.k)",
                f"EXISTS (SELECT 1 FROM ({own}) u JOIN b t ON t.k = u.k)",
                f"(SELECT count(*) FROM ({own} ORDER BY k LIMIT 1) u WHERE u.k > 0)",
                f"(SELECT count(*) FROM (SELECT u.k FROM ({own}) u GROUP BY u.k) g)",
                f"(SELECT count(*) FROM b t WHERE t.id > (SELECT min(u.k) FROM ({own}) u))",
                f"(SELECT count(*) FROM b t WHERE NOT EXISTS (SELECT 1 FROM ({own}) u WHERE u.k = t.k))",
                f"o.k IN (SELECT DISTINCT u.k FROM ({own}) u)",
            ]
        )
        return f"SELECT o.id, o.z, {value} AS v FROM a o"
