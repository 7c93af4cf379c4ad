"""Turns a scalar expression into a function of a row's values."""

import math
import operator
import re

import sqlglot
from sqlglot import exp
from sqlglot.dialects.postgres import Postgres

from .values import ERROR, fitted, settled_by


class _Workflows(Postgres):
    NULL_ORDERING = "nulls_are_last"


def parse(sql):
    """PostgreSQL's `/` is the workflows' `//`."""
    sql = re.sub(r"('[^']*')|//", lambda match: match[1] or "/", sql)
    return sqlglot.parse_one(re.sub(r"\$(iteration|last)\b", r"__\1", sql), read=_Workflows)


def operands(node, connective=exp.And):
    """The operands of a chain of `AND`s."""
    node = node.unnest() if isinstance(node, exp.Paren) else node
    if isinstance(node, connective):
        return operands(node.left, connective) + operands(node.right, connective)
    return [] if node is None else [node]


def positions(column, columns):
    return [at for at, (table, name) in enumerate(columns) if name == column.name and column.table in ("", table)]


def _divide(a, b):
    if isinstance(a, float) or isinstance(b, float):
        return a / b
    return abs(a) // abs(b) * (1 if (a < 0) == (b < 0) else -1)


def _cast(value, to):
    value = round(value) if isinstance(value, float) and to.endswith("INT") else value
    value = {"TEXT": str, "VARCHAR": str, "BIGINT": int, "INT": int, "DOUBLE": float}[to](value)
    return ERROR if to == "INT" and not -(2**31) <= value < 2**31 else value


# These give NULL for a NULL argument.
_STRICT = {
    exp.Add: operator.add,
    exp.Sub: operator.sub,
    exp.Mul: operator.mul,
    exp.Div: _divide,
    exp.Mod: lambda a, b: a - b * _divide(a, b),
    exp.Neg: operator.neg,
    exp.Abs: abs,
    exp.Floor: lambda a: float(math.floor(a)),
    exp.EQ: operator.eq,
    exp.NEQ: operator.ne,
    exp.LT: operator.lt,
    exp.LTE: operator.le,
    exp.GT: operator.gt,
    exp.GTE: operator.ge,
    exp.Not: operator.not_,
    exp.DPipe: operator.add,
    exp.Upper: str.upper,
    exp.Length: len,
    exp.Chr: chr,
    exp.Substring: lambda text, start, length: text[start - 1 : start - 1 + length],
    exp.Like: lambda text, pattern: bool(re.fullmatch(pattern.replace("%", ".*"), text)),
}
_TOLERANT = {
    exp.Nullif: lambda a, b: None if a == b else a,
    exp.Greatest: lambda *values: max((value for value in values if value is not None), default=None),
    exp.Least: lambda *values: min((value for value in values if value is not None), default=None),
    exp.Array: lambda *values: values,
}


def _applied(function, arguments, takes_nulls=False):
    def apply(row):
        values = [argument(row) for argument in arguments]
        if ERROR in values:
            return ERROR
        if None in values and not takes_nulls:
            return None
        try:
            return fitted(function(*values))
        except (ZeroDivisionError, ValueError):
            return ERROR

    return apply


def _logic(settling, parts):
    return lambda row: settled_by(settling, (part(row) for part in parts))


def _case(arms, otherwise):
    def choose(row):
        for condition, then in arms:
            if (holds := condition(row)) is ERROR:
                return ERROR
            if holds:
                return then(row)
        return otherwise(row)

    return choose


class Scope:
    """Compiles expressions over rows with these `columns`.

    `computed` has the position of each aggregate or window function that the rows already hold. `query` has the
    tables and parameters, and evaluates subqueries.
    """

    def __init__(self, query, columns, computed=None):
        self.query, self.columns, self.computed = query, columns, computed or {}

    def condition(self, node):
        """As `value`, but NULL counts as false."""
        for connective, settling in ((exp.And, False), (exp.Or, True)):
            if len(parts := operands(node, connective)) > 1:
                return _logic(settling, [self.condition(part) for part in parts])
        value = self.value(node)
        return lambda row: value(row) or False

    def all_of(self, nodes):
        return _logic(False, [self.condition(node) for node in nodes])

    def value(self, node):
        value = self.value
        if node is not None and node in self.computed:
            return operator.itemgetter(self.computed[node])
        match node:
            case None | exp.Null():
                return lambda row: None
            case exp.Paren() | exp.Alias():
                return value(node.this)
            case exp.Literal() | exp.Boolean():
                constant = node.to_py()
                constant = constant if isinstance(constant, int | str) else float(constant)
                return lambda row: constant
            case exp.Column() if node.name.startswith("__"):
                return lambda row: self.query.parameters[node.name[2:]]
            case exp.Column() if not positions(node, self.columns):
                columns, values = self.query.outer
                constant = values[positions(node, columns)[0]]
                return lambda row: constant
            case exp.Column():
                return operator.itemgetter(positions(node, self.columns)[0])
            case exp.And() | exp.Or():
                return _logic(isinstance(node, exp.Or), [value(node.left), value(node.right)])
            case exp.Between():
                low, high = exp.GTE(this=node.this.copy()), exp.LTE(this=node.this.copy())
                low.set("expression", node.args["low"].copy())
                high.set("expression", node.args["high"].copy())
                return _logic(False, [value(low), value(high)])
            case exp.Case():
                subject = node.this
                test = (lambda it: exp.EQ(this=subject.copy(), expression=it.copy())) if subject else (lambda it: it)
                arms = [(value(test(arm.this)), value(arm.args["true"])) for arm in node.args["ifs"]]
                return _case(arms, value(node.args.get("default")))
            case exp.Coalesce():
                choices = [value(choice) for choice in (node.this, *node.expressions)]
                return lambda row: next((it for choice in choices if (it := choice(row)) is not None), None)
            case exp.Is():
                return _applied(lambda it: (it is None) != bool(node.args.get("negate")), [value(node.this)], True)
            case exp.Cast():
                return _applied(lambda it: _cast(it, node.to.this.name), [value(node.this)])
            case exp.Subquery() | exp.Exists():
                return self.query.subquery(node, self)
            case exp.In() if node.args.get("query"):
                return self.query.subquery(node, self)
            case exp.In():
                return _applied(lambda it, *items: it in items, [value(it) for it in (node.this, *node.expressions)])
            case exp.Anonymous():
                return self._rules(node.name.lower(), self.query.tables[node.expressions[0].name])
        arguments = [value(argument) for argument in node.iter_expressions()]
        return _applied((_STRICT | _TOLERANT)[type(node)], arguments, type(node) in _TOLERANT)

    def _rules(self, function, table):
        names = [name for _, name in table.columns]
        rules = sorted([row.values[names.index(it)] for it in ("rule_id", "weight", "predicate")] for row in table.rows)
        try:
            predicates = [self.value(parse(predicate)) for _, _, predicate in rules]
        except (sqlglot.ParseError, IndexError):
            return lambda row: ERROR

        def combine(*hits):
            true = [rule for rule, is_hit in zip(rules, hits, strict=True) if is_hit]
            return tuple(rule[0] for rule in true) if function == "rules_hit" else sum(rule[1] for rule in true)

        return _applied(combine, predicates, True)
