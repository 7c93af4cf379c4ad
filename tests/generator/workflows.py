"""Puts random queries into a loop: inputs, a stream, state that is fed back, a rule set and a carried table."""

import yaml

from .expressions import WORDS, expression
from .hazards import Safe
from .queries import Queries, Table

INPUT_COLUMNS = {"id": "int", "k": "int", "n": "int", "x": "float", "s": "text", "f": "bool"}


def random_case(seed, queries=Queries, choices=Safe):
    """The text of a case file, whose steps are made by an instance of `queries`. See hazards.py for `choices`."""
    documents = _Builder(seed, queries, choices).build()
    return "---\n".join(yaml.safe_dump(part, sort_keys=False, width=110, allow_unicode=True) for part in documents)


class _Builder:
    def __init__(self, seed, queries, choices):
        self.random = choices(seed)
        self.tables = []
        self.queries = queries(self.random, self.tables)
        loop = {"iterations": self.random.randint(2, 7), "in_flight": self.random.choice([1, 1, 2, 3])}
        self.file = {"name": f"random_{seed}", "inputs": {}, "loop": loop, "state": {}, "steps": {}, "sinks": {}}
        self.facts = {"data": {}, "oracle_steps": {}}
        self.steps = []

    def build(self):
        chance = self.random.random
        first = self._add_input("one", self.random.choice(self.random.input_rows))
        self._add_input("two", self.random.choice([0, 1, 12, 12, 100]))
        self.tables.append(Table("levels", {"k": "int", "level": "int"}, 50))
        has_carry, has_rules = chance() < 0.4, chance() < 0.4
        if has_carry:
            self.tables.append(Table("totals", {"k": "int", "total": "int"}, 200))
        if chance() < 0.4:
            self._add_input("today", 200, is_stream=True)
        if has_rules:
            self.random.in_steps = False
            self._add_rules(first)
            self.random.in_steps = True
        for _ in range(self.random.randint(2, 7)):
            query = self.queries.any()
            self._add_step(query.sql, query.kinds, query.rows, query.oracle_sql)
        self._feed_back()
        if has_carry:
            self._add_carry()
        # A step that no sink shows may lose columns, or be fused into its reader.
        for step in self.steps:
            if step is self.steps[-1] or chance() < 0.5:
                order_by = self.random.sample(list(step.columns), self.random.randint(0, 1))
                self.file["sinks"][step.name] = {"from": step.name, "order_by": order_by}
        return self.file, self.facts

    def _add_input(self, name, rows, is_stream=False):
        def spread(values):
            # Cubes modulo a prime look random enough, and are the same in every version of DuckDB.
            return f"(((i + {self.random.randrange(1000)}) % 1009 * (i + 7) * (i + 3)) % 1009 % {values})"

        def sometimes_null(sql):
            return self.random.choice([sql, f"CASE WHEN {spread(6)} > 0 THEN {sql} END"])

        columns = [
            "i AS id",
            f"{sometimes_null(spread(self.random.choice([3, 11, 40])))} AS k",
            f"({sometimes_null(spread(201))} - 100) * {self.random.choice([1, 1, 1000])} AS n",
            f"{sometimes_null(spread(400))} * 0.25e0 - 20 AS x",
            sometimes_null(f"[{', '.join(WORDS)}][1 + {spread(len(WORDS))}]") + " AS s",
            sometimes_null(f"{spread(2)} = 0") + " AS f",
            *([f"1 + {spread(6)} AS batch"] if is_stream else []),
        ]
        path = f"{name}/{{iteration}}/" if is_stream else f"{name}/"
        self.file["inputs"][name] = path
        self.facts["data"][path] = f"SELECT {', '.join(columns)} FROM range({rows}) t(i)"
        self.tables.append(Table(name, INPUT_COLUMNS, rows))
        return self.tables[-1]

    def _add_step(self, sql, kinds, rows, oracle_sql=None):
        step = Table(f"step_{len(self.steps)}", {f"c{n}": kind for n, kind in enumerate(kinds)}, rows)
        self.file["steps"][step.name] = sql
        if oracle_sql:
            self.facts["oracle_steps"][step.name] = oracle_sql
        self.steps.append(step)
        self.tables.append(step)

    def _add_rules(self, table):
        def predicate():
            return "'" + expression(self.random, table.columns, "bool").replace("'", "''") + "'"

        rules = ", ".join(f"({n}, {predicate()}, {n * n})" for n in range(self.random.randint(1, 5)))
        rewritten = f"CASE (rule_id + $iteration) % 3 WHEN 0 THEN {predicate()} WHEN 1 THEN predicate"
        self.file["state"]["rules"] = {
            "start": f"SELECT * FROM (VALUES {rules}) AS r(rule_id, predicate, weight)",
            "next": f"SELECT rule_id, {rewritten} ELSE 'k > ' || CAST(weight AS VARCHAR) END, weight + 1 FROM rules",
        }
        score = self.random.choice(["rule_score(rules)", "unnest(rules_hit(rules))"])
        sql = f"SELECT {score} AS c0, k AS c1, x AS c2, s AS c3 FROM {table.name}"
        self._add_step(sql, ["int", "int", "float", "text"], 5 * table.rows)

    def _feed_back(self):
        summary = f"SELECT c0 % 5 AS k, count(*) AS n FROM {self.random.choice(self.steps).name} GROUP BY c0 % 5"
        self.file["state"]["levels"] = {
            "start": "SELECT k, count(*) % 7 AS level FROM one GROUP BY k",
            "next": "SELECT l.k, (l.level + coalesce(s.n, 1)) % 23 "
            f"FROM levels l LEFT JOIN ({summary}) s ON s.k = l.k % 5",
        }
        if self.random.random() < 0.25:
            self.file["loop"]["until"] = "SELECT sum(level) % 3 = 0 FROM levels"

    def _add_carry(self):
        source = self.random.choice(self.steps).name
        summary = f"SELECT coalesce(c0, 0) % 50 AS k, count(*) AS n FROM {source} GROUP BY 1"
        self.file["carry"] = {
            "totals": {
                "key": ["k"],
                "start": "SELECT id AS k, id * 2 AS total FROM two",
                "update": f"SELECT s.k, (coalesce(t.total, 0) + s.n) % 101 FROM ({summary}) s "
                "LEFT JOIN totals t ON t.k = s.k",
            }
        }
